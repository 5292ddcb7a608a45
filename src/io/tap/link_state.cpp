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
    : devices_(devices), up_{devices[0].is_up(), devices[1].is_up()}, ports_(up_, now) {}

void LinkState::update(bool pass_state, Instant now) {
  carrier_ = {devices_[0].has_carrier(), devices_[1].has_carrier()};
  const PortPair::Flags wanted = ports_.update(carrier_, pass_state, now);
  for (const size_t port : {0, 1}) {
    if (wanted[port] == up_[port]) {
      continue;
    }
    devices_[port].set_up(wanted[port]);
    up_[port] = wanted[port];
    if (wanted[port]) {
      spdlog::info("{} comes up", devices_[port].name());
    } else {
      spdlog::warn("{} has no carrier, so {} goes down", devices_[1 - port].name(),
                   devices_[port].name());
    }
  }
}

}  // namespace refract::io
