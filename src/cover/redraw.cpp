#include "cover/redraw.hpp"

#include <bit>
#include <tuple>

#include "cover/http2.hpp"

namespace refract::cover {
namespace {

using Fetch = Burst::Fetch;

// For a beat of the right sort, among other scenes.
constexpr int kTries = 4;

const Scene& scene_of(const Profile& profile, const Profile::ExchangeRef& found) {
  return profile.recordings[found.recording].scenes.client[found.scene];
}

const Profile::ExchangeRef& any_rare(const Profile& profile, crypto::Random& random) {
  return profile.rare_fetches[random.below(profile.rare_fetches.size())];
}

// Common objects change places, and rare ones give way to others. So each object stays as popular
// as it was recorded, and none is asked for twice. It changes the requests in `parts` to match.
std::vector<Fetch> choose(const Profile& profile, const Burst& burst, std::vector<Part>& parts,
                          crypto::Random& random) {
  std::vector<Fetch> fetches = burst.fetches;
  std::vector<Fetch*> common;
  uint64_t bytes = burst.bytes();
  for (Fetch& fetch : fetches) {
    Part& part = parts[fetch.part];
    if (fetch.kind == Fetch::Kind::kCommon) {
      common.push_back(&fetch);
      if (Fetch& other = *common[random.below(common.size())];
          parts[other.part].fields == part.fields) {
        std::swap(fetch.answer, other.answer);
        std::swap(part.text, parts[other.part].text);
        std::swap(part.size, parts[other.part].size);
      }
    } else if (fetch.kind == Fetch::Kind::kRare) {
      const Profile::ExchangeRef& found = any_rare(profile, random);
      const Scene& donor = scene_of(profile, found);
      const Fetch& stranger = donor.burst.fetches[found.exchange];
      const Part& request = donor.parts[stranger.part];
      const uint64_t then = bytes + stranger.answer.body - fetch.answer.body;
      if (request.fields == part.fields && then <= Burst::kMostBytes &&
          std::ranges::count(parts, request.text, &Part::text) == 0) {
        bytes = then;
        fetch.answer = stranger.answer;
        part.text = request.text;
        part.size = request.size;
      }
    }
  }
  return fetches;
}

// A server takes longer over a larger record, and over one for which it opens or closes a file.
auto sort_of(const Beat& beat) {
  return std::make_tuple(Side{beat.side}, std::bit_width(beat.size / 2048U),
                         std::min<int>(beat.milestones, 2));
}

// The recorded beat whose gap a new one takes. From the same place of the same burst if it can,
// since a program that is slow is slow for many steps on end. Only the first had to wake up.
const Beat& pattern_for(const Beat& beat, std::span<const Beat> recorded, size_t place,
                        const Profile& profile, crypto::Random& random) {
  const Beat* like = find_like(beat, recorded.subspan(1), place);
  for (int tries = 0; like == nullptr && tries < kTries && !profile.rare_fetches.empty(); ++tries) {
    const Scene& donor = scene_of(profile, any_rare(profile, random));
    like = find_like(beat, std::span(donor.beats).last(donor.burst.records - 1),
                     random.below(donor.burst.records));
  }
  return like == nullptr ? recorded.back() : *like;
}

}  // namespace

Congestion nudged(Congestion congestion, crypto::Random& random) {
  for (uint32_t* bytes : {&congestion.room, &congestion.refill}) {
    *bytes = std::min<uint64_t>(uint64_t{*bytes} * (90 + random.below(21)) / 100, UINT32_MAX);
  }
  return congestion;
}

const Beat* find_like(const Beat& wanted, std::span<const Beat> beats, size_t start) {
  for (size_t i = 0; i < beats.size(); ++i) {
    if (const Beat& beat = beats[(start + i) % beats.size()]; sort_of(beat) == sort_of(wanted)) {
      return &beat;
    }
  }
  return nullptr;
}

Scene replace_answers(const Scene& scene, std::vector<Part> parts, const Replacement& with,
                      const std::function<Beat(const Beat&, size_t)>& pattern) {
  Scene made{.parts = std::move(parts)};
  const PerSide<size_t> kept{scene.parts[with.fetches.back().part].step + 1, with.before};
  PerSide<size_t> counts;
  std::vector<Beat> later;
  made.beats.reserve(scene.beats.size() + with.written.size());
  auto fetch = with.fetches.begin();
  for (Beat beat : scene.beats) {
    const size_t step = counts[beat.side]++;
    for (; beat.side == Side::kClient && fetch != with.fetches.end() &&
           made.parts[fetch->part].step == step;
         ++fetch) {
      beat.size =
          std::clamp<int>(beat.size + made.parts[fetch->part].size - scene.parts[fetch->part].size,
                          kRecordFrame, kMaxRecordSize);
      beat.slack = 0;
    }
    if (step < kept[beat.side]) {
      made.beats.push_back(beat);
    } else if (beat.side == Side::kClient || step >= with.before + with.records) {
      later.push_back(beat);
    }
  }

  uint16_t asked = 0;
  for (size_t i = 0; i < with.written.size(); ++i) {
    const Written& record = with.written[i];
    Beat beat{.side = Side::kServer,
              .milestones = static_cast<uint8_t>(std::min<int>(record.milestones, UINT8_MAX)),
              .size = static_cast<uint16_t>(kRecordFrame + record.content)};
    beat.after_peer = made.parts[with.fetches[record.fetch].part].step + 1;
    beat.after_own = with.before + i;
    beat.bodiless = record.is_bodiless;
    const Beat like = pattern(beat, i);
    beat.gap = like.gap;
    beat.band = like.band;
    // A joined step waits for no request.
    beat.joined = like.joined && beat.after_peer <= asked;
    asked = std::max(asked, beat.after_peer);
    made.beats.push_back(beat);
  }

  for (Beat beat : later) {
    uint16_t& said = beat.side == Side::kClient ? beat.after_peer : beat.after_own;
    if (said > with.before + with.records) {
      said += with.written.size() - with.records;
    } else if (said > with.before) {
      said = with.before + ((said - with.before) * with.written.size() - 1) / with.records + 1;
    }
    made.beats.push_back(beat);
  }
  return made;
}

Scene redraw_burst(const Profile& profile, const Scene& scene, crypto::Random& random) {
  const Burst& burst = scene.burst;
  std::vector<Part> parts = scene.parts;
  const std::vector<Fetch> fetches = choose(profile, burst, parts, random);
  const std::vector<Written> records =
      write_answers(fetches, profile.framing, nudged(burst.congestion, random));
  std::vector<Beat> said;
  std::ranges::copy_if(scene.beats, std::back_inserter(said),
                       [](const Beat& beat) { return beat.side == Side::kServer; });
  const auto recorded = std::span(said).last(burst.records);
  const uint32_t before = said.size() - burst.records;
  return replace_answers(scene, std::move(parts), {fetches, records, before, burst.records},
                         [&](const Beat& beat, size_t i) {
                           return i == 0 ? recorded.front()
                                         : pattern_for(beat, recorded,
                                                       (i - 1) * recorded.size() / records.size(),
                                                       profile, random);
                         });
}

std::optional<uint16_t> redraw_upload(const Scene& scene, uint32_t step, crypto::Random& random) {
  // Over this share of a body's size, others are about equally likely.
  constexpr int64_t kShare = 8;
  constexpr int64_t kLeast = kFrameHeaderSize + 1;
  constexpr int64_t kSizes = tls::kMaxPlaintext - kLeast;
  const auto own = std::ranges::equal_range(scene.parts, step, {}, &Part::step);
  if (own.size() != 1 || own[0].kind != Part::Kind::kBody || !own[0].last || own[0].size < kLeast) {
    return std::nullopt;
  }
  int64_t body = 0;
  bool fills_records = false;
  for (const Part& part : scene.parts) {
    if (part.kind == Part::Kind::kBody && part.request == own[0].request) {
      body += part.size;
      fills_records |= part.size == tls::kMaxPlaintext;
    }
  }
  if (!fills_records) {
    return std::nullopt;
  }
  // Reflected at both ends, which keeps the sizes even.
  const int64_t reach = std::min(body / kShare, kSizes);
  const int64_t moved =
      (own[0].size - kLeast + 2 * kSizes - reach + random.below(2 * reach + 1)) % (2 * kSizes);
  return kRecordFrame + kLeast + std::min(moved, 2 * kSizes - 1 - moved);
}

}  // namespace refract::cover
