#include "cover/learn/plain_socket.hpp"

#include <gmock/gmock.h>

#include "cover/staged_sockets.hpp"

namespace refract::cover {
namespace {

using namespace testing;

constexpr Duration kRoundTrip = 2 * StagedCapture::kOneWay;

// What the real site does with a socket that sends it no message.
struct RealSite {
  std::string answer = kSwitched;
  Duration interval = 1s;
  size_t push = 300;
  Duration closes_after = 1h;
};

PlainSocket::Finding play(const Profile& profile, const RealSite& site, uint64_t seed) {
  crypto::Random random(seed);
  PlainSocket socket(profile, kRoundTrip, random, {});
  Instant speaks = kNever;
  bool is_open = false;
  for (Instant now; !socket.done();) {
    now = std::max(now, std::min(socket.next_timer(), speaks));
    if (now >= speaks && now - Instant() >= site.closes_after) {
      socket.handle_close(now);
    } else if (now >= speaks) {
      const std::string push = socket_frame(Side::kServer, 2, site.push);
      socket.handle_record(as_bytes(std::exchange(is_open, true) ? push : site.answer), now);
      speaks = now + site.interval;
    }
    if (!socket.poll(now).empty() && speaks == kNever) {
      speaks = now + kRoundTrip;
    }
  }
  return socket.finding();
}

std::optional<std::string> objection(const Profile& profile, const RealSite& site) {
  std::vector<PlainSocket::Finding> findings;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    findings.push_back(play(profile, site, seed));
  }
  return objection_to(findings);
}

const Profile& ticker() {
  static const Profile profile = Profile::parse(staged_socket_site({.pages = 8, .sockets = 8}));
  return profile;
}

TEST(PlainSocket, ASiteThatPushesToAnyonePasses) {
  EXPECT_EQ(objection(ticker(), {}), std::nullopt);
  EXPECT_EQ(objection(ticker(), {.interval = 900ms, .push = 280}), std::nullopt);
}

TEST(PlainSocket, ASiteThatPushesLessOrMoreToItDoesNot) {
  for (const RealSite& site : {RealSite{.interval = 1h}, RealSite{.interval = 2s},
                               RealSite{.push = 100}, RealSite{.push = 900}}) {
    EXPECT_THAT(objection(ticker(), site), Optional(HasSubstr("where its visitors get")));
  }
}

TEST(PlainSocket, NorDoesOneThatRefusesItOrHangsUp) {
  EXPECT_THAT(objection(ticker(), {.answer = "HTTP/1.1 403 No\r\nContent-Length: 0\r\n\r\n"}),
              Optional(HasSubstr("refused")));
  EXPECT_THAT(objection(ticker(), {.closes_after = 10s}), Optional(HasSubstr("closed one after")));
}

TEST(PlainSocket, NorDoesOneThatAnswersALoginThoughItPushesToAnyone) {
  StagedCapture capture;
  stage_upgrade(capture);
  capture.send(Side::kClient, socket_frame(Side::kClient, 1, 40));
  capture.wait(StagedCapture::kOneWay + 1ms).send(Side::kServer, socket_frame(Side::kServer, 1, 9));
  for (int push = 0; push < 60; ++push) {
    capture.wait(1s).send(Side::kServer, socket_frame(Side::kServer, 2, 300));
  }
  capture.wait(100ms).close();
  const PlainSocket::Finding first = play(Profile::parse(capture.learn().profile), {}, 1);
  EXPECT_THAT(first.fault, HasSubstr("answers its visitors' messages"));
  EXPECT_EQ(first.heard.records, 0) << "the trial ends at once";
}

TEST(PlainSocket, AProfileIsListedOnlyWithTriedSocketsOrWithNone) {
  Profile profile = ticker();
  profile.vetting = {"", true};
  profile = Profile::parse(profile.store());
  EXPECT_THAT(profile.lack("file"), Optional(HasSubstr("WebSockets of file were never tried")));

  Profile tried = profile;
  tried.vetting.tried_sockets = true;
  EXPECT_EQ(Profile::parse(tried.store()).lack("file"), std::nullopt);

  drop_sockets(profile);
  EXPECT_EQ(profile.lack("file"), std::nullopt);
  EXPECT_THAT(profile.recordings, AllOf(SizeIs(8), Each(Field(&Recording::socket, false))));
}

}  // namespace
}  // namespace refract::cover
