#include "cover/visitor.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "cover/draw.hpp"
#include "cover/samples.hpp"
#include "cover/servers.hpp"
#include "crypto/offer.hpp"

namespace refract::cover {
namespace {

struct Outcome {
  size_t misfits = 0;
  size_t offers = 0;
  size_t responses = 0;
  bool closed = false;
};

// The server's bytes come back in records of `cut` bytes, and only once the visitor waits for them.
Outcome fall_back(const Profile& profile, const Visit& visit, TestServer& server, size_t cut) {
  crypto::Random random(1);
  Visitor visitor(profile, visit, random, {});
  Outcome outcome;
  Instant now;
  for (Bytes reply; !outcome.closed; reply.clear()) {
    while (const auto write = visitor.poll(kNever)) {
      now = std::max(now, write->at);
      outcome.closed = write->action() == Action::kClose;
      for (const Step& step :
           write->steps.first(write->action() == Action::kRecord ? write->steps.size() : 0)) {
        Visitor::Content content = visitor.content(step);
        outcome.misfits += content.bytes.size() + kRecordFrame == step.size ? 0 : 1;
        if (content.offer_at) {
          ++outcome.offers;
          std::fill_n(&content.bytes.at(*content.offer_at), crypto::kOfferChars, '!');
        }
        append(reply, server.handle(content.bytes));
      }
    }
    if (reply.empty()) {
      break;
    }
    for (Reader in(reply); !in.empty();) {
      visitor.handle_decoy_record(in.bytes(std::min(cut, in.remaining())), now);
    }
  }
  outcome.responses = visitor.responses();
  return outcome;
}

void check_fallback(const Profile& profile, TestServer& server, uint64_t bits) {
  const Visit visit = draw(profile, {bits});
  const size_t requests = std::ranges::count(visit.parts, Part::Kind::kHead, &Part::kind);
  const Outcome outcome = fall_back(profile, visit, server, *rc::gen::inRange<size_t>(5, 20'000));
  RC_ASSERT(server.errors == 0U);
  RC_ASSERT(server.requests == requests);
  RC_ASSERT(outcome.responses == requests);
  RC_ASSERT(outcome.misfits == 0U);
  RC_ASSERT(outcome.offers == 1U);
  RC_ASSERT(outcome.closed);
  RC_ASSERT(server.cookies.at(0).starts_with("s=" + std::string(crypto::kOfferChars, '!')));
}

TEST(Visitor, IsJudgedByAServerThatForgivesNothing) {
  const auto errors = [](std::string_view request) {
    Http1Server server;
    server.handle(as_bytes(request));
    return server.errors;
  };
  EXPECT_EQ(errors("GET / HTTP/1.1\r\nA: b\r\n\r\n"), 0);
  for (const char* bent : {"GET  / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nA: b\n\r\n\r\n",
                           "\r\nGET / HTTP/1.1\r\n\r\n", "xGET / HTTP/1.1\r\n\r\n"}) {
    EXPECT_EQ(errors(bent), 1) << bent;
  }
}

RC_GTEST_PROP(Visitor, MakesAValidHttp1VisitOfTheRightSizes, (uint64_t bits, bool uploads)) {
  static const Profile gets = sample_profile();
  static const Profile posts = sample_profile({.upload = 100'000});
  Http1Server server;
  check_fallback(uploads ? posts : gets, server, bits);
}

// The uploads outgrow the first window.
RC_GTEST_PROP(Visitor, MakesAValidHttp2VisitOfTheRightSizes, (uint64_t bits, bool uploads)) {
  static const Profile gets = sample_profile({.protocol = Protocol::kHttp2, .calls = 9});
  static const Profile posts = sample_profile({.protocol = Protocol::kHttp2, .upload = 200'000});
  Http2Server server;
  check_fallback(uploads ? posts : gets, server, bits);
}

// HPACK's lengths and HTTP/2's frames have sizes that cannot be hit without a trick.
TEST(Visitor, FillsRecordsOfEverySize) {
  for (const Protocol protocol : {Protocol::kHttp1, Protocol::kHttp2}) {
    const Profile profile = sample_profile({.protocol = protocol, .upload = 16'000, .calls = 1});
    for (uint16_t size = 1; size < 400; ++size) {
      Visit visit = draw(profile, {0});
      const Part head = *std::ranges::find(visit.parts, Part::Kind::kHead, &Part::kind);
      visit.steps.client[head.step].size = kRecordFrame + 300 + size;
      // A second record for the body, however short.
      Part& body = *std::ranges::find(visit.parts, Part::Kind::kBody, &Part::kind);
      body.last = false;
      const uint32_t tail = body.step + 1;
      std::ranges::for_each(visit.parts,
                            [&](Part& part) { part.step += part.step >= tail ? 1 : 0; });
      visit.parts.insert(std::ranges::lower_bound(visit.parts, tail, {}, &Part::step),
                         {.kind = Part::Kind::kBody, .last = true, .size = size, .step = tail});
      visit.steps.client.insert(visit.steps.client.begin() + tail,
                                {.size = static_cast<uint16_t>(kRecordFrame + size)});
      ++visit.ending.client;
      Http1Server http1;
      Http2Server http2;
      TestServer& server = protocol == Protocol::kHttp1 ? static_cast<TestServer&>(http1) : http2;
      ASSERT_EQ(fall_back(profile, visit, server, 1000).misfits, 0) << size;
      ASSERT_EQ(server.errors, 0) << size;
      ASSERT_EQ(server.requests, 1) << size;
    }
  }
}

class VisitorTest : public testing::Test {
 protected:
  void send_all() {
    while (const auto write = visitor.poll(kNever)) {
      if (!visitor.refracted() && write->action() == Action::kRecord) {
        visitor.content(write->steps.front());
      }
    }
  }

  Profile profile = sample_profile({.calls = 1});
  Visit visit = draw(profile, {0});
  crypto::Random random{1};
  Visitor visitor{profile, visit, random, {}};
};

TEST_F(VisitorTest, CountsTheDecoysTicketsAsTheScriptsOwn) {
  send_all();
  visitor.handle_decoy_record({}, {});
  for (size_t step = 1; step < visit.ending.server; ++step) {
    ASSERT_EQ(visitor.next_timer(), kNever);
    visitor.handle_relay_record(visit.steps.server[step].size, {});
  }
  EXPECT_TRUE(visitor.refracted());
  EXPECT_FALSE(visitor.fell_back());
  EXPECT_EQ(visitor.poll(kNever)->action(), Action::kCloseNotify);
}

std::string server_frame(uint8_t type, uint8_t flags, uint32_t stream, std::string_view payload) {
  Writer out;
  FrameHeader{static_cast<uint32_t>(payload.size()), type, flags, stream}.write(out);
  return std::string(as_text(out.bytes(as_bytes(payload)).view()));
}

TEST(Visitor, NamesTheSystemThatItRunsOnInAHeadOfTheSameLength) {
  Profile profile = sample_profile({});
  for (std::string& text : profile.texts) {
    if (text.starts_with("accept: ")) {
      text = "user-agent: A (X11; Linux x86_64) B\nsec-ch-ua-platform: \"Linux\"\n";
    }
  }
  const auto head_on = [&](System system) {
    crypto::Random random(1);
    Visitor visitor(profile, draw(profile, {0}), random, {}, system);
    return std::string(as_text(visitor.content(visitor.poll(kNever)->steps.front()).bytes));
  };
  const std::string usual = head_on(System::kLinux);
  const std::string windows = head_on(System::kWindows);
  EXPECT_NE(usual.find("A (X11; Linux x86_64) B\r\nsec-ch-ua-platform: \"Linux\"\r\n"),
            std::string::npos)
      << usual;
  EXPECT_NE(
      windows.find("A (Windows NT 10.0; Win64; x64) B\r\nsec-ch-ua-platform: \"Windows\"\r\n"),
      std::string::npos)
      << windows;
  EXPECT_EQ(windows.size(), usual.size());
}

TEST(Visitor, GoesOnAtSettingsAndAtAWholeBodyAsRealClientsDo) {
  const Profile profile = sample_profile({.protocol = Protocol::kHttp2, .calls = 1, .tickets = 0});
  Visit visit = draw(profile, {0});
  // As if the recorded server had sent its SETTINGS and the head in one record.
  visit.steps.server[0].milestones = 2;
  visit.steps.server[1].milestones = 0;
  crypto::Random random(1);
  Visitor visitor(profile, visit, random, {});
  const auto writes_after = [&](const std::string& record) {
    visitor.handle_decoy_record(as_bytes(record), {});
    size_t count = 0;
    for (; const auto write = visitor.poll(kNever); ++count) {
      if (write->action() == Action::kRecord) {
        visitor.content(write->steps.front());
      }
    }
    return count;
  };
  writes_after("");
  EXPECT_EQ(writes_after(server_frame(NGHTTP2_SETTINGS, 0, 0, "")), 1);
  // Status 200 and a Content-Length of 2.
  EXPECT_EQ(writes_after(server_frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, 1,
                                      "\x88\x5c\x01"
                                      "2")),
            0);
  EXPECT_EQ(writes_after(server_frame(NGHTTP2_DATA, 0, 1, "a")), 0);
  writes_after(server_frame(NGHTTP2_DATA, 0, 1, "b"));
  EXPECT_TRUE(visitor.player().done());
}

// The script has the server's SETTINGS and their 9 bytes of acknowledgement in one record.
TEST(Visitor, AcknowledgesSettingsThatARelaySendsInARecordOfTheirOwn) {
  const Profile profile = sample_profile({.protocol = Protocol::kHttp2, .calls = 1, .tickets = 0});
  const Visit visit = draw(profile, {0});
  crypto::Random random(1);
  Visitor visitor(profile, visit, random, {});
  while (visitor.poll(kNever)) {
  }
  visitor.handle_relay_record(visit.steps.server[0].size - kFrameHeaderSize, {});
  const auto acknowledgement = visitor.poll(kNever);
  ASSERT_TRUE(acknowledgement);
  EXPECT_EQ(acknowledgement->size(), kRecordFrame + kFrameHeaderSize);

  // Those 9 bytes are still owed, so the visit ends only with the last byte of the answer.
  for (size_t step = 1; step < visit.ending.server; ++step) {
    visitor.handle_relay_record(visit.steps.server[step].size, {});
  }
  EXPECT_EQ(visitor.next_timer(), kNever);
  visitor.handle_relay_record(kRecordFrame + kFrameHeaderSize, {});
  EXPECT_EQ(visitor.poll(kNever)->action(), Action::kCloseNotify);
}

TEST_F(VisitorTest, WaitsForTheWholeOfARealAnswer) {
  send_all();
  visitor.handle_decoy_record(as_bytes("HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\na"), {});
  EXPECT_TRUE(visitor.fell_back());
  EXPECT_EQ(visitor.next_timer(), kNever);
  visitor.handle_decoy_record(as_bytes("b"), {});
  EXPECT_EQ(visitor.poll(kNever)->action(), Action::kCloseNotify);
}

TEST_F(VisitorTest, LeavesAServerThatSpeaksNoHttp) {
  send_all();
  visitor.handle_decoy_record(as_bytes("SSH-2.0\r\n"), {});
  EXPECT_EQ(visitor.poll(kNever)->action(), Action::kCloseNotify);
}

}  // namespace
}  // namespace refract::cover
