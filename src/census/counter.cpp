#include "census/counter.hpp"

#include "census/hellos.hpp"
#include "census/step.hpp"

namespace refract::census {
namespace {

Sample::Sighting sighting_of(uint16_t client_port, uint32_t client_isn, Counter::Time at) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  uint64_t hash = (uint64_t{client_port} << 32 | client_isn) * kGoldenRatio;
  hash = (hash ^ hash >> 32) * kGoldenRatio;
  return {static_cast<uint32_t>(hash >> 32),
          static_cast<uint32_t>(at.time_since_epoch() % Sample::kCycle / 1us)};
}

Prefix without_host_bits(Prefix prefix) {
  for (size_t bit = prefix.bits; bit < 128; ++bit) {
    prefix.address.bytes[bit / 8] &= ~(0x80U >> bit % 8);
  }
  return prefix;
}

}  // namespace

bool Counter::Tally::add(uint16_t client_port) {
  if (std::ranges::count(ports, client_port) > 0) {
    return false;
  }
  ports[count++ % ports.size()] = client_port;
  return true;
}

Counter::Counter(std::span<const Prefix> clients, Time now) : started_(now) {
  std::vector<Prefix> sorted(clients.size());
  std::ranges::transform(clients, sorted.begin(), without_host_bits);
  std::ranges::sort(sorted);
  for (const Prefix& prefix : sorted) {
    if (!is_client(prefix.address)) {
      clients_.push_back(prefix);
    }
  }
}

void Counter::count(ByteView start, uint32_t size, Time at) {
  Head head = Head::of(start);
  head.size = size;
  Layout layout;
  const Step step = step_of(head, layout);
  if (step == Step::kNone || layout.payload > start.size()) {
    return;
  }
  FlowKey ends = layout.flow.key;
  if (sender_of(step) == Side::kClient) {
    std::swap(ends.client, ends.decoy);
  }
  if (!clients_.empty() && (!is_client(ends.client.address) || is_client(ends.decoy.address))) {
    return;
  }
  const ByteView payload =
      start.first(std::min<size_t>(start.size(), layout.end)).subspan(layout.payload);
  if (step == Step::kLater && !servers_.contains(ends.decoy.address)) {
    return;
  }
  Entry& server = server_at(ends.decoy.address);
  if (sender_of(step) == Side::kClient && is_followed(ends.client.port)) {
    server.followed.add(ends.client.port, layout, at);
  }
  if (step == Step::kSyn) {
    server.syns.add(sighting_of(ends.client.port, layout.seq, at));
  } else if (step == Step::kSynAck) {
    server.syn_acks.add(sighting_of(ends.client.port, layout.ack - 1, at));
  } else if (step == Step::kServerHello) {
    if (server.server_hellos.add(ends.client.port) && chooses_tls13(payload)) {
      ++server.tls13;
    }
  } else if (step == Step::kClientHello) {
    server.client_hellos.add(ends.client.port);
    if (const std::optional<std::string> name = name_asked_for(payload)) {
      name_at(server, *name).add(ends.client.port);
    }
  }
}

Census Counter::census(Time now) const {
  using std::chrono::seconds;
  Census census{floor<seconds>(started_), ceil<seconds>(now)};
  for (const IpAddress& address : busiest_first()) {
    const Entry& server = servers_.at(address);
    if (census.servers.size() == kMostReported || server.connections() < kLeastReported) {
      break;
    }
    std::map<std::string, uint64_t> names;
    for (const auto& [name, tally] : server.names) {
      if (tally.count >= kLeastReported) {
        names[name] = tally.count;
      }
    }
    Kinds kinds = server.followed.kinds();
    std::ranges::replace_if(kinds.counts, [](uint64_t count) { return count < kLeastReported; }, 0);
    census.servers[address] = {.client_hellos = server.client_hellos.count,
                               .server_hellos = server.server_hellos.count,
                               .tls13 = server.tls13,
                               .names = std::move(names),
                               .syns = server.syns,
                               .syn_acks = server.syn_acks,
                               .kinds = kinds};
  }
  return census;
}

bool Counter::is_client(const IpAddress& address) const {
  const auto after = std::ranges::upper_bound(clients_, address, {}, &Prefix::address);
  return after != clients_.begin() && std::prev(after)->contains(address);
}

std::vector<IpAddress> Counter::busiest_first() const {
  std::vector<std::pair<uint64_t, IpAddress>> ranks;
  ranks.reserve(servers_.size());
  for (const auto& [address, server] : servers_) {
    ranks.emplace_back(server.connections(), address);
  }
  std::ranges::sort(ranks, std::greater());
  std::vector<IpAddress> addresses(ranks.size());
  std::ranges::transform(ranks, addresses.begin(), [](const auto& rank) { return rank.second; });
  return addresses;
}

// A full table forgets its quieter half. A scan sends no hellos, so it displaces no real server.
Counter::Entry& Counter::server_at(const IpAddress& address) {
  if (servers_.size() == kMostServers && !servers_.contains(address)) {
    const std::vector<IpAddress> ranked = busiest_first();
    for (const IpAddress& quiet : std::span(ranked).subspan(kMostServers / 2)) {
      names_ -= servers_.at(quiet).names.size();
      servers_.erase(quiet);
    }
  }
  return servers_[address];
}

Counter::Tally& Counter::name_at(Entry& server, const std::string& name) {
  if (!server.names.contains(name)) {
    if (names_ == kMostNames) {
      forget_quiet_names();
    }
    ++names_;
  }
  return server.names[name];
}

void Counter::forget_quiet_names() {
  using Names = decltype(Entry::names);
  std::vector<std::pair<Names*, Names::iterator>> all;
  all.reserve(names_);
  for (auto& [address, server] : servers_) {
    for (auto name = server.names.begin(); name != server.names.end(); ++name) {
      all.emplace_back(&server.names, name);
    }
  }
  std::ranges::nth_element(all, all.begin() + kMostNames / 2, std::greater(),
                           [](const auto& each) { return each.second->second.count; });
  for (const auto& [names, quiet] : std::span(all).subspan(kMostNames / 2)) {
    names->erase(quiet);
  }
  names_ = kMostNames / 2;
}

}  // namespace refract::census
