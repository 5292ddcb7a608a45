// Ways in which a relay could come to think that its decoy is nearer than it is.

#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

struct TooSoon : testing::Test {
  // Up to the offer. `edit` changes the SYN-ACK that the gate tells of.
  template <typename Edit>
  Conversation& offer(Edit edit, std::optional<tcp::Timestamps> syn_timestamps = {},
                      Duration hello_trip = Conversation::kDecoyTrip) {
    Conversation& talk = talks.emplace_back(rig, talks.size(), hello_trip);
    talk.syn_timestamps = syn_timestamps;
    talk.hello();
    edit(talk);
    for (const uint16_t tap : {1, 2, 3}) {
      talk.answer_watch(tap, tap == Conversation::kGate);
    }
    talk.handshake();
    talk.from_client(talk.request());
    return talk;
  }

  Conversation& offer_with_syn_trip(Duration trip) {
    return offer(
        [&](Conversation& talk) { talk.syn_ack().time += trip - Conversation::kDecoyTrip; });
  }

  Conversation& offer_with_echo(uint32_t echo, Duration trip,
                                Duration hello_trip = Conversation::kDecoyTrip) {
    const auto edit = [&](Conversation& talk) {
      backplane::Passed& passed = talk.syn_ack();
      const Instant time = passed.time + trip - hello_trip;
      tcp::Segment syn_ack = tcp::parse_segment(passed.view()).value();
      syn_ack.timestamps = {.value = 7, .echo = echo};
      passed = talk.passed(tcp::to_packet(syn_ack));
      passed.time = time;
    };
    return offer(edit, {{.value = kSynStamp}}, hello_trip);
  }

  // Until the first packet for this client, in whole milliseconds.
  Duration time_to_speak(Conversation& talk, bool (*counts)(const tcp::Segment&) = nullptr) {
    const auto is_ours = [&](const Rig::Sent& sent) {
      const tcp::Segment segment = tcp::parse_segment(sent.body).value();
      return segment.destination == talk.flow.key.client && (counts == nullptr || counts(segment));
    };
    const Instant start = rig.now;
    while (std::ranges::none_of(rig.peek(Kind::kEmit), is_ours) && rig.now < start + 1s) {
      rig.wait(10us);
    }
    return round<std::chrono::milliseconds>(rig.now - start);
  }

  // A segment behind a hole is acknowledged at once.
  Duration time_to_answer(Conversation& talk) {
    talk.hear(rig);
    talk.client_packet(tcp::kAck, Bytes(10));
    talk.from_client(Bytes(10));
    return time_to_speak(talk, [](const tcp::Segment& answer) { return answer.sack.count > 0; });
  }

  void learn_route() {
    for (int i = 0; i < 8; ++i) {
      offer_with_echo(kSynStamp, 10ms);
    }
    rig.take<backplane::Claim>();
  }

  // Nothing if the flow was left plain.
  std::optional<Duration> first_answer(Conversation& talk) {
    if (rig.take<backplane::Claim>().empty()) {
      return std::nullopt;
    }
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(Kind::kOwnReply, 1);
    return time_to_speak(talk);
  }

  static constexpr uint32_t kSynStamp = 5000;

  Rig rig;
  std::deque<Conversation> talks;
};

// The route moved in the handshake, and the decoy repeats its answer to a SYN that another tap saw.
TEST_F(TooSoon, ASynAckThatEchoesAnEarlierSynGivesNoDistance) {
  for (const Duration trip : {6'000us, 6'000us, 9'800us}) {
    EXPECT_EQ(first_answer(offer_with_echo(kSynStamp - 1000, trip)), std::nullopt);
  }
  EXPECT_EQ(rig.stats()[Outcome::kUnknownDistance], 3);
  EXPECT_EQ(first_answer(offer_with_echo(kSynStamp, 10ms)), 10ms);
}

// Its SYN waits 20 ms in a queue and its hello 8. But its path may as well be 18 ms long.
TEST_F(TooSoon, AQueuedFlowDoesNotSpeedUpWithOtherFlows) {
  learn_route();
  Conversation& queued = offer_with_echo(kSynStamp, 30ms, 18ms);
  EXPECT_EQ(first_answer(queued), 18ms);
  offer_with_echo(kSynStamp, 13ms, 13ms);
  EXPECT_EQ(time_to_answer(queued), 18ms);
  offer_with_echo(kSynStamp, 4ms, 4ms);
  EXPECT_EQ(time_to_answer(queued), 18ms);
}

TEST_F(TooSoon, ACalmFlowIsNotHeldUpByAnothersQueue) {
  learn_route();
  Conversation& calm = offer_with_echo(kSynStamp, 10ms);
  EXPECT_EQ(first_answer(calm), 10ms);
  offer_with_echo(kSynStamp, 30ms, 18ms);
  EXPECT_EQ(time_to_answer(calm), 10ms);
}

TEST_F(TooSoon, ACalmFlowSlowsDownOnceAllOthersMeetAQueue) {
  learn_route();
  Conversation& calm = offer_with_echo(kSynStamp, 10ms);
  ASSERT_EQ(first_answer(calm), 10ms);
  for (int i = 0; i < 4; ++i) {
    offer_with_echo(kSynStamp, 18ms, 16ms);
  }
  for (int i = 0; i < 30; ++i) {
    const backplane::QueueReading reading{calm.flow.key.decoy.address, 0,
                                          7ms / backplane::QueueReading::kUnit};
    rig.send(Conversation::kGate, reading, Kind::kQueues);
    rig.send(Conversation::kUpTap, reading, Kind::kQueues);
    rig.wait(backplane::QueueReading::kStep);
  }
  EXPECT_EQ(time_to_answer(calm), 17ms);
}

TEST_F(TooSoon, AQueuedFlowSpeedsUpToTheTripOfItsSilencedAnswer) {
  const auto read_queues = [&](Duration back) {
    const backplane::QueueReading reading{
        talks.back().flow.key.decoy.address, 0,
        static_cast<uint16_t>(back / backplane::QueueReading::kUnit)};
    for (int i = 0; i < 30; ++i) {
      rig.send(Conversation::kGate, reading, Kind::kQueues);
      rig.send(Conversation::kUpTap, reading, Kind::kQueues);
      rig.wait(backplane::QueueReading::kStep);
    }
  };
  learn_route();
  for (int i = 0; i < 4; ++i) {
    offer_with_echo(kSynStamp, 18ms, 16ms);
  }
  read_queues(9ms);
  Conversation& queued = offer([](Conversation& talk) { talk.timestamps = {kSynStamp, kSynStamp}; },
                               {{kSynStamp}}, 18ms);
  queued.answer_claim(backplane::Status::kOk);
  queued.acknowledge(Kind::kOwnReply, 1);
  rig.wait(13ms);
  tcp::Segment answer = tcp::parse_segment(queued.decoy_packet({})).value();
  answer.timestamps->value += 67;
  rig.send(Conversation::kGate, Kind::kSilenced, tcp::to_packet(answer));
  rig.wait(20ms);
  queued.hear(rig);
  queued.from_client({});
  read_queues(0ms);
  EXPECT_EQ(time_to_answer(queued), 13ms);
}

// Neither a successor nor a tap knows what the route has shown since.
TEST_F(TooSoon, AQueuedFlowsClaimHasItsWholeRoundTrip) {
  learn_route();
  const Conversation& queued = offer_with_echo(kSynStamp, 30ms, 18ms);
  const backplane::Claim claim = rig.take<backplane::Claim>().back();
  EXPECT_EQ(Will::open(claim.will, crypto::Envelope(kWillsKey), queued.flow).value().round_trip,
            18ms);
  EXPECT_GE(claim.path.round_trip * backplane::DecoyPath::kUnit, 18ms);
}

TEST_F(TooSoon, APromptHelloGivesANewRouteItsDistanceThoughItsSynMetAQueue) {
  Conversation& talk = talks.emplace_back(rig);
  talk.syn_lag = 20ms;
  talk.acknowledges_hello = true;
  talk.offer_in_time();
  EXPECT_EQ(first_answer(talk), 10ms);
}

// While a tap's pongs are missing, its packets count from their arrival.
TEST_F(TooSoon, AHelloThatWasLateOnTheBackplaneShowsNoShorterTrip) {
  rig.silent.insert(Conversation::kUpTap);
  for (int i = 0; i < 100; ++i) {
    rig.send(Conversation::kUpTap, Kind::kFromClient, {});
    rig.wait(20ms);
  }
  Conversation& talk = talks.emplace_back(rig, 0, 40ms);
  talk.acknowledges_hello = true;
  talk.tagged_lag = 25ms;
  talk.hello();
  rig.silent.clear();
  for (const uint16_t tap : {1, 2, 3}) {
    talk.answer_watch(tap, tap == Conversation::kGate);
  }
  talk.flight_after(15ms);
  // It is asked again once it answers pings.
  talk.answer_watch(Conversation::kUpTap, false);
  rig.wait(120ms);
  talk.finished();
  talk.from_client(talk.request());
  EXPECT_EQ(first_answer(talk), 40ms);
}

// The way has grown from 10 to 40 ms, which the route's samples do not show yet.
TEST_F(TooSoon, NorWithASynAckThatMayAnswerAnEarlierSyn) {
  learn_route();
  Conversation& queued = offer_with_echo(kSynStamp, 45ms, 40ms);
  EXPECT_EQ(first_answer(queued), 40ms);
  offer_with_echo(kSynStamp - 1000, 6ms, 40ms);
  EXPECT_EQ(time_to_answer(queued), 40ms);
  offer([](Conversation& talk) { talk.syn_ack().time -= 34ms; }, {}, 40ms);
  EXPECT_EQ(time_to_answer(queued), 40ms) << "without timestamps";
}

TEST_F(TooSoon, AnEchoOfAnEarlierSynDoesNotHideFromItsOwnFlowThatTheWayHasGrown) {
  learn_route();
  EXPECT_EQ(first_answer(offer_with_echo(kSynStamp - 1000, 6ms, 40ms)), 40ms);
}

TEST_F(TooSoon, AnEchoProvesAHandshakeThatIsQuickerThanTheHello) {
  EXPECT_EQ(first_answer(offer_with_echo(kSynStamp, 6ms)), 6ms);
}

TEST_F(TooSoon, WithoutTimestampsOneShortHandshakeIsNotBelieved) {
  EXPECT_EQ(first_answer(offer_with_syn_trip(6ms)), std::nullopt);
  for (const Duration trip : {10ms, 6ms, 10ms, 6ms}) {
    EXPECT_EQ(first_answer(offer_with_syn_trip(trip)), 10ms);
  }
}

TEST_F(TooSoon, WithoutTimestampsADecoyThatIsSlowWithTheHelloServesFromItsSecondFlow) {
  EXPECT_EQ(first_answer(offer_with_syn_trip(6ms)), std::nullopt);
  EXPECT_EQ(first_answer(offer_with_syn_trip(6ms)), 6ms);
  EXPECT_EQ(first_answer(offer_with_syn_trip(6ms)), 6ms);
}

TEST_F(TooSoon, AQueueOnTheWayToTheUpTapMakesNoAnswerEarly) {
  Conversation& talk = offer_with_syn_trip(10ms);
  ASSERT_EQ(first_answer(talk), 10ms);
  rig.wait(20ms);
  talk.hear(rig);
  rig.pong_delays[Conversation::kUpTap] = 8ms;
  for (int i = 0; i < 100; ++i) {
    talk.from_client({}, tcp::kAck, Kind::kDiverted);
    rig.wait(50ms);
  }
  rig.take(Kind::kEmit);
  talk.from_client({}, tcp::kSyn, Kind::kDiverted);
  EXPECT_EQ(time_to_speak(talk), 10ms);
}

}  // namespace
}  // namespace refract::relay
