// What a client that falls silent hears, if the decoy keeps alive and parts as Caddy does.

#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

using backplane::Kind;

Bytes caddys_profile(uint32_t idle_ms) {
  cover::Profile profile = Conversation::profile;
  profile.habits.keepalive = 15s;
  profile.limits.idle = {idle_ms, {.records = {39, cover::kAlertSize}, .pauses_ms = {1000}}};
  return profile.store();
}

struct IdleFlow : VoiceTest {
  explicit IdleFlow(uint32_t idle_ms = 55'000)
      : VoiceTest(caddys_profile(idle_ms)), heir(small_fleet(), 2, caddys_profile(idle_ms)) {
    listen(20ms);
    talk.from_client({});
    silent_since = rig.now;
    earlier_records = records().size();
  }

  // The client's kernel acknowledges all that comes.
  void stay_silent(Rig& relay, Duration until) {
    while (relay.now < silent_since + until) {
      relay.wait(10ms);
      for (const Bytes& packet : talk.hear(relay)) {
        const tcp::Segment segment = tcp::parse_segment(packet).value();
        const auto second = round<std::chrono::seconds>(relay.now - silent_since).count();
        if (!segment.payload.empty()) {
          records_at.resize(records().size() - earlier_records, second);
        } else if (!segment.has(tcp::kFin)) {
          keep_alives_at.push_back(second);
          keep_alive = packet;
        }
        if (answers) {
          relay.send(Conversation::kUpTap, Kind::kDiverted, talk.client_packet(tcp::kAck));
        }
      }
    }
  }

  void crash_after_two_keep_alives() {
    stay_silent(rig, 31s);
    last = tcp::parse_segment(keep_alive).value();
    const uint32_t next = (last.seq + 1).value;
    backplane::Passed passed = talk.passed(keep_alive);
    passed.time = silent_since + 30s;
    using backplane::Stamp;
    claim.will.history = {.advanced = Stamp::of(silent_since),
                          .seq = last.seq.value,
                          .sent = Stamp::of(passed.time),
                          .sent_before = Stamp::of(passed.time - 15s),
                          .first_repeat = Stamp::of(passed.time - 15s),
                          .repeats = 2};
    heir.wait(silent_since + 37s - heir.now);
    heir.send(Conversation::kGate, backplane::Orphan{{.flow = talk.flow, .epoch = 1}});
    heir.send(
        Conversation::kGate,
        backplane::ClaimReply{
            .flow = talk.flow, .epoch = 2, .next_seq = next, .last = passed, .will = claim.will});
    talk.acknowledge(heir, Kind::kOwnReply, 2);
    report = {{.flow = talk.flow, .epoch = 2},
              {.advanced = silent_since,
               .seq_end = last.ack.value,
               .ack = next,
               .known = 1,
               .window = 60'000},
              Stamp::of(answers ? passed.time + 40ms : silent_since)};
    heir.send(Conversation::kUpTap, report);
  }

  using Seconds = std::vector<int64_t>;

  Rig heir;
  backplane::OwnReply report;
  bool answers = true;
  Instant silent_since;
  size_t earlier_records = 0;
  Bytes keep_alive;
  Seconds keep_alives_at;
  Seconds records_at;
};

TEST_F(IdleFlow, KeepsTheDecoysTimes) {
  stay_silent(rig, 100s);
  EXPECT_EQ(keep_alives_at, (Seconds{15, 30, 45}));
  EXPECT_EQ(records_at.at(0), 55);
}

TEST_F(IdleFlow, ASuccessorKeepsAliveInStep) {
  crash_after_two_keep_alives();
  stay_silent(heir, 54s);
  ASSERT_EQ(keep_alives_at.size(), 3);
  EXPECT_EQ(keep_alives_at.back(), 45);
}

TEST_F(IdleFlow, ASuccessorClosesOnTime) {
  crash_after_two_keep_alives();
  stay_silent(heir, 100s);
  ASSERT_EQ(records_at.size(), 2);
  EXPECT_EQ(records_at.front(), 55);
}

TEST_F(IdleFlow, PausesBetweenGoawayAndTheClose) {
  stay_silent(rig, 100s);
  ASSERT_EQ(records_at.size(), 2);
  EXPECT_EQ(records_at.back() - records_at.front(), 1);
}

struct DesertedFlow : IdleFlow {
  DesertedFlow() : IdleFlow(600'000) { answers = false; }
};

TEST_F(DesertedFlow, ASuccessorCountsTheDeadRelaysKeepAlives) {
  crash_after_two_keep_alives();
  // Taps report again whenever their notice is renewed.
  stay_silent(heir, 80s);
  heir.send(Conversation::kUpTap, report);
  stay_silent(heir, 200s);
  EXPECT_EQ(keep_alives_at.size(), 10) << "nine, and the reset";
  EXPECT_TRUE(flags_of(keep_alive) & tcp::kRst);
  EXPECT_NEAR(keep_alives_at.back(), 151, 1);
}

}  // namespace
}  // namespace refract::relay
