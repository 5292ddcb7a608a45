#pragma once

// The daemon's threads. Each runs a core, and stops when it is destroyed.

#include <thread>

#include "io/tap/link_state.hpp"
#include "io/tap/maps.hpp"
#include "io/tap/port_keeper.hpp"
#include "io/tap/posted.hpp"
#include "io/tap/ring_reader.hpp"
#include "io/tap/tcp_prober.hpp"
#include "tap/checker.hpp"
#include "tap/housekeeping.hpp"
#include "tap/link_watch.hpp"

namespace refract::io {

// Sends each datagram when the next is asked for, or at flush(). One that the kernel has no room
// for is lost, as it might be on the wire.
class DatagramSink : public backplane::Sink {
 public:
  explicit DatagramSink(const Descriptor& socket) : socket_(socket) {}

  MutableBytes datagram(const Endpoint& to, size_t size) override;
  void flush();

 private:
  const Descriptor& socket_;
  Endpoint to_;
  Bytes pending_;
};

class CheckerThread {
 public:
  CheckerThread(const tap::Tables& tables, size_t index, std::vector<Descriptor> rings,
                const config::NodeKeys& keys, const Descriptor& socket);

  void start();
  void set_keys(const config::NodeKeys& keys) { new_keys_.set(keys); }
  [[nodiscard]] tap::CheckerCounts counts() const { return counts_.get(); }

 private:
  void run(const std::stop_token& stop);

  DatagramSink sink_;
  tap::Checker checker_;
  RingReader ring_;
  Posted<std::optional<config::NodeKeys>> new_keys_;
  Posted<tap::CheckerCounts> counts_;
  std::jthread thread_;
};

class HousekeepingThread {
 public:
  HousekeepingThread(const tap::Tables& tables, const PortKeeper& ports, const Descriptor& socket);

  void set_taps(const std::vector<config::Tap>& taps) { housekeeping_.set_taps(taps); }
  void set_pass_link_state(bool pass) { pass_link_state_ = pass; }
  [[nodiscard]] tap::HousekeepingCounts counts() const { return counts_.get(); }

 private:
  void run(const std::stop_token& stop);
  void tend_link(Instant now);

  const tap::Shared& shared_;
  const PortKeeper& ports_;
  DatagramSink sink_;
  tap::Housekeeping housekeeping_;
  TcpProber prober_;
  tap::Liveness liveness_;
  std::optional<LinkState> link_;
  tap::LinkWatch link_watch_;
  bool link_failed_ = false;
  std::atomic<bool> pass_link_state_ = false;
  Posted<tap::HousekeepingCounts> counts_;
  std::jthread thread_;
};

}  // namespace refract::io
