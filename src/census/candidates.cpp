#include "census/candidates.hpp"

namespace refract::census {
namespace {

// Clients keep to the decoys that work for them, but pay a plain visit for each that does not.
constexpr double kLeastBothWays = 0.25;

// One address, over all taps.
struct Route {
  double both_ways = 0;
  std::optional<Duration> round_trip;
  bool by_two_clocks = false;
  bool lacks_tls13 = false;
};

using Times = std::map<uint32_t, uint32_t>;

Times times_of(std::span<const Server* const> views, Sample Server::* sample, uint32_t last_mark) {
  Times times;
  for (const Server* view : views) {
    for (const auto [mark, microseconds] : (view->*sample).sightings()) {
      if (mark <= last_mark) {
        times.emplace(mark, microseconds);
      }
    }
  }
  return times;
}

// Adds one for each connection that is in both. Between two clocks it can be negative.
void add_round_trips(const Times& out, const Times& back, std::vector<Duration>& trips) {
  constexpr int64_t kCycle = Sample::kCycle.count();
  for (const auto& [mark, left] : out) {
    if (const auto came = back.find(mark); came != back.end()) {
      const int64_t apart = (came->second + kCycle - left % kCycle) % kCycle;
      trips.emplace_back(std::chrono::microseconds(apart < kCycle / 2 ? apart : apart - kCycle));
    }
  }
}

Route route_of(std::span<const Server* const> views) {
  uint32_t last_mark = UINT32_MAX;
  uint64_t server_hellos = 0;
  uint64_t tls13 = 0;
  std::vector<Duration> at_one_tap;
  for (const Server* const& view : views) {
    last_mark = std::min({last_mark, view->syns.complete_to(), view->syn_acks.complete_to()});
    server_hellos += view->server_hellos;
    tls13 += view->tls13;
    add_round_trips(times_of({&view, 1}, &Server::syns, UINT32_MAX),
                    times_of({&view, 1}, &Server::syn_acks, UINT32_MAX), at_one_tap);
  }
  // Up to the last mark, what no sample holds crossed no tap.
  const Times out = times_of(views, &Server::syns, last_mark);
  const Times back = times_of(views, &Server::syn_acks, last_mark);
  std::vector<Duration> at_any;
  add_round_trips(out, back, at_any);

  Route route{.lacks_tls13 = server_hellos > 0 && tls13 == 0};
  if (!at_any.empty()) {
    route.both_ways = static_cast<double>(at_any.size()) /
                      static_cast<double>(out.size() + back.size() - at_any.size());
    route.by_two_clocks = at_one_tap.empty();
    std::vector<Duration>& trips = route.by_two_clocks ? at_any : at_one_tap;
    std::ranges::sort(trips);
    route.round_trip = trips[(trips.size() - 1) / 2];
  }
  return route;
}

// A survey wants every address to pass, so one that cannot is an obstacle to the whole site.
void add_address(Candidate& site, const IpAddress& address, uint64_t connections,
                 const Route& route, Duration least_round_trip) {
  site.addresses.push_back(address);
  site.connections += connections;
  site.both_ways += (route.both_ways - site.both_ways) * static_cast<double>(connections) /
                    static_cast<double>(site.connections);
  if (route.round_trip && (!site.round_trip || route.round_trip < site.round_trip)) {
    site.round_trip = route.round_trip;
    site.by_two_clocks = route.by_two_clocks;
  }
  if (route.lacks_tls13) {
    site.obstacle = "no TLS 1.3";
  } else if (route.round_trip && !route.by_two_clocks && route.round_trip < least_round_trip) {
    site.obstacle = "too near";
  }
}

}  // namespace

std::vector<Candidate> find_candidates(std::span<const Census> censuses,
                                       Duration least_round_trip) {
  std::map<IpAddress, std::vector<const Server*>> servers;
  for (const Census& census : censuses) {
    for (const auto& [address, server] : census.servers) {
      servers[address].push_back(&server);
    }
  }
  std::map<std::string, Candidate> sites;
  for (const auto& [address, views] : servers) {
    std::map<std::string, uint64_t> names;
    Kinds kinds;
    for (const Server* view : views) {
      kinds.add(view->kinds);
      for (const auto& [name, count] : view->names) {
        names[name] += count;
      }
    }
    const Route route = route_of(views);
    for (const auto& [name, count] : names) {
      add_address(sites[name], address, count, route, least_round_trip);
      sites[name].kinds.add(kinds);
    }
  }
  std::vector<Candidate> candidates;
  for (auto& [name, site] : sites) {
    site.name = name;
    if (site.both_ways < kLeastBothWays) {
      site.obstacle = "too few cross both ways";
    }
    candidates.push_back(std::move(site));
  }
  std::ranges::sort(candidates, std::greater(), [](const Candidate& site) {
    return std::pair(site.obstacle.empty(), static_cast<double>(site.connections) * site.both_ways);
  });
  return candidates;
}

double overlap_of(std::span<const Census> censuses) {
  const auto [first_start, last_start] = std::ranges::minmax_element(censuses, {}, &Census::from);
  const auto [first_end, last_end] = std::ranges::minmax_element(censuses, {}, &Census::to);
  return 1.0 * std::max(first_end->to - last_start->from, 0s) /
         std::max(last_end->to - first_start->from, 1s);
}

}  // namespace refract::census
