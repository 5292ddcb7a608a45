#pragma once

#include <deque>

#include "client/flow.hpp"

namespace refract::client {

// Tells the user what the fates of flows say about the network.
class Diagnosis {
 public:
  explicit Diagnosis(Host& host) : host_(host) {}

  void handle_proof();
  // It is `hopeful` if a relay speaks on some other flow, or more decoys are yet to be tried.
  void handle_setback(Flow::Setback setback, bool hopeful, const config::Bundle& bundle);
  void handle_network_change() {
    setbacks_ = 0;
    recent_.clear();
  }

  [[nodiscard]] Status status() const { return status_; }
  // Since the last flow that was taken over.
  [[nodiscard]] unsigned setbacks() const { return setbacks_; }

 private:
  void set_status(Status status);

  Host& host_;
  unsigned setbacks_ = 0;
  // The last few of them. An older one may be of another network.
  std::deque<Flow::Setback> recent_;
  Status status_ = Status::kConnecting;
};

}  // namespace refract::client
