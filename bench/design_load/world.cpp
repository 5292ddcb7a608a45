#include "design_load/world.hpp"

#include <nlohmann/json.hpp>
#include <numeric>

#include "web/dice.hpp"

namespace refract::design_load {
namespace {

// From the start of a user's client to the first page.
constexpr Duration kHeadStart = 1s;
// Before that, taps find their peers.
constexpr Instant kFirstPage = sim::Timeline::kStart + 2s + kHeadStart;
// Many for each thread, and a prime, so that each has users of every kind.
constexpr size_t kCrowds = 251;
static_assert(kDecoyDelay <= tape::User::kLeastDelay && kDecoyDelay % kBackplaneDelay == 0s);

sim::Station make_station(const Plan& plan) {
  sim::Station station({.seed = plan.seed,
                        .taps = plan.taps,
                        .relays = plan.relays,
                        .decoys = 0,
                        .groups = plan.groups});
  for (config::Tap& tap : station.fleet.taps) {
    tap.max_flows = plan.tap_flows;
  }
  for (config::Relay& relay : station.fleet.relays) {
    relay.max_tunnels = config::Relay().max_tunnels;
  }
  tape::list_decoys(station, plan.profiles);
  return station;
}

linksim::Stalls stalls_of(std::pair<unsigned, double> wanted) {
  return {.length = wanted.first * 1ms, .share = wanted.second, .from = kFirstPage};
}

Duration from_ms(double ms) { return std::chrono::round<Duration>(ms * 1ms); }

}  // namespace

World::World(const Plan& plan)
    : plan_(plan),
      station_(make_station(plan)),
      memory_(tape::memory_of(station_)),
      threads_(plan.threads) {
  network_.backplane_delay = from_ms(plan.backplane_ms / 2);
  std::ranges::transform(plan.decoy_ms, std::back_inserter(network_.decoy_delays), from_ms);
  network_.routes.resize(plan.groups);
  for (unsigned i = 0; i < plan.taps; ++i) {
    network_.routes[i % plan.groups].push_back(
        &taps_.emplace_back(station_, network_, plan.seed, stalls_of(plan.tap_stalls)));
    taps_.back().set_power(true);
  }
  while (relays_.size() < plan.relays) {
    relays_.emplace_back(station_, network_, plan.seed, stalls_of(plan.relay_stalls))
        .set_power(true);
    relays_.back().set_speed(plan.speed);
  }
  while (crowds_.size() < kCrowds) {
    crowds_.emplace_back(station_, memory_, network_, plan.seed, plan.patience * 1s);
  }
  plan.readers ? gather_readers() : order_pages();
  run_until(kFirstPage);
}

void World::order_pages() {
  web::Dice dice(plan_.seed);
  const auto arrivals = [&](double rate, unsigned from, unsigned until) {
    std::vector<Instant> times(std::lround(rate * (until - from)));
    std::ranges::generate(times, [&] { return kFirstPage + dice.seconds(from, until); });
    std::ranges::sort(times);
    return times;
  };
  for (const Instant start : arrivals(plan_.rate, 0, plan_.seconds)) {
    order(ordered_ % plan_.users, start, ordered_ < plan_.users);
  }
  unsigned user = plan_.users;
  for (const Instant start : arrivals(plan_.newcomers, plan_.surge.first, plan_.surge.second)) {
    while (network_.group_of(user) != plan_.groups - 1) {
      ++user;
    }
    order(user++, start, true);
  }
}

void World::gather_readers() {
  constexpr unsigned kUsersPerChat = 8;
  web::Dice dice(plan_.seed);
  for (unsigned user = 0; user < plan_.users; ++user) {
    Crowd& crowd = crowds_[user % kCrowds];
    const Instant joins = kFirstPage + dice.seconds(0, 15);
    crowd.join(user, joins);
    user % kUsersPerChat == 0 ? crowd.chat(user, joins + 100ms) : crowd.read(user, joins + 100ms);
  }
}

bool World::has_loads_left() const {
  return plan_.readers ? now_ < kFirstPage + plan_.seconds * 1s : ended_ < ordered_;
}

void World::order(unsigned user, Instant start, bool is_new) {
  Crowd& crowd = crowds_[user % kCrowds];
  if (is_new) {
    crowd.join(user, start - kHeadStart);
  }
  crowd.load({user, ordered_++, start});
}

void World::set_power_of_victims(bool on) {
  std::vector<size_t> relays(plan_.relays);
  std::iota(relays.begin(), relays.end(), 0);
  std::ranges::shuffle(relays, std::mt19937_64(plan_.seed));
  for (const size_t relay : std::span(relays).first(plan_.relays / 3)) {
    relays_[relay].set_power(on);
  }
  taps_[0].set_power(on);
}

// The crowds run a whole round ahead, and the station then catches up in short ones.
void World::run_until(Instant end) {
  while (now_ < end) {
    const Instant ahead = now_ + kDecoyDelay;
    threads_.run(network_.crowds, ahead);
    while (now_ < ahead) {
      threads_.run(network_.nodes, now_ += kBackplaneDelay);
    }
    if (plan_.notes_waits) {
      std::ranges::for_each(crowds_, [](Crowd& crowd) { crowd.note_waits(kDecoyDelay); });
    }
  }
}

nlohmann::json World::run_a_second() {
  // So the carrier's routes follow a tap's link a second late.
  network_.avoided = network_.has_power[0] && (network_.avoided == nullptr || taps_[0].is_ready())
                         ? nullptr
                         : &taps_.front();
  const auto [from, until] = plan_.outage;
  if (const auto second = (now_ - kFirstPage) / 1s;
      from < until && (second == from || second == until)) {
    set_power_of_victims(second == until);
  }
  run_until(now_ + 1s);
  nlohmann::json line = totals();
  line["loads"] = take_loads();
  return line;
}

nlohmann::json World::take_loads() {
  nlohmann::json loads = nlohmann::json::array();
  for (Crowd& crowd : crowds_) {
    for (const auto& [order, end, bytes, error, marks, least, waits] : crowd.take_results()) {
      loads.push_back({{"kind", order.user < plan_.users ? order.kind : "newcomer"},
                       {"page", order.page},
                       {"start", (order.start - kFirstPage) / 1.0s},
                       {"seconds", (end - order.start) / 1.0s},
                       {"bytes", bytes},
                       {"error", error},
                       {"least", least / 1.0s}});
      for (const Instant mark : marks) {
        loads.back()["marks"].push_back((mark - order.start) / 1.0s);
      }
      if (plan_.notes_waits) {
        loads.back()["waits"] = waits.to_json();
      }
    }
  }
  ended_ += loads.size();
  return loads;
}

nlohmann::json World::totals() const {
  relay::Stats sum;
  Duration worked{};
  nlohmann::json line;
  for (const RelayMachine& relay : relays_) {
    sum += relay.stats();
    worked += relay.worked();
    line["busy"].push_back(relay.busy());
  }
  for (size_t i = 0; i < sum.outcomes.size(); ++i) {
    const auto& [outcome, reason] = relay::kOutcomeNames[i];
    line["outcomes"][std::string(reason.empty() ? outcome : reason)] = sum.outcomes[i];
  }
  uint64_t wire_bytes = 0;
  uint64_t opened = 0;
  unsigned leaks = 0;
  for (const Crowd& crowd : crowds_) {
    wire_bytes += crowd.wire_bytes();
    opened += crowd.flows();
    leaks += crowd.leaks();
  }
  line.update({{"flows", sum.flows},
               {"tunnels", sum.tunnels},
               {"rationing", sum.rationing},
               {"in_line", sum.in_line},
               {"large_seats", sum.large_seats},
               {"pressure", sum.pressure},
               {"deposed", sum.endings.back()},
               {"wire_bytes", wire_bytes},
               {"opened", opened},
               {"worked", worked / 1.0s},
               {"leaks", leaks}});
  return line;
}

}  // namespace refract::design_load
