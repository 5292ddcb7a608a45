#include <gmock/gmock.h>

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

// A living relay whose link loses nothing, and has a queue that its pings and its kernel's answers
// to probes must wait in.
struct QueuedRelay : Fleet {
  QueuedRelay() {
    hand_off();
    silent = {kFirstRelay};
  }

  void probe(uint16_t relay, const Endpoint& /*control_port*/) override {
    enqueue([this, relay, sent = now] {
      for (auto& [id, tap] : taps) {
        tap->handle_probe_answer(relay, true, now, now - sent);
      }
    });
  }

  void enqueue(std::function<void()> arrival) {
    const Instant last = queue.empty() ? now : queue.rbegin()->first;
    queue.emplace(std::max(last, now + delay), std::move(arrival));
  }

  // A burst of other traffic fills the queue, which then drains at half the speed of time.
  void burst(Duration length) {
    MockRelay& relay = *relays[kFirstRelay];
    for (delay = length; delay > 0ms; delay -= 500us, run(1ms)) {
      if (now.time_since_epoch() % kPingInterval == 0ms) {
        relay.port.ping_due(0, true, now);
        enqueue([this, sent = std::exchange(relay.outbox, {})] {
          std::ranges::copy(sent, std::back_inserter(in_flight));
        });
      }
      while (!queue.empty() && queue.begin()->first <= now) {
        queue.extract(queue.begin()).mapped()();
      }
    }
  }

  Duration delay{};
  std::multimap<Instant, std::function<void()>> queue;
};

TEST_F(QueuedRelay, KeepsItsFlowsThroughBurstsThatGrow) {
  for (const Duration length : {10ms, 20ms, 30ms}) {
    burst(length);
  }
  ASSERT_THAT(received(Kind::kOrphan), IsEmpty());
  for (Duration length = 40ms; length <= 150ms; length += 10ms) {
    burst(length);
  }
  EXPECT_THAT(received(Kind::kOrphan), IsEmpty());
}

TEST_F(QueuedRelay, KeepsItsFlowsThroughTheBurstsAfterASuddenOne) {
  burst(200ms);
  received(Kind::kOrphan);
  for (const Duration length : {200ms, 300ms, 100ms}) {
    burst(length);
  }
  EXPECT_THAT(received(Kind::kOrphan), IsEmpty());
}

TEST_F(QueuedRelay, KeepsItsFlowsThroughASuddenBurst) {
  burst(200ms);
  KNOWN_BUG(15, { EXPECT_EQ(received(Kind::kOrphan).size(), 0); });
}

TEST_F(QueuedRelay, LosesThemAsSoonAsEverOnceTheBurstsAreForgotten) {
  burst(200ms);
  queue.clear();
  silent = {};
  run(10s);
  received(Kind::kOrphan);
  silent = {kFirstRelay};
  run(kSilence);
  EXPECT_THAT(received(Kind::kOrphan), testing::Not(IsEmpty()));
}

}  // namespace
}  // namespace refract::tap::test
