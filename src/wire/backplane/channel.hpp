#pragma once

// What makes the backplane replay-proof without a shared clock or a disk. Each start of a peer
// draws a new boot number, and takes only datagrams that name it, each counter once. A sender that
// has restarted learns from pings and pongs where its counter may go on.

#include "wire/backplane/mac.hpp"
#include "wire/backplane/priority.hpp"

namespace refract::backplane {

// Takes each counter once, out of order by up to about a thousand. Any processor may call it.
class ReplayWindow {
 public:
  bool accept(uint64_t counter) {
    if (counter + kWidth <= raw::peek(highest_)) {
      return false;
    }
    // A slot holds the number of a block of 16 counters, over a bit for each.
    const uint64_t block = counter & ~uint64_t{15};
    const uint64_t bit = uint64_t{1} << (counter % 16);
    uint64_t& slot = slots_[counter / 16 % kSlots];
    for (int attempt = 0; attempt < 4; ++attempt) {
      const uint64_t old = raw::peek(slot);
      const uint64_t old_block = old >> 16 << 4;
      if (old_block > block || (old_block == block && (old & bit) != 0)) {
        return false;
      }
      if (raw::swap_if(slot, old, (old_block == block ? old : block << 12) | bit)) {
        if (counter > raw::peek(highest_)) {
          raw::poke(highest_, counter);
        }
        return true;
      }
    }
    return false;
  }

  void refuse_through(uint64_t counter) { accept(counter + kWidth); }

  [[nodiscard]] uint64_t highest() const { return raw::peek(highest_); }

 private:
  static constexpr size_t kSlots = 64;
  static constexpr size_t kWidth = 16 * kSlots;

  uint64_t highest_ = 0;
  std::array<uint64_t, kSlots> slots_{};
};

// This end of the backplane.
struct Identity {
  uint64_t boot = 0;  // random, and not 0
  PeerId id;
  uint32_t unused = 0;
};

// The state shared with one peer. All zeros is a peer that has not been heard.
struct Channel {
  uint64_t boot = 0;
  uint64_t sent = 0;
  Instant last_echo;
  // One for urgent messages and one for the rest, since those may be overtaken by thousands.
  std::array<ReplayWindow, 2> windows;

  // The highest counter that has come from the peer.
  [[nodiscard]] uint64_t floor() const {
    return std::max(windows[0].highest(), windows[1].highest());
  }

  void refuse_through(uint64_t counter) {
    for (ReplayWindow& window : windows) {
      window.refuse_through(counter);
    }
  }

  // Fills in the rest of a header whose kind, size, number, receiver and time are set.
  void seal(const Identity& self, const PairKey& key, Header& header, const uint8_t* body) {
    seal_for(raw::peek(boot), self, key, header, body);
  }

  // A pong goes to whichever boot asked.
  void seal_for(uint64_t to_boot, const Identity& self, const PairKey& key, Header& header,
                const uint8_t* body) {
    header.version = kVersion;
    header.from = self.id;
    header.to_boot = to_boot;
    header.counter = raw::fetch_add(sent, 1) + 1;
    header.mac = mac_of(key.mac, header, body);
  }

  // For any authentic datagram but a pong.
  bool is_fresh(const Identity& self, const Header& header) {
    return header.to_boot == self.boot &&
           windows[is_urgent(header.kind) ? 1 : 0].accept(header.counter);
  }

  // A pong is fresh if it echoes a later ping of this boot than the last one did.
  bool accept_pong(const Identity& self, const Header& header, const Pong& pong) {
    if (header.to_boot != self.boot || pong.echo <= last_echo) {
      return false;
    }
    last_echo = pong.echo;
    learn(pong.boot, pong.floor);
    return true;
  }

  // From a fresh ping or pong.
  void learn(uint64_t peer_boot, uint64_t floor) {
    // Far enough to clear whatever an earlier boot of ours still has in flight.
    constexpr uint64_t kLeap = 1 << 20;
    raw::poke(boot, peer_boot);
    if (const uint64_t now_at = raw::peek(sent); floor > now_at) {
      raw::fetch_add(sent, floor - now_at + kLeap);
    }
  }
};

// Whether the peer that shares this key made the datagram for us, at some time.
inline bool is_authentic(const Identity& self, const PairKey& key, const Header& header,
                         const uint8_t* body) {
  return header.version == kVersion && header.to.node == self.id.node &&
         header.to.shard == self.id.shard && header.mac == mac_of(key.mac, header, body);
}

}  // namespace refract::backplane
