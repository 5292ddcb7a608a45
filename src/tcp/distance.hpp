#pragma once

#include "tcp/played_queue.hpp"

namespace refract::tcp {

// How much farther from the taps the decoy is than we are.
struct Distance {
  // The least round trip from tap to decoy, less our own one-way delay to the gate.
  Duration delay{};
  // Each direction between tap and decoy adds up to this much, evenly drawn, keeping order.
  Duration jitter{};
  // Our one-way delay to the gate, which sets the decoy's clock against ours.
  Duration to_gate{};
  // How much narrower the draw for the way back is, because our own delay to the gate varies too.
  Duration supplied{};
  // What the two queues must add at least. Part of a handshake's wait may be a longer path.
  Duration least_queue{};
  // No proof from the flow's own packets takes `least_queue` below this.
  Duration least_believed{};
  // What the handshake is taken to have waited in each.
  Duration met_up{};
  Duration met_back{};
  PlayedQueue up;
  PlayedQueue back;

  // From a packet's passing the up tap to the soonest that its answer passes the gate.
  [[nodiscard]] Duration round_trip() const { return delay + to_gate + least_queue; }

  [[nodiscard]] bool is_queued() const { return met_up + met_back > 0ns; }

  // The flow's path has proved to be no longer than this, so the rest was a queue's.
  void allow(Duration trip) {
    // The route's least trip may itself have waited so long. A shorter one shows a false clock.
    constexpr Duration kSlack = 3ms;
    if (trip < delay + to_gate - kSlack) {
      return;
    }
    const Duration proved = least_queue - (round_trip() - std::min(trip, round_trip()));
    least_queue = std::min(least_queue, std::max(proved, least_believed));
  }

  // Of a packet that passes the up tap at `at`. What the two queues lack of `least_queue` is added
  // here, where timestamps do not show it.
  Duration wait_up_at(Instant at, crypto::Random& random) {
    const Duration wait = up.wait_at(at, random);
    return wait >= least_queue ? wait
                               : std::max(wait, least_queue - back.wait_at(at + wait, random));
  }

  Duration draw_jitter(crypto::Random& random) const { return up_to(jitter, random); }
  Duration draw_jitter_back(crypto::Random& random) const {
    return supplied / 2 + up_to(jitter - supplied, random);
  }

 private:
  static Duration up_to(Duration most, crypto::Random& random) {
    return most <= 0ns ? 0ns : Duration(random.below(most.count()));
  }
};

}  // namespace refract::tcp
