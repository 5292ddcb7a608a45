#pragma once

#include <deque>

#include "client/flow.hpp"

namespace refract::client {

// Tells the user what the fates of flows say about the network.
class Diagnosis {
 public:
  // What else there is to hope for when a flow has failed.
  enum class Prospect : uint8_t { kNone, kUntriedDecoys, kRelaySpeaks };

  explicit Diagnosis(Host& host) : host_(host) {}

  void handle_proof();
  void handle_setback(Flow::Setback setback, Prospect prospect, const config::Bundle& bundle);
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
