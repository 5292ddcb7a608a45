#pragma once

#include "tcp/habits.hpp"
#include "tcp/kernel_clock.hpp"
#include "tcp/legacy.hpp"

namespace refract::tcp {

// A segment as the socket gets it. The card may have merged it from several, all but the last of
// which were `piece` bytes long.
struct Arrival {
  int64_t length = 0;
  int64_t piece = length;
};

// The window that Linux advertises. It follows from kernel memory that we do not have, so this
// keeps the books that the decoy would: what each packet takes, and how the buffer is tuned.
class ReceiveWindow {
 public:
  ReceiveWindow(const KernelClock& clock, const Habits& habits, const Terms& terms, int header_size,
                int64_t first_window);

  // The kernel memory that it takes.
  [[nodiscard]] int64_t cost(Arrival arrival) const;
  [[nodiscard]] bool has_room() const;
  void charge(int64_t cost) { used_ += cost; }
  void release(int64_t cost) { used_ -= cost; }

  // A full-sized segment of a new length shows how much of the memory is payload.
  void measure_overhead(Arrival arrival);
  // Opens the window a step if segments of this length are worth their memory. True if it did.
  bool grow(Arrival arrival, int64_t client_mss);
  // The receiver's own estimates of the round trip, from a window's worth of bytes and from echoes.
  void time_window(int64_t received);
  void time_echo(uint32_t echo, bool full_sized, bool all_read);
  // After a read: sizes the buffer for twice what the server took in the last round trip.
  void tune(int64_t read, int64_t unread, int64_t beyond_hole);
  void make_room_for_hole(int64_t beyond_hole);

  // The window that the buffer could offer now.
  [[nodiscard]] int64_t offer(int64_t client_mss) const;
  [[nodiscard]] bool is_half_full() const {
    return free_space() < std::min(clamp_, payload(buffer_)) / 2;
  }
  [[nodiscard]] bool is_worth_an_update(int64_t received, int64_t client_mss) const;
  // Chooses and records the window field of a segment that acknowledges `received`.
  uint16_t advertise(int64_t received, int64_t client_mss);
  // Records the window field that the real decoy sent.
  void adopt(int64_t acked, uint16_t field);
  // Bends the books to a window that they did not predict, so that ours goes on from it.
  void assume(int64_t window);
  // Rebuilds the books from nothing but the window that a dead relay had last advertised.
  void resume();

  [[nodiscard]] int64_t size() const { return size_; }
  [[nodiscard]] int64_t advertised_at() const { return advertised_at_; }
  [[nodiscard]] int64_t remaining(int64_t received) const {
    return std::max<int64_t>(advertised_at_ + size_ - received, 0);
  }
  [[nodiscard]] uint16_t field(int64_t window) const { return window >> scale_; }
  [[nodiscard]] int64_t own_mss() const { return own_mss_; }
  [[nodiscard]] Micros round_trip() const { return round_trip8_ >> 3; }

 private:
  [[nodiscard]] int64_t payload(int64_t memory) const { return memory * payload_share_ >> 8; }
  [[nodiscard]] int64_t free_space() const { return payload(buffer_ - used_); }
  [[nodiscard]] int64_t round_up(int64_t window) const {
    return (window + (1 << scale_) - 1) >> scale_ << scale_;
  }
  [[nodiscard]] int64_t cost_of_one(int64_t length) const;
  [[nodiscard]] int64_t memory_for(int64_t flight, int64_t beyond_hole) const;
  void resize(int64_t flight, int64_t beyond_hole);

  const KernelClock& clock_;
  int64_t max_buffer_;
  int32_t packet_buffer_;
  int32_t packet_headroom_;
  int32_t header_size_;
  int32_t small_block_;
  int32_t own_mss_;
  int scale_;
  bool rescales_;
  Kernel kernel_;
  Card card_;

  int64_t buffer_;
  int64_t used_ = 0;
  int64_t payload_share_ = 128;  // of 256
  int64_t clamp_;                // the most that the buffer allows
  int64_t threshold_;            // the most that the client has earned so far
  int64_t size_;
  int64_t advertised_at_ = 0;

  int64_t round_trip8_ = 0;
  Micros timed_since_ = 0;
  int64_t timed_until_ = 0;
  uint32_t last_echo_ = 0;

  int64_t flight_;
  int64_t flight_start_ = 0;
  Micros flight_since_;
};

}  // namespace refract::tcp
