#include <gmock/gmock.h>

#include "known_bug.hpp"
#include "tunnel/pair.hpp"

namespace refract::tunnel {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = Event::Kind;

class TunnelTest : public testing::Test {
 protected:
  // Opens a stream at both ends.
  StreamId open() {
    const StreamId id = *client_.open(kSomewhere);
    exchange(1);
    events(relay_);
    return id;
  }

  void exchange(int rounds) {
    for (int round = 0; round < rounds; ++round) {
      flow_->up.carry(16'000);
      flow_->down.carry(16'000);
    }
  }

  Pair pair_{{.streams = 4, .send_budget = 1 << 20, .receive_budget = 256 << 10}};
  Tunnel& client_ = *pair_.client;
  Tunnel& relay_ = *pair_.relay;
  std::unique_ptr<TestFlow> flow_ = pair_.flow();
};

TEST_F(TunnelTest, FirstBytesTravelWithTheOpen) {
  const StreamId id = *client_.open(kSomewhere);
  client_.write(id, as_bytes("hello"));
  flow_->up.carry(100);
  EXPECT_THAT(events(relay_), ElementsAre(Kind::kOpened, Kind::kReadable));
  EXPECT_EQ(relay_.destination(id), kSomewhere);
  EXPECT_EQ(as_text(relay_.peek(id)), "hello");
}

TEST_F(TunnelTest, HalfCloseLeavesTheOtherDirectionOpen) {
  const StreamId id = open();
  client_.write(id, as_bytes("question"));
  client_.finish(id);
  exchange(1);
  EXPECT_EQ(relay_.ending(id), std::nullopt);
  EXPECT_EQ(as_text(read_all(relay_, id)), "question");
  EXPECT_EQ(relay_.ending(id), Ending::kFinished);

  relay_.write(id, as_bytes("answer"));
  relay_.close(id, Ending::kFinished);
  exchange(1);
  EXPECT_THAT(events(client_), ElementsAre(Kind::kConfirmed, Kind::kReadable));
  EXPECT_EQ(as_text(read_all(client_, id)), "answer");
  EXPECT_EQ(client_.ending(id), Ending::kFinished);
  client_.close(id, Ending::kFinished);
  exchange(1);
  EXPECT_EQ(client_.stream_count() + relay_.stream_count(), 0);
}

TEST_F(TunnelTest, AnAbortComesAfterWhatWasWritten) {
  const StreamId id = open();
  client_.write(id, Bytes(20'000, 'x'));
  client_.close(id, Ending::kReset);
  exchange(1);
  EXPECT_EQ(relay_.writable(id), 0);
  exchange(1);
  EXPECT_EQ(read_all(relay_, id).size(), 20'000);
  EXPECT_EQ(relay_.ending(id), Ending::kReset);
}

TEST_F(TunnelTest, ACloseBeforeTheEndIsNeverClean) {
  const StreamId id = open();
  client_.close(id, Ending::kFinished);
  exchange(1);
  EXPECT_EQ(relay_.ending(id), Ending::kReset);
}

TEST_F(TunnelTest, ARefusalIsNoConfirmation) {
  const StreamId id = open();
  relay_.close(id, Ending::kForbidden);
  exchange(1);
  EXPECT_THAT(events(client_), ElementsAre(Kind::kReadable));
  EXPECT_EQ(client_.ending(id), Ending::kForbidden);
}

TEST_F(TunnelTest, ALateCopyDoesNotReopenAStream) {
  const auto slow = pair_.flow();
  const StreamId id = *client_.open(kSomewhere);
  client_.write(id, as_bytes("pay once"));
  slow->up.seal(200);
  exchange(1);
  EXPECT_EQ(as_text(read_all(relay_, id)), "pay once");
  relay_.close(id, Ending::kReset);
  exchange(2);
  events(relay_);

  slow->up.deliver();
  EXPECT_THAT(events(relay_), IsEmpty());
  EXPECT_EQ(relay_.stream_count(), 0);
}

TEST_F(TunnelTest, WhatADeadFlowCarriedGoesAheadOfNewBytes) {
  const StreamId id = open();
  auto doomed = pair_.flow();
  relay_.write(id, Bytes(100'000, 'x'));
  doomed->down.seal(1000);
  doomed.reset();
  flow_->down.carry(2000);
  EXPECT_GT(client_.peek(id).size(), 1900);
}

TEST_F(TunnelTest, ATcpAcknowledgementOnlyDelaysAResend) {
  const StreamId id = open();
  const auto forged = pair_.flow();
  relay_.write(id, as_bytes("lost"));
  forged->down.seal(100);
  forged->relay.delivered(forged->down.sealed(), {});
  flow_->down.carry(100);
  EXPECT_THAT(client_.peek(id), IsEmpty());
  flow_->down.carry(100, Instant(Ledger::kPatience + 1s));
  EXPECT_EQ(as_text(client_.peek(id)), "lost");
}

TEST_F(TunnelTest, GetsOnThoughEveryAcknowledgementComesAfterTheResend) {
  const StreamId id = open();
  const Bytes text(5000, 'x');
  relay_.write(id, text);
  Instant now{};
  for (int round = 0; round < 20; ++round) {
    flow_->down.carry(1000, now);
    now += Ledger::kPatience + 1s;
    relay_.expire(now);
    flow_->up.carry(100, now);
  }
  EXPECT_EQ(read_all(client_, id), text);
  EXPECT_EQ(relay_.unacknowledged(id), 0);
}

TEST_F(TunnelTest, WhatAClosedSocketSwallowedIsSentAgainAtOnce) {
  const StreamId id = open();
  const auto closed = pair_.flow();
  relay_.write(id, as_bytes("unread"));
  closed->down.seal(100);
  closed->relay.delivered(closed->down.sealed(), {});
  closed->client.detach();
  exchange(1);
  EXPECT_EQ(as_text(client_.peek(id)), "unread");
}

TEST_F(TunnelTest, WhatAFrozenFlowHoldsGoesAheadOfABacklogOnceItIsOvertaken) {
  const StreamId id = open();
  const auto frozen = pair_.flow();
  relay_.write(id, Bytes(100'000, 'x'));
  frozen->down.seal(1000);
  const Instant later(Ledger::kOvertaken + 1ms);
  flow_->down.carry(1000, later);
  flow_->up.carry(100, later);
  EXPECT_THAT(client_.peek(id), IsEmpty());
  flow_->down.carry(1100, later + 200ms);
  EXPECT_GT(client_.peek(id).size(), 1900);
}

TEST_F(TunnelTest, RecordsPastWhereFlowsBreakCarryNothingUntilOneArrives) {
  const StreamId id = open();
  relay_.write(id, Bytes(100'000, 'x'));
  for (int count = 0; count < 3; ++count) {
    pair_.flow()->down.seal(8000);
  }
  const auto fresh = pair_.flow();
  fresh->down.carry(2000);
  EXPECT_GT(read_all(client_, id).size(), 1900);
  fresh->down.carry(8000);
  EXPECT_THAT(client_.peek(id), IsEmpty());
  fresh->up.carry(100);
  fresh->down.carry(8000);
  EXPECT_GT(read_all(client_, id).size(), 5900);
}

TEST_F(TunnelTest, AnAnswerIsOwedOnlyToAProbeOnAFlowThatGoesOn) {
  relay_.write(open(), Bytes(100'000, 'x'));
  for (int count = 0; count < 3; ++count) {
    pair_.flow()->down.seal(8000);
  }
  const auto listener = pair_.flow();
  listener->down.carry(2000);
  EXPECT_FALSE(client_.owes_answer());
  listener->down.carry(8000);
  EXPECT_TRUE(client_.owes_answer());
  pair_.flow()->up.seal(100);
  EXPECT_FALSE(client_.owes_answer());
  listener->down.carry(100);
  EXPECT_TRUE(client_.owes_answer()) << "the first answer was lost";
  listener->client.detach();
  EXPECT_FALSE(client_.owes_answer());
}

// A listener with no room upward acknowledges nothing, so all that it has read is sent again.
class UnansweredPushes : public TunnelTest {
 protected:
  static constexpr size_t kPushSize = 70;

  // One record, with room for one push and a little more. Returns how many bytes were new.
  size_t listen() {
    now_ += 500ms;
    flow_->down.carry(120, now_);
    flow_->relay.delivered(flow_->down.sealed(), now_);
    return read_all(client_, id_).size();
  }

  void hear(size_t pushes) {
    for (size_t count = 0; count < pushes; ++count) {
      relay_.write(id_, Bytes(kPushSize));
      ASSERT_EQ(listen() + listen() + listen() + listen(), kPushSize);
    }
  }

  // The flow dies under one more push. Returns how many records of the next flow bring it.
  size_t records_for_a_lost_push(int dead_records = 4) {
    relay_.write(id_, Bytes(kPushSize));
    for (int count = 0; count < dead_records; ++count) {
      flow_->down.seal(120, now_ += 500ms);
    }
    flow_->relay.detach();
    flow_ = pair_.flow();
    size_t records = 0;
    for (size_t heard = 0; heard < kPushSize && records < 1000; ++records) {
      heard += listen();
    }
    return records;
  }

  const StreamId id_ = open();
  Instant now_{};
};

TEST_F(UnansweredPushes, ALostPushComesSoonAfterAFewOthers) {
  hear(2);
  EXPECT_LE(records_for_a_lost_push(), 10);
}

// The stream still counts as short after 40 pushes, and as long after 100.
TEST_F(UnansweredPushes, ALostPushIsNotOvertakenByThoseThatArrived) {
  ASSERT_NO_FATAL_FAILURE(hear(40));
  EXPECT_LE(records_for_a_lost_push(), 10);
}

TEST_F(UnansweredPushes, ALostPushIsNotQueuedBehindThoseThatArrived) {
  ASSERT_NO_FATAL_FAILURE(hear(100));
  EXPECT_LE(records_for_a_lost_push(), 10);
}

// By then the push has expired, and the others have been sent into the dead flow too.
TEST_F(UnansweredPushes, ALostPushComesFirstThoughItsFlowWasLongDead) {
  ASSERT_NO_FATAL_FAILURE(hear(40));
  EXPECT_LE(records_for_a_lost_push(100), 10);
}

TEST_F(TunnelTest, ARecordThatTheDecoysTicketDisplacedIsNotAcknowledged) {
  const StreamId id = open();
  const auto rerouted = pair_.flow();
  relay_.write(id, Bytes(500, 'x'));
  rerouted->down.seal(287);
  rerouted->down.displace();
  rerouted->down.carry(1000);
  rerouted->relay.delivered(rerouted->down.sealed(), {});
  exchange(1);
  EXPECT_EQ(read_all(client_, id).size(), 500);
}

TEST_F(TunnelTest, SmallStreamsGoAheadOfBulk) {
  const StreamId bulk = open();
  const StreamId chat = open();
  relay_.write(bulk, Bytes(200'000, 'x'));
  relay_.write(chat, as_bytes("ping"));
  flow_->down.carry(100);
  EXPECT_EQ(as_text(client_.peek(chat)), "ping");
}

TEST_F(TunnelTest, ShortMessagesThatFillEveryRecordDoNotStarveALongStream) {
  const StreamId bulk = open();
  const StreamId chat = open();
  client_.write(bulk, Bytes(20'000, 'x'));
  for (int record = 0; record < 30; ++record) {
    client_.write(chat, Bytes(100, 'y'));
    flow_->up.carry(100);
  }
  EXPECT_GT(read_all(relay_, bulk).size(), 500);
  EXPECT_GT(read_all(relay_, chat).size(), 1000);
}

TEST_F(TunnelTest, NoStreamSpendsAllItsTurnsOnTinyRecords) {
  const std::array ids{open(), open()};
  for (const StreamId id : ids) {
    client_.write(id, Bytes(50'000, 'x'));
  }
  for (int round = 0; round < 30; ++round) {
    flow_->up.carry(35);
    flow_->up.carry(400);
  }
  for (const StreamId id : ids) {
    EXPECT_GT(read_all(relay_, id).size(), 4000);
  }
}

TEST_F(TunnelTest, TheTurnThatShortStreamsLeaveIsNoTinyRecord) {
  const StreamId bulk = open();
  const StreamId chat = open();
  client_.write(bulk, Bytes(50'000, 'x'));
  for (int round = 0; round < 30; ++round) {
    for (const size_t size : {400, 400, 35}) {
      client_.write(chat, Bytes(size - 20, 'y'));
      flow_->up.carry(size);
    }
  }
  EXPECT_GT(read_all(relay_, bulk).size(), 2000);
}

TEST_F(TunnelTest, ALineDoesNotWaitBehindAFewKilobytes) {
  const StreamId post = open();
  const StreamId chat = open();
  client_.write(post, Bytes(5000, 'x'));
  client_.write(chat, as_bytes("hello"));
  flow_->up.carry(200);
  EXPECT_EQ(as_text(relay_.peek(chat)), "hello");
  exchange(5);
  EXPECT_EQ(read_all(relay_, post).size(), 5000);
}

TEST_F(TunnelTest, StreamsThatHaveWaitedTenSecondsTakeTurnsAndShowCongestion) {
  const std::array ids{open(), open()};
  for (const StreamId id : ids) {
    client_.write(id, Bytes(5000, 'x'));
  }
  const Instant start = Instant{} + 100s;
  flow_->up.carry(200, start);
  flow_->up.carry(200, start + 9s);
  EXPECT_FALSE(client_.is_congested());
  client_.expire(start + 11s);
  EXPECT_TRUE(client_.is_congested());
  for (int record = 0; record < 6; ++record) {
    flow_->up.carry(200, start + 11s);
  }
  EXPECT_FALSE(relay_.peek(ids[1]).empty());
  EXPECT_FALSE(client_.is_congested());
}

TEST_F(TunnelTest, StreamsThatAreSetAsideLeaveScarceRoomToTheOthersAndStillMove) {
  const std::array held{open(), open(), open()};
  const StreamId wanted = open();
  relay_.write(wanted, Bytes(200'000));
  for (const StreamId id : held) {
    relay_.write(id, Bytes(200'000));
    client_.set_aside(id, true);
  }
  Instant now{};
  const auto run = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += 500ms) {
      flow_->up.carry(300, now);
      EXPECT_FALSE(relay_.poll_message());
      flow_->down.carry(300, now);
    }
    return read_all(client_, wanted).size();
  };
  run(5s);
  read_all(client_, held[0]);
  EXPECT_GT(run(30s), 60 * 230);
  EXPECT_THAT(read_all(client_, held[0]), testing::Not(IsEmpty()));

  client_.set_aside(held[0], false);
  run(30s);
  EXPECT_GT(read_all(client_, held[0]).size(), 60 * 100);
}

// Visits to a site for uploads bring about so much, and are made this seldom for held streams.
TEST(ManyStreamsSetAside, NoneIsSilentForAMinute) {
  Pair pair;
  const auto flow = pair.flow();
  std::vector<StreamId> held(30);
  for (StreamId& id : held) {
    id = *pair.client->open(kSomewhere);
    flow->up.carry(100);
  }
  for (const StreamId id : held) {
    pair.relay->write(id, Bytes(20'000));
    pair.client->set_aside(id, true);
  }
  Instant now{};
  const auto silent_in = [&](Duration span) {
    for (const Instant end = now + span; now < end; now += 10s) {
      flow->up.carry(4000, now);
      EXPECT_FALSE(pair.relay->poll_message());
      flow->down.carry(500, now);
      flow->up.carry(4000, now);
    }
    return std::ranges::count_if(held,
                                 [&](StreamId id) { return read_all(*pair.client, id).empty(); });
  };
  silent_in(5min);
  ASSERT_EQ(silent_in(10min), 0);
  EXPECT_EQ(silent_in(1min), 0);
}

// So many uploads share records of 16 KB, which come so far apart.
class ManyUploads : public testing::TestWithParam<std::pair<size_t, Duration>> {};

TEST_P(ManyUploads, AreNoCongestionAndEachGetsOn) {
  const auto [count, gap] = GetParam();
  Pair pair;
  const auto flow = pair.flow();
  std::vector<size_t> arrived(count);
  for (size_t index = 0; index < count; ++index) {
    pair.client->open(kSomewhere);
    flow->up.carry(100);
  }
  for (Instant now{}; now < Instant{60s}; now += gap) {
    for (StreamId id = 1; id <= count; ++id) {
      pair.client->write(id, Bytes(pair.client->unacknowledged(id) < 20'000 ? 20'000 : 0));
      arrived[id - 1] += read_all(*pair.relay, id).size();
    }
    flow->up.carry(16'000, now);
    flow->down.carry(4000, now);
    ASSERT_FALSE(pair.client->is_congested());
  }
  const size_t share = 60s / gap * 16'000 / count;
  EXPECT_GT(std::ranges::min(arrived), share / 3);
  EXPECT_GT(pair.relay->counters().received, share * count * 9 / 10);
}

INSTANTIATE_TEST_SUITE_P(Links, ManyUploads,
                         testing::Values(std::pair(100, 128ms), std::pair(500, 64ms),
                                         std::pair(20, 1000ms)));

TEST_F(TunnelTest, TheClientLearnsWhatIsWaiting) {
  const StreamId id = open();
  relay_.write(id, Bytes(400'000, 'x'));
  flow_->down.carry(1000);
  EXPECT_EQ(client_.awaited() + client_.peek(id).size(), 400'000);
}

TEST_F(TunnelTest, AStuckStreamIsBoundedAndBlocksNoOther) {
  const StreamId stuck = open();
  const StreamId other = open();
  client_.write(stuck, Bytes(2 << 20, 'x'));
  exchange(200);
  EXPECT_LE(relay_.counters().received, initial_window(Role::kRelay) + (256 << 10));
  client_.write(other, as_bytes("through"));
  exchange(1);
  EXPECT_EQ(as_text(relay_.peek(other)), "through");
}

TEST_F(TunnelTest, AFullStreamSaysWhenItHasRoom) {
  const StreamId id = open();
  while (const size_t room = relay_.writable(id)) {
    relay_.write(id, Bytes(room));
  }
  EXPECT_LE(relay_.buffered(), 512 << 10);
  exchange(4);
  EXPECT_THAT(events(relay_), ElementsAre(Kind::kWritable));
}

TEST_F(TunnelTest, StreamsOverTheLimitAreRefused) {
  for (int i = 0; i < 4; ++i) {
    open();
  }
  EXPECT_EQ(client_.ending(open()), Ending::kOverLimit);
  EXPECT_EQ(relay_.stream_count(), 4);
}

TEST_F(TunnelTest, MessagesArriveWholeAndInOrder) {
  const Message large{MessageType::kProfile, Bytes(400'000, 'p')};
  const Message empty{MessageType::kGoAway, {}};
  relay_.send_message(empty.type, empty.body);
  relay_.send_message(large.type, large.body);
  std::vector<Message> heard;
  for (int round = 0; round < 40; ++round) {
    exchange(1);
    while (auto message = client_.poll_message()) {
      heard.push_back(std::move(*message));
    }
  }
  EXPECT_TRUE(heard == (std::vector{empty, large}));
  EXPECT_FALSE(client_.send_message(MessageType::kCheckShares, Bytes(2000)));
}

// Sixteen streams whose readers have stopped, in tunnels with the default budgets.
class StuckStreams : public testing::Test {
 protected:
  StreamId open() {
    const StreamId id = *pair_.client->open(kSomewhere);
    flow_->up.carry(1000);
    return id;
  }

  void fill(Tunnel& sender, Pipe& there, Pipe& back) {
    for (int count = 0; count < 16; ++count) {
      const StreamId stuck = open();
      for (int record = 0; record < 1000; ++record) {
        sender.write(stuck, Bytes(sender.writable(stuck)));
        there.carry(16'000);
        back.carry(100);
      }
    }
  }

  Pair pair_{{.send_budget = 8 << 20, .receive_budget = 4 << 20},
             {.send_budget = 8 << 20, .receive_budget = 16 << 20}};
  std::unique_ptr<TestFlow> flow_ = pair_.flow();
};

TEST_F(StuckStreams, LeaveAnotherItsWholeWindow) {
  fill(*pair_.relay, flow_->down, flow_->up);
  EXPECT_GE(pair_.relay->writable(open()), initial_window(Role::kClient));
  EXPECT_LE(pair_.relay->buffered(), 8 << 20);
}

TEST_F(StuckStreams, LeaveAnotherUploadAsMuch) {
  fill(*pair_.client, flow_->up, flow_->down);
  const size_t room = pair_.client->writable(open());
  KNOWN_BUG(68, { EXPECT_GE(room, initial_window(Role::kClient)); });
}

TEST_F(StuckStreams, TheRelayReadsAheadOnlyAsFarAsTheLinkIsFast) {
  const StreamId id = open();
  Instant now{1h};
  const auto download = [&](Duration apart, Duration span) {
    for (const Instant end = now + span; now < end; now += apart) {
      pair_.relay->write(id, Bytes(pair_.relay->writable(id)));
      flow_->down.carry(16'000, now);
      read_all(*pair_.client, id);
      flow_->up.carry(100, now);
    }
  };
  download(40ms, 12s);
  EXPECT_LT(pair_.relay->buffered(), 900'000);
  download(5ms, 1500ms);
  EXPECT_GT(pair_.relay->buffered(), 4'000'000);
}

// The first one's limit falls once its rate is known, and its share once the others start.
TEST_F(StuckStreams, SlowDownloadsAreReadWithoutAPause) {
  std::map<StreamId, size_t> written{{open(), 0}};
  Instant now{1h};
  for (int period = 0; period < 12; ++period) {
    for (const Instant end = now + 10s; now < end; now += 80ms) {
      for (auto& [id, count] : written) {
        while (const size_t room = pair_.relay->writable(id)) {
          pair_.relay->write(id, Bytes(room));
          count += room;
        }
        read_all(*pair_.client, id);
      }
      flow_->down.carry(period < 2 ? 2500 : 16'000, now);
      flow_->up.carry(100, now);
    }
    for (auto& [id, count] : written) {
      ASSERT_GT(std::exchange(count, 0), 100'000) << "stream " << id << ", period " << period;
    }
    while (period == 1 && written.size() < 10) {
      written[open()] = 0;
    }
  }
  EXPECT_LE(pair_.relay->buffered(), 8 << 20);
}

TEST(TunnelViolation, BreaksTheTunnel) {
  using Type = Frame::Type;
  const std::vector<std::pair<const char*, std::vector<Frame>>> cases{
      {"data beyond credit", {{.type = Type::kData, .length = 1, .id = 1, .offset = 1 << 20}}},
      {"data after the end",
       {{.type = Type::kEnd, .id = 1, .offset = 5},
        {.type = Type::kData, .length = 1, .id = 1, .offset = 5}}},
      {"two ends",
       {{.type = Type::kEnd, .id = 1, .offset = 5}, {.type = Type::kEnd, .id = 1, .offset = 4}}},
      {"an empty host", {{.type = Type::kData, .length = 3, .id = 1}}},
      {"an unknown frame", {{.type = static_cast<Type>(99)}}},
  };
  for (const auto& [name, frames] : cases) {
    Tunnel relay(Role::kRelay, {}, {});
    Bytes record(100);
    SpanWriter out(record);
    for (const Frame& frame : frames) {
      frame.write(out);
      out.reserve(frame.length);
    }
    relay.unpack(*relay.add_flow(1), 100, record, {});
    EXPECT_TRUE(relay.broken()) << name;
  }
}

// Its request has left on a flow that has not arrived.
struct Withheld : testing::Test {
  Withheld() { first->up.seal(100); }

  Pair pair;
  StreamId id = pair.client->open(kSomewhere).value();
  std::unique_ptr<TestFlow> first = pair.flow();
  std::unique_ptr<TestFlow> second = pair.flow();
};

TEST_F(Withheld, ARequestMayHaveBeenReadUntilSomeoneElseHasAnsweredEachOfItsFlows) {
  second->up.seal(100);
  first->client.detach_unread();
  EXPECT_FALSE(pair.client->withhold(id));
  const auto third = pair.flow();
  third->up.seal(100);
  second->client.detach_unread();
  EXPECT_TRUE(pair.client->withhold(id));
}

TEST_F(Withheld, ItIsSentAgainOnceTheRelaySpeaks) {
  first = nullptr;
  EXPECT_FALSE(pair.client->withhold(id));
  second->up.carry(100);
  EXPECT_THAT(events(*pair.relay), IsEmpty());
  second->down.carry(100);
  second->up.carry(100);
  EXPECT_THAT(events(*pair.relay), ElementsAre(Kind::kOpened));
}

TEST_F(Withheld, OneThatWasClosedArrivesOnlyBehindItsError) {
  first->client.detach_unread();
  ASSERT_TRUE(pair.client->withhold(id));
  pair.client->close(id, Ending::kReset);
  second->up.seal(100);
  second->down.carry(100);
  second = nullptr;
  second = pair.flow();
  second->up.carry(100);
  EXPECT_THAT(events(*pair.relay), IsEmpty());
  second->down.carry(100);
  second->up.carry(100);
  EXPECT_EQ(pair.relay->ending(id), Ending::kReset);
  pair.relay->close(id, Ending::kReset);
  second->down.carry(100);
  second->up.carry(100);
  EXPECT_TRUE(pair.client->settled() && pair.relay->settled());
}

}  // namespace
}  // namespace refract::tunnel
