#pragma once

#include <gtest/gtest.h>

#include "relay/conversation.hpp"

namespace refract::relay {

using backplane::Claim;
using backplane::Kind;
using backplane::Release;
using backplane::Status;

struct HandoffTest : testing::Test {
  // The flow was left to the decoy for this reason, and nothing of it stays.
  void expect_plain(Outcome outcome) {
    EXPECT_EQ(rig.stats()[outcome], 1);
    EXPECT_TRUE(rig.take<Claim>().empty());
    EXPECT_TRUE(rig.take(Kind::kEmit).empty());
    const auto releases = rig.take<Release>();
    ASSERT_GE(releases.size(), 3);
    EXPECT_EQ(releases.back().epoch, 0);
    talk.acknowledge(Kind::kReleaseReply, 0);
    rig.wait(1ms);
    EXPECT_EQ(rig.stats().entries, 0);
  }

  void watch_from(std::initializer_list<uint16_t> taps) {
    talk.hello();
    for (const uint16_t tap : taps) {
      talk.answer_watch(tap, tap == Conversation::kGate);
    }
  }

  Bytes ticket() {
    return Conversation::seal(talk.decoy_cipher, tls::ContentType::kHandshake, Bytes(265));
  }

  Rig rig;
  Conversation talk{rig};
};

}  // namespace refract::relay
