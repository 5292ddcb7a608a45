#pragma once

#include <absl/container/flat_hash_map.h>

#include "census/census.hpp"
#include "census/followed.hpp"

namespace refract::census {

// Takes a census from a link's frames, in bounded memory. It keeps no client's address.
class Counter {
 public:
  using Time = std::chrono::sys_time<Duration>;

  static constexpr size_t kMostServers = 50'000;
  // Over all servers, since one address may serve many of the busiest sites.
  static constexpr size_t kMostNames = 100'000;
  static constexpr size_t kMostReported = 10'000;
  // A server or a name with fewer connections could point to one person, and is not reported.
  static constexpr uint64_t kLeastReported = 5;

  // With `clients`, it counts only connections from within them to servers outside.
  Counter(std::span<const Prefix> clients, Time now);

  // `start` is what was kept of an Ethernet frame of `size` bytes.
  void count(ByteView start, uint32_t size, Time at);

  [[nodiscard]] Census census(Time now) const;
  [[nodiscard]] size_t size() const { return servers_.size(); }

 private:
  // Counts connections by their hellos, which TCP and TLS may both send again. A hello from one of
  // the last few ports is taken for a repeat, so it takes that many connections to be reported.
  struct Tally {
    // Returns whether it counted.
    bool add(uint16_t client_port);

    uint64_t count = 0;
    std::array<uint16_t, kLeastReported> ports{};
  };

  // A Server, while it is counted.
  struct Entry {
    [[nodiscard]] uint64_t connections() const {
      return std::max(client_hellos.count, server_hellos.count);
    }

    Tally client_hellos;
    Tally server_hellos;
    uint64_t tls13 = 0;
    std::map<std::string, Tally> names;
    Sample syns;
    Sample syn_acks;
    Followed followed;
  };

  [[nodiscard]] bool is_client(const IpAddress& address) const;
  [[nodiscard]] std::vector<IpAddress> busiest_first() const;
  Entry& server_at(const IpAddress& address);
  Tally& name_at(Entry& server, const std::string& name);
  void forget_quiet_names();

  // In order, and none within another.
  std::vector<Prefix> clients_;
  Time started_;
  absl::flat_hash_map<IpAddress, Entry> servers_;
  // How many they hold together.
  size_t names_ = 0;
};

}  // namespace refract::census
