#include "io/tap/link_state.hpp"

#include <spdlog/spdlog.h>

namespace refract::io {

PortPair::PortPair(Flags up, Instant now) : up_(up) {
  if (up[0] == up[1]) {
    up_.fill(true);
    due_.fill(now + patience_);
  }
}

PortPair::Flags PortPair::update(Flags carrier, bool pass_state, Instant now) {
  constexpr Duration kLongestPatience = 1h;
  if (carrier[0] && carrier[1]) {
    patience_ = kNegotiation;
  }
  for (const size_t port : {0, 1}) {
    const size_t other = 1 - port;
    if (!up_[port]) {
      up_[port] = carrier[other] || !pass_state;
      due_[port] = now + patience_;
    } else if (carrier[port]) {
      due_[port] = Instant{};
    } else if (pass_state && up_[other] && carrier[other] && now >= due_[port]) {
      up_[other] = false;
      if (due_[port] != Instant{}) {
        patience_ = std::min(2 * patience_, kLongestPatience);
      }
      break;
    }
  }
  return up_;
}

LinkState::LinkState(const Devices& devices, Instant now)
    : devices_(devices),
      indices_{devices[0].find(), devices[1].find()},
      up_{indices_[0] != 0 && devices[0].is_up(), indices_[1] != 0 && devices[1].is_up()},
      ports_(up_, now) {}

void LinkState::update(Indices attached, bool pass_state, Instant now) {
  PortPair::Flags forwards{};
  for (const size_t port : {0, 1}) {
    const uint32_t index = devices_[port].find();
    if (std::exchange(indices_[port], index) != index) {
      up_[port] = false;
    }
    forwards[port] = index != 0 && index == attached[port];
    carrier_[port] = forwards[port] && devices_[port].has_carrier();
  }
  const PortPair::Flags wanted = ports_.update(carrier_, pass_state, now);
  for (const size_t port : {0, 1}) {
    const Device& device = devices_[port];
    const bool up = wanted[port] && forwards[port];
    // Others may take a port down, but one that they raise against us would swallow frames.
    if (indices_[port] == 0 || (up ? up_[port] : !up_[port] && !device.is_up())) {
      continue;
    }
    device.set_up(up);
    up_[port] = up;
    if (up) {
      spdlog::info("{} comes up", device.name());
    } else if (forwards[port]) {
      spdlog::warn("{} has no carrier, so {} goes down", devices_[1 - port].name(), device.name());
    } else {
      spdlog::warn("{} has no data path, so it goes down", device.name());
    }
  }
}

}  // namespace refract::io
