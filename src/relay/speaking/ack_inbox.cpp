#include "relay/speaking/ack_inbox.hpp"

#include "tcp/segment.hpp"

namespace refract::relay {

bool AckInbox::add(ByteView packet, Instant at) {
  constexpr size_t kRoom = 2 << 10;
  const Entry entry{at, packet.size()};
  if (used_ + sizeof entry + packet.size() > kRoom || !tcp::is_bare_ack(packet)) {
    return false;
  }
  if (!held_) {
    held_ = make_block(kRoom);
  }
  std::memcpy(&held_[used_], &entry, sizeof entry);
  std::ranges::copy(packet, &held_[used_ + sizeof entry]);
  used_ += sizeof entry + packet.size();
  return true;
}

}  // namespace refract::relay
