#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {
namespace {

using cover::Action;
using cover::Side;

// The rig's profile, in which the visit that a Conversation plays ends with the client's reset.
Bytes profile_with_a_reset(bool server_alerts) {
  cover::Profile profile = Conversation::profile;
  const cover::Recording* played = &opening_of(profile, {});
  for (cover::Recording& recording : profile.recordings) {
    const bool resets = &recording == played;
    std::vector<cover::Beat>& beats = recording.ending.beats;
    beats = {{.action = resets ? Action::kReset : Action::kClose},
             {.side = Side::kServer, .action = Action::kClose, .after_peer = 1}};
    if (server_alerts && !resets) {
      beats.insert(beats.end() - 1, {.side = Side::kServer,
                                     .action = Action::kCloseNotify,
                                     .size = cover::kAlertSize,
                                     .after_peer = 1});
      beats.back().after_own = 1;
    }
  }
  return profile.store();
}

TEST(EarlyFin, GetsWhatTheDecoyAnswersToAFinThoughTheVisitEndsWithAReset) {
  for (const bool server_alerts : {false, true}) {
    const Bytes stored = profile_with_a_reset(server_alerts);
    const cover::Profile profile = cover::Profile::parse(stored);
    ASSERT_EQ(draw(profile, {}).steps.client.back().action, Action::kReset);
    const auto settings = settings_of(small_fleet());
    settings->catalogue().add_decoy(small_fleet().decoys.front(), stored);
    Rig rig;
    rig.shard().reload(settings, rig.now);
    Conversation talk(rig);
    talk.offer.profile = profile.id;
    talk.offer_in_time();
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(backplane::Kind::kOwnReply, 1);
    rig.wait(40ms);
    talk.hear(rig);
    const size_t before = talk.heard().size();

    talk.from_client({}, tcp::kAck | tcp::kFin);
    rig.wait(40ms);
    const std::vector<Bytes> reaction = talk.hear(rig);
    ASSERT_FALSE(reaction.empty());
    EXPECT_TRUE(tcp::parse_segment(reaction.back())->has(tcp::kFin));
    EXPECT_EQ(talk.heard().size() - before, server_alerts ? cover::kAlertSize : 0);
  }
}

}  // namespace
}  // namespace refract::relay
