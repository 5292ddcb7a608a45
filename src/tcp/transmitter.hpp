#pragma once

#include "tcp/burst.hpp"

namespace refract::tcp {

// What the two halves of a Socket ask of it.
class Transmitter {
 public:
  virtual ~Transmitter() = default;

  virtual void send_ack() = 0;
  // `fresh`: it has bytes, and they have not been sent before.
  virtual void send_burst(const Burst& burst, bool fresh) = 0;
  // An empty segment just below the acknowledged offset, which the client must answer.
  virtual void send_probe() = 0;
  // The room that SACK blocks take from each segment just now.
  [[nodiscard]] virtual int sack_option_size() const = 0;
  // Linux looks for a better path by changing the flow label.
  virtual void change_path() = 0;
  // The client has been silent for too long.
  virtual void give_up() = 0;
};

}  // namespace refract::tcp
