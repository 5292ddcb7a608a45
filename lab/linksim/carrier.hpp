#pragma once

// Carries frames to and from the link simulators of other machines, over UDP. A port named
// PORT@ADDRESS:UDP_PORT lies on another machine. A datagram is a stamp and a run of frames, each
// with its port's name and the time at which it is due there. Frames cross early and wait at the
// far end, so a link's delay hides the queues between the machines. Each loss of datagrams is
// printed as a line of JSON.

#include <atomic>
#include <map>
#include <mutex>
#include <random>

#include "io/station/descriptor.hpp"
#include "linksim/arrivals.hpp"
#include "linksim/programs.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::linksim {

class Carrier {
 public:
  struct Remote {
    std::string port;
    Endpoint machine;

    bool operator==(const Remote&) const = default;
  };

  // Listens in the network namespace at `outside`. Frames wait up to `hold` to share a datagram.
  Carrier(const Endpoint& listen, const std::string& outside, Duration hold,
          const std::string& control);

  // A negative number, to stand where a local port's index would.
  int add_port(const std::string& name);

  // Frames, in all.
  [[nodiscard]] uint64_t sent() const { return sent_; }
  [[nodiscard]] uint64_t received() const { return received_; }
  // Those that reached their port over a millisecond after they were due.
  [[nodiscard]] uint64_t late() const { return late_; }

  // One worker's unsent frames.
  class Outbox {
   public:
    explicit Outbox(Carrier& carrier) : carrier_(carrier) {}

    void add(int port, ByteView frame, Instant due, Instant now);
    void handle_timer(Instant now);
    [[nodiscard]] Instant next_timer() const { return due_; }

   private:
    void flush(const Endpoint& machine, Writer& datagram) const;

    Carrier& carrier_;
    uint64_t series_ = uint64_t{std::random_device()()} << 32 | std::random_device()();
    std::map<Endpoint, uint64_t> numbers_;
    std::map<int, Remote> ports_;
    std::map<Endpoint, Writer> datagrams_;
    Instant due_ = kNever;
  };

 private:
  Remote remote(int port);
  void receive();
  // False if none has come.
  bool take_datagram();

  Duration hold_;
  io::Descriptor socket_;
  std::mutex mutex_;
  std::vector<Remote> remotes_;
  // The receiving thread's.
  Bytes datagram_ = Bytes(1 << 16);
  std::map<std::string, int> local_ports_;
  BatchSocket programs_;
  LossLog losses_;
  Arrivals arrivals_;
  std::atomic<uint64_t> sent_ = 0;
  std::atomic<uint64_t> received_ = 0;
  std::atomic<uint64_t> late_ = 0;
};

}  // namespace refract::linksim
