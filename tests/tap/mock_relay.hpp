#pragma once

#include "relay/taps/port.hpp"
#include "tap/frames.hpp"
#include "tap/path/native_host.hpp"

namespace refract::tap::test {

// As a gate's daemon does when it looks for successors.
inline void offer_flows(const Tables& gate) {
  for (Entry& entry : gate.flows) {
    entry.offered = Entry::offer_mark(entry.state().epoch);
  }
}

// A relay's end of the backplane, with nothing behind it.
class MockRelay : public backplane::Sink {
 public:
  static constexpr uint64_t kBoot = 77;

  struct Datagram {
    Endpoint to;
    Bytes bytes;
  };

  struct Received {
    backplane::Header header;
    Bytes body;

    template <typename Body>
    [[nodiscard]] Body as() const {
      return backplane::Message{header, body}.as<Body>().value();
    }
  };

  MockRelay(uint16_t node, std::span<const config::Tap> taps, uint64_t boot = kBoot,
            unsigned shards = 1, const config::NodeKeys& keys = tap_keys())
      : id(node),
        port(
            {boot, {node}}, [keys, node](uint16_t tap) { return keys.pair_key(node, tap); }, *this,
            shards) {
    list(taps);
  }

  // It has the roster of the whole `fleet`, however few of its taps it talks to.
  void list(std::span<const config::Tap> taps, const config::Fleet& fleet = small_fleet()) {
    auto listed = refract::relay::RouteGroup::Member::of(taps);
    for (const config::Tap& tap : fleet.taps) {
      const bool is_listed = std::ranges::count(taps, tap.id, &config::Tap::id) > 0;
      listed.front().roster_part += is_listed ? 0 : roster_part(tap);
    }
    port.set_taps(listed);
    port.set_relays(fleet);
  }

  MutableBytes datagram(const Endpoint& to, size_t size) override {
    return outbox.emplace_back(Datagram{to, Bytes(size)}).bytes;
  }

  void receive(ByteView datagram, Instant now) {
    const auto message = port.open(datagram, now);
    if (message && message->header.kind != backplane::Kind::kPong &&
        message->header.kind != backplane::Kind::kPingRequest) {
      inbox.push_back({message->header, to_bytes(message->body)});
    }
  }

  uint16_t id;
  refract::relay::Port port;
  std::vector<Datagram> outbox;
  std::vector<Received> inbox;
};

}  // namespace refract::tap::test
