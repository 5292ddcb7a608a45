#include <gmock/gmock.h>

#include "config/bundle.hpp"
#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

using testing::ElementsAre;
using tunnel::MessageType;

struct MessengerTest : SessionTest {
  void ask_for_bundle() { client->send_message(MessageType::kWantBundle, Writer().u64(1).view()); }

  void publish(uint64_t serial) {
    config::Bundle bundle{.serial = serial, .decoys = {{"a.example", {{}}}}};
    bundle.decoys[0].profile = noise(300'000);
    const auto newer = settings_of(small_fleet());
    newer->set_bundle(config::sign_bundle(bundle, {}));
    context.settings = newer;
    context.sessions.announce_bundle(now);
  }

  void review(double pressure, const std::function<bool()>& is_done) {
    for (const Instant end = now + 1min; now < end && !is_done(); now += 10ms) {
      if (context.seats.review(pressure, now)) {
        context.sessions.reseat(context.seats, now);
      }
      serve();
    }
    ASSERT_TRUE(is_done());
  }

  void begin_a_chat() {
    connect();
    ask_for_bundle();
    exchange();
  }

  void ration() {
    review(1.5, [&] { return context.seats.rations(); });
  }

  std::vector<std::string> heard() {
    constexpr std::array kSeats{"large", "turn", "small", "in line"};
    std::vector<std::string> all;
    for (int round = 0; round < 100; ++round) {
      exchange(1);
      while (const auto message = client->poll_message()) {
        const bool is_newest = message->type == MessageType::kBundleRest &&
                               as_text(message->body).ends_with(*context.settings->bundle());
        all.emplace_back(message->type == MessageType::kSeat ? kSeats.at(message->body.at(0))
                         : is_newest                         ? "bundle"
                         : message->body == context.settings->catalogue().part(0) &&
                                 !message->body.empty()
                             ? "catalogue"
                             : "other");
      }
    }
    return all;
  }
};

TEST_F(MessengerTest, ABundleThatWaitsForAnIdleClientTakesNoneOfTheShardsMemory) {
  begin_a_chat();
  const size_t before = context.stats.buffered;
  publish(2);
  wait(1min);
  ASSERT_GT(session->tunnel()->unsent(), 200'000);
  EXPECT_LT(context.stats.buffered, before + 100);
  // Other messages lie before it and behind it, and it outlives its settings.
  client->send_message(MessageType::kWantTokens, {});
  exchange(1);
  publish(3);
  wait(1s);
  EXPECT_THAT(heard(), ElementsAre("other", "other", "bundle"));
  EXPECT_EQ(session->tunnel()->shared(), 0);
}

TEST_F(MessengerTest, TheNewsOfATurnDoesNotWaitBehindABundle) {
  begin_a_chat();
  ration();
  for (const uint64_t serial : {2, 3}) {
    publish(serial);
    go_on(100ms);
  }
  client->send_message(MessageType::kWantTurn, {});
  exchange();
  review(0.9, [&] { return context.seats.large() == 1; });
  EXPECT_THAT(heard(), ElementsAre("small", "in line", "turn", "bundle"));
}

TEST_F(MessengerTest, NorDoesTheEndOfRationing) {
  begin_a_chat();
  ration();
  publish(2);
  review(0, [&] { return !context.seats.rations(); });
  EXPECT_THAT(heard(), ElementsAre("small", "large", "bundle"));
}

TEST_F(MessengerTest, AUserWhoOnlyChatsGetsATurnForTheBundleAtItsHourlyRequest) {
  begin_a_chat();
  ration();
  publish(2);
  EXPECT_THAT(heard(), ElementsAre("small"));
  ask_for_bundle();
  exchange();
  review(0.9, [&] { return context.seats.large() == 1; });
  EXPECT_THAT(heard(), ElementsAre("in line", "turn", "bundle"));
}

TEST_F(MessengerTest, AChangedCatalogueComesUnaskedWithTheNextFlow) {
  const auto list = [&](size_t beyond_the_bundle) {
    const auto newer = settings_of(small_fleet());
    for (uint32_t i = 0; i < config::kMaxStarters + beyond_the_bundle; ++i) {
      const IpAddress own = IpAddress::from_bytes(Writer().u32(0xc6130100 + i).view());
      newer->catalogue().add_decoy({.name = std::to_string(i), .addresses = {own}},
                                   Rig::stored_profile(), nullptr);
    }
    context.settings = newer;
    EXPECT_EQ(session->admit_flow(false, now), std::nullopt);
  };
  list(1);
  EXPECT_THAT(heard(), testing::IsEmpty()) << "it has never asked";
  client->send_message(MessageType::kWantCatalogue, Writer().u64(0).u64(0).view());
  EXPECT_THAT(heard(), ElementsAre("catalogue"));
  list(1);
  EXPECT_THAT(heard(), testing::IsEmpty());
  list(2);
  EXPECT_THAT(heard(), ElementsAre("catalogue"));
}

TEST_F(MessengerTest, ABundleGoesOnFromAMarkOnlyIfThatIsInIt) {
  publish(2);
  const uint64_t digest = context.settings->bundle_digest();
  using Case = std::pair<tunnel::BundleMark, size_t>;
  for (const auto& [mark, offset] :
       {Case{{digest, 1000}, 1000}, {{digest + 2, 1000}, 0}, {{digest, UINT32_MAX}, 0}}) {
    client->send_message(MessageType::kWantBundle, Writer().u64(1).bytes(mark.encode()).view());
    std::optional<tunnel::Message> answer;
    for (int round = 0; round < 100 && !(answer = client->poll_message()); ++round) {
      exchange(1);
    }
    ASSERT_EQ(answer.value().type, MessageType::kBundleRest);
    Reader in(answer->body);
    EXPECT_EQ(in.u64(), digest);
    EXPECT_EQ(in.u32(), offset);
    EXPECT_TRUE(as_text(in.rest()) == context.settings->bundle()->substr(offset));
  }
}

TEST_F(MessengerTest, AClientThatNamesItsLimitHearsTheRelaysAndEachChange) {
  const auto places = [](uint32_t count) {
    return tunnel::Message{MessageType::kPlaces, Writer().u32(count).take()};
  };
  client->send_message(MessageType::kPlaces, places(100).body);
  exchange();
  EXPECT_EQ(client->poll_message(), places(2560));
  config::Fleet fleet = small_fleet();
  fleet.limits.streams_per_tunnel = 16;
  context.settings = settings_of(fleet);
  connect();
  EXPECT_EQ(client->poll_message(), places(16));
  EXPECT_EQ(client->poll_message(), std::nullopt);
}

TEST_F(MessengerTest, ANewBundlePostponesNoTunnelsDeadline) {
  for (uint64_t other = 2; other < 5000; ++other) {
    context.sessions.add(std::make_shared<Session>(context, other, secret, now, Place::kNone));
  }
  wait(9s);
  publish(2);
  wait(1100ms);
  EXPECT_EQ(context.stats.tunnels, 1) << "surplus tunnels last 10 s";
}

}  // namespace
}  // namespace refract::relay
