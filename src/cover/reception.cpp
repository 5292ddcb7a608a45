#include "cover/reception.hpp"

#include <cmath>
#include <utility>

#include "cover/http2.hpp"

namespace refract::cover {
namespace {

// The best of this many is close, and is not always the same one.
constexpr size_t kCandidates = 256;
// By now every server has woken up.
constexpr Duration kRaceIsOver = 3ms;

// A microsecond matters more early in the race than late.
double lateness(Duration arrival) {
  return std::sqrt(std::clamp<Duration>(arrival, 0us, kRaceIsOver) / 1.0us);
}

int64_t content_of(const Reception& reception) {
  int64_t content = 0;
  for (const Cut& cut : reception.cuts) {
    content += cut.content;
  }
  return content;
}

// A server whose head shares a record with its SETTINGS cuts the body otherwise too. So cuts that
// reached into their answer need one that was recorded so, or whose head can be moved.
bool suits(const Reception& reception, const Recording& opening) {
  int64_t left = content_of(reception);
  uint32_t count = 0;
  for (const Beat& beat : opening.scenes.client.front().beats) {
    if (beat.side == Side::kServer && ++count > reception.kept) {
      if (count > opening.preamble) {
        break;
      }
      left -= static_cast<int64_t>(beat.size - kRecordFrame);
    }
  }
  return reception.resumed == opening.resumed &&
         (reception.spills == (left > 0) || (left == 0 && opening.head > 0));
}

// The steps that stand in for `first` and those after it. None waits for more than `requested`.
std::vector<Step> steps_of(const Reception& reception, const Step& first, uint32_t requested) {
  std::vector<Step> steps;
  steps.reserve(reception.cuts.size());
  for (const Cut& cut : reception.cuts) {
    steps.push_back(
        {.joined = cut.joined && !steps.empty(),
         .unread = cut.unread,
         .size = static_cast<uint16_t>(kRecordFrame + cut.content),
         .busy_gap = cut.busy_gap,
         .after_peer = std::min<uint32_t>(cut.after_peer, requested),
         .after_own = static_cast<uint32_t>(steps.empty() ? 0 : reception.kept + steps.size()),
         .gap = 1us * cut.gap,
         .nominal = first.nominal});
  }
  return steps;
}

// Keeps the causes of later steps where they were, after those in [from, to) have become `count`.
void renumber(Visit& visit, uint32_t from, uint32_t to, uint32_t count) {
  const auto moved = [&](uint32_t done) {
    return done <= from ? done : std::max(done, to) - to + from + count;
  };
  for (Step& step : std::span(visit.steps.server).subspan(to)) {
    step.after_own = moved(step.after_own);
  }
  for (Step& step : visit.steps.client) {
    step.after_peer = moved(step.after_peer);
  }
  visit.ending.server = moved(visit.ending.server);
}

// Moves the answer's head into `cut`. Full records stay full, so the first short one gives it up.
bool move_head(std::span<Step> answer, uint16_t head, Step& cut) {
  const auto last =
      std::ranges::find_if(answer, [](const Step& step) { return step.size < kMaxRecordSize; });
  if (last == answer.end() || last->size < kRecordFrame + kFrameHeaderSize + head ||
      cut.size + head > +kMaxRecordSize) {
    return false;
  }
  last->size -= head;
  cut.size += head;
  return true;
}

}  // namespace

Seed choose_reception(const Profile& profile, Seed seed, std::array<Duration, 2> arrivals,
                      size_t passed) {
  const std::vector<Reception>& all = profile.receptions;
  if (all.empty()) {
    return seed;
  }
  seed = seed.with_reception(0);
  const size_t start = (seed.bits >> 16) % all.size();
  const Recording& opening = opening_of(profile, seed);
  double least = INFINITY;
  for (size_t i = 0; i < std::min(kCandidates, all.size()); ++i) {
    const size_t index = (start + i) % all.size();
    const Reception& known = all[index];
    const double first = lateness(arrivals[0]) - lateness(1us * known.arrivals[0]);
    const double request = lateness(arrivals[1]) - lateness(1us * known.arrivals[1]);
    if (const double distance = first * first + request * request;
        distance < least && passed <= known.kept && suits(known, opening)) {
      least = distance;
      seed = seed.with_reception(index + 1);
    }
  }
  return seed;
}

void recut(Visit& visit, const Reception& reception) {
  std::vector<Step>& steps = visit.steps.server;
  int64_t content = content_of(reception);
  // The steps up to `end` are replaced, and `content` bytes of the one there.
  uint32_t end = reception.kept;
  for (; end < visit.ending.server && steps[end].size <= kRecordFrame + content; ++end) {
    content -= static_cast<int64_t>(steps[end].size - kRecordFrame);
  }
  if (reception.kept > visit.preamble || end > visit.preamble || end >= visit.ending.server ||
      (content > 0 && steps[end].size < kRecordFrame + content + kFrameHeaderSize)) {
    return;
  }
  const uint32_t requested = visit.first_request() + 1;
  // The cuts may wait for the request, so the request must not wait for them.
  if (std::ranges::any_of(std::span(visit.steps.client).first(requested),
                          [&](const Step& step) { return step.after_peer > reception.kept; }) &&
      (reception.spills || std::ranges::any_of(reception.cuts, &Cut::after_peer))) {
    return;
  }
  std::vector<Step> cuts = steps_of(reception, steps[reception.kept], requested);
  Step& next = steps[end];
  next.size -= content;
  next.after_peer = std::exchange(next.joined, false) ? requested : next.after_peer;
  next.after_own = content > 0 ? end : next.after_own;
  const bool answers = reception.spills && next.after_peer == requested;
  const bool spills =
      answers && visit.head == 0 && next.size + cuts.back().size <= kMaxRecordSize + kRecordFrame;
  if (spills) {
    cuts.back().size += next.size - kRecordFrame;
    cuts.back().after_peer = requested;
  } else if (answers && visit.head > 0 &&
             move_head(std::span(steps).first(visit.ending.server).subspan(end), visit.head,
                       cuts.back())) {
    cuts.back().after_peer = requested;
    next.after_own = end;
  }
  const uint32_t replaced = end + (spills ? 1 : 0);
  renumber(visit, reception.kept, replaced, cuts.size());
  visit.preamble = reception.kept + cuts.size() + visit.preamble - end - (spills ? 1 : 0);
  steps.insert(steps.erase(steps.begin() + reception.kept, steps.begin() + replaced), cuts.begin(),
               cuts.end());
}

}  // namespace refract::cover
