// What a tap does for its warden.

#include "tap/wardship.hpp"

#include "tap/path_fixture.hpp"
#include "wire/backplane/unpack.hpp"

namespace refract::tap::test {
namespace {

constexpr uint16_t kWarden = 21;

void list_warden(config::Fleet& fleet) {
  fleet.wardens.push_back(
      {{.name = "warden", .id = kWarden, .address = *IpAddress::parse("198.19.0.21")},
       {"tap1", "tap2"}});
}

TEST_P(Path, ARecalledTapHoldsBackEvenWhatItNotedWhenItLastCaughtUp) {
  list_warden(fleet);
  reconfigure();
  MockRelay warden(kWarden, {&self(), 1});
  warden.port.find(1)->channel.boot = shared().self.boot;
  const auto ping = [&](uint64_t recall) {
    const Effects effects =
        tell(warden, Kind::kWardenPing, 0, bytes_of(WardenPing{.boot = 5, .recall = recall}));
    return only_message(ByteView(effects.to_backplane.at(0)).subspan(kOuterSize))
        ->as<WardenPong>()
        .value();
  };
  shared().ready = false;
  from_decoy(flow.syn_ack());
  ASSERT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  shared().ready = true;

  EXPECT_EQ(ping(9).recalled, 0) << "the daemon has yet to act";
  obey_recall(path->tables());
  const uint32_t generation = shared().generation;
  const WardenPong pong = ping(9);
  EXPECT_EQ(pong.recalled, 9);
  EXPECT_TRUE(pong.holds_back);
  EXPECT_FALSE(shared().is_informed());
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(100, 100)));
  obey_recall(path->tables());
  EXPECT_EQ(shared().generation, generation);
}

TEST_P(Path, AWardenSpeaksOfNoFlowAndNobodyElseRecalls) {
  list_warden(fleet);
  reconfigure();
  MockRelay warden(kWarden, {&self(), 1});
  warden.port.find(1)->channel.boot = shared().self.boot;
  tell(warden, Kind::kOwn, 0, bytes_of(Own{flow.id, 1, 2}));
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  for (MockRelay* node : {&relay, &neighbour()}) {
    tell(*node, Kind::kWardenPing, 0, bytes_of(WardenPing{.boot = 5, .recall = 9}));
  }
  EXPECT_EQ(shared().recall, 0);
}

TEST_P(Path, HalfOfTheRelaysCanVouchForATapInItsWardensPlace) {
  const Instant then = path->now();
  EXPECT_TRUE(is_vouched_for(shared(), then)) << "it has no warden";
  list_warden(fleet);
  reconfigure();
  const auto vouch = [&](MockRelay& from, Instant through) {
    tell(from, Kind::kPing, 0,
         bytes_of(Ping{.boot = MockRelay::kBoot, .vouched_through = through}));
    return is_vouched_for(shared(), then);
  };
  EXPECT_FALSE(vouch(relay, then));
  EXPECT_FALSE(vouch(other, then - 1ms));
  EXPECT_TRUE(vouch(other, then));
}

}  // namespace
}  // namespace refract::tap::test
