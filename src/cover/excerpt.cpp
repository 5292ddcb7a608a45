#include "cover/excerpt.hpp"

#include <map>

namespace refract::cover {
namespace {

constexpr size_t kCoarseQuantiles = 9;

// Copies the entries of a table that are asked for, and numbers them anew.
template <typename T>
class Renumbering {
 public:
  Renumbering(const std::vector<T>& from, std::vector<T>& to) : from_(from), to_(to) {}

  uint32_t operator()(uint32_t index) {
    const auto [entry, added] = numbers_.try_emplace(index, to_.size());
    if (added) {
      to_.push_back(from_[index]);
      origins_.push_back(index);
    }
    return entry->second;
  }

  [[nodiscard]] uint32_t origin_of(size_t number) const { return origins_[number]; }

 private:
  const std::vector<T>& from_;
  std::vector<T>& to_;
  std::map<uint32_t, uint32_t> numbers_;
  std::vector<uint32_t> origins_;
};

Stock drawn_part_of(const Stock& whole, Renumbering<std::string>& text) {
  Stock part{whole.framing};
  for (const Shelf& shelf : whole.shelves) {
    std::vector<Object>& objects = part.shelves.emplace_back().objects;
    std::ranges::copy_if(shelf.objects, std::back_inserter(objects), &Object::weight);
    for (Object& object : objects) {
      object.text = text(object.text);
      object.count = 0;
    }
  }
  return part;
}

void coarsen(Quantiles& quantiles) {
  quantiles = Quantiles::of(std::move(quantiles.points), kCoarseQuantiles);
}

}  // namespace

Profile excerpt(const Profile& profile, std::span<const Recording* const> recordings, Detail detail,
                Counts counts) {
  Profile made{.version = profile.version,
               .deals = profile.deals,
               .host = profile.host,
               .protocol = profile.protocol,
               .picks_ml_kem = profile.picks_ml_kem,
               .habits = profile.habits,
               .limits = profile.limits,
               .yardstick_ns = profile.yardstick_ns,
               .first_overlaps = profile.first_overlaps,
               .later_overlap = profile.later_overlap,
               .flight_gaps = profile.flight_gaps,
               .window_updates = profile.window_updates,
               .cookies = profile.cookies,
               .dates = profile.dates};
  Renumbering gap(profile.gaps, made.gaps);
  Renumbering text(profile.texts, made.texts);
  if (counts == Counts::kKept) {
    made.stock = drawn_part_of(profile.stock, text);
  }
  const auto renumber = [&](Scene& scene) {
    scene.turns.resize(counts == Counts::kKept ? scene.turns.size() : 0);
    for (Beat& beat : scene.beats) {
      beat.gap = gap(beat.gap);
    }
    for (Part& part : scene.parts) {
      part.text = text(part.text);
      part.fields = text(part.fields);
    }
  };
  const auto renumber_pause = [&](Pause& pause) { pause.gap = gap(pause.gap); };
  for (const Recording* whole : recordings) {
    Recording& recording = made.recordings.emplace_back(*whole);
    for (const Side side : kSides) {
      std::ranges::for_each(recording.scenes[side], renumber);
      std::ranges::for_each(recording.pauses[side], renumber_pause);
    }
    renumber(recording.ending);
    if (recording.abandoned) {
      renumber_pause(*recording.abandoned);
    }
  }
  if (detail == Detail::kCoarse) {
    std::ranges::for_each(made.gaps, coarsen);
    std::ranges::for_each(made.flight_gaps, coarsen);
    if (auto& gaps = made.window_updates) {
      coarsen(gaps->after_part);
      coarsen(gaps->after_end);
      coarsen(gaps->between);
    }
    coarsen(made.cookies);
    coarsen(made.dates);
    return made;
  }
  // A pace may bring in further gaps, which have paces too.
  while (!profile.paces.empty() && made.paces.size() < made.gaps.size()) {
    Paces paces = profile.paces[gap.origin_of(made.paces.size())];
    paces.after_own = gap(paces.after_own);
    paces.after_peer = gap(paces.after_peer);
    made.paces.push_back(paces);
  }
  return made;
}

}  // namespace refract::cover
