#pragma once

#include <gmock/gmock.h>

#include "tap/data_path.hpp"
#include "tap/mock_relay.hpp"
#include "tap/path/compose.hpp"
#include "tap/soft_tap.hpp"

namespace refract::tap::test {

using namespace backplane;
using testing::ElementsAre;
using testing::IsEmpty;

inline void expect_reset(const Connection& flow, const Effects& effects) {
  EXPECT_THAT(effects.to_client, IsEmpty());
  ASSERT_EQ(effects.to_decoy.size(), 1);
  const Bytes link = flow.frame(Side::kClient, {});
  const ByteView frame = effects.to_decoy[0];
  EXPECT_EQ(to_bytes(frame.first(link.size())), link);
  const auto reset = tcp::parse_segment(frame.subspan(link.size()));
  ASSERT_TRUE(reset) << "a bad checksum or length";
  EXPECT_EQ((FlowKey{reset->source, reset->destination}), flow.id.key);
  EXPECT_EQ(reset->flags, tcp::kRst);
  EXPECT_EQ(reset->seq.value, flow.id.client_isn + 601);
}

// One tap and two relays. Every test runs natively and in the kernel.
class Path : public testing::TestWithParam<std::string> {
 protected:
  Path() {
    crypto::Random random(1);
    start_empty(shared(), self(), DataPath::kGeometry, random, path->now());
    reconfigure();
    shared().ready = true;
    shared().informed_generation = shared().generation;
    greet(relay);
    greet(other);
  }

  Shared& shared() { return *path->tables().shared; }
  config::Tap& self() { return fleet.taps[0]; }
  void reconfigure() { apply_fleet(path->tables(), fleet, self(), tap_keys()); }

  void age(Duration time) {
    // The relays have pinged all along.
    shared().informed_at -= time;
    shared().shards_heard = path->now() + 1h;
    for (Entry& entry : path->tables().flows) {
      entry.expires -= time;
      entry.born -= time;
      entry.client.advanced -= entry.client.known == 0 ? 0s : time;
      Stamp& heard = entry.will.history.heard;
      heard.units -= heard.is_known() ? time.count() >> Stamp::kUnitBits : 0;
      entry.doubt -= entry.doubt == Instant{} ? 0s : time;
      entry.silenced_at -= time.count() >> kPauseUnitBits;
    }
    for (Shelf& shelf : path->tables().shelves) {
      for (Remnant& remnant : shelf.remnants) {
        remnant.until -= static_cast<int32_t>(time.count() >> kPauseUnitBits);
      }
    }
  }

  static void expect_udp_checksum(Bytes frame) {
    constexpr size_t kAddresses = 26, kService = 15;
    // With a checksum, the receiver's kernel might keep it back.
    if (frame[kService] == backplane::kUrgentService) {
      EXPECT_EQ(raw::load_be16(&frame[kOuterSize - 2]), 0);
      return;
    }
    uint64_t sum = frame::kUdp + frame.size() - (kOuterSize - 8);
    frame.push_back(0);
    for (size_t i = kAddresses; i + 1 < frame.size(); i += 2) {
      sum += raw::load_be16(&frame[i]);
    }
    EXPECT_EQ(sum % 0xffff, 0);
  }

  Effects send(Interface from, ByteView frame) {
    Effects effects = path->send(from, frame);
    for (const Bytes& datagram : effects.to_backplane) {
      expect_udp_checksum(datagram);
      for (MockRelay* receiver : {&relay, &other, &tap3}) {
        receiver->receive(ByteView(datagram).subspan(kOuterSize), path->now());
      }
    }
    return effects;
  }

  // In answer to a client that tries again.
  void disown(MockRelay& owner) {
    age(0s);
    from_client(flow.up(600, Bytes(10)));
    from_client(flow.up(600, Bytes(10)));
    owner.inbox.clear();
    tell(owner, Kind::kDisowned, 0, bytes_of(Disowned{{flow.id.key}}));
  }

  Effects from_client(ByteView packet) {
    return send(Interface::kClient, flow.frame(Side::kClient, packet));
  }
  Effects from_decoy(ByteView packet) {
    return send(Interface::kDecoy, flow.frame(Side::kDecoy, packet));
  }

  static Bytes next_frame(MockRelay& from) {
    const MockRelay::Datagram datagram = from.outbox.at(0);
    from.outbox.erase(from.outbox.begin());
    return backplane_frame(datagram.to, datagram.bytes);
  }

  void greet(MockRelay& from) {
    from.port.ping_due(0, true, path->now());
    while (!from.outbox.empty()) {
      for (const Bytes& pong : path->send(Interface::kBackplane, next_frame(from)).to_backplane) {
        from.receive(ByteView(pong).subspan(kOuterSize), path->now());
      }
    }
  }

  // For what only a tap may say.
  MockRelay& neighbour() {
    greet(tap3);
    return tap3;
  }

  Effects tell(MockRelay& from, Kind kind, uint32_t number, ByteView body) {
    from.port.send(*from.port.find(1), kind, number, body, path->now());
    return send(Interface::kBackplane, next_frame(from));
  }

  Effects emit(MockRelay& from, uint16_t epoch, ByteView packet) {
    return tell(from, Kind::kEmit, emit_number(flow.id, epoch), packet);
  }

  Effects send_reset(ByteView packet, Duration late = -1min) {
    return tell(other, Kind::kReset, reset_number(path->now() - late), packet);
  }

  static MockRelay::Received take(MockRelay& at) {
    EXPECT_EQ(at.inbox.size(), 1);
    return std::exchange(at.inbox, {}).at(0);
  }

  template <typename Answer = Reply, typename Request>
  Answer ask(MockRelay& from, const Request& request) {
    from.inbox.clear();
    tell(from, Request::kKind, 0, bytes_of(request));
    return take(from).template as<Answer>();
  }

  Status claim(MockRelay& from, uint32_t passed, uint16_t epoch = 1) {
    if (epoch > 1) {
      offer_flows(path->tables());
    }
    return ask<ClaimReply>(from, Claim{flow.id, passed, epoch}).status;
  }

  void watch_at_gate() {
    from_client(flow.syn());
    from_decoy(flow.syn_ack());
    ASSERT_TRUE(ask<WatchReply>(relay, Watch{flow.id}).is_gate);
  }

  void own_at_gate() {
    watch_at_gate();
    from_decoy(flow.down(0, 1000));
    ASSERT_EQ(claim(relay, 1), Status::kOk);
    use_grant();
  }

  void use_grant() { ask(relay, Own{flow.id, 1, 1}); }

  // Whether the packet, and nothing else, left by the other link port.
  bool passes(Side from, ByteView packet) {
    const std::vector<Bytes> frames{flow.frame(from, packet)};
    const Effects effects = from == Side::kClient ? from_client(packet) : from_decoy(packet);
    return (from == Side::kClient ? effects.to_decoy : effects.to_client) == frames &&
           (from == Side::kClient ? effects.to_client : effects.to_decoy).empty();
  }

  void expect_carried(MockRelay& at, Kind kind, const Bytes& packet, uint32_t number = 0) {
    const MockRelay::Received message = take(at);
    EXPECT_EQ(message.header.kind, kind);
    EXPECT_EQ(message.header.number, number);
    EXPECT_EQ(message.body, packet);
  }

  // The tap answers nothing itself. It tells a relay how the decoy would, and passes that answer.
  void expect_client_reset(const Bytes& segment) {
    relay.inbox.clear();
    const Effects effects = from_client(segment);
    EXPECT_TRUE(effects.to_decoy.empty() && effects.to_client.empty());
    expect_carried(relay, Kind::kStraggler, segment, std::bit_cast<uint32_t>(DecoyPath{.ttl = 57}));
    const Bytes reset = flow.packet(Side::kDecoy, tcp::kRst, 0, 0);
    EXPECT_THAT(send_reset(reset, 300ms).to_client, IsEmpty()) << "it is late";
    EXPECT_THAT(send_reset(reset).to_client, ElementsAre(flow.frame(Side::kDecoy, reset)));
  }

  std::unique_ptr<DataPath> path = GetParam() == "kernel" ? kernel_path() : native_path();
  config::Fleet fleet = small_fleet();
  MockRelay relay{kFirstRelay, {&fleet.taps[0], 1}};
  MockRelay other{kFirstRelay + 1, {&fleet.taps[0], 1}};
  MockRelay tap3{3, {&fleet.taps[0], 1}};
  Connection flow;
};

}  // namespace refract::tap::test
