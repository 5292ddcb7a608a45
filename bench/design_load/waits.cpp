#include "design_load/waits.hpp"

#include "design_load/machines.hpp"
#include "relay/tunnels/session.hpp"

namespace refract::design_load {

crowd::Wait wait_of(const tape::User& user, const Network& network, Instant now) {
  const auto near = user.core_.sessions_.current();
  if (!near) {
    return crowd::Wait::kTunnel;
  }
  const auto& relay = dynamic_cast<RelayMachine&>(*network.nodes.at(near->greeting.relay - 1));
  const auto far =
      relay.driver_ ? relay.driver_->shard_.context_.sessions.find(near->greeting.tunnel) : nullptr;
  if (!far) {
    return crowd::Wait::kTunnel;
  }
  return user.down_.line_free_ > now ? crowd::Wait::kLink
                                     : crowd::wait_of(user, far->tunnel()->unsent() > 0);
}

Duration least_time(const tape::User& user, const web::Plan& page) {
  constexpr Duration kToOrigin = 10ms;
  const linksim::LinkSpec& link = user.down_.spec_;
  const Duration round_trip = 2 * (link.delay + kToOrigin);
  Duration least = 2 * round_trip;
  for (const web::Stage& stage : page) {
    double bits = 0;
    for (const web::Request& request : stage.requests) {
      bits += 8.0 * static_cast<double>(request.answer_size.value_or(0));
    }
    if (!stage.requests.empty()) {
      least += round_trip + std::chrono::round<Duration>(bits / link.bits_per_second * 1s);
    }
  }
  return least;
}

}  // namespace refract::design_load
