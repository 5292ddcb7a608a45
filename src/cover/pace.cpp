#include "cover/pace.hpp"

#include "cover/draw.hpp"

namespace refract::cover {
namespace {

// A longer one shows a machine that stood still, and us with it.
constexpr Duration kLongestWait = 40ms;

// How often the recorded program had to wake in a step's gap.
int wake_ups_in(const Step& step) {
  // It does not sleep between writes that follow each other more closely.
  constexpr Duration kShortestSleep = 200us;
  // A browser that takes longer over a reaction has handed it from thread to thread.
  constexpr Duration kWorkPerThread = 500us;
  constexpr int64_t kMostThreads = 6;
  if (step.after_peer == 0) {
    return step.gap < kShortestSleep ? 0 : 1;
  }
  return static_cast<int>(std::min<int64_t>(1 + step.gap / kWorkPerThread, kMostThreads));
}

}  // namespace

Pace::Pace(const Profile& profile, Machine machine)
    : profile_(&profile), waits_(std::move(machine.waits)) {
  constexpr double kWidest = 10;
  if (profile.yardstick_ns > 0 && machine.yardstick > 0ns) {
    ratio_ = std::clamp<double>(machine.yardstick / (1.0ns * profile.yardstick_ns), 1 / kWidest,
                                kWidest);
  }
}

// The work on a hello is always the same, so what one took over the median was a wait.
Duration Pace::recorded_wait(uint16_t rank) const {
  return std::clamp(gap_before(*profile_, Flight::kHello, rank) -
                        gap_before(*profile_, Flight::kHello, UINT16_MAX / 2),
                    0ns, kLongestWait);
}

Duration Pace::added_wait(uint16_t rank) const {
  return waits_.points.empty()
             ? 0ns
             : std::clamp(1us * waits_.at(rank) - recorded_wait(rank), 0ns, kLongestWait);
}

Duration Pace::draw_wait(crypto::Random& random) const {
  return waits_.points.empty() ? 0ns : added_wait(any_rank(random));
}

Duration Pace::draw_wake_up(crypto::Random& random) const {
  // At most arrivals of a download the program is still running.
  constexpr int kArrivalsPerSleep = 3;
  if (random.below(kArrivalsPerSleep) != 0) {
    return 0ns;
  }
  const uint16_t rank = any_rank(random);
  return recorded_wait(rank) + added_wait(rank);
}

void Pace::apply(Visit& visit, crypto::Random& random) const {
  for (Step& step : visit.steps.client) {
    const int wake_ups = wake_ups_in(step);
    if (step.gap < kLongGap) {
      step.gap = of(step.gap);
    }
    if (1us * step.busy_gap < kLongGap) {
      step.busy_gap = of(1us * step.busy_gap) / 1us;
    }
    for (int i = 0; i < wake_ups; ++i) {
      step.gap += draw_wait(random);
    }
  }
}

uint16_t RecentTimes::rank_of(Duration taken, uint16_t dice) {
  constexpr size_t kRemembered = 32;
  latest_.resize(std::min(latest_.size(), kRemembered - 1));
  latest_.insert(latest_.begin(), taken);
  const size_t quicker =
      std::ranges::count_if(latest_, [&](Duration each) { return each < taken; });
  const size_t equal = std::ranges::count(latest_, taken);
  return ((quicker << 16) + equal * dice) / latest_.size();
}

uint16_t OwnTimes::rank_of(Flight flight, Duration taken, crypto::Random& random) {
  return flights_.at(static_cast<size_t>(flight)).rank_of(taken, any_rank(random));
}

// Small steps settle on the median, which no stall moves.
void OwnTimes::add_offer(Duration taken) {
  constexpr Duration kStep = 8us;
  offer_ += std::clamp(taken - offer_, -kStep, kStep);
}

}  // namespace refract::cover
