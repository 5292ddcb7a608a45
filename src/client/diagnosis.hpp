#pragma once

#include <deque>

#include "client/flow.hpp"
#include "client/shortage.hpp"

namespace refract::client {

// Tells the user what the fates of flows say about the network.
class Diagnosis {
 public:
  // What else there is to hope for when a flow has failed.
  enum class Prospect : uint8_t { kNone, kUntriedDecoys, kRelaySpeaks };

  explicit Diagnosis(Host& host) : host_(host) {}

  void handle_proof();
  void handle_setback(Flow::Setback setback, Prospect prospect, const config::Bundle& bundle,
                      const tls::TrustStore& roots);
  void handle_network_change() {
    setbacks_ = 0;
    recent_.clear();
  }

  void set_shortage(Shortage::Degree shortage);
  void handle_no_decoy() { set_reach(Status::kNoDecoy); }

  [[nodiscard]] Status status() const { return status_; }
  // The network or the station seems to be away.
  [[nodiscard]] bool is_cut_off() const {
    return reach_ != Status::kConnected && reach_ != Status::kConnecting;
  }
  // Since the last flow that was taken over.
  [[nodiscard]] unsigned setbacks() const { return setbacks_; }

 private:
  void set_reach(Status reach);
  void report();

  Host& host_;
  unsigned setbacks_ = 0;
  // The last few of them. An older one may be of another network.
  std::deque<Flow::Setback> recent_;
  // The state, but for any shortage.
  Status reach_ = Status::kConnecting;
  Shortage::Degree shortage_ = Shortage::Degree::kNone;
  Status status_ = Status::kConnecting;
};

}  // namespace refract::client
