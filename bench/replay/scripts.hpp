#pragma once

// The few flows that a trace multiplies into millions.

#include <filesystem>
#include <vector>

#include "crypto/random.hpp"
#include "wire/frame.hpp"

namespace refract::replay {

struct Frame {
  Side from{};
  Bytes bytes;
  // Empty for a frame that is not TCP. It is replayed as it is.
  std::optional<Layout> layout;
  bool starts_hello = false;
};

struct Script {
  IpAddress decoy;
  // From the SYN to the end of a candidate hello, or of the flight; empty if the flow has none.
  std::vector<Frame> opening;
  // Played round and round for as long as the flow lives.
  std::vector<Frame> body;
};

// Every flow with a hello is readdressed to the one of these that has its family.
struct Decoys {
  Endpoint v4;
  Endpoint v6;
};

// A transit link's mix: half the frames full, over a third bare acknowledgements; a quarter IPv6;
// hellos of one segment and of two. The decoy answers each hello at once with `flight` full
// packets.
std::vector<Script> standard_scripts(const Decoys& decoys, crypto::Random& random,
                                     size_t flight = 0);

// Frames of 64 bytes, in both directions.
std::vector<Script> smallest_scripts(const Decoys& decoys, crypto::Random& random);

// The same, to servers that are not decoys.
std::vector<Script> unlisted_scripts(crypto::Random& random);

// A SYN and a short hello, and nothing else that is not needed to load a checker.
std::vector<Script> flood_scripts(const Decoys& decoys, crypto::Random& random);

// The flows of a pcap or pcapng file. Packets over the MTU, which offloads make, are left out.
std::vector<Script> captured_scripts(const std::filesystem::path& path, const Decoys& decoys,
                                     crypto::Random& random);

}  // namespace refract::replay
