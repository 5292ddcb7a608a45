#pragma once

// A shard's dealings with the wardens. It tells each which of its taps answer in time, and asks one
// in place of a tap whose link it holds closed. What follows for a tap is RouteGroup's to say.

#include <functional>
#include <map>

#include "relay/settings.hpp"
#include "relay/taps/port.hpp"

namespace refract::relay {

class Wardens {
 public:
  // A warden stood in for a tap at some time between `asked_at` and now.
  struct Answer {
    FlowId flow;
    uint16_t tap = 0;
    Instant asked_at;
    // No route has crossed the tap's link since then.
    Instant closed_by;
  };

  explicit Wardens(Port& port) : port_(port) {}

  // Call after Port::set_taps().
  void set_fleet(const Settings& settings);
  // Call every kPingInterval.
  void report_due(Instant now);
  // For a tap that has a stand-in. Returns how long an answer should take.
  Duration ask(const Tap& tap, const FlowId& flow, Instant now);
  // False unless the datagram is authentic, fresh and from a listed warden.
  bool open(ByteView datagram, Instant now, const std::function<void(const Answer&)>& handle);

 private:
  struct Warden : backplane::Correspondent {
    // On its clock.
    Instant briefed;
    Duration round_trip{};
    backplane::Report reported;
    Instant next_report = Instant::min();
  };
  struct Question {
    uint32_t serial = 0;
    uint16_t warden = 0;
    Answer answer;
  };

  bool take_briefing(Warden& warden, const backplane::Message& message, Instant now);

  Port& port_;
  std::map<uint16_t, Warden> wardens_;
  // The latest, by their serials.
  std::vector<Question> questions_;
  uint32_t serial_ = 0;
};

}  // namespace refract::relay
