#include "io/relay/source_ports.hpp"

#include <absl/hash/hash.h>

#include <fstream>
#include <set>

#include "wire/error.hpp"

namespace refract::io {
namespace {

constexpr int kMostTries = 24;
// The kernel gives a port that anyone has asked for to no connect(), whatever its destination. So
// one in so many is left for the host's other programs, and for the relay's own status.
constexpr unsigned kLeftToTheHost = 8;

// The file is like "8080,9000-9010".
std::set<unsigned> reserved_ports() {
  std::ifstream file("/proc/sys/net/ipv4/ip_local_reserved_ports");
  std::set<unsigned> ports;
  for (unsigned first = 0; file >> first;) {
    unsigned last = first;
    if (file.get() == '-') {
      (file >> last).ignore();
    }
    for (; first <= last; ++first) {
      ports.insert(first);
    }
  }
  return ports;
}

}  // namespace

SourcePorts::SourcePorts(crypto::Random& random) {
  unsigned low = 1;
  unsigned high = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> low >> high;
  const std::set<unsigned> reserved = reserved_ports();
  for (unsigned port = low; port <= high; ++port) {
    if ((port - low) % kLeftToTheHost != 0 && !reserved.contains(port)) {
      ports_.push_back(port);
    }
  }
  if (ports_.empty()) {
    throw Error("net.ipv4.ip_local_port_range cannot be read, or leaves no port for users");
  }
  // Or the port of one connection would tell a destination that of the next.
  std::ranges::shuffle(ports_, random);
  for (auto& turn : turns_) {
    turn = random.below(ports_.size());
  }
}

bool SourcePorts::choose(const Endpoint& to, crypto::Random& random,
                         absl::FunctionRef<bool(uint16_t)> is_taken) {
  // Taken ports lie in runs, so the one after a taken port is a poor guess.
  size_t index = turns_[absl::Hash<Endpoint>()(to) % turns_.size()]++ % ports_.size();
  for (int tries = 0; tries < kMostTries; ++tries, index = random.below(ports_.size())) {
    if (!is_taken(ports_[index])) {
      return true;
    }
  }
  return false;
}

}  // namespace refract::io
