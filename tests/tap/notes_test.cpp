// What a tap passes after an empty start, until it has caught up.

#include "tap/path/notes.hpp"

#include "tap/path_fixture.hpp"

namespace refract::tap::test {
namespace {

class EmptyTap : public Path {
 protected:
  EmptyTap() { shared().ready = false; }

  Bytes reset_at(int64_t sent) { return flow.packet(Side::kDecoy, tcp::kRst, sent, 0); }
  Bytes ack_at(int64_t sent, int64_t acknowledged) {
    return flow.packet(Side::kDecoy, tcp::kAck, sent, acknowledged);
  }
};

INSTANTIATE_TEST_SUITE_P(Both, EmptyTap, testing::Values("native", "kernel"),
                         [](const auto& test) { return test.param; });

TEST_P(EmptyTap, HoldsBackOnlyTheDecoyOfAConnectionThatMovesHere) {
  EXPECT_FALSE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_FALSE(passes(Side::kDecoy, reset_at(100)));
  EXPECT_TRUE(passes(Side::kClient, flow.up(600, Bytes(10))));
  ++flow.id.key.decoy.port;
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100))) << "no listed decoy";
}

TEST_P(EmptyTap, PassesConnectionsThatBeginHere) {
  EXPECT_TRUE(passes(Side::kDecoy, flow.syn_ack()));
  for (int64_t moved = 0; moved < 100'000'000; moved += 3'000'000) {
    ASSERT_TRUE(passes(Side::kDecoy, ack_at(moved, moved))) << moved;
    ASSERT_TRUE(passes(Side::kDecoy, reset_at(moved))) << moved;
    ASSERT_TRUE(passes(Side::kDecoy, ack_at(moved, moved + 3'000'000))) << moved;
  }
}

TEST_P(EmptyTap, PassesADecoysRefusalButNothingAfterIt) {
  EXPECT_TRUE(passes(Side::kClient, flow.syn()));
  EXPECT_TRUE(passes(Side::kDecoy, flow.refusal()));
  EXPECT_FALSE(passes(Side::kDecoy, ack_at(-int64_t{Connection::kDecoyIsn}, 0)));
  EXPECT_FALSE(passes(Side::kDecoy, flow.packet(Side::kDecoy, tcp::kRst | tcp::kAck, 100, 0)));
}

TEST_P(EmptyTap, PassesNothingForAnEarlierConnectionsWatch) {
  watch_at_gate();
  EXPECT_TRUE(passes(Side::kDecoy, flow.down(0, 100)));
  EXPECT_FALSE(passes(Side::kDecoy, ack_at(50'000'000, 50'000'000)));
  ask(relay, Release{flow.id});
  EXPECT_FALSE(passes(Side::kDecoy, ack_at(50'000'000, 50'000'000)));
}

TEST(Notes, AFullLineForgetsTheConnectionThatWasSilentForLongest) {
  const auto scratch = std::make_unique<Scratch>();
  tap::Notes line;
  for (uint32_t time = 1; time < 1000; ++time) {
    scratch->note.time = time;
    add_note(*scratch, line, 2 * time - 1);
    const size_t first = std::ranges::find(line.marks, 1) - line.marks.begin();
    ASSERT_LT(first, line.marks.size()) << time;
    ASSERT_TRUE(time % 6 != 0 || follow_note(*scratch, line.notes[first], Numbers::kBoth));
  }
}

}  // namespace
}  // namespace refract::tap::test
