#pragma once

// Three taps with their daemons, and three relays, in virtual time.

#include <gmock/gmock.h>

#include "tap/mock_relay.hpp"
#include "tap/soft_tap.hpp"

namespace refract::tap::test {

using namespace backplane;
using refract::relay::Port;
using testing::IsEmpty;
using Received = std::vector<MockRelay::Received>;

inline constexpr WallTime kWall{1'800'000'000s};

class Fleet : public testing::Test, protected SoftTap::Sink {
 protected:
  Fleet() {
    for (uint16_t i = 0; i < 3; ++i) {
      wipe(1 + i);
      relays[kFirstRelay + i] = std::make_unique<MockRelay>(kFirstRelay + i, fleet.taps);
    }
    run(kRollCall + 2 * kPingInterval);
  }

  MutableBytes datagram(const Endpoint& to, size_t size) override {
    return in_flight.emplace_back(MockRelay::Datagram{to, Bytes(size)}).bytes;
  }
  void frame(Side toward, ByteView) override { to_client += toward == Side::kClient ? 1 : 0; }

  // It keeps its disk, unless it has been erased from `taps`.
  void wipe(uint16_t id) {
    const auto record = taps.contains(id) ? std::optional(taps[id]->record()) : std::nullopt;
    taps[id] = std::make_unique<SoftTap>(fleet, fleet.taps[id - 1].name, tap_keys(), random.fork(),
                                         static_cast<SoftTap::Sink&>(*this), now + ahead[id], kWall,
                                         record);
  }

  void deliver() {
    do {
      for (const auto& [to, bytes] : std::exchange(in_flight, {})) {
        const uint16_t id = to.address.bytes[15];
        Header header;
        std::memcpy(&header, bytes.data(), sizeof header);
        if (header.from.node == mute || header.to.node == deaf ||
            !arrives(header.from.node, to, bytes)) {
          continue;
        }
        if (taps.contains(id) && !silent.contains(id)) {
          taps[id]->handle_datagram(bytes, now + ahead[id]);
        } else if (relays.contains(id) &&
                   !(silent.contains(id) && header.kind == Kind::kPingRequest)) {
          relays[id]->receive(bytes, now);
        }
      }
      for (auto& [id, relay] : relays) {
        std::ranges::move(std::exchange(relay->outbox, {}), std::back_inserter(in_flight));
      }
    } while (!in_flight.empty());
  }

  void probe(uint16_t relay, const Endpoint& /*control_port*/) override {
    if (refusing.contains(relay)) {
      refusals.push_back(relay);
    }
  }

  void run(Duration time) {
    for (const Instant end = now + time; now < end; now += 1ms) {
      for (auto& [id, relay] : relays) {
        for (auto& [tap_id, tap] : relay->port.group().taps()) {
          if (id != lagging) {
            refract::relay::RouteGroup::note_caught_up(tap);
          }
        }
        if (now.time_since_epoch() % kPingInterval == 0ms && !silent.contains(id)) {
          relay->port.ping_due(loads[id], !full.contains(id), now);
        }
      }
      for (auto& [id, tap] : taps) {
        if (id != daemonless) {
          tap->handle_timer(now + ahead[id]);
          for (const uint16_t relay : std::exchange(refusals, {})) {
            tap->handle_probe_answer(relay, false, now + ahead[id]);
          }
        }
      }
      deliver();
    }
  }

  // Says whether the client got anything.
  bool pass(uint16_t tap, Side from, ByteView packet) {
    to_client = 0;
    taps[tap]->handle_frame(from, flow.frame(from, packet), now + ahead[tap]);
    deliver();
    return to_client > 0;
  }

  crypto::Tag tag(crypto::Home home = {}, WallTime time = kWall) {
    return crypto::make_tag(crypto::public_key(tap_keys().station[0].private_key),
                            flow.id.key.decoy.address, home, time, random);
  }

  void say_hello(const crypto::Tag& with) {
    ++flow.id.key.client.port;
    pass(1, Side::kClient, flow.syn());
    pass(1, Side::kClient, flow.up(0, hello_with(with)));
  }

  Received received(Kind kind) {
    Received found;
    for (auto& [id, relay] : relays) {
      std::ranges::copy_if(relay->inbox, std::back_inserter(found),
                           [&](const auto& message) { return message.header.kind == kind; });
      std::erase_if(relay->inbox, [&](const auto& message) { return message.header.kind == kind; });
    }
    return found;
  }

  template <typename Body>
  void tell(uint16_t relay, std::initializer_list<uint16_t> to, const Body& body) {
    for (const uint16_t tap : to) {
      relays[relay]->port.send(*relays[relay]->port.find(tap), body, now);
    }
    deliver();
  }

  void copy(uint16_t from, uint16_t to, const Restore& entry) {
    const Tables& tables = taps[from]->tables();
    Courier(tables, *this).send(tables.shared->peer(tables.shared->find_peer({to})), entry, now);
    deliver();
  }

  // By the first relay, with tap 2 as the gate.
  void hand_off() {
    pass(2, Side::kDecoy, flow.syn_ack());
    tell(kFirstRelay, {1, 2, 3}, Watch{flow.id});
    tell(kFirstRelay, {2}, Claim{flow.id});
    received(Kind::kClaimReply);
    tell(kFirstRelay, {1, 2, 3}, Own{.flow = flow.id, .gate = 2});
  }

  // To the relays, these taps are three of many. The others never answer.
  void enlarge_fleet() {
    auto listed = refract::relay::RouteGroup::Member::of(fleet.taps);
    for (uint16_t i = 3; i < 100; ++i) {
      listed.push_back({{{.id = static_cast<uint16_t>(100 + i), .port = 0}}});
    }
    for (auto& [id, relay] : relays) {
      relay->port.set_taps(listed, 1000);
    }
    run(2 * kPingInterval);
  }

  uint16_t mute = 0;
  uint16_t deaf = 0;
  uint16_t daemonless = 0;
  // A test may lose or keep any datagram.
  std::function<bool(uint16_t from, const Endpoint& to, const Bytes&)> arrives = [](auto&&...) {
    return true;
  };
  config::Fleet fleet = small_fleet();
  crypto::Random random{1};
  Instant now{1h};
  // Of a tap's clock.
  std::map<uint16_t, Duration> ahead;
  std::map<uint16_t, std::unique_ptr<SoftTap>> taps;
  std::map<uint16_t, std::unique_ptr<MockRelay>> relays;
  std::map<uint16_t, uint32_t> loads;
  // Relays that accept no new tunnel.
  std::set<uint16_t> full;
  std::set<uint16_t> silent;
  // Relays whose kernels refuse a tap's probes.
  std::set<uint16_t> refusing;
  std::vector<uint16_t> refusals;
  uint16_t lagging = 0;
  std::vector<MockRelay::Datagram> in_flight;
  size_t to_client = 0;
  Connection flow;
};

}  // namespace refract::tap::test
