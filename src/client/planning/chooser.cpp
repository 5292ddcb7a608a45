#include "client/planning/chooser.hpp"

#include <cmath>

#include "client/planning/expected_wait.hpp"

namespace refract::client {
namespace {

constexpr float kMegabyte = 1e6;
// The bytes of a visit that Demand::surcharge is paid on.
constexpr float kSurcharged = 120e3;

// Every stratum is played in the end, so a card's own size counts only in part toward its price.
// Each visit that its stratum is owed takes this share of a mean visit off.
constexpr float kOwnSize = 0.4F;
constexpr float kDebtCredit = 0.5F;
// The chance that a decoy works, if its last flow did not.
constexpr float kHope = 0.7F;

// The bytes a second that a backlog gets at any price, over this long.
constexpr float kLeastRate = 16e3;
constexpr Duration kReliefSpan = ExpectedWait::kSpan;
// A visit that sends no more the other way in that time may start though the link is full there.
constexpr float kLightLoad = 36e3;

// A visit is started for a call once a datagram would otherwise have waited for this many seconds
// when that visit brings room. See journal/decisions/datagrams.md.
constexpr float kCallWait = 0.06F;

float chance_of_takeover(const Decoy& decoy) {
  const Standing& standing = decoy.standing();
  const bool is_poor = standing.win_rate < Standing::kPoorRate && !standing.has_another_chance;
  return is_poor ? standing.win_rate : decoy.works() ? 1 : kHope;
}

// What `measure` gives for a decoy's mean visit, less the chance that it is not taken over.
template <typename Measure>
float typically(const Decoy& decoy, Measure measure) {
  return chance_of_takeover(decoy) * decoy.deck().mean(measure);
}

Pick any_visit(const std::shared_ptr<Decoy>& decoy) { return {decoy, decoy->deck().most_owed()}; }

// The decoy with the highest score, if any has one above zero.
template <typename Score>
std::optional<Pick> best_decoy(const Decoys& decoys, Score score) {
  std::optional<Pick> best;
  float best_score = 0;
  for (const auto& decoy : decoys) {
    if (const float scored = score(*decoy); scored > best_score) {
      best = any_visit(decoy);
      best_score = scored;
    }
  }
  return best;
}

float charged_bytes(const Demand& demand, float bytes, const Prices& prices) {
  return bytes + demand.surcharge * std::clamp(bytes, 0.0F, kSurcharged) + prices.flow_bytes +
         demand.flow_surcharge;
}

// The seconds that a byte costs if it is left to a later visit.
float price_later(const Demand& demand, const Decoys& decoys, const Prices& prices) {
  constexpr float kMargin = 1.15F;
  float cheapest = demand.down > 0 ? demand.most_wire_per_useful : 0;
  for (size_t index = 0; index < decoys.size() && cheapest > demand.wire_per_useful; ++index) {
    const Decoy& decoy = *decoys[index];
    const float room = typically(decoy, [](const Card& card) { return total(card.forecast.down); });
    cheapest =
        std::min(cheapest, kMargin * charged_bytes(demand, decoy.deck().mean_wire_bytes(), prices) /
                               (room + 1));
  }
  return std::max(demand.wire_per_useful, cheapest) * prices.thrift / kMegabyte;
}

std::optional<Pick> choose_by_forecast(const Demand& demand, const Forecast& supply,
                                       const Decoys& decoys, const Prices& prices) {
  const float later = price_later(demand, decoys, prices);
  const ExpectedWait wait(demand, supply, later);
  const float before = wait.with_no_visit();
  const auto savings = [&](const Deck& deck) {
    Deck::PerStratum saved = wait.with_each_card(deck);
    for (size_t index = 0; index < saved.size(); ++index) {
      const float sent = deck.strata()[index].card.timeline.sent_bytes();
      saved[index] = before - saved[index] - prices.upward * std::max(sent - demand.up, 0.0F);
    }
    return saved;
  };
  const auto price = [&](float bytes) {
    return prices.thrift * charged_bytes(demand, bytes, prices) / kMegabyte;
  };
  // A decoy is judged by all its strata. Were it judged by the visit that is due, poor ones would
  // wait for ever, and a decoy that is seldom used would show only its best.
  auto pick = best_decoy(decoys, [&](const Decoy& decoy) {
    const Deck& deck = decoy.deck();
    const float cost = price(deck.mean_wire_bytes() + prices.holding(decoy));
    return before <= cost ? 0 : chance_of_takeover(decoy) * deck.mean_of(savings(deck)) / cost - 1;
  });
  if (pick) {
    const Deck& deck = pick->decoy->deck();
    Deck::PerStratum profits = savings(deck);
    for (size_t index = 0; index < profits.size(); ++index) {
      const Deck::Stratum& stratum = deck.strata()[index];
      const float mean = deck.mean_wire_bytes();
      const float bytes = std::lerp(mean, stratum.card.timeline.wire_bytes(), kOwnSize) -
                          kDebtCredit * mean * static_cast<float>(stratum.owed);
      profits[index] = deck.may_play(stratum) ? profits[index] - price(bytes) : -INFINITY;
    }
    pick->stratum = std::ranges::max_element(profits) - profits.begin();
  }
  return pick;
}

float coming_second(const Series& series) { return total(series, 1s); }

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
                            float link_back, const Forecast& supply, const Decoys& decoys,
                            const Prices& prices) {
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
    return full && load > kLightLoad ? 0 : room / prices.of(decoy);
  });
}

// What is left of a backlog, which grows by `rate`, after so many seconds.
float backlog_after(float seconds, float backlog, float rate, const Series& room) {
  for (size_t bin = 0; bin < kBins && start_of(bin) < seconds; ++bin) {
    const float more = rate * std::min(width_of(bin), seconds - start_of(bin));
    backlog = std::max(backlog + more - room[bin], 0.0F);
  }
  return backlog;
}

// The mean seconds until a new visit has brought room for `bytes` that way, or half of all that it
// has.
float lead_time(const Deck& deck, Series Forecast::* way, float bytes) {
  const float helpful =
      deck.mean([&](const Card& card) { return total(card.forecast.*way) > 0 ? 1.0F : 0; });
  return deck.mean([&](const Card& card) {
    const Series& room = card.forecast.*way;
    return time_for(room, std::min(bytes, total(room) / 2), 0);
  }) / helpful;
}

// What the start of a decoy's visit costs a call, which is likely to go on for a minute. A socket
// that brings the forecast's room several times over in that minute spares as many visits.
float price_for_call(const Decoy& decoy, const Prices& prices) {
  return prices.of(decoy) / decoy.deck().mean([](const Card& card) {
    const auto times = [&](cover::Side side, const Series& room) {
      return card.timeline.room(side, 1min) / (total(room) + 1);
    };
    return std::max(std::floor(std::min(times(cover::Side::kClient, card.forecast.up),
                                        times(cover::Side::kServer, card.forecast.down))),
                    1.0F);
  });
}

// How much room a decoy's visits spread over time, both ways, for their bytes. Room in bulk counts
// little: its records are filled all at once, and then crowd the user's link.
float evenness(const Decoy& decoy, const Prices& prices) {
  const auto spread = [](const Series& room) {
    float sum = 0;
    for (const float bytes : room) {
      sum += std::min(bytes, kDatagramBytes);
    }
    return sum;
  };
  // The room of any other would not show in the supply, and so would be bought again and again.
  if (!decoy.is_counted_on()) {
    return 0;
  }
  const float room = decoy.deck().mean([&](const Card& card) {
    return std::sqrt(spread(card.forecast.up) * spread(card.forecast.down));
  });
  return room / price_for_call(decoy, prices);
}

// The most room downward for a port and its bytes. That room is filled only as long as credit goes
// up, so a decoy with no room for it counts only while other flows have some.
std::optional<Pick> roomiest(const Forecast& supply, const Decoys& decoys, const Prices& prices) {
  return best_decoy(decoys, [&](const Decoy& decoy) {
    const float upward =
        decoy.deck().mean([](const Card& card) { return coming_second(card.forecast.up); });
    if (coming_second(supply.up) + upward < kLineBytes) {
      return 0.0F;
    }
    // The cards that are shown may be small by chance, and would stay so if none were played.
    const Deck& deck = decoy.deck();
    const float shown = deck.mean([](const Card& card) { return card.timeline.wire_bytes(); });
    const float room = typically(decoy, [](const Card& card) { return total(card.forecast.down); });
    return room * deck.mean_wire_bytes() / shown / (prices.of(decoy) + prices.port);
  });
}

std::optional<Pick> meet(const goal::Carry& carry, const Decoys& decoys, Prices prices) {
  const auto& [demand, supply] = carry;
  prices.thrift = std::min(prices.thrift * demand.patience, demand.most_thrift);
  // A download goes where a port brings most. Only a flow to any other decoy pays for its port.
  auto pick = prices.port > 0 ? roomiest(supply, decoys, prices) : std::nullopt;
  if (pick) {
    pick = choose_by_forecast(demand, supply, {pick->decoy}, prices);
  }
  prices.flow_bytes += prices.port;
  if (!pick) {
    pick = choose_by_forecast(demand, supply, decoys, prices);
  }
  if (!pick) {
    pick = relieve(&Forecast::up, demand.up, &Forecast::down, demand.link_down, supply, decoys,
                   prices);
  }
  if (!pick) {
    pick = relieve(&Forecast::down, demand.down, &Forecast::up, demand.link_up, supply, decoys,
                   prices);
  }
  return pick;
}

std::optional<Pick> meet(const goal::Call& call, const Decoys& decoys, const Prices& prices) {
  auto pick = best_decoy(decoys, [&](const Decoy& each) { return evenness(each, prices); });
  const auto lacks = [&](Series Forecast::* way, float rate, float backlog) {
    const float tolerated = rate * kCallWait;
    const float lead = lead_time(pick->decoy->deck(), way, tolerated);
    return backlog_after(lead, backlog, rate, call.supply.*way) > tolerated;
  };
  return pick && (lacks(&Forecast::up, call.up, call.backlog) ||
                  lacks(&Forecast::down, call.down, 0))
             ? pick
             : std::nullopt;
}

// These flows are few, and are paid for by the hour, so only their bytes count.
std::optional<Pick> meet(const goal::Listen& listen, const Decoys& decoys,
                         const Prices& /*prices*/) {
  auto pick = best_decoy(decoys, [&](const Decoy& decoy) {
    // The next visit need not be heard until that silence is over.
    const auto steady = [&](const Card& card) {
      return ratio(card.timeline.steady_until(0, listen.silence) + listen.silence, 1ms);
    };
    return typically(decoy, steady) / decoy.deck().mean_wire_bytes();
  });
  if (pick && pick->decoy->deck().mean_wire_bytes() > listen.most_bytes) {
    return any_visit(std::ranges::min(decoys, {}, [](const auto& each) {
      return std::pair(!each->works(), each->deck().mean_wire_bytes());
    }));
  }
  return pick;
}

std::optional<Pick> meet(const goal::Room& wanted, const Decoys& decoys, const Prices& prices) {
  if (wanted.up <= 0 && wanted.down <= 0) {
    return std::nullopt;
  }
  const auto met = [&](const Series& room, float bytes) {
    return bytes > 0 ? std::min(total(room, wanted.within) / bytes, 1.0F) : 0;
  };
  return best_decoy(decoys, [&](const Decoy& decoy) {
    const auto both = [&](const Card& card) {
      return met(card.forecast.up, wanted.up) + met(card.forecast.down, wanted.down);
    };
    return typically(decoy, both) / (prices.of(decoy) + wanted.flow_surcharge);
  });
}

std::optional<Pick> meet(goal::Open /*goal*/, const Decoys& decoys, const Prices& prices) {
  return best_decoy(decoys, [&](const Decoy& decoy) {
    const auto talk = [](const Card& card) {
      const float up = coming_second(card.forecast.up) - card.timeline.cookie_room();
      return std::sqrt((1 + std::max(up, 0.0F)) * (1 + coming_second(card.forecast.down)));
    };
    return typically(decoy, talk) / prices.of(decoy);
  });
}

std::optional<Pick> meet(goal::Reopen /*goal*/, const Decoys& decoys, const Prices& prices) {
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
  return best ? best : meet(goal::Open{}, decoys, prices);
}

std::optional<Pick> meet(goal::Try /*goal*/, const Decoys& decoys, const Prices& /*prices*/) {
  if (decoys.empty()) {
    return std::nullopt;
  }
  return any_visit(std::ranges::min(
      decoys, {}, [](const auto& each) { return std::pair(each->last_flow, each->id()); }));
}

}  // namespace

std::optional<Pick> choose(const Goal& goal, const Decoys& decoys, const Prices& prices) {
  return std::visit([&](const auto& each) { return meet(each, decoys, prices); }, goal);
}

float price_upward(const Decoys& decoys, const Prices& prices) {
  float best = 0;
  for (const auto& decoy : decoys) {
    const Deck& deck = decoy->deck();
    const float room = deck.mean([](const Card& card) { return total(card.forecast.up); });
    best = std::max(best, decoy->is_counted_on() ? room / prices.of(*decoy) : 0);
  }
  return best > 0 ? 1 / best : 0;
}

}  // namespace refract::client
