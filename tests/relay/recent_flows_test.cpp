#include "relay/recent_flows.hpp"

#include <gtest/gtest.h>

#include "tcp/segment.hpp"

namespace refract::relay {
namespace {

struct Entry {
  Entry(const char* client, const char* decoy)
      : ends{*Endpoint::parse(client), *Endpoint::parse(decoy)} {}

  [[nodiscard]] const FlowKey& key() const { return ends; }
  [[nodiscard]] Bytes packet() const { return tcp::to_packet({{}, ends.client, ends.decoy}); }

  FlowKey ends;
};

std::array<Entry, 2> both_families() {
  return {
      {{"192.0.2.1:40000", "198.51.100.7:443"}, {"[2001:db8::1]:40000", "[2001:db8:1::7]:443"}}};
}

TEST(RecentFlows, FindsAFlowUntilItIsRemoved) {
  for (Entry& entry : both_families()) {
    RecentFlows<Entry> recent;
    recent.add(entry);
    EXPECT_EQ(recent.find(entry.packet()), &entry);
    recent.remove(entry);
    EXPECT_EQ(recent.find(entry.packet()), nullptr);
  }
}

TEST(RecentFlows, AFlowThatLostItsPlaceLeavesTheOtherThere) {
  Entry first("192.0.2.1:40000", "198.51.100.7:443");
  Entry second("192.0.2.1:40000", "198.51.100.8:443");
  RecentFlows<Entry> recent;
  recent.add(first);
  recent.add(second);
  EXPECT_EQ(recent.find(first.packet()), nullptr);
  recent.remove(first);
  EXPECT_EQ(recent.find(second.packet()), &second);
}

TEST(RecentFlows, EveryBitOfBothEndsCounts) {
  for (Entry& entry : both_families()) {
    RecentFlows<Entry> recent;
    recent.add(entry);
    const size_t end = entry.packet().size() - frame::kTcpSize + 4;
    const size_t start = end - 4 - 2 * entry.ends.client.address.raw().size();
    for (size_t bit = 8 * start; bit < 8 * end; ++bit) {
      Bytes other = entry.packet();
      other[bit / 8] ^= 1 << bit % 8;
      EXPECT_EQ(recent.find(other), nullptr) << bit;
    }
  }
}

TEST(RecentFlows, ACutPacketHasNoFlow) {
  for (Entry& entry : both_families()) {
    RecentFlows<Entry> recent;
    recent.add(entry);
    const Bytes packet = entry.packet();
    for (size_t size = 0; size < packet.size(); ++size) {
      EXPECT_EQ(recent.find(to_bytes(ByteView(packet).first(size))), nullptr) << size;
    }
  }
}

}  // namespace
}  // namespace refract::relay
