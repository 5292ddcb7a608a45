#pragma once

#include "client/flow.hpp"

namespace refract::client {

// Tells the user what the fates of flows say about the network.
class Diagnosis {
 public:
  explicit Diagnosis(Host& host) : host_(host) {}

  void handle_proof();
  // `relay_speaks` on some other flow.
  void handle_setback(Flow::Setback setback, bool relay_speaks, const config::Bundle& bundle);
  void handle_network_change() { setbacks_ = 0; }

  [[nodiscard]] Status status() const { return status_; }
  // Since the last flow that was taken over.
  [[nodiscard]] unsigned setbacks() const { return setbacks_; }

 private:
  void set_status(Status status);

  Host& host_;
  unsigned setbacks_ = 0;
  bool decoy_answered_ = false;
  bool outdated_certificate_ = false;
  Status status_ = Status::kConnecting;
};

}  // namespace refract::client
