// Whatever parses plays to its end with every seed, against a relay and against a real server.

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "cover/draw.hpp"
#include "cover/samples.hpp"
#include "cover/servers.hpp"
#include "cover/visitor.hpp"
#include "io/system/files.hpp"

namespace refract::cover {
namespace {

// In one of its 121 visits libcurl hung until nginx closed, 75 s later.
const Profile& from_a_busy_machine() {
  static const Profile profile =
      Profile::parse(as_bytes(io::read_file(REFRACT_SOURCE_DIR "/tests/cover/version4.profile")));
  return profile;
}

// When the client closed, or kNever. The client does not know the seed's reception.
Instant play_against_relay(const Profile& profile, Seed seed) {
  crypto::Random random(1);
  Visitor client(profile, draw(profile, seed.with_reception(0)), random, {});
  Player server(draw(profile, seed), Side::kServer, {});
  Instant last;
  for (bool moved = true; std::exchange(moved, false);) {
    for (; const auto write = client.poll(kNever); moved = true) {
      last = write->at;
      for (const Step& step : write->steps) {
        step.action == Action::kRecord ? server.handle_record(last) : server.handle_close(last);
      }
    }
    if (const auto write = server.poll(kNever)) {
      moved = true;
      for (const Step& step : write->steps) {
        step.action == Action::kRecord ? client.handle_relay_record(step.size, write->at)
                                       : client.handle_close(write->at);
      }
    }
  }
  return client.player().done() && server.done() ? last : kNever;
}

// This server never closes, and answers a request only when it has all of it.
Instant play_against_decoy(const Profile& profile, Seed seed) {
  crypto::Random random(1);
  Visitor client(profile, draw(profile, seed), random, {});
  Http2Server server;
  Instant now;
  while (!client.player().done() && now != kNever) {
    if (const auto write = client.poll(kNever)) {
      now = write->at;
      for (const Step& step : write->steps) {
        const Bytes reply =
            step.action == Action::kRecord ? server.handle(client.content(step).bytes) : Bytes();
        if (!reply.empty()) {
          client.handle_decoy_record(reply, now);
        }
      }
    } else {
      now = client.patience_ends();
      client.handle_timer(now);
    }
  }
  return now;
}

TEST(Playable, NoVisitHangsBecauseARecordedOneDid) {
  const Profile& profile = from_a_busy_machine();
  crypto::Random random(1);
  for (int i = 0; i < 2000; ++i) {
    const Seed seed = Seed::fresh(profile, true, random);
    const size_t reception = random.below(profile.receptions.size() + 1);
    ASSERT_LT(play_against_relay(profile, seed.with_reception(reception)), Instant(10s)) << i;
    ASSERT_LT(play_against_decoy(profile, seed), Instant(10s)) << i;
  }
}

TEST(Playable, VisitorsWhoAllWaitForTheServersTimerAreCopied) {
  Profile profile = from_a_busy_machine();
  const Scene ending = std::ranges::find(profile.recordings, true, &Recording::hung)->ending;
  for (Recording& recording : profile.recordings) {
    recording.ending = ending;
  }
  profile = Profile::parse(profile.store());
  for (const auto play : {play_against_relay, play_against_decoy}) {
    EXPECT_THAT(play(profile, {}),
                testing::AllOf(testing::Gt(Instant(74s)), testing::Lt(Instant(85s))));
  }
}

// Any step may wait for any of the peer's earlier ones, and promise any part of an answer.
RC_GTEST_PROP(Playable, WithAnyCausesAndMilestones, (uint64_t bits, bool uploads)) {
  Profile profile = sample_profile({.protocol = Protocol::kHttp2,
                                    .upload = uploads ? 40'000U : 0U,
                                    .overlapping = (bits & 2) != 0,
                                    .receptions = true});
  crypto::Random random(bits);
  for (Recording& recording : profile.recordings) {
    for (Scene& scene : recording.scenes.client) {
      PerSide<size_t> before;
      for (Beat& beat : scene.beats) {
        if (random.below(4) == 0) {
          beat.after_peer = random.below(before[other(beat.side)] + 1);
          beat.milestones = random.below(3);
        }
        ++before[beat.side];
      }
    }
  }
  profile = Profile::parse(profile.store());
  for (uint64_t i = 0; i < 20; ++i) {
    const Seed seed = Seed{random.u64()}.with_reception(0);
    RC_ASSERT(play_against_relay(profile, seed.with_reception(i % 5)) != kNever);
    RC_ASSERT(play_against_decoy(profile, seed) != kNever);
  }
}

}  // namespace
}  // namespace refract::cover
