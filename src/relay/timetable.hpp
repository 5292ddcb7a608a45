#pragma once

#include <array>
#include <memory>

#include "relay/departures.hpp"
#include "tcp/kernel_clock.hpp"

namespace refract::relay {

// Packets that are built and not yet due. It lets a flow build several milliseconds' worth while
// its state is in the cache. They go on to the sink Departures::kLongestLead before their time, and
// that touches nothing of their flows.
class Timetable {
 public:
  struct Ticket {
    Instant due;
    // Shifted so that it gives the earliest timestamp of a packet that leaves at some time.
    tcp::StampClock stamps;
    uint32_t emit_number = 0;
    uint16_t gate = 0;
    uint16_t size = 0;
  };

  Timetable(Port& port, Departures& departures) : port_(port), departures_(departures) {}

  // Room for a packet, to be filled before the next call.
  MutableBytes add(const Ticket& ticket, Instant now);

  [[nodiscard]] Instant next_timer() const;
  void handle_timer(Instant now);

 private:
  // Slots only sort packets roughly. Each keeps its exact time.
  static constexpr Duration kSlot{1 << 16};
  static constexpr int64_t kSlots = 512;

  struct Block {
    std::unique_ptr<Block> next;
    ByteArray<8168> bytes;
    size_t used = 0;
  };
  struct Slot {
    std::unique_ptr<Block> first;
    Block* last = nullptr;
    size_t used = 0;
  };

  void send(ByteView block, Instant now);

  Port& port_;
  Departures& departures_;
  std::array<Slot, kSlots> slots_;
  // The numbers of the first and the last slot that hold anything, unless `first_` is the greater.
  int64_t first_ = 1;
  int64_t last_ = 0;
  // The block that was freed last comes first, since it is still in the cache.
  std::vector<std::unique_ptr<Block>> spare_;
};

}  // namespace refract::relay
