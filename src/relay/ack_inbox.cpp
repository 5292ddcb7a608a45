#include "relay/ack_inbox.hpp"

#include "tcp/segment.hpp"

namespace refract::relay {

bool AckInbox::add(ByteView packet, Instant at) {
  constexpr size_t kUsual = 1 << 10;
  constexpr size_t kMost = 8 << 10;
  if (held_.size() >= kMost || !tcp::is_bare_ack(packet)) {
    return false;
  }
  const Entry entry{at, packet.size()};
  held_.reserve(kUsual);
  append(held_, {reinterpret_cast<const uint8_t*>(&entry), sizeof entry});
  append(held_, packet);
  return true;
}

}  // namespace refract::relay
