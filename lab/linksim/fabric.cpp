#include "linksim/fabric.hpp"

#include <algorithm>

#include "linksim/programs.hpp"

namespace refract::linksim {
namespace {

constexpr size_t kMaxInFlight = 200'000;
constexpr uint16_t kIpv4 = 0x0800;
constexpr uint16_t kIpv6 = 0x86dd;

bool later(const Delivery& a, const Delivery& b) {
  return std::tie(a.due, a.came, a.order) > std::tie(b.due, b.came, b.order);
}

// Source and destination. A frame that is not IP has neither, and takes its port's default route.
std::pair<Ip, Ip> addresses(ByteView frame) {
  Reader reader(frame);
  reader.bytes(12);
  const uint16_t type = reader.u16();
  if (type == kIpv4) {
    reader.bytes(12);
    return {mapped_ipv4(reader.bytes(4)), mapped_ipv4(reader.bytes(4))};
  }
  if (type == kIpv6) {
    reader.bytes(8);
    return {reader.array<16>(), reader.array<16>()};
  }
  return {};
}

// Of 16 bits, and zero for anything but TCP. It differs for a connection's two directions, as two
// routers' would.
uint64_t hash_of_ports(ByteView frame) {
  constexpr uint8_t kTcp = 6;
  Reader reader(frame);
  reader.bytes(12);
  const bool is_ipv4 = reader.u16() == kIpv4;
  reader.bytes(is_ipv4 ? 9 : 6);
  const bool is_tcp = reader.u8() == kTcp;
  reader.bytes(is_ipv4 ? 10 : 33);
  return is_tcp ? (reader.u32() * 0x9e3779b97f4a7c15) >> 48 : 0;
}

// IPv4 with DSCP 46.
bool is_urgent(ByteView frame) {
  Reader reader(frame);
  reader.bytes(12);
  return reader.u16() == kIpv4 && (reader.u16() & 0xfc) == 46 << 2;
}

}  // namespace

void Fabric::configure(const Config& config) {
  routes_.clear();
  least_delay_ = 1s;
  for (const RouteSpec& spec : config.routes) {
    Route route{.to = spec.to};
    Duration delay{};
    for (const std::string& name : spec.links) {
      const uint64_t seed = (config.seed ^ std::hash<std::string>()(name)) + share_;
      Link& link = links_.try_emplace(name, seed).first->second;
      link.set(config.links.at(name));
      route.links.push_back(&link);
      delay += config.links.at(name).delay;
    }
    least_delay_ = std::min(least_delay_, delay);
    std::vector<Route>& bundle = routes_[{spec.from, spec.source, spec.destination}];
    bundle.resize(std::max<size_t>(bundle.size(), spec.member + 1));
    bundle[spec.member] = std::move(route);
  }
}

const Fabric::Route* Fabric::find_route(int port, ByteView frame) const {
  const auto [source, destination] = addresses(frame);
  for (const auto& key : {std::tuple(port, source, destination),
                          std::tuple(port, Ip{}, destination), std::tuple(port, Ip{}, Ip{})}) {
    if (const auto found = routes_.find(key); found != routes_.end()) {
      const std::vector<Route>& bundle = found->second;
      return &bundle[bundle.size() == 1 ? 0 : hash_of_ports(frame) * bundle.size() >> 16];
    }
  }
  return nullptr;
}

void Fabric::count_if_programs(int port, ByteView frame) {
  if (port >= kFirstProgramPort) {
    ++counters_.program_frames;
    counters_.program_bytes += frame.size();
  }
}

void Fabric::handle_frame(int port, ByteView frame, Instant sent) {
  ++counters_.frames;
  counters_.bytes += frame.size();
  count_if_programs(port, frame);
  const Route* route = find_route(port, frame);
  if (route == nullptr) {
    ++counters_.unrouted;
    return;
  }
  if (in_flight_.size() == kMaxInFlight) {
    ++counters_.shed;
    return;
  }
  Instant due = sent;
  for (Link* link : route->links) {
    const std::optional<Instant> arrival = link->carry(due, frame.size(), is_urgent(frame));
    if (!arrival) {
      return;
    }
    due = *arrival;
  }
  const Instant came = due;
  if (const auto stalls = stalls_.find(route->to); stalls != stalls_.end()) {
    due = stalls->second.resumes(due);
    counters_.stalled += due > came ? 1 : 0;
  }
  count_if_programs(route->to, frame);
  latest_ = std::max(latest_, sent);
  const Instant leaves = route->to < 0 || route->to >= kFirstProgramPort ? latest_ : due;
  in_flight_.push_back(
      {leaves, std::min(came, leaves), counters_.frames, route->to, to_bytes(frame), due - leaves});
  std::ranges::push_heap(in_flight_, later);
}

std::optional<Delivery> Fabric::poll_delivery(Instant now) {
  if (next_timer() > now) {
    return std::nullopt;
  }
  std::ranges::pop_heap(in_flight_, later);
  Delivery delivery = std::move(in_flight_.back());
  in_flight_.pop_back();
  return delivery;
}

Instant Fabric::next_timer() const { return in_flight_.empty() ? kNever : in_flight_.front().due; }

FabricCounters Fabric::counters() const {
  FabricCounters counters = counters_;
  for (const auto& [name, link] : links_) {
    counters.lost += link.lost();
    counters.overflowed += link.overflowed();
  }
  return counters;
}

}  // namespace refract::linksim
