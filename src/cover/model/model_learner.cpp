#include "cover/model/model_learner.hpp"

#include <cmath>
#include <map>

#include "cover/model/congestion_fit.hpp"
#include "cover/model/popularity.hpp"
#include "cover/model/turns.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

constexpr size_t kMostSamples = 1024;

// Finds the commonest value.
template <typename T>
class Vote {
 public:
  void add(const T& value) { ++counts_[value]; }
  [[nodiscard]] T winner(const T& otherwise = {}) const {
    const auto count = [](const auto& each) { return each.second; };
    return counts_.empty() ? otherwise : std::ranges::max_element(counts_, {}, count)->first;
  }

 private:
  std::map<T, size_t> counts_;
};

std::vector<Turns> split(std::span<const Transcript> transcripts, bool census) {
  std::vector<Turns> visits;
  for (const Transcript& transcript : transcripts) {
    if (std::optional<Turns> turns = Turns::of(transcript, census)) {
      visits.push_back(std::move(*turns));
    }
  }
  return visits;
}

// So few points that the luck of a small sample does not show.
Quantiles smoothed(std::vector<uint32_t> samples) {
  std::ranges::sort(samples);
  const auto spans = static_cast<size_t>(std::cbrt(samples.size()));
  Quantiles quantiles;
  for (size_t i = 0; i <= spans; ++i) {
    quantiles.points.push_back(samples[i * (samples.size() - 1) / spans]);
  }
  return quantiles;
}

template <typename T>
void keep(std::vector<T>& samples, const T& sample) {
  if (samples.size() < kMostSamples) {
    samples.push_back(sample);
  }
}

// Gathers each object's sizes from all its fetches.
class Catalogue {
 public:
  Catalogue(bool multiplexed, uint32_t frame) : multiplexed_(multiplexed), frame_(frame) {}

  void add(const Turns& visit) {
    for (const Turns::Turn& turn : visit.turns) {
      for (const Turns::Fetch& fetch : turn.fetches) {
        add(fetch, &turn == visit.turns.data());
      }
    }
  }

  [[nodiscard]] std::vector<SiteModel::Object> objects() const {
    std::vector<SiteModel::Object> objects;
    for (const auto& [request, seen] : seen_) {
      // One that was only ever a visit's first is as long as others with as long a target.
      const auto alike = by_length_.lower_bound(request.size());
      const uint32_t usual = alike == by_length_.end() ? 0 : alike->second.winner();
      objects.push_back({request,
                         seen.request_size.winner(usual),
                         {seen.head.winner(), portions_of(request, seen)}});
    }
    return objects;
  }

 private:
  struct Seen {
    Vote<uint32_t> request_size;
    Vote<uint32_t> head;
    Vote<uint32_t> body;
    Vote<std::vector<uint32_t>> portions;
  };

  void add(const Turns::Fetch& fetch, bool first) {
    Seen& seen = seen_[fetch.request];
    if (!first || !multiplexed_) {
      // A cookie that is in HTTP/2's header table takes one byte.
      const uint32_t size =
          fetch.request_size - fetch.cookie + (multiplexed_ && fetch.cookie > 0 ? 1 : 0);
      seen.request_size.add(size);
      by_length_[fetch.request.size()].add(size);
    }
    seen.head.add(fetch.head);
    seen.body.add(fetch.body);
    if (!fetch.portions.empty()) {
      seen.portions.add(fetch.portions);
      for (const uint32_t size : std::span(fetch.portions).first(fetch.portions.size() - 1)) {
        buffers_[extension(fetch.request)].add(size);
      }
    }
  }

  // A file is read in buffers of whole frames, though a full socket hides some of those cuts. A
  // kind of body that is mostly cut elsewhere, as a compressed one is, keeps the cuts that were
  // seen.
  [[nodiscard]] std::vector<uint32_t> portions_of(const std::string& request,
                                                  const Seen& seen) const {
    const auto vote = buffers_.find(extension(request));
    const uint32_t buffer = vote == buffers_.end() ? UINT32_MAX : vote->second.winner();
    std::vector<uint32_t> portions = seen.portions.winner();
    std::erase(portions, 0);
    if (!portions.empty() && (!multiplexed_ || buffer % frame_ != 0)) {
      return portions;
    }
    portions.clear();
    for (uint32_t left = seen.body.winner(); left > 0; left -= portions.back()) {
      portions.push_back(std::min(left, buffer));
    }
    return portions;
  }

  bool multiplexed_;
  uint32_t frame_;
  std::map<std::string, Seen> seen_;
  std::map<size_t, Vote<uint32_t>> by_length_;
  // By extension: the sizes of portions that were not their body's last.
  std::map<std::string, Vote<uint32_t>> buffers_;
};

class Teacher {
 public:
  explicit Teacher(SiteModel model) : made_{std::move(model)}, congestion_(made_.model.frame) {}

  void add(const Turns& visit) {
    SiteModel& model = made_.model;
    const Turns::Fetch& first = visit.turns.front().fetches.front();
    greetings_.push_back(first.request_size - std::min(first.request_size, of(first).request_size));
    keep(model.openings, visit.opening);
    std::vector<std::string> requests;
    uint64_t answered = 0;
    for (const Turns::Turn& turn : visit.turns) {
      keep(model.afterwords[SiteModel::afterword_kind(turn.is_page, &turn == &visit.turns.back())],
           turn.afterword);
      const size_t age = SiteModel::age_after(answered);
      std::vector<Answer> answers;
      SiteModel::Occasion occasion{.age = age};
      for (const Turns::Fetch& fetch : turn.fetches) {
        occasion.objects.push_back(find(fetch.request).value());
        requests.push_back(fetch.request);
        answers.push_back(of(fetch).answer);
        answers.back().head = &fetch == &first && visit.opening.takes_head ? 0 : fetch.head;
        answered += answers.back().size();
      }
      occasion.headless = answers.front().head == 0;
      if (depends_on_chance(answers)) {
        ++cuts_[occasion][turn.answers];
      }
      ++made_.turns;
      made_.reproduced += congestion_.add(answers, turn.answers, age) ? 1 : 0;
    }
    count(requests);
  }

  // A request for an object of unknown size is passed over.
  void count(std::span<const std::string> requests) {
    std::vector<Popularity::View> views;
    for (const std::string& request : requests) {
      if (const std::optional<uint32_t> object = find(request)) {
        if (is_page(request, requests.front())) {
          views.push_back({*object});
        } else if (!views.empty()) {
          views.back().objects.push_back(*object);
        }
      }
    }
    if (!views.empty()) {
      popularity_.add(views);
    }
  }

  LearnedModel finish() && {
    made_.model.greetings = smoothed(std::move(greetings_));
    teach_routines();
    popularity_.teach(made_.model);
    congestion_.teach(made_.model);
    return std::move(made_);
  }

 private:
  // The share of cuts that were seen only once estimates how often a visitor gets unseen ones.
  void teach_routines() {
    for (const auto& [occasion, counts] : cuts_) {
      SiteModel::Routine routine{.cuts = {{}}};
      for (const auto& [cuts, count] : counts) {
        routine.odds.add(count > 1 ? routine.cuts.size() : 0, count);
        if (count > 1) {
          routine.cuts.push_back(cuts);
        }
      }
      if (routine.cuts.size() > 1) {
        made_.model.routines[occasion] = std::move(routine);
      }
    }
  }

  [[nodiscard]] std::optional<uint32_t> find(const std::string& request) const {
    const auto& objects = made_.model.objects;
    const auto found = std::ranges::lower_bound(objects, request, {}, &SiteModel::Object::request);
    return found != objects.end() && found->request == request
               ? std::optional<uint32_t>(found - objects.begin())
               : std::nullopt;
  }
  [[nodiscard]] const SiteModel::Object& of(const Turns::Fetch& fetch) const {
    return made_.model.objects[find(fetch.request).value()];
  }

  LearnedModel made_;
  CongestionFit congestion_;
  Popularity popularity_;
  std::vector<uint32_t> greetings_;
  std::map<SiteModel::Occasion, std::map<std::vector<uint16_t>, size_t>> cuts_;
};

}  // namespace

LearnedModel learn_model(const ModelSources& sources) {
  const std::vector<Turns> visits = split(sources.recordings, false);
  if (2 * visits.size() <= sources.recordings.size()) {
    throw Error("a site model knows only whole fetches of files, and {} of {} visits are no such",
                sources.recordings.size() - visits.size(), sources.recordings.size());
  }
  SiteModel model{.multiplexed = sources.recordings.front().protocol == Protocol::kHttp2};
  if (model.multiplexed) {
    model.frame = std::max(std::ranges::max(visits, {}, &Turns::longest_piece).longest_piece, 1U);
  }
  Catalogue catalogue(model.multiplexed, model.frame);
  for (const Turns& visit : visits) {
    catalogue.add(visit);
  }
  for (const Turns& fetches : split(sources.census, true)) {
    catalogue.add(fetches);
  }
  model.objects = catalogue.objects();

  Teacher teacher(std::move(model));
  for (const Turns& visit : visits) {
    teacher.add(visit);
  }
  for (const std::vector<std::string>& requests : sources.counted) {
    teacher.count(requests);
  }
  return std::move(teacher).finish();
}

}  // namespace refract::cover
