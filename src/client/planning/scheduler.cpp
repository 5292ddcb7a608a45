#include "client/planning/scheduler.hpp"

#include <cmath>

namespace refract::client {
namespace {

constexpr float kMegabyte = 1e6;
// The bytes of a visit that Demand::surcharge is paid on.
constexpr float kSurcharged = 120e3;

// The share of the expected bytes that really come is spread wide.
constexpr std::array kScenarios{0.22F, 0.55F};

// The share of the link's peak rate that flows can be expected to fill.
constexpr float kLinkShare = 1.3F;

// A short message that would wait for longer gets a visit of its own.
constexpr float kLongestWait = 0.71F;

// Every stratum is played in the end, so a card's own size counts only in part toward its price.
// Each visit that its stratum is owed takes this share of a mean visit off.
constexpr float kOwnSize = 0.4F;
constexpr float kDebtCredit = 0.5F;
// The chance that a decoy works, if its last flow did not.
constexpr float kHope = 0.7F;
// Below this, its own record is the better guess.
constexpr float kPoorWinRate = 0.66F;

// The bytes a second that a backlog gets at any price, over this long.
constexpr float kLeastRate = 16e3;
constexpr Duration kReliefSpan = 3200ms;

// In seconds: how long a line may wait for room, and by how much a visit must shorten the time in
// which it would wait for longer.
constexpr float kLineWait = 1.6F;
constexpr float kLeastGain = 0.75F;

struct Queue {
  float known;
  const Series& expected;
  float scale;
  float link;
};

// How much of each bin counts toward a queue's cost.
Series counted_seconds(float fades_from) {
  const float end = ratio(kReliefSpan, 1s);
  const float fading = std::max(end - fades_from, width_of(0));
  Series counted;
  for (size_t bin = 0; bin < kBins; ++bin) {
    counted[bin] = width_of(bin) * std::clamp((end - start_of(bin)) / fading, 0.0F, 1.0F);
  }
  return counted;
}

// The seconds that a queue costs. Bytes left at the end cost `later` each, since a visit that takes
// them now spares one then.
float queueing(const Queue& queue, const Worth::Queueing& worth, const Series& counted,
               const Series& room, float later) {
  float waiting = queue.known;
  // Room that the link has not got round to is still there.
  float unserved = 0;
  float seconds = 0;
  for (size_t bin = 0; bin < kBins; ++bin) {
    unserved += room[bin];
    const float served = std::min(unserved, queue.link * width_of(bin));
    unserved -= served;
    waiting = std::max(waiting + queue.scale * queue.expected[bin] - served, 0.0F);
    const float weight = worth.most / (waiting + worth.half) + worth.per_megabyte / kMegabyte;
    seconds += waiting * weight * counted[bin];
  }
  return seconds + later * waiting;
}

// The seconds that it costs for short messages to wait for room.
float slot_wait(const Series& exchanges, const Series& room, const Worth::Message& worth) {
  float total = 0;
  float wait = kLongestWait;
  for (size_t bin = kBins; bin-- > 0;) {
    const float missed = std::max(1 - room[bin] / worth.bytes, 0.0F);
    wait = std::min(missed * (wait + width_of(bin)), kLongestWait);
    total += exchanges[bin] * wait;
  }
  return worth.weight * total;
}

float expected_wait(const Demand& demand, const Forecast& supply, float later) {
  // Room that waits in the kernel is filled already, and of no use to bytes that come later.
  const float link_up = demand.up > 0 ? demand.link_up : INFINITY;
  const Worth& worth = demand.worth;
  const Series counted = counted_seconds(worth.fades_from);
  float wait =
      slot_wait(demand.exchanges, supply.up, worth.request) +
      slot_wait(demand.exchanges, supply.down, worth.answer) +
      queueing({demand.up, demand.expected.up, 1, link_up}, worth.up, counted, supply.up, later);
  for (const float scale : kScenarios) {
    wait += queueing({demand.down, demand.expected.down, scale, kLinkShare * demand.link_down},
                     worth.down, counted, supply.down, later) /
            kScenarios.size();
  }
  return wait;
}

// What `measure` gives for a decoy's mean visit, less the chance that it is not taken over.
template <typename Measure>
float typically(const Decoy& decoy, Measure measure) {
  const float win_rate = decoy.standing().win_rate;
  const float chance = win_rate < kPoorWinRate ? win_rate : decoy.works() ? 1 : kHope;
  return chance * decoy.deck().mean(measure);
}

// The decoy with the highest score, if any has one above zero.
template <typename Score>
std::optional<Pick> best_decoy(const Decoys& decoys, Score score) {
  std::optional<Pick> best;
  float best_score = 0;
  for (const auto& decoy : decoys) {
    if (const float scored = score(*decoy); scored > best_score) {
      best = {decoy, decoy->deck().most_owed()};
      best_score = scored;
    }
  }
  return best;
}

float charged_bytes(const Demand& demand, float bytes) {
  return bytes + demand.surcharge * std::clamp(bytes, 0.0F, kSurcharged) + kFlowBytes;
}

// The seconds that a byte costs if it is left to a later visit.
float price_later(const Demand& demand, const Decoys& decoys, float thrift) {
  constexpr float kMargin = 1.15F;
  float cheapest = demand.down > 0 ? demand.most_wire_per_useful : 0;
  for (size_t index = 0; index < decoys.size() && cheapest > demand.wire_per_useful; ++index) {
    const Decoy& decoy = *decoys[index];
    const float room = typically(decoy, [](const Card& card) { return total(card.forecast.down); });
    cheapest = std::min(
        cheapest, kMargin * charged_bytes(demand, decoy.deck().mean_wire_bytes()) / (room + 1));
  }
  return std::max(demand.wire_per_useful, cheapest) * thrift / kMegabyte;
}

std::optional<Pick> choose_by_forecast(const Demand& demand, const Forecast& supply,
                                       const Decoys& decoys, float thrift) {
  const float later = price_later(demand, decoys, thrift);
  const float before = expected_wait(demand, supply, later);
  const auto saving = [&](const Card& card) {
    Forecast with = supply;
    with.add(card.forecast);
    return before - expected_wait(demand, with, later);
  };
  const auto price = [&](float bytes) { return thrift * charged_bytes(demand, bytes) / kMegabyte; };
  // A decoy is judged by all its strata. Were it judged by the visit that is due, poor ones would
  // wait for ever, and a decoy that is seldom used would show only its best.
  auto pick = best_decoy(decoys, [&](const Decoy& decoy) {
    const float cost = price(decoy.deck().mean_wire_bytes());
    return before <= cost ? 0 : typically(decoy, saving) / cost - 1;
  });
  if (pick) {
    const Deck& deck = pick->decoy->deck();
    const auto profit = [&](const Deck::Stratum& stratum) {
      const float mean = deck.mean_wire_bytes();
      const float bytes = std::lerp(mean, stratum.card.timeline.wire_bytes(), kOwnSize) -
                          kDebtCredit * mean * static_cast<float>(stratum.owed);
      return deck.may_play(stratum) ? saving(stratum.card) - price(bytes) : -INFINITY;
    };
    pick->stratum = std::ranges::max_element(deck.strata(), {}, profit) - deck.strata().begin();
  }
  return pick;
}

float coming_second(const Series& series) { return total(series, 1s); }

std::optional<Pick> choose_by_level(const Demand& demand, const Forecast& supply,
                                    const Decoys& decoys, float thrift) {
  const float warmth = std::min(coming_second(demand.exchanges), 1.0F) / thrift;
  const float up = std::min(demand.up + 8e3F * warmth, demand.link_up) - coming_second(supply.up);
  const float down =
      std::min(demand.down + 150e3F * warmth, demand.link_down) - coming_second(supply.down);
  const bool upward = up > kUsualWorth.request.bytes;
  if (!upward && down < kUsualWorth.answer.bytes) {
    return std::nullopt;
  }
  return best_decoy(decoys, [&](const Decoy& decoy) {
    const float met = typically(decoy, [&](const Card& card) {
      return upward ? std::min(up, coming_second(card.forecast.up))
                    : std::min(down, coming_second(card.forecast.down));
    });
    return met * met / (decoy.deck().mean_wire_bytes() + kFlowBytes);
  });
}

// In how many seconds the room from `from` on comes to `bytes`.
float time_for(const Series& room, float bytes, float from) {
  size_t bin = 0;
  for (; bin < kBins && bytes > 0; ++bin) {
    bytes -= start_of(bin + 1) > from ? room[bin] : 0;
  }
  return std::max(from, start_of(bin));
}

// Other flows start at the greeting, so this one's own answer counts only in part.
float opening_seconds(const Card& card, Duration round_trip) {
  constexpr float kOwnAnswer = 0.4F;
  constexpr float kPerMegabyte = 0.14F;
  const Forecast& room = card.forecast;
  const float greeted = time_for(room.down, kLineBytes, 0);
  const float asked = time_for(room.up, 2 * kLineBytes, greeted);
  const float answered = time_for(room.down, kLineBytes, asked + ratio(round_trip, 1s));
  return std::lerp(greeted, answered, kOwnAnswer) +
         kPerMegabyte * card.timeline.wire_bytes() / kMegabyte;
}

// Where the decoys that work have little room one way, no visit is worth its bytes. A backlog must
// move all the same, so it gets the cheapest room there is, short of filling the link the other
// way.
std::optional<Pick> relieve(Series Forecast::* way, float backlog, Series Forecast::* back,
                            float link_back, const Forecast& supply, const Decoys& decoys) {
  if (total(supply.*way, kReliefSpan) >= std::min(backlog, kLeastRate * ratio(kReliefSpan, 1s))) {
    return std::nullopt;
  }
  // Cookies alone would take hundreds of flows for so much.
  const bool is_upload = way == &Forecast::up && backlog > kLeastRate * ratio(kReliefSpan, 1s);
  const bool full = coming_second(supply.*back) > link_back / 2;
  return best_decoy(decoys, [&](const Decoy& decoy) {
    const float room = typically(decoy, [&](const Card& card) {
      return total(card.forecast.*way) - (is_upload ? card.timeline.cookie_room() : 0);
    });
    const float load =
        typically(decoy, [&](const Card& card) { return total(card.forecast.*back, kReliefSpan); });
    return full && load > kFlowBytes ? 0 : room / (decoy.deck().mean_wire_bytes() + kFlowBytes);
  });
}

}  // namespace

std::optional<Pick> Scheduler::choose(const Demand& demand, const Forecast& supply,
                                      const Decoys& decoys) const {
  auto pick = kind == Kind::kForecast
                  ? choose_by_forecast(demand, supply, decoys,
                                       std::min(thrift * demand.patience, demand.most_thrift))
                  : choose_by_level(demand, supply, decoys, std::min(thrift, demand.most_thrift));
  if (!pick) {
    pick = relieve(&Forecast::up, demand.up, &Forecast::down, demand.link_down, supply, decoys);
  }
  if (!pick) {
    pick = relieve(&Forecast::down, demand.down, &Forecast::up, demand.link_up, supply, decoys);
  }
  return pick;
}

float price_upward(const Decoys& decoys) {
  float best = 0;
  for (const auto& decoy : decoys) {
    const Deck& deck = decoy->deck();
    const float room = deck.mean([](const Card& card) { return total(card.forecast.up); });
    best =
        std::max(best, decoy->is_counted_on() ? room / (deck.mean_wire_bytes() + kFlowBytes) : 0);
  }
  return best > 0 ? 1 / best : 0;
}

std::optional<Pick> choose_listener(const Decoys& decoys) {
  return best_decoy(decoys, [](const Decoy& decoy) {
    const auto steady = [](const Card& card) {
      return static_cast<float>(card.timeline.steady_until(0, kLongestSilence) / 1ms + 1);
    };
    return typically(decoy, steady) / decoy.deck().mean_wire_bytes();
  });
}

std::optional<Pick> choose_talker(const Decoys& decoys, std::span<const Duration> coming) {
  // The seconds in which a line would no longer be late. A visit with no room must not block its
  // deck.
  const auto gain = [&](const Card& card) {
    const std::vector<Duration> own = card.timeline.room_times(kLineBytes, 0s);
    if (own.empty()) {
      return kLeastGain;
    }
    const auto next = std::ranges::lower_bound(coming, own.front());
    const float at = ratio(own.front(), 1s);
    const float from = std::max(next == coming.begin() ? 0 : ratio(next[-1], 1s), at - kLineWait);
    return (next == coming.end() ? at : std::min(at, ratio(*next, 1s) - kLineWait)) - from;
  };
  for (const auto& decoy : decoys) {
    const Deck& deck = decoy->deck();
    const auto speaks = [](const Card& card) {
      return total(card.forecast.up) >= kLineBytes ? 1.0F : 0.0F;
    };
    if (deck.mean_wire_bytes() > kLightVisit || typically(*decoy, speaks) == 0) {
      continue;
    }
    for (size_t index = 0; index < deck.strata().size(); ++index) {
      if (const Deck::Stratum& stratum = deck.strata()[index];
          deck.may_play(stratum) && gain(stratum.card) >= kLeastGain) {
        return Pick{decoy, index};
      }
    }
  }
  return std::nullopt;
}

std::optional<Pick> choose_cheapest(const Decoys& decoys, float up, float down, Duration within) {
  if (up <= 0 && down <= 0) {
    return std::nullopt;
  }
  const auto met = [&](const Series& room, float bytes) {
    return bytes > 0 ? std::min(total(room, within) / bytes, 1.0F) : 0;
  };
  return best_decoy(decoys, [&](const Decoy& decoy) {
    const auto both = [&](const Card& card) {
      return met(card.forecast.up, up) + met(card.forecast.down, down);
    };
    return typically(decoy, both) / (decoy.deck().mean_wire_bytes() + kFlowBytes);
  });
}

std::optional<Pick> choose_opener(const Decoys& decoys) {
  return best_decoy(decoys, [](const Decoy& decoy) {
    const auto talk = [](const Card& card) {
      const float up = coming_second(card.forecast.up) - card.timeline.cookie_room();
      return std::sqrt((1 + std::max(up, 0.0F)) * (1 + coming_second(card.forecast.down)));
    };
    return typically(decoy, talk) / (decoy.deck().mean_wire_bytes() + kFlowBytes);
  });
}

std::optional<Pick> choose_quick_opener(const Decoys& decoys) {
  std::optional<Pick> best;
  float least = INFINITY;
  for (const auto& decoy : decoys) {
    const Deck& deck = decoy->deck();
    for (size_t index = 0; decoy->works() && index < deck.strata().size(); ++index) {
      const Deck::Stratum& stratum = deck.strata()[index];
      const float seconds =
          deck.may_play(stratum) ? opening_seconds(stratum.card, decoy->round_trip()) : INFINITY;
      if (seconds < least) {
        best = {decoy, index};
        least = seconds;
      }
    }
  }
  return best ? best : choose_opener(decoys);
}

}  // namespace refract::client
