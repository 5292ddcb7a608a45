#pragma once

#include <gtest/gtest.h>

#include "relay/conversation.hpp"
#include "tunnel/lane.hpp"

namespace refract::relay {

// A flow whose claim has just won.
struct VoiceTest : testing::Test {
  using Opened = tunnel::Lane::Opened;

  explicit VoiceTest(
      const Bytes& profile = Rig::stored_profile(),
      const std::function<void(Rig&, crypto::Offer&)>& prepare = [](auto&, auto&) {})
      : rig(small_fleet(), 1, profile) {
    talk.offer.profile = cover::Profile::parse(profile).id;
    prepare(rig, talk.offer);
    talk.offer_in_time();
    claim = rig.take<backplane::Claim>().at(0);
    talk.answer_claim(backplane::Status::kOk);
    talk.acknowledge(backplane::Kind::kOwnReply, 1);
    rig.take(backplane::Kind::kOwn);
    handoff_at = talk.heard().size();
  }

  std::vector<Bytes> listen(Duration span) {
    rig.wait(span);
    return talk.hear(rig);
  }

  // The records since the handoff, as the client's lane opens them.
  std::vector<std::pair<size_t, Opened>> records() const {
    tunnel::Lane lane(tunnel::Role::kClient, talk.tag.secret);
    std::vector<std::pair<size_t, Opened>> all;
    tls::RecordSplitter splitter;
    ByteView rest = talk.heard().subspan(handoff_at);
    for (size_t offset = handoff_at; const auto record = splitter.next(rest);) {
      // A lane that has no tunnel cannot open frames.
      all.emplace_back(record->size(), lane.open(offset, *record, rig.now).value_or(Opened{}));
      offset += record->size();
    }
    return all;
  }

  void expect_the_visits_records(const cover::Visit& visit = Conversation::visit) const {
    std::vector<size_t> expected;
    for (const cover::Step& step : visit.steps.server) {
      if (step.size > 0) {
        expected.push_back(step.size);
      }
    }
    const auto all = records();
    ASSERT_EQ(all.size(), expected.size());
    for (size_t i = 0; i < all.size(); ++i) {
      EXPECT_EQ(all[i].first, expected[i]);
    }
  }

  // Gives the flow to another relay after the first `count` of this one's packets.
  void die_after(size_t count, Rig& heir) {
    inherit_after(count, heir, 0ms);
    talk.acknowledge(heir, backplane::Kind::kOwnReply, 2);
    heir.wait(30ms);
  }

  // No tap has answered its owner notice yet.
  void inherit_after(size_t count, Rig& heir, Duration silence, uint8_t closed = 0,
                     backplane::Age age = {}) {
    rig.wait(20ms);
    auto emitted = rig.take(backplane::Kind::kEmit);
    emitted.resize(count);
    talk.hear(emitted);
    heir.wait(rig.now + silence - heir.now);
    heir.send(Conversation::kGate,
              backplane::Orphan{{.flow = talk.flow, .epoch = 1, .closed = closed, .age = age}});
    EXPECT_EQ(heir.take<backplane::Claim>().at(0).epoch, 2);
    last = tcp::parse_segment(emitted.back().body).value();
    heir.send(
        Conversation::kGate,
        backplane::ClaimReply{.flow = talk.flow,
                              .epoch = 2,
                              .next_seq = tcp::parse_segment(emitted.back().body)->end().value,
                              .last = talk.passed(emitted.back().body),
                              .will = claim.will});
  }

  Rig rig;
  Conversation talk{rig};
  backplane::Claim claim;
  size_t handoff_at = 0;
  tcp::Header last;
};

inline uint8_t flags_of(const Bytes& packet) { return tcp::parse_segment(packet)->flags; }

}  // namespace refract::relay
