#include "client/planning/expected_wait.hpp"

namespace refract::client {
namespace {

using PerCard = Deck::PerStratum;

constexpr size_t kCards = std::tuple_size_v<PerCard>;
constexpr float kMegabyte = 1e6;
// The share of the link's peak rate that flows can be expected to fill.
constexpr float kLinkShare = 1.3F;
// A short message that would wait for longer gets a visit of its own.
constexpr float kLongestWait = 0.71F;

constexpr Series kWidths = [] {
  Series widths{};
  for (size_t bin = 0; bin < kBins; ++bin) {
    widths[bin] = width_of(bin);
  }
  return widths;
}();

// Unlike std::min and std::max, these return no reference, which would keep loops from vectors.
float lesser(float a, float b) { return b < a ? b : a; }
float greater(float a, float b) { return a < b ? b : a; }

Series counted_seconds(float fades_from) {
  const float end = ratio(ExpectedWait::kSpan, 1s);
  const float fading = std::max(end - fades_from, width_of(0));
  Series counted;
  for (size_t bin = 0; bin < kBins; ++bin) {
    counted[bin] = kWidths[bin] * std::clamp((end - start_of(bin)) / fading, 0.0F, 1.0F);
  }
  return counted;
}

}  // namespace

ExpectedWait::ExpectedWait(const Demand& demand, const Forecast& supply, float later)
    : demand_(demand),
      supply_(supply),
      later_(later),
      counted_(counted_seconds(demand.worth.fades_from)) {}

float ExpectedWait::with_no_visit() const { return with({}).front(); }

PerCard ExpectedWait::with_each_card(const Deck& deck) const { return with(deck.strata()); }

PerCard ExpectedWait::with(std::span<const Deck::Stratum> strata) const {
  const auto rooms = [&](Series Forecast::* way) {
    Rooms all;
    for (size_t bin = 0; bin < kBins; ++bin) {
      all[bin].fill((supply_.*way)[bin]);
    }
    for (size_t card = 0; card < strata.size(); ++card) {
      for (size_t bin = 0; bin < kBins; ++bin) {
        all[bin][card] += (strata[card].card.forecast.*way)[bin];
      }
    }
    return all;
  };
  const Rooms up = rooms(&Forecast::up);
  const Rooms down = rooms(&Forecast::down);
  // Room that waits in the kernel is filled already, and of no use to bytes that come later.
  const float link_up = demand_.up > 0 ? demand_.link_up : INFINITY;
  const float link_down = kLinkShare * demand_.link_down;
  const Worth& worth = demand_.worth;
  PerCard seconds{};
  for (const Forecast& expected : demand_.expected) {
    const PerCard sending = queueing({demand_.up, expected.up, link_up, worth.up}, up);
    const PerCard getting = queueing({demand_.down, expected.down, link_down, worth.down}, down);
    for (size_t card = 0; card < kCards; ++card) {
      seconds[card] += sending[card] + getting[card];
    }
  }
  const PerCard requests = slot_wait(worth.request, up);
  const PerCard answers = slot_wait(worth.answer, down);
  for (size_t card = 0; card < kCards; ++card) {
    seconds[card] = requests[card] + answers[card] +
                    seconds[card] / static_cast<float>(demand_.expected.size());
  }
  return seconds;
}

// The seconds that a queue costs.
PerCard ExpectedWait::queueing(const Queue& queue, const Rooms& rooms) const {
  const Worth::Queueing worth = queue.worth;
  PerCard waiting;
  waiting.fill(queue.known);
  // Room that the link has not got round to is still there.
  PerCard unserved{};
  PerCard seconds{};
  for (size_t bin = 0; bin < kBins; ++bin) {
    const float most_served = queue.link * kWidths[bin];
    const float coming = queue.expected[bin];
    const float counted = counted_[bin];
    for (size_t card = 0; card < kCards; ++card) {
      const float room = unserved[card] + rooms[bin][card];
      const float served = lesser(room, most_served);
      const float left = greater(waiting[card] + coming - served, 0);
      const float weight = worth.most / (left + worth.half) + worth.per_megabyte / kMegabyte;
      unserved[card] = room - served;
      waiting[card] = left;
      seconds[card] += left * weight * counted;
    }
  }
  for (size_t card = 0; card < kCards; ++card) {
    seconds[card] += later_ * waiting[card];
  }
  return seconds;
}

// The seconds that it costs for short messages to wait for room.
PerCard ExpectedWait::slot_wait(const Worth::Message& worth, const Rooms& rooms) const {
  const float bytes = worth.bytes;
  PerCard wait;
  wait.fill(kLongestWait);
  PerCard seconds{};
  for (size_t bin = kBins; bin-- > 0;) {
    const float exchanges = demand_.exchanges[bin];
    for (size_t card = 0; card < kCards; ++card) {
      const float missed = greater(1 - rooms[bin][card] / bytes, 0);
      wait[card] = lesser(missed * (wait[card] + kWidths[bin]), kLongestWait);
      seconds[card] += exchanges * wait[card];
    }
  }
  for (float& each : seconds) {
    each *= worth.weight;
  }
  return seconds;
}

}  // namespace refract::client
