#include "io/client/loop.hpp"

#include "io/system/clock.hpp"

namespace refract::io {

asio::ip::tcp::endpoint to_asio(const Endpoint& endpoint) {
  return {asio::ip::make_address(endpoint.address.to_string()), endpoint.port};
}

Endpoint from_asio(const asio::ip::tcp::endpoint& endpoint) {
  const asio::ip::address address = endpoint.address();
  return {address.is_v4() ? IpAddress::from_bytes(address.to_v4().to_bytes())
                          : IpAddress::from_bytes(address.to_v6().to_bytes()),
          endpoint.port()};
}

Loop::Loop(asio::io_context& io, client::Client& core, device::DirectRules rules,
           Descriptors& descriptors)
    : core_(core),
      router_(io, core, std::move(rules), descriptors,
              [this](client::Event event) {
                dispatch(event);
                settle();
              }),
      timer_(io) {}

void Loop::dispatch(client::Event event) {
  const std::shared_ptr<StreamOwner> owner = owners_.at(event.stream);
  owner->handle_event(event.kind);
}

size_t Loop::unsent_uploads() const {
  size_t total = core_.unacknowledged_of_closed();
  for (const auto& [id, owner] : owners_) {
    total += owner->unsent_upload();
  }
  return total;
}

void Loop::settle() {
  if (core_.spent() >= spending_mark_) {
    spending_mark_ = UINT64_MAX;
    std::exchange(at_spending_mark_, nullptr)();
  }
  while (const auto event = core_.poll_event()) {
    dispatch(*event);
  }
  // A timer that fires early is harmless, so it is only ever moved forward.
  if (const Instant next = core_.next_timer(); next < armed_) {
    armed_ = next;
    timer_.expires_at(next);
    timer_.async_wait([this, next, sleeps = next > now()](std::error_code cancelled) {
      if (!cancelled) {
        if (sleeps) {
          lateness_ += now() - next > lateness_ ? 1us : -1us;
        }
        armed_ = kNever;
        core_.handle_timer(now());
        settle();
      }
    });
  }
}

}  // namespace refract::io
