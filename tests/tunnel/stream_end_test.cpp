#include "tunnel/stream_end.hpp"

#include <gtest/gtest.h>

#include "known_bug.hpp"
#include "tunnel/pair.hpp"

namespace refract::tunnel {
namespace {

// A program or a destination, with the kernel's buffers between it and its end of the tunnel.
struct Outsider final : Connection {
  static constexpr size_t kSendBuffer = 50'000;

  [[nodiscard]] bool readable() const override { return unread > 0 || (sent_fin && !saw_fin); }
  [[nodiscard]] bool has_finished() const override { return sent_fin; }
  [[nodiscard]] bool ended() const override { return saw_fin; }
  [[nodiscard]] bool broken() const override { return sent_reset; }
  [[nodiscard]] size_t undelivered() const override { return queued; }
  [[nodiscard]] size_t backlog() const override { return shut_behind.value_or(unread); }
  [[nodiscard]] Insight insight() const override { return inside; }

  size_t read(MutableBytes room) override {
    saw_fin = unread == 0 && sent_fin;
    const size_t count = std::min(room.size(), backlog());
    shut_behind.reset();
    unread -= count;
    return count;
  }
  size_t write(ByteView data) override {
    const size_t count = sent_reset ? 0 : std::min(data.size(), kSendBuffer - queued);
    queued += count;
    return count;
  }
  void finish() override { got_fin = true; }
  void close() override { closed = true; }

  void take() {
    const size_t count = sent_reset ? 0 : std::min(queued, appetite);
    queued -= count;
    got += count;
  }

  // Bytes for each step of the test.
  size_t appetite = kSendBuffer;
  size_t unread = 0;
  // Only so much of that has arrived, and the window stays shut until it is read.
  std::optional<size_t> shut_behind;
  size_t queued = 0;
  size_t got = 0;
  // It is on this machine, unless a test clears this.
  Insight inside{.unread = 0};
  bool sent_fin = false;
  bool saw_fin = false;
  bool sent_reset = false;
  bool got_fin = false;
  bool closed = false;
};

struct End {
  void step(Instant now) {
    if (ending) {
      return;
    }
    outsider.take();
    while (const size_t count = outsider.write(tunnel.peek(id))) {
      tunnel.consume(id, count);
    }
    if (const size_t room = outsider.readable() ? tunnel.writable(id) : 0) {
      tunnel.write(id, room, [&](auto rooms) { return outsider.scatter(rooms); });
    }
    ending = rule.advance(tunnel, id, outsider, lost, now);
    if (ending) {
      tunnel.close(id, *ending);
    }
  }

  Tunnel& tunnel;
  StreamId id = 1;
  Outsider outsider;
  StreamEnd rule;
  bool lost = false;
  std::optional<Ending> ending;
};

// Every case holds whichever end is the sender's.
class StreamEndTest : public testing::TestWithParam<Role> {
 protected:
  static constexpr Limits kLimits{.send_budget = 200'000, .receive_budget = 200'000};
  // More than the tunnel holds, and less.
  static constexpr size_t kMuch = 1'000'000;
  static constexpr size_t kLittle = 80'000;

  StreamEndTest() {
    pair_.client->open(kSomewhere);
    flow_->up.carry(100);
  }

  void run(Duration span) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      if (!is_out_ && !sender_.lost && !reader_.lost) {
        flow_->up.carry(16'000, now_);
        flow_->down.carry(16'000, now_);
      }
      client_.step(now_);
      relay_.step(now_);
    }
  }

  void write_lines(Duration span) {
    for (const Instant end = now_ + span; now_ < end; run(1s)) {
      to_.unread += 10;
    }
  }

  [[nodiscard]] bool settled() const { return pair_.client->settled() && pair_.relay->settled(); }

  Instant now_{1s};
  bool is_out_ = false;
  Pair pair_{kLimits, kLimits};
  std::unique_ptr<TestFlow> flow_ = pair_.flow();
  End client_{*pair_.client};
  End relay_{*pair_.relay};
  End& sender_ = GetParam() == Role::kClient ? client_ : relay_;
  End& reader_ = GetParam() == Role::kClient ? relay_ : client_;
  Outsider& from_ = sender_.outsider;
  Outsider& to_ = reader_.outsider;
};

INSTANTIATE_TEST_SUITE_P(Both, StreamEndTest, testing::Values(Role::kClient, Role::kRelay));

TEST_P(StreamEndTest, WhoHasFinishedSeesTheEndOnlyOnceItsBytesAreDelivered) {
  from_.unread = 1000;
  from_.sent_fin = to_.sent_fin = true;
  to_.appetite = 0;
  run(5min);
  EXPECT_FALSE(from_.got_fin);
  to_.appetite = 1000;
  run(1s);
  EXPECT_EQ(to_.got, 1000);
  EXPECT_TRUE(from_.got_fin && to_.got_fin);
  EXPECT_EQ(sender_.ending, Ending::kFinished);
  EXPECT_EQ(reader_.ending, Ending::kFinished);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, NobodyWaitsAMinuteForTheEndWhileItsBytesMoveSlowly) {
  from_.unread = 1000;
  from_.sent_fin = to_.sent_fin = true;
  to_.appetite = 1;
  run(1min);
  ASSERT_GT(to_.got, 500);
  KNOWN_BUG(314, { EXPECT_TRUE(from_.got_fin || sender_.ending); });
}

// One who is still blocked in writing sees an error if the reader then fails.
TEST_P(StreamEndTest, ASenderGetsNoFurtherAheadOfItsReaderThanOnPlainTcp) {
  from_.unread = kLittle;
  to_.appetite = 0;
  run(10s);
  KNOWN_BUG(1362, { EXPECT_GE(from_.unread, kLittle - Outsider::kSendBuffer); });
}

TEST_P(StreamEndTest, WhoIsStillSendingGetsTheFinAtOnce) {
  from_.unread = kMuch;
  to_.sent_fin = true;
  to_.appetite = 0;
  run(1s);
  EXPECT_TRUE(from_.got_fin);
}

TEST_P(StreamEndTest, WhoWaitsForTheEndGetsAnErrorIfTheTunnelIsLostFirst) {
  from_.unread = 1000;
  from_.sent_fin = to_.sent_fin = true;
  to_.appetite = 0;
  run(5s);
  sender_.lost = true;
  run(1s);
  EXPECT_FALSE(from_.got_fin);
  EXPECT_EQ(sender_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, AnErrorWaitsForEveryByteOfASlowReader) {
  from_.unread = kMuch;
  from_.sent_reset = true;
  to_.appetite = 200;
  run(10min);
  EXPECT_EQ(to_.got, kMuch);
  EXPECT_FALSE(to_.got_fin);
  EXPECT_EQ(reader_.ending, Ending::kReset);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, AnErrorGetsPastAStreamThatIsFullBothWays) {
  from_.unread = to_.unread = kMuch;
  from_.appetite = to_.appetite = 0;
  run(1min);
  from_.sent_reset = true;
  run(StreamEnd::kPatience - 1s);
  EXPECT_EQ(reader_.ending, std::nullopt);
  run(2s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, WhoIsBlockedInWritingWaitsNoMinuteForTheErrorOfAnOutage) {
  from_.unread = to_.unread = kMuch;
  from_.appetite = to_.appetite = 0;
  run(5s);
  sender_.lost = true;
  run(45s);
  reader_.lost = true;
  run(15s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, OneWhoReadsSlowlyMeanwhileGetsEveryByte) {
  from_.unread = kLittle;
  to_.unread = kMuch;
  from_.appetite = to_.appetite = 0;
  run(5s);
  sender_.lost = true;
  for (to_.inside.unread = 100'000; to_.inside.unread > 0; *to_.inside.unread -= 10'000) {
    run(StreamEnd::kPatience - 2s);
    reader_.lost = now_ > Instant(50s);
  }
  to_.appetite = kLittle;
  run(1s);
  EXPECT_EQ(to_.got, kLittle);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, AnOutageThatIsOverTakesNothingFromAStalledReadersTime) {
  from_.unread = to_.unread = kMuch;
  from_.appetite = to_.appetite = 0;
  run(5s);
  is_out_ = true;
  run(44s);
  is_out_ = false;
  flow_->relay.delivered(flow_->down.sealed(), now_);
  run(1s);
  reader_.lost = true;
  run(StreamEnd::kPatience - 1s);
  EXPECT_EQ(reader_.ending, std::nullopt);
}

TEST_P(StreamEndTest, NorDoesAnyOutageFromOneWhoIsNotBlockedInWriting) {
  from_.unread = kLittle;
  to_.appetite = 0;
  run(5s);
  sender_.lost = true;
  run(45s);
  reader_.lost = true;
  run(StreamEnd::kPatience - 1s);
  to_.appetite = kLittle;
  run(1s);
  EXPECT_EQ(to_.got, kLittle);
}

TEST_P(StreamEndTest, ASenderThatFinishedAndWentHurriesNoReader) {
  from_.unread = kMuch;
  from_.sent_fin = from_.sent_reset = true;
  to_.appetite = 0;
  run(10min);
  to_.appetite = kMuch;
  run(20s);
  EXPECT_EQ(to_.got, kMuch);
  EXPECT_TRUE(to_.got_fin);
  EXPECT_TRUE(settled()) << "though the reader never closed";
}

TEST_P(StreamEndTest, OneThatWasDismissedHasGoneOnceItFinishes) {
  sender_.rule.dismiss();
  run(5min);
  EXPECT_EQ(sender_.ending, std::nullopt);
  from_.sent_fin = true;
  run(StreamEnd::kPatience - 1s);
  EXPECT_TRUE(from_.closed && to_.got_fin);
  EXPECT_EQ(reader_.ending, std::nullopt);
  run(2s);
  EXPECT_TRUE(settled()) << "though the other side never closed";
}

TEST_P(StreamEndTest, OneThatWasDismissedLosesNothingEitherWay) {
  from_.unread = kMuch;
  from_.queued = 1000;
  from_.sent_fin = true;
  from_.appetite = to_.appetite = 0;
  sender_.rule.dismiss();
  run(5min);
  to_.appetite = kMuch;
  run(5min);
  EXPECT_EQ(to_.got, kMuch);
  EXPECT_EQ(sender_.ending, std::nullopt);
  from_.appetite = 1000;
  run(StreamEnd::kPatience + 1s);
  EXPECT_TRUE(from_.closed && settled());
}

TEST_P(StreamEndTest, OneThatWasDismissedWhileItSendsGetsItsFinAtOnce) {
  from_.unread = kMuch;
  to_.appetite = 0;
  sender_.rule.dismiss();
  run(100ms);
  EXPECT_TRUE(from_.got_fin);
}

TEST_P(StreamEndTest, OneThatWasDismissedWhenItHadFinishedGetsItsFinOnceAllIsDelivered) {
  from_.unread = kMuch;
  from_.inside.finished = true;
  to_.appetite = 0;
  sender_.rule.dismiss();
  run(1min);
  EXPECT_FALSE(from_.got_fin);
  from_.sent_fin = true;
  to_.appetite = kMuch;
  run(20s);
  EXPECT_EQ(to_.got, kMuch);
  EXPECT_TRUE(from_.got_fin);
}

TEST_P(StreamEndTest, WhatIsSentToOneThatWentIsAnError) {
  from_.unread = kMuch;
  from_.sent_fin = from_.sent_reset = true;
  to_.appetite = 0;
  to_.unread = 1;
  run(StreamEnd::kPatience + 1s);
  to_.appetite = kMuch;
  run(20s);
  EXPECT_EQ(to_.got, kMuch);
  EXPECT_EQ(reader_.ending, Ending::kReset);
  EXPECT_FALSE(to_.got_fin);
}

TEST_P(StreamEndTest, AWholeStreamOutlastsItsTunnel) {
  from_.unread = kLittle;
  from_.sent_fin = true;
  to_.appetite = 0;
  run(5s);
  reader_.lost = true;
  run(10min);
  to_.appetite = kLittle;
  run(1s);
  EXPECT_EQ(to_.got, kLittle);
  EXPECT_TRUE(to_.got_fin && reader_.ending);
}

TEST_P(StreamEndTest, AWholeStreamOutlastsDoubtAboutItsAnswer) {
  from_.unread = kLittle;
  from_.sent_fin = true;
  to_.appetite = 0;
  run(5s);
  reader_.lost = to_.sent_fin = true;
  to_.unread = 8;
  run(10min);
  to_.appetite = kLittle;
  run(1s);
  EXPECT_EQ(to_.got, kLittle);
  EXPECT_FALSE(to_.got_fin);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, AnErrorWaitsForAReaderWhoseWindowStaysShut) {
  from_.unread = kLittle;
  from_.sent_reset = true;
  to_.appetite = 0;
  for (to_.inside.unread = 100'000; to_.inside.unread > 0; *to_.inside.unread -= 10'000) {
    run(StreamEnd::kPatience - 2s);
  }
  to_.appetite = kLittle;
  run(1s);
  EXPECT_EQ(to_.got, kLittle);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, AnErrorWaitsForAReaderElsewhereWhoseWindowOpensOnlyEveryFewMinutes) {
  to_.inside = {};
  from_.unread = kMuch;
  from_.sent_reset = true;
  to_.appetite = 0;
  run(1s);
  // It says a little meanwhile, as HTTP/2 does.
  to_.unread = 1000;
  for (size_t step = 0; step < kMuch / Outsider::kSendBuffer; ++step) {
    run(5min);
    to_.appetite = Outsider::kSendBuffer;
    run(100ms);
    to_.appetite = 0;
  }
  run(1s);
  EXPECT_EQ(to_.got, kMuch);
  EXPECT_FALSE(to_.got_fin);
  EXPECT_EQ(reader_.ending, Ending::kReset);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, AReaderElsewhereThatHasHungHoldsItsStreamOnlySoLong) {
  to_.inside = {};
  from_.unread = kMuch;
  from_.sent_reset = true;
  to_.appetite = 0;
  run(StreamEnd::kLongPatience - 1s);
  EXPECT_EQ(reader_.ending, std::nullopt);
  run(3s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, OneElsewhereThatIsBlockedInWritingGetsItsErrorSoon) {
  to_.inside = {};
  from_.unread = to_.unread = kMuch;
  from_.appetite = to_.appetite = 0;
  run(1min);
  from_.sent_reset = true;
  run(StreamEnd::kPatience + 1s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, SoDoesOneWhoseWindowIsShutBehindAFewBytes) {
  to_.inside = {};
  from_.unread = to_.unread = kMuch;
  from_.appetite = to_.appetite = 0;
  run(1min);
  to_.shut_behind = 19'000;
  from_.sent_reset = true;
  run(StreamEnd::kPatience + 1s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, SoDoesOneThatWritesALineASecondAndNeverReads) {
  from_.unread = kMuch;
  from_.sent_reset = true;
  to_.appetite = 0;
  write_lines(StreamEnd::kPatience + 2s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, SoDoesOneWhoseLinesALostTunnelStillTakes) {
  from_.unread = kLittle;
  to_.appetite = 0;
  run(5s);
  reader_.lost = true;
  write_lines(StreamEnd::kPatience + 2s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, AnErrorWaitsForAReaderOnThisMachineThatPauses) {
  from_.unread = kMuch;
  from_.sent_reset = true;
  to_.appetite = 0;
  run(10min);
  to_.appetite = kMuch;
  run(20s);
  EXPECT_EQ(to_.got, kMuch);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, WhoseFinWaitsBehindItsBytesSeesNoCleanEndOfACutStream) {
  from_.unread = kMuch;
  from_.inside.finished = to_.sent_fin = true;
  to_.appetite = 0;
  run(5s);
  to_.sent_reset = true;
  run(1s);
  EXPECT_FALSE(from_.got_fin);
  EXPECT_EQ(sender_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, ALostTunnelsErrorFollowsItsBytes) {
  from_.unread = kLittle;
  to_.appetite = 100;
  run(5s);
  reader_.lost = true;
  run(2min);
  EXPECT_EQ(to_.got, kLittle);
  EXPECT_FALSE(to_.got_fin);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(StreamEndTest, NoByteFollowsThoseThatWereDroppedAfterACut) {
  from_.unread = to_.unread = kMuch;
  from_.appetite = to_.appetite = 0;
  run(10s);
  const size_t before_the_gap = kMuch - std::exchange(from_.unread, 1000);
  sender_.rule.cut();
  run(StreamEnd::kPatience + 1s);
  ASSERT_EQ(from_.unread, 0);
  to_.appetite = kMuch;
  run(10s);
  from_.unread = 500;
  run(10s);
  EXPECT_EQ(to_.got, before_the_gap);
  EXPECT_EQ(sender_.ending, Ending::kReset);
}

// A program that plays a stream, and writes a line a second.
class Player : public StreamEndTest {
 protected:
  Player() {
    from_.unread = kLittle;
    to_.appetite = 10;
    write_lines(5s);
  }
};

INSTANTIATE_TEST_SUITE_P(Downward, Player, testing::Values(Role::kRelay));

TEST_P(Player, DoesNotGoOnWritingToALostTunnel) {
  reader_.lost = true;
  write_lines(5s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(Player, NorToASiteThatHasReset) {
  from_.sent_reset = true;
  write_lines(1min);
  KNOWN_BUG(1329, { EXPECT_EQ(reader_.ending, Ending::kReset); });
}

// The relay has lost its way out during an upload.
class Stranded : public StreamEndTest {
 protected:
  void strand(size_t upload, const Connection::Insight& program) {
    from_.unread = upload;
    from_.inside = program;
    to_.appetite = 0;
    run(10s);
    pair_.relay->announce_stranding(1);
    run(1s);
  }

  void expect_whole_when_the_way_is_back() {
    from_.sent_fin = true;
    to_.appetite = kMuch;
    run(20s);
    EXPECT_EQ(to_.got, kMuch);
    EXPECT_TRUE(to_.got_fin);
  }
};

INSTANTIATE_TEST_SUITE_P(Upward, Stranded, testing::Values(Role::kClient));

TEST_P(Stranded, AProgramThatIsBlockedGetsItsError) {
  strand(kMuch, {.unread = 0});
  EXPECT_EQ(sender_.ending, Ending::kReset);
}

TEST_P(Stranded, SoDoesOneThatHasHalfClosed) {
  strand(kMuch, {.unread = 0, .finished = true});
  EXPECT_EQ(sender_.ending, Ending::kReset);
}

TEST_P(Stranded, SoDoesOneElsewhereThatHasBeenReadToTheLast) {
  strand(100, {});
  EXPECT_EQ(sender_.ending, Ending::kReset);
}

TEST_P(Stranded, SoDoesOneElsewhereThatIsBlocked) {
  strand(kMuch, {});
  KNOWN_BUG(1108, { EXPECT_EQ(sender_.ending, Ending::kReset); });
}

TEST_P(Stranded, OneThatHasClosedLosesNothing) {
  strand(kMuch, {.unread = 0, .finished = true, .closed = true});
  expect_whole_when_the_way_is_back();
}

TEST_P(Stranded, NorDoesOneThatHasSeenTheEndAndSoReadsNoMore) {
  to_.sent_fin = true;
  run(1s);
  strand(kMuch, {.unread = 0, .finished = true});
  expect_whole_when_the_way_is_back();
}

TEST_P(Stranded, NorDoesOneElsewhereWhoseCloseWaitsBehindItsBytes) {
  strand(kMuch, {});
  expect_whole_when_the_way_is_back();
}

}  // namespace
}  // namespace refract::tunnel
