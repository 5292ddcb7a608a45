#pragma once

#include <absl/container/btree_map.h>

#include "relay/taps/port.hpp"
#include "relay/timing/timers.hpp"
#include "wire/backplane/unpack.hpp"

namespace refract::relay {

// Has the taps that send this shard many ACKs hold them, and fetches them in pages. Any short
// packet counts as one.
class Collector final : private Timed {
 public:
  Collector(Port& port, Timers& timers) : Timed(timers), port_(port) {}

  // From how many ACKs a round a tap holds them, and half as many keep it at that.
  void start_at(double acks) { acks_to_start_ = acks; }

  // Calls `handle` with the message, or with each packet of a page as a Diverted.
  template <typename Handle>
  void unpack(const backplane::Message& message, Tap& tap, Instant now, Handle handle) {
    const auto pass = [&](const backplane::Message& each) {
      note(each, tap, now);
      handle(each);
    };
    if (message.header.kind == backplane::Kind::kCollected) {
      collect(tap, sources_[tap.id], message.header.number, now);
      for_each_collected(message, pass);
    } else {
      pass(message);
    }
  }

 private:
  struct Source {
    // Since the last review.
    size_t acks = 0;
    size_t bytes = 0;
    // For each round, or 0 while the tap holds nothing for us.
    size_t pages = 0;
    // The end is told several times, since what the tap held on to would be lost.
    unsigned farewells = 0;
  };

  void note(const backplane::Message& message, const Tap& tap, Instant now);
  void handle_timer(Instant now) override;
  void review(Instant now);
  void collect(Tap& tap, const Source& source, size_t pages, Instant now);

  Port& port_;
  // With half as many, a round costs shard and tap together what it saves them.
  double acks_to_start_ = 6;
  absl::btree_map<uint16_t, Source> sources_;
  // Since when the sources have counted, or kNever while no ACK comes.
  Instant counted_since_ = kNever;
};

}  // namespace refract::relay
