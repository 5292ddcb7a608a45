#include "wire/backplane/packer.hpp"

#include <algorithm>

#include "wire/error.hpp"
#include "wire/frame.hpp"

namespace refract::backplane {
namespace {

bool is_emit(ByteView message) {
  return static_cast<Kind>(message[offsetof(Header, kind)]) == Kind::kEmit;
}

// It goes first in its datagram, where an operator's capture filter can find it.
bool is_reset(ByteView emit) {
  constexpr size_t kFlagsAt = 13;
  const ByteView packet = emit.subspan(kHeaderSize);
  const size_t tcp = packet[0] >> 4 == 4 ? frame::kIpv4Size : frame::kIpv6Size;
  return (packet[tcp + kFlagsAt] & Layout::kRst) != 0;
}

}  // namespace

Bytes Datagram::bytes() const {
  Bytes whole;
  for (const ByteView message : messages()) {
    append(whole, message);
  }
  return whole;
}

MutableBytes Packer::datagram(const Endpoint& to, size_t size) {
  if (size > kMaxJoined) {
    throw Error("a message of {} bytes does not fit in a datagram", size);
  }
  if (held_.size() == kMostHeld) {
    send_until(kNever);
  }
  if (free_.empty()) {
    free_.push_back(std::make_unique_for_overwrite<Slot>());
  }
  held_.push_back({due_, std::move(free_.back()), to, static_cast<uint16_t>(size), room_});
  free_.pop_back();
  unused_ = std::min(unused_, free_.size());
  next_due_ = std::min(next_due_, due_);
  return MutableBytes(*held_.back().slot).first(size);
}

// Frees what a burst has left, and nothing that steady load needs.
void Packer::trim(Instant now) {
  constexpr Duration kInterval = 10s;
  if (unused_ > 0) {
    free_.erase(free_.begin(), free_.begin() + static_cast<ptrdiff_t>(unused_));
    free_.shrink_to_fit();
    held_.shrink_to_fit();
    leaving_.shrink_to_fit();
  }
  unused_ = free_.size();
  next_trim_ = now + kInterval;
}

void Packer::send_until(Instant until) {
  next_due_ = kNever;
  auto kept = held_.begin();
  for (Held& message : held_) {
    if (message.due <= until) {
      pack(message);
      free_.push_back(std::move(message.slot));
    } else {
      next_due_ = std::min(next_due_, message.due);
      std::swap(*kept++, message);
    }
  }
  held_.erase(kept, held_.end());
  send(leaving_);
  leaving_.clear();
}

void Packer::pack(const Held& message) {
  const ByteView bytes(message.slot->data(), message.size);
  auto last = std::find_if(leaving_.rbegin(), leaving_.rend(),
                           [&](const Datagram& each) { return each.to == message.to; });
  const bool joins = last != leaving_.rend() && last->size + message.size <= message.room &&
                     last->count < kMostJoined && is_emit(last->parts[0]) && is_emit(bytes) &&
                     !is_reset(bytes);
  Datagram& datagram = joins ? *last : leaving_.emplace_back(Datagram{.to = message.to});
  datagram.parts[datagram.count++] = bytes;
  datagram.size += message.size;
}

}  // namespace refract::backplane
