// Cards that cannot be had here, by what their drivers report.

#include "io/tap/cards.hpp"

#include <gmock/gmock.h>

namespace refract::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct Cards : testing::Test {
  Cards() {
    for (Card& card : cards) {
      card.queues = 16;
    }
  }

  HostCheck checked() {
    HostCheck host;
    check_cards(cards, 16, host);
    return host;
  }

  std::array<Card, 3> cards{{{"west", "mlx5_core", 1500, 9978},
                             {"east", "ixgbe", 1500, 9710},
                             {"back", "sfc", 2000, 9216}}};
};

TEST_F(Cards, OffloadsThatCanBeTurnedOffAreNoFault) {
  cards[0].offloads = {{"rx-lro", {.on = true, .fixed = false}}};
  cards[2].offloads = {{"rx-vlan-hw-parse", {.on = true}}};
  EXPECT_THAT(checked().faults(), IsEmpty());
  EXPECT_THAT(checked().cautions(), IsEmpty());
}

TEST_F(Cards, AnOffloadThatIsStuckOnIsNamed) {
  for (const std::string name : {"rx-lro", "rx-gro-hw", "rx-vlan-stag-hw-parse"}) {
    cards[1].offloads = {{name, {.on = true}}};
    EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("east cannot turn " + name + " off")));
  }
}

TEST_F(Cards, APortWithNoRoomForLabelsIsNamed) {
  cards[0].largest_mtu = 1500;
  EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("west allows an MTU of 1500")));
}

TEST_F(Cards, MtusThatDoNotFitTogetherAreNamed) {
  cards[0].mtu = 2100;
  EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("must be equal"), HasSubstr("back has")));
}

TEST_F(Cards, APortThatLostTheMtuWhichTheTapGaveItIsNoFault) {
  for (const size_t kept : {0, 1}) {
    cards[kept].mtu = 2000;
    cards[1 - kept].mtu = 1500;
    EXPECT_THAT(checked().faults(), IsEmpty());
    EXPECT_EQ(link_mtu(cards), 2000);
  }
}

TEST_F(Cards, LinkPortsGetTheBackplanesMtuAsFarAsTheirDriverIsKnownToTakeIt) {
  EXPECT_EQ(link_mtu(cards), 2000);
  cards[2].mtu = 3500;
  EXPECT_EQ(link_mtu(cards), 2000);
  cards[0].driver = cards[1].driver = cards[2].driver;
  EXPECT_EQ(link_mtu(cards), 3400);
  cards[1].largest_mtu = 1700;
  EXPECT_EQ(link_mtu(cards), 1700);
}

TEST_F(Cards, ADriverThatClosesItsPortAtEachSwapIsNamed) {
  cards[0].driver = "bnxt_en";
  EXPECT_THAT(checked().faults(), IsEmpty());
  EXPECT_THAT(checked().cautions(), ElementsAre(HasSubstr("west goes down")));
}

TEST_F(Cards, AnInterfaceWithoutXdpIsNamed) {
  cards[0].driver = "bridge";
  cards[2].driver = "e1000e";
  EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("west (bridge) has no native XDP")));
  EXPECT_THAT(checked().cautions(), ElementsAre(HasSubstr("back has the driver e1000e")));
}

TEST_F(Cards, AnAddressThatWouldGoDeafIsNamed) {
  cards[1].has_address = cards[2].has_address = true;
  EXPECT_THAT(checked().cautions(), ElementsAre(HasSubstr("east has an address")));
}

TEST_F(Cards, ADriverThatNeedsAQueueForEachProcessorIsRefusedWithFewer) {
  for (Card& card : cards) {
    card.queues = 8;
  }
  cards[2].driver = "i40e";
  EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("ethtool -L west combined 16"),
                                              HasSubstr("ethtool -L back combined 16")));
}

TEST_F(Cards, ADriverThatTakesNoRedirectedFramesIsRefused) {
  for (const char* driver : {"ixgbevf", "mlx4_en", "nfp"}) {
    cards[1].driver = driver;
    EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("cannot send frames")));
  }
}

TEST_F(Cards, NoPortGetsAnMtuAtWhichItsDriverRefusesXdp) {
  for (const char* driver : {"i40e", "ice", "igb", "ixgbe"}) {
    cards[0].driver = cards[1].driver = cards[2].driver = driver;
    cards[2].mtu = 3400;
    EXPECT_EQ(link_mtu(cards), 3046);
    EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("runs XDP with 3046 at most")));
    cards[2].mtu = 3046;
    EXPECT_THAT(checked().faults(), IsEmpty());
  }
  cards[0].driver = "igc";
  EXPECT_THAT(checked().faults(), ElementsAre(HasSubstr("west allows an MTU of 1500")));
}

TEST_F(Cards, APortThatKeepsItsLinkWhenItIsDownIsKnown) {
  EXPECT_FALSE(keeps_link_when_down(cards[0]));
  for (const bool is_set : {false, true}) {
    cards[0].private_flags = {{"link-down-on-close", is_set}};
    EXPECT_EQ(keeps_link_when_down(cards[0]), !is_set);
  }
}

TEST(Card, IsReadFromTheKernel) {
  const Card loopback = Card::of("lo");
  EXPECT_GE(loopback.largest_mtu, kLeastLinkMtu);
  EXPECT_GT(loopback.mtu, 0);
  EXPECT_TRUE(loopback.offload("loopback").on && loopback.offload("loopback").fixed);
  EXPECT_FALSE(loopback.offload("rx-lro").on);
}

}  // namespace
}  // namespace refract::io
