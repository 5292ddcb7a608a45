#pragma once

#include <cmath>
#include <deque>

#include "client/fading.hpp"
#include "client/link_meter.hpp"
#include "tunnel/tunnel.hpp"

namespace refract::client {

// What a tunnel needs of its flows, now and in the near future.
struct Demand {
  // Bytes that are known to be waiting.
  float up = 0;
  float down = 0;
  // Bytes that will probably start to wait in each bin.
  Forecast expected;
  // From 0 to 1: how likely it is, in each bin, that the user is waiting for a short exchange.
  Series urgency{};
  // How much less than usual a second of waiting matters.
  float patience = 1;
  // Demand that cannot wait, such as a video's, is served as if the thrift were no higher.
  float most_thrift = INFINITY;
  // What the user's link can carry in one bin.
  float link_up = 0;
  float link_down = 0;
};

// Predicts demand from how programs have been using a tunnel. It sees sizes and times only.
class DemandModel {
 public:
  void opened_stream(Instant now);
  void wrote(const tunnel::Tunnel& tunnel, Instant now);

  // `talking` says whether any stream has more to say or to hear.
  Demand predict(const tunnel::Tunnel& tunnel, bool talking, const LinkMeters& link, Instant now);
  // Nothing is waiting or expected.
  [[nodiscard]] bool quiet(const tunnel::Tunnel& tunnel, Instant now) const;

 private:
  void observe(const tunnel::Tunnel& tunnel, const Demand& known, Instant now);
  void guess(Demand& demand, float urgency, Instant now) const;
  [[nodiscard]] float patience(Instant now) const;

  // When the latest streams were opened, and the first of them after a quiet spell.
  std::deque<Instant> opened_;
  Instant page_began_{};
  Instant last_active_{};
  Instant observed_{};
  bool bulk_ = false;
  // Seconds with a backlog.
  Fading waited_{8s};
  // All that the relay has announced, and the part that belongs to this wave and this page.
  uint64_t announced_ = 0;
  Fading wave_{650ms};
  Fading page_{3s};
  // All that programs have written, and the latest of it.
  uint64_t written_ = 0;
  Fading writes_{650ms};
  // A round is a large answer that was taken whole before the next request, with no new stream.
  Fading rounds_{12s};
  uint64_t received_before_round_ = 0;
  bool opened_in_round_ = false;
};

}  // namespace refract::client
