#pragma once

#include <absl/container/flat_hash_map.h>

#include "census/census.hpp"

namespace refract::census {

// Takes a census from a link's frames, in bounded memory. Of a client it keeps nothing.
class Counter {
 public:
  using Time = std::chrono::sys_time<Duration>;

  static constexpr size_t kMostServers = 50'000;
  static constexpr size_t kMostNames = 8;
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
  [[nodiscard]] bool is_client(const IpAddress& address) const;
  [[nodiscard]] std::vector<IpAddress> busiest_first() const;
  Server& server_at(const IpAddress& address);

  // In order, and none within another.
  std::vector<Prefix> clients_;
  Time started_;
  absl::flat_hash_map<IpAddress, Server> servers_;
};

}  // namespace refract::census
