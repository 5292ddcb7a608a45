#include "tunnel/stream_end.hpp"

#include <gtest/gtest.h>

#include <set>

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
  [[nodiscard]] bool was_held_back() const override { return had_more; }
  [[nodiscard]] size_t undelivered() const override { return queued; }
  [[nodiscard]] bool is_fin_under_way() const override { return is_silent; }
  bool would_hear_reset() override { return !is_silent; }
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
  bool is_silent = false;
  bool sent_fin = false;
  bool saw_fin = false;
  bool sent_reset = false;
  bool had_more = false;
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

// The reset is its kernel's answer to a keep-alive, a minute after it has closed.
TEST_P(StreamEndTest, OneThatFinishedAndWentLeavesItsReaderACleanEnd) {
  to_.unread = 10;
  from_.unread = kLittle;
  from_.sent_fin = true;
  run(1min);
  from_.sent_reset = true;
  run(1s);
  EXPECT_EQ(from_.got, 10);
  EXPECT_EQ(to_.got, kLittle);
  EXPECT_TRUE(to_.got_fin && to_.closed);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, BytesThatCrossTheNewsOfItsGoingAreAnError) {
  from_.sent_fin = true;
  run(1s);
  from_.sent_reset = true;
  to_.unread = 10;
  client_.step(now_);
  relay_.step(now_);
  run(1s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
  EXPECT_FALSE(to_.closed);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, AReaderThatWritesAndResetsJustAfterThatNewsHoldsNoStream) {
  from_.sent_fin = true;
  run(1s);
  from_.sent_reset = true;
  while (!reader_.tunnel.finished(reader_.id)) {
    run(100ms);
  }
  to_.unread = 10;
  to_.sent_reset = true;
  run(1s);
  EXPECT_TRUE(settled());
}

TEST_P(StreamEndTest, ALostTunnelResetsNoReaderOfAWholeStreamWhoHasSentNothing) {
  from_.unread = kLittle;
  from_.sent_fin = true;
  run(5s);
  reader_.lost = true;
  run(1s);
  EXPECT_TRUE(reader_.ending && to_.got_fin && to_.closed);
}

TEST_P(StreamEndTest, NorDoesAnErrorBehindItsFin) {
  from_.unread = 1000;
  from_.sent_fin = true;
  run(5s);
  sender_.rule.cut();
  run(1s);
  EXPECT_EQ(sender_.ending, Ending::kReset);
  EXPECT_TRUE(reader_.ending && to_.got_fin && to_.closed);
}

TEST_P(StreamEndTest, ButOneWhoseBytesMayBeLostIsReset) {
  to_.unread = 10;
  from_.appetite = 0;
  from_.sent_fin = true;
  run(5s);
  reader_.lost = true;
  run(1s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
  EXPECT_FALSE(to_.closed);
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

// A client pays for cover for as long as it has a stream.
struct SilentSite : StreamEndTest {
  SilentSite() { to_.is_silent = true; }
};

INSTANTIATE_TEST_SUITE_P(Upward, SilentSite, testing::Values(Role::kClient));

TEST_P(SilentSite, IsOwedItsFinByTheRelayAloneOnceItsProgramHasGone) {
  from_.sent_fin = from_.sent_reset = true;
  run(2s);
  EXPECT_TRUE(pair_.client->settled());
  EXPECT_EQ(relay_.ending, std::nullopt);
  to_.is_silent = false;
  run(1s);
  EXPECT_TRUE(to_.got_fin && to_.closed && settled());
}

TEST_P(SilentSite, AndSoIsItsReset) {
  from_.sent_reset = true;
  run(2s);
  EXPECT_TRUE(pair_.client->settled());
  EXPECT_EQ(relay_.ending, std::nullopt);
  to_.is_silent = false;
  run(1s);
  EXPECT_EQ(relay_.ending, Ending::kReset);
  EXPECT_TRUE(!to_.closed && settled());
}

// Its site has taken none of the upload.
struct FinishedProgram : StreamEndTest {
  FinishedProgram() {
    from_.unread = 1000;
    from_.sent_fin = true;
    to_.appetite = 0;
    run(500ms);
  }
};

INSTANTIATE_TEST_SUITE_P(Upward, FinishedProgram, testing::Values(Role::kClient));

TEST_P(FinishedProgram, IsSaidToWaitUntilItCloses) {
  run(3s);
  EXPECT_TRUE(pair_.relay->program_waits(1) && !pair_.relay->program_has_gone(1));
  from_.inside.closed = true;
  run(2s);
  EXPECT_TRUE(pair_.relay->program_has_gone(1));
  to_.appetite = 1000;
  run(1s);
  EXPECT_TRUE(to_.got == 1000 && to_.got_fin && to_.closed);
}

TEST_P(FinishedProgram, ButNotIfItClosesAtOnce) {
  from_.inside.closed = true;
  run(10s);
  EXPECT_FALSE(pair_.relay->program_waits(1));
}

TEST_P(FinishedProgram, NorIfItCannotBeSeen) {
  from_.inside = {};
  run(10s);
  EXPECT_FALSE(pair_.relay->program_waits(1));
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

TEST_P(Player, NorToASiteThatBrokeOffWithMoreToSend) {
  from_.unread = kMuch;
  write_lines(5s);
  from_.sent_reset = from_.had_more = true;
  write_lines(5s);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

TEST_P(Player, ButOneThatKeepsUpOrWritesNothingGetsEveryByteOfThat) {
  from_.unread = kMuch;
  from_.sent_reset = from_.had_more = true;
  run(1min);
  to_.appetite = kMuch;
  run(1500ms);
  ASSERT_LT(to_.got, kMuch);
  write_lines(20s);
  EXPECT_EQ(to_.got, kLittle + kMuch);
  EXPECT_EQ(reader_.ending, Ending::kReset);
}

// Such a site may only have given up an idle connection, behind a whole download.
TEST_P(Player, AndAnyGetsEveryByteOfASiteThatResetWithNoneLeft) {
  from_.sent_reset = true;
  write_lines(15min);
  EXPECT_EQ(to_.got, kLittle);
}

TEST_P(Player, NorToASiteThatHasReset) {
  from_.sent_reset = true;
  write_lines(1min);
  KNOWN_BUG(1329, { EXPECT_EQ(reader_.ending, Ending::kReset); });
}

// Six things happen to a stream, in every order. An end may be clean only if nothing was lost.
TEST_P(StreamEndTest, InNoOrderDoesACutLookCleanOrAStreamStayOpen) {
  enum Step : uint8_t { kOneFinishes, kOtherFinishes, kOneReads, kOtherReads, kSends, kFault };
  for (const bool is_lost : {false, true}) {
    std::array steps{kOneFinishes, kOtherFinishes, kOneReads, kOtherReads, kSends, kFault};
    do {
      Pair pair{kLimits, kLimits};
      const auto flow = pair.flow();
      pair.client->open(kSomewhere);
      flow->up.carry(100);
      std::array ends{End{*pair.client}, End{*pair.relay}};
      End& one = ends[GetParam() == Role::kClient ? 0 : 1];
      End& other = ends[GetParam() == Role::kClient ? 1 : 0];
      one.outsider.appetite = other.outsider.appetite = 0;
      size_t sent = one.outsider.unread = other.outsider.unread = 100;
      const auto settle = [&] {
        for (int round = 0; round < 6; ++round) {
          one.step(now_);
          other.step(now_);
          if (!one.lost) {
            flow->up.carry(500, now_);
            flow->down.carry(500, now_);
          }
        }
      };
      for (const Step step : steps) {
        one.outsider.sent_fin |= step == kOneFinishes && !one.outsider.sent_reset;
        other.outsider.sent_fin |= step == kOtherFinishes;
        one.outsider.appetite += step == kOneReads ? 1000 : 0;
        other.outsider.appetite += step == kOtherReads ? 1000 : 0;
        if (step == kSends && !one.outsider.sent_fin && !one.outsider.sent_reset) {
          one.outsider.unread += 50;
          sent += 50;
        }
        one.lost = other.lost |= step == kFault && is_lost;
        one.outsider.sent_reset |= step == kFault && !is_lost;
        settle();
      }
      SCOPED_TRACE(testing::PrintToString(steps) + (is_lost ? " lost" : " reset"));
      ASSERT_TRUE(one.ending && other.ending);
      if (other.outsider.got_fin) {
        EXPECT_TRUE(one.outsider.sent_fin);
        EXPECT_EQ(other.outsider.got, sent);
      }
      if (one.outsider.closed) {
        EXPECT_EQ(other.outsider.got, sent);
      }
      if (other.outsider.closed) {
        EXPECT_EQ(one.outsider.got, 100);
      }
      if (!is_lost) {
        EXPECT_EQ(other.outsider.got, sent);
        EXPECT_TRUE(pair.client->settled() && pair.relay->settled());
      }
      if (steps.back() == kFault) {
        EXPECT_TRUE(one.ending == Ending::kFinished && other.ending == Ending::kFinished);
      }
    } while (std::ranges::next_permutation(steps).found);
  }
}

// Each set of events is reported until nothing changes, as advance() does.
template <typename Table>
void expect_every_order_to_agree() {
  const size_t count = Table::kNext[0].size();
  for (unsigned set = 0; set < 1U << count; ++set) {
    std::vector<size_t> events;
    for (size_t event = 0; event < count; ++event) {
      if ((set >> event & 1) != 0) {
        events.push_back(event);
      }
    }
    std::set<typename Table::State> results;
    do {
      auto state = Table::kOpen;
      for (size_t step = 0; step < count * events.size(); ++step) {
        const auto next = Table::kNext[state][events[step % events.size()]];
        EXPECT_GE(next, state) << "nothing is undone";
        state = next;
      }
      results.insert(state);
    } while (std::ranges::next_permutation(events).found);
    EXPECT_EQ(results.size(), 1) << set;
  }
}

TEST(EndStates, TheOrderOfEventsDoesNotMatter) {
  expect_every_order_to_agree<Sending>();
  expect_every_order_to_agree<Receiving>();
}

TEST(Discard, NeitherALostByteNorALostFinIsSentAgain) {
  for (const bool bytes_arrive : {false, true}) {
    Pair pair;
    const StreamId id = pair.client->open(kSomewhere).value();
    auto flow = pair.flow();
    flow->up.carry(100);
    pair.client->write(id, as_bytes("order"));
    if (bytes_arrive) {
      flow->up.carry(100);
    }
    pair.client->finish(id);
    Bytes lost(100);
    flow->client.seal(flow->up.sealed(), lost, Instant());
    pair.client->discard(id);
    pair.client->close(id, Ending::kTunnelLost);
    // The error is held up on a second flow, and a third has room for one frame at a time.
    const auto slow = pair.flow();
    slow->up.seal(28);
    flow = nullptr;
    flow = pair.flow();
    for (int record = 0; record < 5; ++record) {
      flow->up.carry(28);
      EXPECT_FALSE(pair.relay->received_whole(id));
    }
    flow->up.carry(200);
    slow->up.deliver();
    EXPECT_EQ(pair.relay->unconsumed(id), bytes_arrive ? 5 : 0);
    EXPECT_TRUE(pair.relay->failing(id));
  }
}

}  // namespace
}  // namespace refract::tunnel
