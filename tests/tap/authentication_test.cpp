// Whose datagrams a tap obeys.

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

TEST_P(Path, ADatagramCountsOnceAndOnlyUnaltered) {
  own_at_gate();
  relay.port.send(*relay.port.find(1), Kind::kEmit, emit_number(flow.id, 1), flow.down(1000, 1447),
                  path->now());
  const Bytes frame = next_frame(relay);
  for (size_t i = kOuterSize; i < frame.size(); ++i) {
    Bytes altered = frame;
    altered[i] ^= 1;
    const Effects effects = send(Interface::kBackplane, altered);
    EXPECT_TRUE(effects.to_client.empty() && effects.to_backplane.empty()) << "byte " << i;
  }
  EXPECT_EQ(send(Interface::kBackplane, frame).to_client.size(), 1);
  EXPECT_THAT(send(Interface::kBackplane, frame).to_client, IsEmpty());
}

TEST_P(Path, ARestartedRelayIsHeardAndItsOldDatagramsAreNot) {
  relay.port.send(*relay.port.find(1), Own{flow.id, 1, 2}, path->now());
  const Bytes delayed = next_frame(relay);
  MockRelay restarted(relay.id, {&self(), 1}, 78);
  greet(restarted);
  send(Interface::kBackplane, delayed);
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  tell(restarted, Kind::kOwn, 0, bytes_of(Own{flow.id, 1, 2}));
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
}

TEST_P(Path, ARelayThatIsNoLongerListedIsIgnored) {
  own_at_gate();
  fleet.relays.erase(fleet.relays.begin());
  reconfigure();
  EXPECT_THAT(emit(relay, 1, flow.down(1000, 10)).to_client, IsEmpty());
}

}  // namespace
}  // namespace refract::tap::test
