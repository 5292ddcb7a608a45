#include "wire/frame.hpp"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "tcp/segment.hpp"

namespace refract {
namespace {

Endpoint any_endpoint(size_t width) {
  return {IpAddress::from_bytes(*rc::gen::container<Bytes>(width, rc::gen::nonZero<uint8_t>())),
          *rc::gen::arbitrary<uint16_t>()};
}

TEST(Frame, FindsWhatTheSegmentBuilderWrote) {
  EXPECT_TRUE(rc::check([](uint32_t seq, uint32_t ack, uint8_t flags, const Bytes& payload) {
    const size_t width = *rc::gen::element<size_t>(4, 16);
    tcp::Segment segment;
    segment.source = any_endpoint(width);
    segment.destination = any_endpoint(width);
    segment.seq = {seq};
    segment.ack = {ack};
    segment.flags = flags;
    segment.timestamps = {1, 2};
    segment.payload = payload;
    const Bytes packet = tcp::to_packet(segment);

    Layout layout;
    RC_ASSERT(locate_packet(Head::of(packet), 0, Side::kDecoy, layout));
    RC_ASSERT(layout.flow.key == (FlowKey{segment.destination, segment.source}));
    RC_ASSERT(layout.ack == ack && layout.seq_end() == segment.end().value);
    RC_ASSERT(layout.payload_size() == payload.size());
    RC_ASSERT(!flow_of_packet(ByteView(packet).first(*rc::gen::inRange<size_t>(0, packet.size())),
                              Side::kDecoy));
  }));
}

TEST(Frame, AnIcmpv6ErrorBelongsToTheFlowThatItQuotes) {
  tcp::Segment quoted;
  quoted.source = *Endpoint::parse("[2001:db8::9]:443");
  quoted.destination = *Endpoint::parse("[2001:db8::1]:40000");
  Bytes error = *from_hex("60000000 0044 3a 40");
  append(error, IpAddress::parse("2001:db8::5")->bytes);
  append(error, quoted.source.address.bytes);
  append(error, *from_hex("02000000 00000500"));
  append(error, tcp::to_packet(quoted));
  EXPECT_EQ(flow_of_packet(error, Side::kClient), (FlowKey{quoted.destination, quoted.source}));
  EXPECT_FALSE(flow_of_packet(error, Side::kDecoy));
}

TEST(Frame, AnIpIdIsOvertakenAcrossTheWrapToo) {
  for (const uint16_t latest : {0, 1, 2, 1000}) {
    EXPECT_TRUE(frame::is_overtaken(latest - 1, latest)) << latest;
    EXPECT_FALSE(frame::is_overtaken(latest + 1, latest)) << latest;
  }
  EXPECT_FALSE(frame::is_overtaken(0, 0));
}

}  // namespace
}  // namespace refract
