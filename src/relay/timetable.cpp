#include "relay/timetable.hpp"

#include "tcp/segment.hpp"

namespace refract::relay {
namespace {

constexpr size_t kMostSpare = 1024;

}  // namespace

MutableBytes Timetable::add(const Ticket& ticket, Instant now) {
  const int64_t present = now.time_since_epoch() / kSlot;
  if (first_ <= last_ && present - first_ > kSlots / 4) {
    handle_timer(now);
  }
  const int64_t number =
      std::clamp(ticket.due.time_since_epoch() / kSlot, present, present + kSlots / 2);
  if (first_ > last_) {
    first_ = last_ = number;
  }
  first_ = std::min(first_, number);
  last_ = std::max(last_, number);

  Slot& slot = slots_[number % kSlots];
  const size_t size = sizeof ticket + ticket.size;
  if (!slot.first || slot.used + size > slot.last->bytes.size()) {
    std::unique_ptr<Block>& block = slot.first ? slot.last->next : slot.first;
    if (spare_.empty()) {
      block = std::make_unique_for_overwrite<Block>();
    } else {
      block = std::move(spare_.back());
      spare_.pop_back();
    }
    slot.last = block.get();
    slot.used = 0;
  }
  const MutableBytes room = MutableBytes(slot.last->bytes).subspan(slot.used, size);
  slot.last->used = slot.used += size;
  std::memcpy(room.data(), &ticket, sizeof ticket);
  return room.subspan(sizeof ticket);
}

Instant Timetable::next_timer() const {
  return first_ > last_ ? kNever : Instant((first_ + 1) * kSlot) - Departures::kLongestLead;
}

void Timetable::handle_timer(Instant now) {
  while (next_timer() <= now) {
    for (auto block = std::move(slots_[first_ % kSlots].first); block;) {
      send(ByteView(block->bytes).first(block->used), now);
      auto next = std::move(block->next);
      if (spare_.size() < kMostSpare) {
        spare_.push_back(std::move(block));
      }
      block = std::move(next);
    }
    while (first_ <= last_ && !slots_[first_ % kSlots].first) {
      ++first_;
    }
  }
}

void Timetable::send(ByteView block, Instant now) {
  for (bool is_first = true; !block.empty(); is_first = false) {
    Ticket ticket;
    std::memcpy(&ticket, block.data(), sizeof ticket);
    const ByteView packet = block.subspan(sizeof ticket, ticket.size);
    block = block.subspan(sizeof ticket + ticket.size);
    // Without a gate, which has left the fleet, the connection will time out.
    Port::Tap* gate = port_.find(ticket.gate);
    if (gate == nullptr) {
      continue;
    }
    if (is_first) {
      departures_.sample(*gate, ticket.due, now);
    }
    const MutableBytes room = port_.prepare(*gate, packet.size(), ticket.due);
    std::ranges::copy(packet, room.begin());
    if (ticket.due < now) {
      // As the outbox does for a packet that is built late.
      tcp::raise_timestamp(room, ticket.stamps.at(now));
    }
    port_.seal(*gate, backplane::Kind::kEmit, ticket.emit_number, room, now);
  }
}

}  // namespace refract::relay
