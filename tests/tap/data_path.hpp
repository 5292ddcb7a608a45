#pragma once

#include <memory>

#include "tap/path/native_host.hpp"
#include "tap/setup.hpp"

namespace refract::tap::test {

// All that one frame caused.
struct Effects {
  std::vector<Bytes> to_client;
  std::vector<Bytes> to_decoy;
  std::vector<Bytes> to_backplane;
  std::vector<HelloCopy> hellos;

  std::vector<Bytes>& to(Interface interface) {
    return interface == Interface::kClient  ? to_client
           : interface == Interface::kDecoy ? to_decoy
                                            : to_backplane;
  }
};

// The frames that come in by one queue.
using QueueFrames = std::vector<std::pair<Interface, Bytes>>;

// A data path whose memory is all zeros.
class DataPath {
 public:
  static constexpr Geometry kGeometry{10, 8, 200, 1};

  virtual ~DataPath() = default;
  [[nodiscard]] virtual const Tables& tables() const = 0;
  [[nodiscard]] virtual Instant now() const = 0;
  virtual void wait(Duration time) = 0;
  virtual Effects send(Interface from, ByteView frame) = 0;
  // Each queue has a processor of its own, as far as there are enough. No hellos are returned.
  // More than 200 frames for one port might overflow it.
  virtual Effects send_at_once(std::span<const QueueFrames> queues) = 0;
};

std::unique_ptr<DataPath> native_path();
// Real XDP between veths, in a network namespace that this process enters for good.
std::unique_ptr<DataPath> kernel_path();
// Lets that path's checker fall asleep, sends a client's frame, and says whether that woke it.
bool wakes_the_checker(ByteView frame);

}  // namespace refract::tap::test
