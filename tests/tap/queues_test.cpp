// One flow's packets on several queues at once, as when a card's hash changes under it.

#include "tap/path_fixture.hpp"
#include "wire/backplane/unpack.hpp"

namespace refract::tap::test {
namespace {

using testing::UnorderedElementsAreArray;

class Queues : public Path {
 protected:
  static constexpr int kRounds = 20;
  static constexpr int kEach = 12;

  // With PSH, the far end merges none. Each has its own numbers.
  Bytes segment(const Connection& of, Side from) {
    sent_ += 100;
    return from == Side::kDecoy
               ? of.packet(from, tcp::kAck | tcp::kPsh, sent_, 600, Bytes(100, sent_))
               : of.packet(from, tcp::kAck, 600, sent_);
  }

  // A frame each way, of a connection with the same decoy.
  void add_ordinary(QueueFrames& queue, Effects& expected) {
    const Connection ordinary{{{endpoint("198.18.1.2:40000"), flow.id.key.decoy}, 1000}};
    expected.to_client.push_back(ordinary.frame(Side::kDecoy, segment(ordinary, Side::kDecoy)));
    expected.to_decoy.push_back(ordinary.frame(Side::kClient, segment(ordinary, Side::kClient)));
    queue.emplace_back(Interface::kDecoy, expected.to_client.back());
    queue.emplace_back(Interface::kClient, expected.to_decoy.back());
  }

  Bytes sealed(Kind kind, uint32_t number, ByteView body) {
    relay.port.send(*relay.port.find(1), kind, number, body, path->now());
    return std::exchange(relay.outbox, {}).at(0).bytes;
  }

  Bytes frame_of(ByteView datagram) {
    return backplane_frame({self().address, self().port}, datagram);
  }

  Bytes collect() {
    relay.port.send_padded(*relay.port.find(1), Collect{1, 1}, kHeaderSize + kMaxBody, path->now());
    return next_frame(relay);
  }

  Effects send_at_once(std::span<const QueueFrames> queues) {
    relay.inbox.clear();
    Effects effects = path->send_at_once(queues);
    for (const Bytes& frame : effects.to_backplane) {
      relay.receive(ByteView(frame).subspan(kOuterSize), path->now());
    }
    return effects;
  }

 private:
  int64_t sent_ = 1000;
};

INSTANTIATE_TEST_SUITE_P(Both, Queues, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(Queues, TheClientHearsJustThePacketsThatTheWinningClaimCounted) {
  for (int round = 0; round < kRounds; ++round) {
    ++flow.id.key.client.port;
    watch_at_gate();
    std::array<QueueFrames, 4> queues;
    Effects expected;
    uint32_t sent = 0;
    for (QueueFrames& queue : std::span(queues).subspan(1)) {
      for (int i = 0; i < kEach; ++i) {
        queue.emplace_back(Interface::kDecoy,
                           flow.frame(Side::kDecoy, segment(flow, Side::kDecoy)));
        add_ordinary(queue, expected);
        const Claim claim{flow.id, ++sent};
        queues[0].emplace_back(Interface::kBackplane,
                               frame_of(sealed(Kind::kClaim, 0, bytes_of(claim))));
      }
    }
    Effects effects = send_at_once(queues);

    // The claims came by one queue, so their replies are in order.
    uint32_t refused = 0;
    std::vector<uint32_t> numbers;
    for (const MockRelay::Received& message : relay.inbox) {
      if (message.header.kind == Kind::kClaimReply) {
        refused += message.as<ClaimReply>().status == Status::kOk ? 0 : 1;
      } else if (message.header.kind == Kind::kFromDecoy) {
        numbers.push_back(message.header.number);
        expected.to_client.push_back(flow.frame(Side::kDecoy, message.body));
      }
    }
    // If none has won, every packet has passed.
    const uint32_t passed = std::min(refused + 1, sent);
    ASSERT_EQ(effects.to_client.size(), expected.to_decoy.size() + passed);
    ASSERT_THAT(effects.to_client, testing::IsSupersetOf(expected.to_client));
    ASSERT_THAT(effects.to_decoy, UnorderedElementsAreArray(expected.to_decoy));
    ASSERT_EQ(std::set(numbers.begin(), numbers.end()).size(), numbers.size());
  }
}

TEST_P(Queues, EachEmitAndEachOfTheClientsPacketsPassesOnce) {
  own_at_gate();
  ask(relay, Own{.flow = flow.id, .gate = 1, .path = {.round_trip = UINT16_MAX}});
  emit(relay, 1, flow.down(1000, 100));
  send(Interface::kBackplane, collect());
  Queue& held = path->tables().queues[0];
  for (int round = 0; round < kRounds; ++round) {
    std::array<QueueFrames, 4> queues;
    Effects expected;
    std::vector<Bytes> acks;
    held.holds_until = path->now() + 1h;  // however slow the test is
    for (QueueFrames& queue : queues) {
      for (int i = 0; i < kEach; ++i) {
        Bytes joined;
        for (int part = 0; part <= i % 3; ++part) {
          const Bytes packet = segment(flow, Side::kDecoy);
          append(joined, sealed(Kind::kEmit, emit_number(flow.id, 1), packet));
          expected.to_client.push_back(flow.frame(Side::kDecoy, packet));
        }
        queue.emplace_back(Interface::kBackplane, frame_of(joined));
        // In real time, a stall after one of these would end the holding.
        if (GetParam() == "native") {
          queue.emplace_back(Interface::kBackplane, collect());
        }
        queue.emplace_back(
            Interface::kClient,
            flow.frame(Side::kClient, acks.emplace_back(segment(flow, Side::kClient))));
        add_ordinary(queue, expected);
      }
    }
    const Effects effects = send_at_once(queues);
    ASSERT_THAT(effects.to_client, UnorderedElementsAreArray(expected.to_client));
    ASSERT_THAT(effects.to_decoy, UnorderedElementsAreArray(expected.to_decoy));

    while (held.taken != held.begun) {
      held.holds_until = path->now() + 1h;
      send(Interface::kBackplane, collect());
    }
    std::vector<Bytes> diverted;
    const auto note = [&](const Message& each) { diverted.push_back(to_bytes(each.body)); };
    for (const auto& [header, body] : relay.inbox) {
      header.kind == Kind::kCollected ? for_each_collected({header, body}, note)
                                      : note({header, body});
    }
    ASSERT_THAT(diverted, UnorderedElementsAreArray(acks));
  }
  EXPECT_GT(held.taken, 0);
}

}  // namespace
}  // namespace refract::tap::test
