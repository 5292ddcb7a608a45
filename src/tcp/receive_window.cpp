#include "tcp/receive_window.hpp"

#include <bit>

namespace refract::tcp {
namespace {

// Our own bound on what waits beyond a hole, however far the decoy's buffer would have grown.
constexpr int64_t kMaxUsed = 4 << 20;
constexpr int64_t kEthernetHeader = 14;

}  // namespace

ReceiveWindow::ReceiveWindow(const KernelClock& clock, const Habits& habits, const Terms& terms,
                             int header_size, int64_t first_window)
    : clock_(clock),
      max_buffer_(habits.max_receive_buffer),
      packet_buffer_(habits.packet_buffer),
      packet_headroom_(habits.packet_headroom),
      header_size_(header_size),
      small_block_(habits.header_room + kPacketTrailer),
      own_mss_(std::max(terms.decoy_mss - (terms.timestamps ? 12 : 0), 36)),
      scale_(terms.decoy_scale),
      rescales_(habits.rescales_window),
      kernel_(habits.kernel),
      card_(habits.card),
      buffer_(habits.receive_buffer),
      clamp_(std::max<int64_t>(2 * own_mss_, payload(buffer_) - own_mss_)),
      threshold_(std::min(first_window, clamp_)),
      size_(first_window),
      flight_(std::clamp<int64_t>(threshold_, 1, 10 * own_mss_)),
      flight_since_(clock.micros()) {}

int64_t ReceiveWindow::cost_of_one(int64_t length) const {
  const int64_t packet = (packet_headroom_ + header_size_ + length + 63) / 64 * 64 + kPacketTrailer;
  if (kEthernetHeader + header_size_ + length <= card_.longest_copy) {
    return card_.block;
  }
  if (card_.fills && packet > packet_buffer_) {
    return card_.block + packet_buffer_;
  }
  if (packet_buffer_ != 0) {
    return kPacketDescriptor + (packet + packet_buffer_ - 1) / packet_buffer_ * packet_buffer_;
  }
  return kPacketDescriptor +
         (packet <= small_block_ ? small_block_ : std::bit_ceil<uint32_t>(packet));
}

int64_t ReceiveWindow::cost(Arrival arrival) const {
  const int64_t first = cost_of_one(arrival.piece);
  if (arrival.length == arrival.piece) {
    return first;
  }
  const int64_t further = card_.fills    ? packet_buffer_
                          : card_.chains ? first
                                         : first - kPacketDescriptor;
  return first + (arrival.length - 1) / arrival.piece * further;
}

bool ReceiveWindow::has_room() const { return used_ <= std::min(2 * buffer_, kMaxUsed); }

void ReceiveWindow::measure_overhead(Arrival arrival) {
  if (kernel_ == Kernel::kLinux6_1) {
    return;
  }
  const int64_t share = std::max<int64_t>((arrival.length << 8) / cost(arrival), 1);
  if (std::exchange(payload_share_, share) == share) {
    return;
  }
  const int64_t before = std::exchange(clamp_, std::max<int64_t>(payload(buffer_), 1152));
  if (rescales_) {
    threshold_ = clamp_ < before ? std::min(threshold_, clamp_)
                                 : std::max(threshold_, std::min(size_, clamp_));
  }
  flight_ = std::min(flight_, clamp_);
}

bool ReceiveWindow::grow(Arrival arrival, int64_t client_mss) {
  const int64_t length = arrival.length;
  const int64_t room = std::min(clamp_, free_space()) - threshold_;
  if (room <= 0) {
    return false;
  }
  int64_t worth = payload(cost(arrival));
  int64_t step = 2 * own_mss_;
  if (worth > length) {
    // A wasteful segment counts only while the window is small beside the largest buffer.
    step = 2 * client_mss;
    for (int64_t reach = payload(max_buffer_); worth > length;) {
      worth /= 2;
      reach /= 2;
      if (threshold_ > reach) {
        return false;
      }
    }
  }
  threshold_ += std::min(room, std::max(step, 2 * length));
  return true;
}

void ReceiveWindow::time_window(int64_t received) {
  if (timed_since_ != 0) {
    if (received < timed_until_) {
      return;
    }
    const int64_t sample8 = std::max<Micros>(clock_.micros() - timed_since_, 1) << 3;
    round_trip8_ = round_trip8_ == 0 ? sample8 : std::min(round_trip8_, sample8);
  }
  timed_until_ = received + size_;
  timed_since_ = clock_.micros();
}

void ReceiveWindow::time_echo(uint32_t echo, bool full_sized, bool all_read) {
  const Micros sample = clock_.since(echo);
  if (std::exchange(last_echo_, echo) == echo || !full_sized || sample <= 0 || sample > INT32_MAX) {
    return;
  }
  if (round_trip8_ == 0 || sample << 3 < round_trip8_) {
    round_trip8_ = sample << 3;
  } else if (all_read) {
    round_trip8_ += sample - round_trip();
  }
}

void ReceiveWindow::tune(int64_t read, int64_t unread, int64_t beyond_hole) {
  if (round_trip8_ == 0 || clock_.micros() - flight_since_ < round_trip()) {
    return;
  }
  const int64_t flight = read - flight_start_ - (kernel_ == Kernel::kLinux6_18 ? unread : 0);
  if (flight > flight_) {
    resize(flight, beyond_hole);
  }
  flight_start_ = read;
  flight_since_ = clock_.micros();
}

void ReceiveWindow::make_room_for_hole(int64_t beyond_hole) {
  if (kernel_ == Kernel::kLinux6_18) {
    resize(flight_, beyond_hole);
  }
}

int64_t ReceiveWindow::memory_for(int64_t flight, int64_t beyond_hole) const {
  const bool is_new = kernel_ == Kernel::kLinux6_18;
  int64_t window = 2 * flight + (is_new ? 0 : 16 * own_mss_);
  // A sender in slow start is allowed to keep its rate of growth.
  window += 2 * (window * (flight - flight_) / flight_) + (is_new ? beyond_hole : 0);
  if (kernel_ != Kernel::kLinux6_1) {
    return (window << 8) / payload_share_;
  }
  // A guess at a segment's memory, raised in steps until half of it holds the segment.
  constexpr int64_t kStep = 128;
  const int64_t guess = own_mss_ + small_block_ + kPacketDescriptor;
  const int64_t lack = std::max<int64_t>(2 * own_mss_ - guess, 0);
  return window / own_mss_ * (guess + (lack + kStep - 1) / kStep * kStep);
}

void ReceiveWindow::resize(int64_t flight, int64_t beyond_hole) {
  const int64_t wanted = std::min(memory_for(flight, beyond_hole), max_buffer_);
  flight_ = flight;
  if (wanted > buffer_) {
    buffer_ = wanted;
    clamp_ = payload(buffer_);
  }
}

int64_t ReceiveWindow::offer(int64_t client_mss) const {
  const int64_t full = std::max<int64_t>(std::min(clamp_, payload(buffer_)), 1);
  const int64_t mss = std::min(client_mss, full);
  int64_t free = free_space();
  if (is_half_full()) {
    free = free >> scale_ << scale_;
    if (free < payload(buffer_) / 16 || free < mss) {
      return 0;
    }
  }
  free = std::min(free, threshold_);
  if (scale_ != 0) {
    return round_up(free);
  }
  if (size_ <= free - mss || size_ > free) {
    return free / mss * mss;
  }
  return mss == full && free > size_ + full / 2 ? free : size_;
}

bool ReceiveWindow::is_worth_an_update(int64_t received, int64_t client_mss) const {
  const int64_t twice = 2 * remaining(received);
  return twice <= clamp_ && offer(client_mss) >= std::max<int64_t>(twice, 1);
}

uint16_t ReceiveWindow::advertise(int64_t received, int64_t client_mss) {
  // The right edge never moves back.
  size_ = std::max(offer(client_mss), round_up(remaining(received)));
  advertised_at_ = received;
  return field(std::min(size_, int64_t{UINT16_MAX} << scale_));
}

void ReceiveWindow::adopt(int64_t acked, uint16_t field) {
  size_ = int64_t{field} << scale_;
  advertised_at_ = acked;
}

void ReceiveWindow::assume(int64_t window) {
  threshold_ = window;
  if (window > clamp_) {
    clamp_ = window;
    buffer_ = std::max(buffer_, (window << 8) / payload_share_ + 1);
  }
}

void ReceiveWindow::resume() {
  // Only a full segment can have opened the window beyond its first limit.
  if (size_ > round_up(clamp_ + own_mss_)) {
    measure_overhead({own_mss_});
  }
  // And only a flight of about this size can have enlarged the buffer.
  if (size_ > round_up(clamp_ + own_mss_)) {
    flight_ = std::max(flight_, size_ / 4);
    assume(size_);
  }
  threshold_ = std::min(size_, clamp_);
}

}  // namespace refract::tcp
