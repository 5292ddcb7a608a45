#include "cover/window_updates.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "cover/draw.hpp"
#include "cover/samples.hpp"
#include "cover/staged_capture.hpp"
#include "cover/visitor.hpp"

namespace refract::cover {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr Instant kStart{1s};
constexpr Duration kOneWay = StagedCapture::kOneWay;
constexpr size_t kPushes = 7;

std::string frame(uint8_t type, uint8_t flags, uint32_t stream, std::string_view payload) {
  Writer out;
  FrameHeader{static_cast<uint32_t>(payload.size()), type, flags, stream}.write(out);
  return std::string(as_text(out.bytes(as_bytes(payload)).view()));
}

std::string update(uint32_t stream, uint32_t bytes) {
  return frame(NGHTTP2_WINDOW_UPDATE, 0, stream, as_text(Writer().u32(bytes).view()));
}

std::string head() { return frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, 1, "\x88"); }

std::string push(size_t number) {
  return frame(NGHTTP2_DATA, number == kPushes ? NGHTTP2_FLAG_END_STREAM : 0, 1,
               std::string(100, 'e'));
}

// One request, whose answer is pushed in parts 2 s apart. The client gives window back after the
// third and the sixth.
Profile feed(uint32_t window = WindowUpdates::kStreamWindow) {
  const Bytes settings = Writer().u16(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE).u32(window).take();
  StagedCapture capture;
  capture.connect("h2");
  capture.send(Side::kClient,
               NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, 0, as_text(settings)));
  capture.send(Side::kClient,
               frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM, 1,
                     "\x82\x84\x87"));
  capture.wait(kOneWay + 1ms).send(Side::kServer, head()).wait(kOneWay);
  for (size_t i = 1; i <= kPushes; ++i) {
    capture.wait(2s - kOneWay).send(Side::kServer, push(i)).wait(kOneWay);
    if (i % 3 == 0) {
      capture.wait(1200us).send(Side::kClient, update(0, 300));
      capture.wait(50us).send(Side::kClient, update(1, 300));
    }
  }
  capture.wait(1ms).close();
  return Profile::parse(capture.learn().profile);
}

size_t scripted_updates(const Profile& profile) {
  return std::ranges::count(draw(profile, {0}).steps.client, kWindowUpdateSize, &Step::size);
}

TEST(WindowUpdates, AreLearnedAsARuleOnlyFromChromium) {
  const Profile chromium = feed();
  EXPECT_EQ(scripted_updates(chromium), 0);
  EXPECT_THAT(chromium.window_updates.value().after_part.points, testing::Each(1200));
  EXPECT_THAT(chromium.window_updates.value().between.points, testing::Each(50));
  EXPECT_EQ(Profile::parse(starter_profile(chromium)).window_updates, chromium.window_updates);

  const Profile other = feed(1 << 20);
  EXPECT_FALSE(other.window_updates);
  EXPECT_GT(scripted_updates(other), 0);
}

using Sent = std::vector<std::pair<Duration, std::string>>;

// The updates of a client to which the pushes come `apart`. Their content is empty for a relay.
Sent play(Duration apart, bool refracted) {
  const Profile profile = feed();
  crypto::Random random(1);
  Visitor visitor(profile, draw(profile, {0}), random, kStart);
  Sent sent;
  for (size_t i = 0; i <= kPushes + 1; ++i) {
    const Instant now = kStart + 40ms + apart * static_cast<int>(i);
    while (const auto write = visitor.poll(now)) {
      for (const Step& step : write->steps) {
        const Bytes bytes =
            visitor.refracted() || step.size == 0 ? Bytes() : visitor.content(step).bytes;
        if (step.size == kWindowUpdateSize) {
          sent.emplace_back(write->at - kStart - 40ms, as_text(bytes));
        }
      }
    }
    if (const std::string record = i == 0 ? head() : push(i); i <= kPushes) {
      refracted ? visitor.handle_relay_record(kRecordFrame + record.size(), now)
                : visitor.handle_decoy_record(as_bytes(record), now);
    }
  }
  EXPECT_TRUE(visitor.player().done());
  return sent;
}

TEST(WindowUpdates, FollowTheFirstBytesAfterFiveSecondsOnThePathThatTheFlowHas) {
  EXPECT_THAT(play(2s, true), ElementsAre(Pair(6'001'200us, ""), Pair(6'001'250us, ""),
                                          Pair(12'001'200us, ""), Pair(12'001'250us, "")));
  EXPECT_THAT(play(1100ms, true), ElementsAre(Pair(5'501'200us, ""), Pair(5'501'250us, "")));
  EXPECT_THAT(play(500ms, true), IsEmpty());
}

TEST(WindowUpdates, GiveTheRealDecoyWhatItHasSent) {
  EXPECT_THAT(play(1100ms, false),
              ElementsAre(Pair(5'501'200us, update(0, 500)), Pair(5'501'250us, update(1, 500))));
}

TEST(WindowUpdates, ComeAtHalfAWindowAndNotForAStreamThatHasEnded) {
  const UpdateGaps gaps{{{1000}}, {{100}}, {{50}}};
  crypto::Random random(1);
  WindowUpdates updates(gaps, random);
  updates.open(1, kStart);
  updates.handle_response(1, WindowUpdates::kStreamWindow / 2, false, kStart);
  EXPECT_EQ(updates.next_timer(), kNever);
  updates.handle_response(1, 1, false, kStart);
  EXPECT_EQ(as_text(updates.take()), update(1, WindowUpdates::kStreamWindow / 2 + 1));

  updates.handle_response(1, 9, false, kStart + 6s);
  updates.handle_response(1, 0, true, kStart + 6s + 200us);
  EXPECT_EQ(updates.next_timer(), kStart + 6s + 300us);
  EXPECT_EQ(as_text(updates.take()), update(0, WindowUpdates::kStreamWindow / 2 + 10));
  EXPECT_EQ(updates.next_timer(), kNever);
}

// Requests are 3 s apart, and after each the client has sent two updates.
Visit slow_calls(const std::vector<uint16_t>& sizes) {
  Visit visit{.has_window_updates = true};
  for (const uint16_t size : sizes) {
    const auto count = static_cast<uint32_t>(visit.steps.client.size());
    visit.steps.client.push_back({.size = size, .nominal = count * 3s});
    visit.steps.server.push_back({.size = 500, .after_peer = count + 1, .nominal = count * 3s});
  }
  visit.ending = {static_cast<uint32_t>(sizes.size()), static_cast<uint32_t>(sizes.size())};
  visit.steps.client.push_back({.action = Action::kClose});
  visit.steps.server.push_back({.action = Action::kClose, .after_peer = visit.ending.client + 1});
  return visit;
}

TEST(WindowUpdates, AreNoRequestsToAnOwner) {
  Player owner(slow_calls({100, kWindowUpdateSize}), Side::kServer, kStart);
  owner.handle_clients_record(kWindowUpdateSize, kStart);
  EXPECT_EQ(owner.position(Side::kClient), 0);
  owner.handle_clients_record(100, kStart);
  owner.handle_clients_record(kWindowUpdateSize, kStart);
  EXPECT_EQ(owner.position(Side::kClient), 2);
}

RC_GTEST_PROP(WindowUpdates, AreNoRequestsToASuccessor, ()) {
  const auto sizes =
      *rc::gen::container<std::vector<uint16_t>>(40, rc::gen::inRange<uint16_t>(40, 300));
  const Visit visit = slow_calls(sizes);
  const size_t died = *rc::gen::inRange<size_t>(1, sizes.size());
  const auto bytes = [&](size_t steps, size_t pairs) {
    return visit.offset(Side::kClient, steps) + 2 * pairs * kWindowUpdateSize;
  };
  const auto time = [&](size_t steps) { return kStart + visit.steps.client[steps - 1].nominal; };
  Player successor =
      Player::resume(visit, {bytes(died, died - 1), 500 * died}, time(died) + 1s, kStart);
  for (size_t steps = died; steps < sizes.size(); ++steps) {
    RC_ASSERT(successor.position(Side::kClient) == steps);
    successor.handle_bytes(bytes(steps, steps), time(steps) + 1s);
    RC_ASSERT(successor.position(Side::kClient) == steps);
    successor.handle_bytes(bytes(steps + 1, steps), time(steps + 1));
  }
  RC_ASSERT(successor.position(Side::kClient) == sizes.size());
}

}  // namespace
}  // namespace refract::cover
