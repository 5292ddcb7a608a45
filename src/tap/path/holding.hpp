#pragma once

// A relay answers a packet only when the decoy would have, which is milliseconds away. So a busy
// shard has the tap hold its clients' short ones, and collects them in pages. It must ask, because
// XDP has no timer and can hardly lengthen a frame: the request brings the room for the reply.

#include "tap/path/encapsulate.hpp"
#include "tap/path/exchange.hpp"
#include "wire/backplane/unpack.hpp"

namespace refract::tap {

// Only XDP takes it, and only for one copy, so a short wait is enough.
class QueueLock {
 public:
  explicit QueueLock(Queue& queue) : queue_(queue) {
    constexpr int kMostTries = 200;
#pragma GCC unroll 1
    for (int tries = 0; tries < kMostTries && !held_; ++tries) {
      held_ = raw::swap_if(queue.lock, 0, 1);
    }
  }
  QueueLock(const QueueLock&) = delete;
  ~QueueLock() {
    if (held_) {
      raw::fence();
      raw::poke(queue_.lock, 0);
    }
  }

  [[nodiscard]] bool held() const { return held_; }

 private:
  Queue& queue_;
  bool held_ = false;
};

inline Queue::Page& page_of(Queue& queue, uint32_t serial) {
  return queue.pages[raw::opaque(uint64_t{serial}) % Queue::kPages];
}

// The decoy must be far enough for the wait, a second Collect, and the answer's way to the gate.
inline bool can_wait(const Entry& entry, const Peer& owner, const Layout& layout) {
  constexpr Duration kBuilding = 500us;
  constexpr uint8_t kPush = 0x08;
  return layout.end - layout.ip <= backplane::kLongestHeld &&
         (layout.flags & ~kPush) == Layout::kAck && entry.doubt == Instant{} &&
         entry.path.round_trip * backplane::DecoyPath::kUnit >=
             backplane::kCollectInterval + kBuilding + 2us * owner.round_trip_us;
}

inline bool append_to(Queue& queue, Host& host, Instant now) {
  const Layout& layout = host.scratch.layout;
  const uint32_t size = layout.end - layout.ip;
  const backplane::PageEntry held{static_cast<uint32_t>(now.time_since_epoch().count()),
                                  static_cast<uint16_t>(size),
                                  static_cast<uint16_t>(host.scratch.header.number)};
  if (queue.begun == queue.taken ||
      page_of(queue, queue.begun - 1).size + sizeof held + size > backplane::kMaxBody) {
    if (queue.begun - queue.taken == Queue::kPages) {
      return false;
    }
    page_of(queue, queue.begun++).size = 0;
  }
  Queue::Page& page = page_of(queue, queue.begun - 1);
  const uint64_t used = raw::opaque(page.size);
  if (used > backplane::kMaxBody ||
      !host.load<backplane::kMaxPacket>(layout.ip, page.bytes.data() + used + sizeof held, size)) {
    return false;
  }
  raw::copy<sizeof held>(page.bytes.data() + used, &held);
  page.size = used + sizeof held + size;
  return true;
}

// For a client's frame that forward_from_client() has just sent to the backplane alone. Says
// whether it is held. Whatever follows a held packet is held too, so that a flow's packets stay in
// order.
inline bool hold(Host& host) {
  const Layout& layout = host.scratch.layout;
  const Hash hash = hash_of(host, layout.flow);
  Entry* entry = find_entry(host, layout.flow, hash);
  if (entry == nullptr || layout.end - layout.ip > backplane::kMaxPacket) {
    return false;
  }
  const Instant now = host.now();
  const Peer& owner = host.shared.peer(describe(host, *entry, Side::kClient, now));
  Queue* queue = owner.queue != 0 ? host.queue(owner.queue - 1) : nullptr;
  if (queue == nullptr || now >= queue->holds_until ||
      host.scratch.header.kind != Kind::kDiverted) {
    return false;
  }
  const QueueLock lock(*queue);
  uint32_t& last_page = queue->last_page_of[raw::opaque(hash.value >> 16) % Queue::kMarks];
  const bool follows_held = last_page - queue->taken - 1 < queue->begun - queue->taken;
  if (!lock.held() || now >= queue->holds_until ||
      !(follows_held || can_wait(*entry, owner, layout)) || !append_to(*queue, host, now)) {
    return false;
  }
  last_page = queue->begun;
  host.scratch.counters.add(Count::kHeld);
  return true;
}

REFRACT_VERIFIED_ONCE uint32_t hold_packet(Context context) { return with_host(context, hold); }

// A shard keeps its queue for good. Those that ask when none is left get their ACKs one by one.
inline Queue* queue_of(Host& host, Peer& shard) {
  if (shard.queue == 0 && host.shared.queues_given < host.shared.queues) {
    shard.queue = raw::fetch_add(host.shared.queues_given, 1) + 1;
  }
  return shard.queue != 0 ? host.queue(shard.queue - 1) : nullptr;
}

// Says whether there is a reply.
inline bool answer_collect(Exchange& exchange) {
  // A held packet's time wraps after four seconds.
  constexpr Duration kOldest = 1s;
  Host& host = exchange.host;
  const auto& collect = exchange.request<backplane::Collect>();
  Queue* queue = queue_of(host, exchange.peer());
  if (queue == nullptr || host.size() < kBodyOffset + backplane::kMaxBody) {
    return false;
  }
  const QueueLock lock(*queue);
  if (!lock.held()) {
    return false;
  }
  // Read under the lock, so that no held packet is later than the reply.
  exchange.now = host.now();
  if (exchange.now - queue->holds_until > kOldest) {
    queue->taken = queue->begun;
  }
  queue->holds_until = exchange.now + (collect.goes_on != 0 ? +backplane::kHoldLease : 0ns);
  if (queue->taken == queue->begun) {
    return false;
  }
  const Queue::Page& page = page_of(*queue, queue->taken++);
  backplane::Header& header = exchange.scratch.header;
  header.kind = Kind::kCollected;
  header.size = page.size;
  header.number = collect.is_last != 0 ? queue->begun - queue->taken : 0;
  return host.store<backplane::kMaxBody>(kBodyOffset, &page.bytes, header.size) &&
         host.load<backplane::kMaxBody>(kBodyOffset, &exchange.scratch.reply, header.size);
}

}  // namespace refract::tap
