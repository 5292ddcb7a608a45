// The bundles, shares and tokens that a session sends.

#include "config/bundle.hpp"
#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

TEST_F(SessionTest, ABundleThatIsPublishedLaterIsSentUnasked) {
  client->send_message(tunnel::MessageType::kWantBundle, Writer().u64(1).view());
  exchange();
  EXPECT_FALSE(client->poll_message());

  const auto newer = settings_of(small_fleet());
  newer->set_bundle(config::sign_bundle({.serial = 2, .decoys = {{"a.example", {{}}}}}, {}));
  context.settings = newer;
  context.sessions.announce_bundle(now);
  exchange(10);
  const Bytes body = client->poll_message().value().body;
  Reader in(body);
  EXPECT_EQ(tunnel::BundleMark::read(in).offset, 0);
  EXPECT_EQ(as_text(in.rest()), *newer->bundle());
}

TEST_F(SessionTest, AProfileThatIsTooLargeToSendHoldsUpNoOtherMessage) {
  // Empty blocks after zlib's header leave it sound.
  constexpr size_t kHeaders = 23;
  const ByteView small = Rig::stored_profile();
  Writer large;
  large.bytes(small.first(kHeaders));
  const Bytes empty_block{0, 0, 0, 0xff, 0xff};
  for (size_t size = 0; size <= tunnel::max_message(Role::kClient); size += empty_block.size()) {
    large.bytes(empty_block);
  }
  const auto settings = settings_of(small_fleet());
  settings->catalogue().add_decoy({.name = "a.example", .addresses = {{}}},
                                  large.bytes(small.subspan(kHeaders)).take());
  context.settings = settings;

  client->send_message(tunnel::MessageType::kCheckShares,
                       Writer().u8(1).u32(0).bytes(as_bytes("a.example")).view());
  client->send_message(tunnel::MessageType::kWantTokens, {});
  exchange(10);
  const auto message = client->poll_message();
  ASSERT_TRUE(message);
  EXPECT_EQ(message->type, tunnel::MessageType::kTokens);
}

TEST_F(SessionTest, ItSendsAShareToAClientThatHasAnUnknownOneOrAsksForMore) {
  using tunnel::MessageType;
  const auto settings = settings_of(small_fleet());
  settings->catalogue().add_decoy({.name = "a.example"},
                                  cover::SampleBuilder({.recordings = 640}).store());
  context.settings = settings;
  const auto ask = [&](MessageType type, Writer& body) {
    client->send_message(type, body.bytes(as_bytes("a.example")).view());
    exchange(20);
    return client->poll_message();
  };
  const auto first = ask(MessageType::kCheckShares, Writer().u8(1).u32(7)).value();
  ASSERT_EQ(first.type, MessageType::kProfile);
  const cover::Profile share = cover::Profile::parse(first.body);
  EXPECT_EQ(share.recordings.size(), cover::kShareRecordings);
  EXPECT_FALSE(ask(MessageType::kCheckShares, Writer().u8(1).u32(share.id)));
  EXPECT_TRUE(ask(MessageType::kCheckShares, Writer().u8(2).u32(share.id).u32(7)));
  EXPECT_FALSE(ask(MessageType::kCheckShares, Writer().u8(200)));
  EXPECT_FALSE(ask(MessageType::kWantShare, Writer().u8('b')));

  const auto next = ask(MessageType::kWantShare, Writer().bytes({})).value();
  ASSERT_EQ(next.type, MessageType::kShare);
  Reader in(next.body);
  EXPECT_EQ(static_cast<cover::ShareKind>(in.u8()), cover::ShareKind::kLasting);
  const uint32_t id_of_next = cover::Profile::parse(in.rest()).id;
  EXPECT_NE(id_of_next, share.id);
  EXPECT_TRUE(settings->catalogue().profile(id_of_next));
}

TEST_F(SessionTest, AClientWithOnlyTheStarterIsSentAShareOfThePool) {
  const auto settings = settings_of(small_fleet());
  settings->catalogue().add_decoy({.name = "a.example"}, Rig::stored_profile());
  const Catalogue::Decoy& decoy = settings->catalogue().decoys().front();
  const Bytes batch = cover::SampleBuilder({.host = decoy.script->whole.host, .seed = 7}).store();
  settings->catalogue().add_pool(decoy.listed.name, {{{0, cover::PoolIndex::State::kOpen}, batch}});
  context.settings = settings;
  client->send_message(
      tunnel::MessageType::kCheckShares,
      Writer().u8(1).u32(decoy.script->starter.id).bytes(as_bytes(decoy.listed.name)).view());
  exchange(20);
  EXPECT_EQ(client->poll_message().value().type, tunnel::MessageType::kShare);
}

TEST_F(SessionTest, AFloodOfRequestsIsAnsweredAFewAtATime) {
  constexpr int kRequests = 200;
  for (int sent = 0; sent < kRequests; ++sent) {
    ASSERT_TRUE(client->send_message(tunnel::MessageType::kWantTokens, {}));
  }
  int answers = 0;
  const auto run = [&](int milliseconds) {
    for (; milliseconds > 0; --milliseconds) {
      exchange(1);
      while (client->poll_message()) {
        ++answers;
      }
    }
  };
  run(100);
  EXPECT_GT(answers, 20);
  EXPECT_LT(answers, 50);
  run(4000);
  EXPECT_EQ(answers, kRequests);
}

TEST_F(SessionTest, TokensLeadBackToThisShard) {
  context.home = {kRelayId, 3};
  client->send_message(tunnel::MessageType::kWantTokens, {});
  exchange();
  const tunnel::Message message = client->poll_message().value();
  Reader tokens(message.body);
  const IpAddress decoy = address("198.18.1.1");
  const crypto::Tag tag = crypto::make_tag({tokens.array<16>(), tokens.array<32>()}, decoy);
  const auto verdict = context.mint.check({tag.random, tag.session_id, decoy}, context.wall_time);
  EXPECT_TRUE(verdict.tagged());
  EXPECT_EQ(verdict.home, context.home);
}

}  // namespace
}  // namespace refract::relay
