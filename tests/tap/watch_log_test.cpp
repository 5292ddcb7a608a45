// A tap that writes each watch to its disk, and starts empty with nobody to tell it of its flows.

#include "known_bug.hpp"
#include "tap/fleet_fixture.hpp"

namespace refract::tap::test {
namespace {

using WatchLog = Fleet;

TEST_F(WatchLog, OnlyWatchedFlowsAreHeldBack) {
  hand_off();
  silent = {3};
  wipe(3);
  EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100)));
  ++flow.id.key.client.port;
  EXPECT_TRUE(pass(3, Side::kDecoy, flow.down(0, 100)));
}

TEST_F(WatchLog, NoDecoyIsHeardThoughTheDiskIsAnOldOne) {
  const std::string old = taps[3]->record();
  hand_off();
  taps[3] = std::make_unique<SoftTap>(fleet, "tap3", tap_keys(), random.fork(),
                                      static_cast<SoftTap::Sink&>(*this), now, kWall, old);
  KNOWN_BUG(33, { EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))); });
}

TEST_F(WatchLog, NorThoughTheTapWasRemovedWhileItWasDown) {
  silent = {3};
  hand_off();
  silent = {};
  wipe(3);
  KNOWN_BUG(33, { EXPECT_FALSE(pass(3, Side::kDecoy, flow.down(0, 100))); });
}

}  // namespace
}  // namespace refract::tap::test
