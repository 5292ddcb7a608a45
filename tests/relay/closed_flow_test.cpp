// How long a flow that the server has closed goes on as its kernel would.

#include "relay/voice_fixture.hpp"

namespace refract::relay {
namespace {

Bytes apaches_profile() {
  cover::Profile profile = Conversation::profile;
  profile.limits.idle.ms = 5000;
  return profile.store();
}

struct ClosedFlow : VoiceTest {
  ClosedFlow() : VoiceTest(apaches_profile()) {
    listen(20ms);
    talk.from_client({});
  }

  // Linux doubles its pauses, and gives up in silence at the first timeout after 102 s.
  void expect_fins_for_as_long_as_linux() {
    ASSERT_TRUE(flags_of(listen(45s).back()) & tcp::kFin);
    const std::vector<Bytes> late = listen(10min);
    EXPECT_FALSE(late.empty());
    for (const Bytes& packet : late) {
      EXPECT_TRUE(flags_of(packet) & tcp::kFin);
    }
    EXPECT_EQ(rig.stats().entries, 0);
  }
};

TEST_F(ClosedFlow, RepeatsItsFinAfterTheVisitsEnd) {
  talk.from_client({}, tcp::kAck | tcp::kFin);
  expect_fins_for_as_long_as_linux();
}

TEST_F(ClosedFlow, RepeatsItsFinAfterTheIdleTimeout) { expect_fins_for_as_long_as_linux(); }

TEST_F(ClosedFlow, RepeatsItsFinAfterTheClientsAlert) {
  talk.from_client(Conversation::seal(talk.client_cipher, tls::ContentType::kAlert, Bytes{2, 40}));
  expect_fins_for_as_long_as_linux();
}

}  // namespace
}  // namespace refract::relay
