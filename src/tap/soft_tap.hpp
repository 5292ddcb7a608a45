#pragma once

#include "tap/checker.hpp"
#include "tap/housekeeping.hpp"
#include "tap/liveness.hpp"
#include "tap/setup.hpp"
#include "tap/soft_path.hpp"

namespace refract::tap {

// An Ethernet frame that holds a UDP datagram, as a peer's kernel would send it.
Bytes backplane_frame(const Endpoint& to, ByteView datagram);

// A whole tap without a kernel: the data path, and a daemon with one checker. A new one is a tap
// that has started empty. Times must be later than Instant{}.
class SoftTap {
 public:
  // No function may call back into the tap.
  class Sink : public backplane::Sink, public Liveness::Prober {
   public:
    // An Ethernet frame for the link.
    virtual void frame(Side toward, ByteView frame) = 0;
    // Unanswered, as if the relay's machine were gone.
    void probe(uint16_t /*relay*/, const Endpoint& /*control_port*/) override {}
  };

  // `wall` is the calendar time at `now`. One that has run before is given its last record().
  SoftTap(const config::Fleet& fleet, std::string_view name, config::NodeKeys keys,
          crypto::Random random, Sink& sink, Instant now, WallTime wall,
          const std::optional<std::string>& record = std::nullopt);

  void set_fleet(const config::Fleet& fleet);

  // Whatever the daemon's state, these go on.
  void handle_frame(Side from, ByteView frame, Instant now);
  void handle_datagram(ByteView datagram, Instant now);

  // The daemon works only here. Hellos make the timer due at once.
  [[nodiscard]] Instant next_timer() const;
  void handle_timer(Instant now);
  void handle_probe_answer(uint16_t relay, bool is_listening, Instant now, Duration took = {});

  // To pause the daemon, just do not call handle_timer.
  void kill_daemon() { daemon_.reset(); }
  void start_daemon(Instant now);

  [[nodiscard]] bool ready() const { return tables().shared->is_informed(); }
  [[nodiscard]] std::string record() const { return record_.to_text(); }
  [[nodiscard]] const Tables& tables() const { return memory_.get(); }
  [[nodiscard]] const Counters& counters() const { return path_.counters(); }
  // These need a daemon.
  [[nodiscard]] const CheckerCounts& checker_counts() const { return daemon_->checker.counts(); }
  [[nodiscard]] bool has_daemon() const { return daemon_ != nullptr; }
  [[nodiscard]] const HousekeepingCounts& housekeeping_counts() const {
    return daemon_->housekeeping.counts();
  }

 private:
  struct Daemon {
    Checker checker;
    Housekeeping housekeeping;
    Liveness liveness;
    std::vector<HelloCopy> ring;
  };

  bool take_hello(const HelloCopy& copy);
  void send(Interface to, ByteView frame);

  config::Tap self_;
  config::Fleet fleet_;
  Record record_;
  config::NodeKeys keys_;
  crypto::Random random_;
  Sink& sink_;
  Instant born_;
  WallTime wall_at_birth_;
  HeapTables memory_;
  SoftPath path_;
  std::unique_ptr<Daemon> daemon_;
};

}  // namespace refract::tap
