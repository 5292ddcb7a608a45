#pragma once

#include <string>
#include <vector>

#include "tcp/habits.hpp"
#include "tcp/segment.hpp"

namespace refract::tcp::test {

// All that a real Linux server socket was given and gave back, in order.
struct Transcript {
  enum class Kind : uint8_t { kIn, kOut, kClaim, kWrite, kShutdown, kClose, kAbort };
  struct Event {
    Instant at;
    Kind kind;
    Bytes packet;
    size_t length = 0;
    // The kernel's own view just afterwards, to help explain a difference.
    std::string state;
  };

  std::vector<Event> events;

  void save(const std::string& path) const;
  static Transcript load(const std::string& path);
};

struct Comparison {
  size_t expected = 0;  // packets that Linux sent after the claim
  size_t matched = 0;   // before the first that differs
  Duration worst_lag{};
  std::string most_lagged;
  // The most by which a timestamp was off, beyond its packet's lag.
  Duration worst_stamp{};
  // The packets around the first difference. Empty if there is none.
  std::string difference;
  bool rescales_window = true;
};

// Follows the transcript up to its claim, gives our stack the rest at the same instants, and
// compares every header field of every packet. The stack draws the phase of the kernel's timer
// tick, which no packet reveals, so the closest of `phases` draws counts. So does the
// closer of the two ways in which kernels keep their window.
Comparison compare(const Transcript& transcript, Habits habits, int phases);

}  // namespace refract::tcp::test
