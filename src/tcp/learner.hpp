#pragma once

#include <map>
#include <string>
#include <vector>

#include "tcp/follower.hpp"
#include "tcp/habits.hpp"

namespace refract::tcp {

// Finds the habits under which our stack best predicts a decoy's packets in a capture.
class HabitsLearner {
 public:
  struct Result {
    // Their control is BBR if the pauses rule CUBIC out. A capture need not show it, so only a
    // trial of the site settles it.
    Habits habits;
    // Why our stack cannot pass for this decoy, in words for an operator. Empty if it can.
    std::string obstacle;
    // The share of the decoy's advertised windows that the habits predict exactly.
    double window_accuracy = 0;
    // The share of its flows whose first steps of the window they all predict.
    double start_accuracy = 0;
    // The share of its pauses in slow start that a full window explains.
    double pause_accuracy = 0;
    // The path to the capture could have made the obstacle. A slow link spaces packets as BBR does.
    bool may_be_the_path = false;
  };

  // Takes every packet to or from one decoy, in the capture's order. `packet` starts at the IP
  // header. A flow counts from its SYN on; anything else is skipped.
  void add(ByteView packet, Instant captured);

  [[nodiscard]] Result finish() const;

 private:
  struct Flow {
    Trace trace;
    bool ended = false;
  };

  void start(const Segment& syn_ack, Instant captured);

  // By the client's endpoint. The flows are those that were captured nearest to the decoy.
  std::map<Endpoint, Sighting> syns_;
  std::map<Endpoint, Flow> flows_;
};

}  // namespace refract::tcp
