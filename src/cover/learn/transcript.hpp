#pragma once

#include "cover/http_reader.hpp"

namespace refract::cover {

// The first steps of a visit each have gaps of their own.
inline constexpr size_t kOpeningPlaces = 8;

// A record under the application keys, a FIN or a reset, as a capture shows it.
struct Event {
  // What is known on its sender's clock.
  struct Sending {
    Instant at;
    // How many of the peer's events its sender had received.
    uint32_t known = 0;
    // It started in a segment that held the end of the record before it.
    bool shares_segment = false;
    // It may have been written long before, and waited for room in the congestion window.
    bool hindered = false;
    // If a bare ACK went just before it, how many of the peer's events that covered. Known only
    // for a side's first kOpeningPlaces events.
    std::optional<uint32_t> after_ack;
  };

  Action action = Action::kRecord;
  uint16_t size = 0;
  // Empty for a ticket.
  std::vector<Piece> pieces;
  Sending sent;
  // On its receiver's clock.
  Instant arrived;
};

// One whole connection, decrypted. Each side has its own clock, so two captures of a connection can
// be combined though they share none.
struct Transcript {
  ByteArray<32> client_random{};
  Protocol protocol = Protocol::kHttp1;
  bool resumed = false;
  PerSide<std::vector<Event>> events;
  // When the client's Finished left, and when it arrived.
  PerSide<Instant> start;
  // The round trip between the capture and each side.
  PerSide<Duration> distance;
  // How long the client took over each of its flights. Nothing for one that it did not send.
  std::array<std::optional<Duration>, kFlights> flight_gaps;

  // From farther away, a capture shows a side's short gaps through the network's jitter.
  [[nodiscard]] bool is_near(Side side) const { return distance[side] <= 1ms; }
  // Whose turn it is, event by event, so that each comes after all that its sender knew of.
  [[nodiscard]] std::vector<Side> order() const;
  // Takes each side's times from whichever capture was nearer to it.
  void sharpen(const Transcript& other_capture);
};

}  // namespace refract::cover
