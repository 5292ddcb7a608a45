#pragma once

// A route group's warden, without sockets. While a tap is lost, relays claim none of its group's
// flows, since a route could move one onto that tap. The warden has the carrier's router keep that
// link closed, and then answers watches in the tap's place.
//
// It keeps nothing on disk, and nothing about flows. The router remembers which links are closed.

#include <map>

#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "crypto/random.hpp"
#include "warden/link.hpp"
#include "wire/backplane/warden.hpp"

namespace refract::warden {

class Warden {
 public:
  struct Counts {
    uint64_t stand_ins = 0;
    uint64_t bad_datagrams = 0;
    // Whose votes count now, and how many are listed.
    size_t relays_up = 0;
    size_t relays = 0;
  };

  // One of its taps.
  struct Ward {
    config::Tap listed;
    Link link;
    backplane::Correspondent peer;
    // Its last answer, and when that was sent by its own clock.
    backplane::WardenPong pong{.echo = Instant::min()};
    Instant ponged_at;
    // Most relays know that the link is closed, and so no longer vouch for the tap.
    bool is_known_closed = false;

    [[nodiscard]] bool is_stood_in(Instant now) const {
      return link.may_stand_in(now) && is_known_closed;
    }
  };

  // These two throw Error if the fleet has no warden of that name.
  Warden(const config::Fleet& fleet, std::string_view name, const config::NodeKeys& keys,
         crypto::Random random, backplane::Sink& sink);
  void set_fleet(const config::Fleet& fleet, const config::NodeKeys& keys);

  // Between a datagram's arrival and this call, the caller must look whether the hook has hung up.
  void handle_datagram(ByteView datagram, Instant now);
  void handle_timer(Instant now);
  [[nodiscard]] Instant next_timer() const { return next_tick_; }

  // For the hook, which gets one order at a time. One of the two calls below must follow.
  std::optional<Order> take_order(Instant now);
  void handle_status(LinkStatus status, Instant now);
  void lose_hook(Instant now);

  // Why it could not have a link closed now.
  [[nodiscard]] std::optional<std::string> trouble(Instant now) const;
  // By id.
  [[nodiscard]] const std::map<uint16_t, Ward>& wards() const { return wards_; }
  [[nodiscard]] const Counts& counts() const { return counts_; }

 private:
  struct Relay {
    Endpoint first_shard;
    backplane::PairKey key;
    std::map<uint16_t, backplane::Correspondent> shards;
    // Its first shard's last report, and when that came.
    backplane::Report vote;
    Instant voted_at = Instant::min();
  };

  bool handle_tap(Ward& ward, const backplane::Message& message);
  bool handle_shard(Relay& relay, const backplane::Message& message, Instant now);
  void brief(backplane::Correspondent& shard, uint64_t boot, Instant echo, Instant now);
  template <typename Test>
  size_t votes(Instant now, Test test) const;
  [[nodiscard]] Facts facts_of(const Ward& ward, Instant now) const;
  void review(Instant now);

  config::Warden self_;
  crypto::Random random_;
  backplane::Identity identity_;
  backplane::Sink& sink_;
  std::map<uint16_t, Ward> wards_;
  std::map<uint16_t, Relay> relays_;
  // The tap whose order is under way, and the last that had one.
  std::optional<uint16_t> asking_;
  uint16_t asked_ = 0;
  Instant asked_at_;
  Instant next_tick_ = Instant::min();
  Counts counts_;
};

}  // namespace refract::warden
