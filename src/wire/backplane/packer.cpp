#include "wire/backplane/packer.hpp"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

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
  const size_t tcp = !packet.empty() && packet[0] >> 4 == 4 ? frame::kIpv4Size : frame::kIpv6Size;
  return tcp + kFlagsAt < packet.size() && (packet[tcp + kFlagsAt] & Layout::kRst) != 0;
}

bool fits(const Datagram& datagram, size_t size, size_t count, size_t room) {
  return datagram.bytes.size() + size <= room && datagram.count + count <= kMostJoined;
}

MutableBytes extend(Datagram& datagram, size_t size, size_t count) {
  datagram.bytes = {datagram.bytes.data(), datagram.bytes.size() + size};
  datagram.count += count;
  return datagram.bytes.last(size);
}

}  // namespace

void Packer::set_round(Duration round) {
  if (round > 0ns) {
    round_ = round;
    rounds_until_ = kNever;
  } else if (rounds_until_ == kNever) {
    rounds_until_ = held_.empty() ? Instant::min()
                                  : std::ranges::max_element(held_, {}, &Held::due)->due + kSlack;
  }
}

void Packer::hold_until(Instant due) {
  due_ = due == kAtOnce || due > rounds_until_ ? due
                                               : std::max(round_after(due - kSlack), next_round_);
}

MutableBytes Packer::datagram(const Endpoint& to, size_t size) {
  if (size > kMaxJoined) {
    throw Error("a message of {} bytes does not fit in a datagram", size);
  }
  settle();
  if (held_.size() >= kMostHeld) {
    send_until(kNever);
  }
  holder_ = find_company(to, size);
  if (holder_ != nullptr) {
    return newest_ = extend(holder_->datagram, size, 1);
  }
  holder_ = &hold(to, size, due_);
  holder_->room = room_;
  return newest_ = holder_->datagram.bytes;
}

// All move by the same span, which keeps their order.
void Packer::revise_overdue(Instant now, Redate redate) {
  settle();
  Instant last = kAtOnce;
  for (const Held& held : held_) {
    last = held.is_emit ? std::max(last, held.due) : last;
  }
  if (last == kAtOnce || last + kLongestQueue > now) {
    return;
  }
  for (const Held& held : held_) {
    for (MutableBytes rest = held.datagram.bytes; held.is_emit && !rest.empty();) {
      const size_t size = kHeaderSize + raw::load<uint16_t>(&rest[offsetof(Header, size)]);
      redate(rest.first(size), now - last);
      rest = rest.subspan(size);
    }
  }
}

// It takes the message for an Emit, as nearly all are that have a time.
Packer::Held* Packer::find_company(const Endpoint& to, size_t size) {
  // Any that is missed here is found by pack(), at the price of a copy.
  constexpr ptrdiff_t kMostTried = 32;
  if (due_ == kAtOnce || due_ > rounds_until_) {
    return nullptr;
  }
  const auto end = held_.rbegin() + std::min(std::ssize(held_), kMostTried);
  const auto last = std::find_if(held_.rbegin(), end, [&](const Held& each) {
    return each.due <= due_ && each.datagram.to == to;
  });
  const bool joins =
      last != end && last->due == due_ && last->is_emit && fits(last->datagram, size, 1, room_);
  return joins ? &*last : nullptr;
}

Packer::Held& Packer::hold(Endpoint to, size_t size, Instant due) {
  uint8_t* const borrowed = borrow(to);
  std::unique_ptr<Slot> slot;
  if (borrowed == nullptr) {
    if (free_.empty()) {
      free_.push_back(std::make_unique_for_overwrite<Slot>());
    }
    slot = std::move(free_.back());
    free_.pop_back();
    unused_ = std::min(unused_, free_.size());
  }
  next_due_ = std::min(next_due_, due);
  const Datagram datagram{
      .to = to, .bytes = {slot ? slot->data() : borrowed, size}, .is_borrowed = !slot};
  return held_.emplace_back(Held{due, datagram, std::move(slot)});
}

void Packer::settle() {
  Held* const holder = std::exchange(holder_, nullptr);
  if (holder == nullptr) {
    return;
  }
  const bool may_follow = is_emit(newest_) && !is_reset(newest_);
  Datagram& datagram = holder->datagram;
  if (datagram.count == 1) {
    holder->is_emit = is_emit(newest_);
    holder->room = may_follow ? holder->room : 0;
  } else if (!may_follow) {
    --datagram.count;
    datagram.bytes = datagram.bytes.first(datagram.bytes.size() - newest_.size());
    Held& own = hold(datagram.to, newest_.size(), holder->due);
    std::memcpy(own.datagram.bytes.data(), newest_.data(), newest_.size());
    own.is_emit = is_emit(newest_);
  }
}

// Frees what a burst has left, and nothing that steady load needs.
void Packer::trim(Instant now) {
  constexpr Duration kInterval = 10s;
  settle();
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
  settle();
  next_due_ = kNever;
  auto kept = held_.begin();
  for (Held& held : held_) {
    if (held.due <= until) {
      pack(held);
      if (held.slot) {
        free_.push_back(std::move(held.slot));
      }
    } else {
      next_due_ = std::min(next_due_, held.due);
      *kept++ = std::move(held);
    }
  }
  held_.erase(kept, held_.end());
  // Even if the call throws, or borrowed room would go back twice.
  const absl::Cleanup forget = [&] { leaving_.clear(); };
  send(leaving_);
}

void Packer::pack(const Held& held) {
  const Datagram& next = held.datagram;
  const auto last = std::find_if(leaving_.rbegin(), leaving_.rend(),
                                 [&](const Datagram& each) { return each.to == next.to; });
  const size_t size = next.bytes.size();
  if (last == leaving_.rend() || !fits(*last, size, next.count, held.room) ||
      !is_emit(last->bytes)) {
    leaving_.push_back(next);
    return;
  }
  std::memcpy(extend(*last, size, next.count).data(), next.bytes.data(), size);
  if (next.is_borrowed) {
    give_back(next.bytes.data());
  }
}

}  // namespace refract::backplane
