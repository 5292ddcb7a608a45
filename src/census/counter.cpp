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

// Misra and Gries: a name that finds no room takes one from each of the others. So any that has
// over a ninth of the hellos stays.
void count_name(std::map<std::string, uint64_t>& names, const std::string& name) {
  if (names.size() < Counter::kMostNames || names.contains(name)) {
    ++names[name];
    return;
  }
  for (auto& [other, count] : names) {
    --count;
  }
  std::erase_if(names, [](const auto& entry) { return entry.second == 0; });
}

Prefix without_host_bits(Prefix prefix) {
  for (size_t bit = prefix.bits; bit < 128; ++bit) {
    prefix.address.bytes[bit / 8] &= ~(0x80U >> bit % 8);
  }
  return prefix;
}

}  // namespace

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
  Server& server = server_at(ends.decoy.address);
  if (step == Step::kSyn) {
    server.syns.add(sighting_of(ends.client.port, layout.seq, at));
  } else if (step == Step::kSynAck) {
    server.syn_acks.add(sighting_of(ends.client.port, layout.ack - 1, at));
  } else if (step == Step::kServerHello) {
    ++server.server_hellos;
    server.tls13 += chooses_tls13(payload) ? 1 : 0;
  } else {
    ++server.client_hellos;
    if (const std::optional<std::string> name = name_asked_for(payload)) {
      count_name(server.names, *name);
    }
  }
}

Census Counter::census(Time now) const {
  using std::chrono::seconds;
  Census census{floor<seconds>(started_), ceil<seconds>(now)};
  for (const IpAddress& address : busiest_first()) {
    Server server = servers_.at(address);
    if (census.servers.size() == kMostReported || server.connections() < kLeastReported) {
      break;
    }
    std::erase_if(server.names, [](const auto& entry) { return entry.second < kLeastReported; });
    census.servers[address] = std::move(server);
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
Server& Counter::server_at(const IpAddress& address) {
  if (servers_.size() == kMostServers && !servers_.contains(address)) {
    const std::vector<IpAddress> ranked = busiest_first();
    for (const IpAddress& quiet : std::span(ranked).subspan(kMostServers / 2)) {
      servers_.erase(quiet);
    }
  }
  return servers_[address];
}

}  // namespace refract::census
