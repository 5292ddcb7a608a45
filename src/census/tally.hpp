#pragma once

// How often each size of TLS record came from the listed decoys, over many visitors' connections.
// It has no client, time or single connection. docs/reference/formats.md describes the file.

#include <map>

#include "wire/address.hpp"

namespace refract::census {

struct Tally {
  struct Server {
    uint64_t connections = 0;
    // By size on the wire, of the records after the handshake that were not full.
    std::map<uint16_t, uint64_t> records;

    bool operator==(const Server&) const = default;
  };

  std::map<IpAddress, Server> servers;

  [[nodiscard]] std::string to_text() const;
  // Throws Error.
  static Tally parse(std::string_view text);

  bool operator==(const Tally&) const = default;
};

}  // namespace refract::census
