#pragma once

#include <map>

#include "relay/context.hpp"
#include "relay/flow_table.hpp"
#include "relay/handoff/backlog.hpp"
#include "relay/taps/catch_up.hpp"
#include "relay/taps/collector.hpp"

namespace refract::relay {

// One core's part of a relay: its flows, its tunnels and its end of the backplane. It touches no
// socket, clock or thread, and shares nothing with other shards but the settings.
class Shard {
 public:
  // `sink`, `egress` and `random` must outlive the shard. Each start needs fresh randomness, by
  // which taps know that it has lost its flows.
  Shard(const std::shared_ptr<const Settings>& settings, uint8_t index, backplane::Sink& sink,
        Egress& egress, crypto::Random& random, WallTime wall_time, Instant now);

  // The relay's id, its number of shards and the backplane's key must stay the same.
  void reload(std::shared_ptr<const Settings> settings, Instant now);

  // For a relay's first shard, whose word counts with taps. Call before anything else.
  void keep_word_in(std::shared_ptr<RouteGroup::KeptWord> kept) {
    context_.group.keep_word_in(std::move(kept));
  }

  // Whether others may go first, since its flow's race with the decoy is over.
  static bool can_wait(ByteView datagram);
  void handle_datagram(ByteView datagram, Instant now);
  // Sends all that is due. If nothing is, it gives one tunnel a turn at its sockets.
  void handle_timer(Instant now);
  // Ask again after every call, and after every call from the egress to a listener.
  [[nodiscard]] Instant next_timer() const;
  // How long a thread may sleep past next_timer() without making a packet late.
  [[nodiscard]] Instant latest_timer() const;

  // Both should be set every second or more often.
  void set_wall_time(WallTime wall_time) { context_.wall_time = wall_time; }
  void set_busy(double share);
  // Call before the sink sends what it has held.
  void notice_stall(Instant now);
  // How many the whole relay has for streams.
  void set_descriptors(size_t count) { context_.admission.set_descriptors(count); }

  [[nodiscard]] Collector& collector() { return collector_; }
  [[nodiscard]] const Stats& stats() const { return context_.stats; }

 private:
  void list_taps();
  void handle_warden(ByteView datagram, Instant now);
  // For how long its oldest timer has been due.
  [[nodiscard]] Duration lateness(Instant now) const;
  void excuse_taps(Duration deaf_for, Instant now);
  void tell_news(Tap& tap, Instant now);
  void count_taps(Instant now);
  void review_seats(Instant now);
  void ping(Instant now);
  void catch_up(Instant now);

  Context context_;
  FlowTable flows_{context_};
  Collector collector_{context_.port, context_.timers};
  std::map<uint16_t, CatchUp> catch_ups_;
  Instant ping_at_;
  Backlog backlog_;
  Instant catch_up_at_ = kNever;
};

}  // namespace refract::relay
