#pragma once

#include <functional>

#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::linksim {

// Returns `result`, or throws what errno says if it is negative.
int checked(int result, const char* what);

struct Share {
  unsigned index = 0;
  unsigned count = 1;
  // By ordered pair of IPv4 addresses instead, where each pair has a link of its own.
  bool by_pair = false;
  // A relay's TCP goes by its ports instead. Its links to destinations have no rate limit.
  bool spreads_relays = false;
};

// Makes a socket drop the frames of every other share.
void keep_share(int fd, const Share& share);

// Receives one share of the frames on all ports of this namespace, and sends on any port. A frame's
// share follows from the lower of its two IP addresses. The lab numbers clients below servers, so
// one thread sees all that crosses a client's rate-limited link, and no port is a bottleneck.
class PacketSocket {
 public:
  // `sent` is stamped on the sender's core, so a late reader adds nothing to a link's delay.
  using Receiver = std::function<void(int port, ByteView frame, Instant sent)>;

  explicit PacketSocket(const Share& share);
  ~PacketSocket();
  PacketSocket(const PacketSocket&) = delete;
  PacketSocket& operator=(const PacketSocket&) = delete;

  // Hands over a bounded batch of the waiting frames, and says whether more are waiting.
  bool receive(const Receiver& receiver);
  [[nodiscard]] bool send(int port, ByteView frame) const;
  void wait(Duration at_most) const;

  // Frames lost so far to a full ring, or for being larger than a slot.
  uint64_t dropped();

 private:
  int fd_;
  uint8_t* ring_ = nullptr;
  size_t next_slot_ = 0;
  uint64_t dropped_ = 0;
};

}  // namespace refract::linksim
