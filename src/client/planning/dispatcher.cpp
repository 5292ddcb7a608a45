#include "client/planning/dispatcher.hpp"

#include "wire/invariant.hpp"

namespace refract::client {
namespace {

constexpr Duration kUsualSpacing = Scheduler().spacing;
constexpr float kBytesOfATurnsSecond = 300e3;

// With the budget of ports used up, a download's flow costs as much as this many bytes more.
constexpr float kLastPort = 3e6;

// One such visit would hold up a whole page, whatever it was chosen for.
void pass_over_clogging(Need& need, float seconds_per_byte) {
  constexpr float kLongestClog = 3;
  const auto* carry = std::get_if<goal::Carry>(&need.goal);
  const float useful = carry != nullptr ? carry->demand.up : 0;
  const auto clogs = [&](const auto& decoy) {
    const float sent =
        decoy->deck().mean([](const Card& card) { return card.timeline.sent_bytes(); });
    return (sent - useful) * seconds_per_byte > kLongestClog;
  };
  if (std::ranges::any_of(need.decoys,
                          [&](const auto& each) { return each->works() && !clogs(each); })) {
    std::erase_if(need.decoys, clogs);
  }
}

}  // namespace

Dispatcher::Dispatcher(Flows& flows, const Scheduler& settings)
    : flows_(flows),
      settings_(settings),
      idle_budget_(settings.idle_budget, 90s),
      search_budget_(settings.idle_budget / 2, 1h),
      ports_(settings.ports) {}

std::optional<Pick> Dispatcher::choose(Need need, Instant now) const {
  if (need.payment == Payment::kIdle) {
    need.decoys = affordable(std::move(need.decoys), now);
  }
  Prices asked = prices();
  asked.upward = flows_.uplink.seconds_per_byte(now);
  // Where flows are spaced, a light one takes the turn of one that could have brought much.
  if (std::holds_alternative<goal::Carry>(need.goal)) {
    asked.flow_bytes +=
        kBytesOfATurnsSecond * ratio(std::max(spacing(now) - kUsualSpacing, 0ns), 1s);
  }
  pass_over_clogging(need, asked.upward);
  if (need.payment == Payment::kPorts) {
    if (!ports_.allows(now)) {
      return std::nullopt;
    }
    asked.port = ports_.scarcity(now) * kLastPort;
  }
  auto pick = client::choose(need.goal, need.decoys, asked);
  if (!pick) {
    return std::nullopt;
  }
  if ((need.payment == Payment::kIdleOrWait && !idle_budget_.allows(pick->bytes(), now)) ||
      (need.payment == Payment::kSearch && !search_budget_.allows(pick->bytes(), now))) {
    return std::nullopt;
  }
  pick->payment = need.payment;
  return pick;
}

std::optional<float> Dispatcher::start(const Pick& pick, const std::shared_ptr<Session>& session,
                                       Instant now, const Opening& opening) {
  Decoy& decoy = *pick.decoy;
  if (flows_.is_busy(decoy)) {
    return std::nullopt;
  }
  invariant(decoy.deck().may_play(decoy.deck().strata()[pick.stratum]),
            "a decoy's visits keep their distribution");
  ports_.spend(now);
  if (pick.payment != Payment::kFree && pick.payment != Payment::kSearch &&
      pick.payment != Payment::kPorts) {
    idle_budget_.spend(pick.bytes(), now);
  }
  Card card = opening.plays_starter ? decoy.starter_card() : decoy.play(pick.stratum);
  const float bytes = card.timeline.wire_bytes();
  flows_.start(pick.decoy, std::move(card), session, now, opening.wanted);
  return bytes;
}

Decoys Dispatcher::affordable(Decoys decoys, Instant now) const {
  std::erase_if(decoys, [&](const auto& each) {
    return !idle_budget_.allows(each->deck().mean_wire_bytes(), now);
  });
  return decoys;
}

Duration Dispatcher::spacing(Instant now) const {
  return std::max(settings_.spacing, now < avoids_bursts_until_ ? BanWatch::kSafeSpacing : 0s);
}

bool Dispatcher::handle_ban(Instant now) {
  constexpr Duration kSecondBan = 1h;
  constexpr Duration kMemory = 6h;
  const bool recurs =
      std::exchange(last_ban_, now) > now - kSecondBan || now < avoids_bursts_until_;
  return recurs && std::exchange(avoids_bursts_until_, now + kMemory) <= now;
}

void Dispatcher::handle_network_change() {
  search_budget_.forgive();
  flows_.uplink = {};
  last_ban_ = Instant::min();
  avoids_bursts_until_ = {};
}

}  // namespace refract::client
