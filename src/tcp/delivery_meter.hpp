#pragma once

#include <optional>

#include "tcp/burst.hpp"
#include "wire/queue.hpp"

namespace refract::tcp {

// Segments in 2^24 microseconds. Linux rounds to this unit, and the rounding shows in windows.
using Bandwidth = int64_t;
inline constexpr int kBandwidthShift = 24;

// Measures how fast the client gets our segments: each ACK is compared with how things stood when
// the newest burst that it covers was sent. Counts are in segments.
class DeliveryMeter {
 public:
  struct Reading {
    // What had been delivered when that burst was sent.
    int64_t delivered_before = 0;
    // The server had run out of bytes, so the path may be faster than this.
    bool starved = false;
    // Nothing if it spans less than a round trip.
    std::optional<Bandwidth> rate;
  };

  // Sets the burst's `sending`.
  void note_sent(Burst& burst, bool after_silence);
  // Readings are starved until what is in flight now has arrived.
  void note_starved(int in_flight) { starved_until_ = delivered_ + in_flight; }
  // `sending` is the highest among the bursts that the ACK has delivered, or zero.
  std::optional<Reading> handle_ack(int delivered, uint32_t sending, Micros now,
                                    Micros least_round_trip);
  // Copies that arrived while nothing was in flight.
  void count(int delivered) { delivered_ += delivered; }
  void forget(int64_t acked);

  [[nodiscard]] int64_t delivered() const { return delivered_; }
  [[nodiscard]] Micros last_delivery() const { return last_delivery_; }
  [[nodiscard]] bool is_starved() const { return starved_until_ != 0; }

 private:
  struct Sending {
    int64_t end;
    Micros at;
    int64_t delivered;
    Micros last_delivery;
    Micros flight_began;
    bool starved;
  };

  void drop_oldest();

  Queue<Sending> sendings_;
  // The number of the first of them.
  uint32_t first_ = 1;
  // The SYN-ACK counts.
  int64_t delivered_ = 1;
  Micros last_delivery_ = 0;
  // When the burst that was last delivered had been sent.
  Micros flight_began_ = 0;
  int64_t starved_until_ = 1;
};

}  // namespace refract::tcp
