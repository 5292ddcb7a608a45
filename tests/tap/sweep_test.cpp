// The daemon reads the table while the data path writes it, and must go on pinging meanwhile.

#include "tap/entries.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

class Sweep : public Fleet {
 protected:
  MutableBytes datagram(const Endpoint& to, size_t size) override {
    if (size == kHeaderSize + sizeof(Orphan) && at_first_offer) {
      std::exchange(at_first_offer, {})();
    }
    return Fleet::datagram(to, size);
  }

  std::vector<FlowId> hand_off_many(size_t count) {
    std::vector<FlowId> ids;
    while (ids.size() < count) {
      ++flow.id.key.client.port;
      hand_off();
      ids.push_back(flow.id);
    }
    return ids;
  }

  uint64_t found() { return taps[2]->housekeeping_counts().orphans; }

  void lose_relay_and_find_first_orphan() {
    silent = {kFirstRelay};
    for (const Instant end = now + 1s; found() == 0 && now < end;) {
      run(1ms);
    }
  }

  std::function<void()> at_first_offer;
};

TEST_F(Sweep, ALargeTableIsSearchedASliceAtATimeAndWithoutAPause) {
  fleet.taps[1].max_flows = 3 * kSweepBuckets * Bucket::kWays / 2;
  wipe(2);
  run(2 * kRollCall);
  const size_t flows = hand_off_many(50).size();
  lose_relay_and_find_first_orphan();
  EXPECT_LT(found(), flows);
  for (int calls = 0; calls < 4 && taps[2]->next_timer() <= now; ++calls) {
    taps[2]->handle_timer(now);
  }
  EXPECT_EQ(found(), flows);
}

TEST_F(Sweep, AnOrphanIsNotOfferedAgainAtEverySlice) {
  constexpr int kSlices = 5;
  fleet.taps[1].max_flows = 2 * kSweepBuckets * Bucket::kWays;
  wipe(2);
  ASSERT_EQ(taps[2]->tables().flow_buckets.size(), kSlices * kSweepBuckets);
  run(2 * kRollCall);
  const size_t flows = hand_off_many(50).size();
  lose_relay_and_find_first_orphan();
  run(kSlices * 1ms);
  ASSERT_EQ(found(), flows);
  EXPECT_EQ(received(Kind::kOrphan).size(), flows);
}

TEST_F(Sweep, AFlowThatGetsItsSuccessorMeanwhileIsNotOfferedAgain) {
  const std::vector<FlowId> ids = hand_off_many(2);
  run(100ms);
  MockRelay& successor = *relays[kFirstRelay + 1];
  at_first_offer = [&] {
    for (const FlowId& id : ids) {
      offer_flows(taps[2]->tables());
      successor.port.send(*successor.port.find(2), Claim{.flow = id, .epoch = 2}, now);
      taps[2]->handle_datagram(successor.outbox.back().bytes, now);
      successor.outbox.pop_back();
    }
  };
  silent = {kFirstRelay};
  run(200ms);
  const Received offers = received(Kind::kOrphan);
  ASSERT_FALSE(offers.empty());
  for (const MockRelay::Received& offer : offers) {
    EXPECT_EQ(offer.as<Orphan>().epoch, 1);
  }
}

}  // namespace
}  // namespace refract::tap::test
