#include "tcp/segment.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "tcp/checksum.hpp"
#include "tcp/rig.hpp"
#include "tcp/scripts.hpp"

namespace refract::tcp::test {
namespace {

Segment example(bool ipv6, ByteView payload) {
  Segment segment = Rig().syn(true);
  segment.payload = payload;
  if (ipv6) {
    segment.source = *Endpoint::parse("[2001:db8::2]:40000");
    segment.destination = *Endpoint::parse("[2001:db8::1]:443");
    segment.flow_label = 0xabcde;
  }
  return segment;
}

TEST(Seq, OrdersAcrossTheWrap) {
  const Seq last{UINT32_MAX};
  EXPECT_LT(last, last + 2);
  EXPECT_EQ((last + 2).value, 1U);
  EXPECT_EQ(last - (last + 2), -2);
}

TEST(Segment, RebuildsEveryPacketOfLinuxByteForByte) {
  for (const char* name :
       {"lost_request_segments", "download_ipv6", "download_without_timestamps"}) {
    const auto events =
        Transcript::load(fmt::format(REFRACT_SOURCE_DIR "/tests/tcp/transcripts/{}.gz", name))
            .events;
    ASSERT_FALSE(events.empty());
    for (const auto& event : events) {
      if (!event.packet.empty()) {
        EXPECT_EQ(to_packet(parse_segment(event.packet).value()), event.packet);
      }
    }
  }
}

RC_GTEST_PROP(Segment, SurvivesARoundTrip,
              (bool ipv6, uint32_t seq, uint8_t flags, const Bytes& payload)) {
  Segment segment = example(ipv6, payload);
  segment.seq = {seq};
  segment.flags = flags;
  segment.sack = {{{{{seq}, {~seq}}}}, 1};
  const Bytes packet = to_packet(segment);
  const auto parsed = parse_segment(packet);
  RC_ASSERT(parsed && static_cast<const Header&>(*parsed) == segment);
  RC_ASSERT(parsed->source == segment.source && to_bytes(parsed->payload) == payload);
}

RC_GTEST_PROP(Segment, RefusesAFlippedBitOrACut, (const Bytes& payload)) {
  Bytes packet = to_packet(example(false, payload));
  const size_t at = *rc::gen::inRange<size_t>(0, packet.size());
  RC_ASSERT(!parse_segment(ByteView(packet).first(at), Checksums::kIgnore));
  packet[at] ^= 1 << *rc::gen::inRange(0, 8);
  RC_ASSERT(!parse_segment(packet));
}

RC_GTEST_PROP(Segment, WithOnlyTimestampsIsReadAsAnyOtherHoweverItIsDamaged,
              (bool ipv6, uint8_t damage, const Bytes& payload)) {
  Segment segment = example(ipv6, payload);
  static_cast<Header&>(segment) = {.seq = {7}, .flags = kAck, .timestamps = {{1, 2}}};
  Bytes packet = to_packet(segment);
  RC_ASSERT(static_cast<Header>(parse_segment(packet).value()) == segment);
  packet[*rc::gen::resize(100, rc::gen::inRange<size_t>(0, packet.size()))] ^= damage;
  // Ethernet's padding keeps a packet off the short path.
  Bytes padded = packet;
  padded.push_back(0);
  const auto usual = parse_segment(packet);
  const auto general = parse_segment(padded);
  RC_ASSERT(usual.has_value() == general.has_value());
  if (usual) {
    RC_ASSERT(static_cast<const Header&>(*usual) == *general);
    RC_ASSERT(to_packet(*usual) == to_packet(*general));
  }
}

TEST(Checksum, IsThatOfRfc1071AtEveryLength) {
  Bytes noise(300);
  crypto::Random(1).fill(noise);
  for (const Bytes& bytes : {noise, Bytes(UINT16_MAX, UINT8_MAX)}) {
    uint32_t sum = 0;
    for (size_t size = 1; size <= bytes.size(); ++size) {
      sum += bytes[size - 1] << (size % 2 == 0 ? 8 : 0);
      sum = (sum & UINT16_MAX) + (sum >> 16);
      if (bytes.size() - size < noise.size()) {
        ASSERT_EQ(fold(sum_words(ByteView(bytes).first(size))), sum) << size;
      }
    }
  }
}

TEST(Segment, KeepsTheOptionsBeforeAMalformedOne) {
  Bytes packet = to_packet(example(false, {}));
  packet[45] = 200;  // the length of the option after the MSS
  const auto parsed = parse_segment(packet, Checksums::kIgnore);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->mss, 1460);
  EXPECT_FALSE(parsed->timestamps);
}

TEST(PacketTooBig, IsReadInBothFamilies) {
  const Bytes payload(100);
  for (const bool ipv6 : {false, true}) {
    const Segment refused = example(ipv6, payload);
    Bytes message = packet_too_big(to_packet(refused), 1300);
    const auto parsed = parse_packet_too_big(message);
    ASSERT_TRUE(parsed);
    EXPECT_EQ(parsed->mtu, 1300U);
    EXPECT_EQ(parsed->seq, refused.seq);
    message.back() ^= 1;
    EXPECT_FALSE(parse_packet_too_big(message));
  }
}

TEST(StoredForms, SurviveARoundTrip) {
  const Habits habits{.initial_window = 32, .packet_buffer = 2048, .keepalive = 15s};
  const Legacy legacy = Legacy::of(Rig().follower());
  Writer writer;
  legacy.write(writer);
  EXPECT_EQ(writer.size(), Legacy::kSize);
  habits.write(writer);
  Reader reader(writer.view());
  EXPECT_EQ(Legacy::read(reader), legacy);
  EXPECT_EQ(Habits::read(reader), habits);
  EXPECT_TRUE(reader.done());
}

TEST(StoredForms, RefuseHabitsThatCannotBePlayed) {
  Writer writer;
  Habits{.ticks_per_second = 0}.write(writer);
  Reader reader(writer.view());
  EXPECT_FALSE(Habits::read(reader));
}

}  // namespace
}  // namespace refract::tcp::test
