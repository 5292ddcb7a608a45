#include "cover/learn/learner.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "cover/draw.hpp"
#include "cover/http2.hpp"
#include "cover/learn/redaction.hpp"
#include "cover/reception.hpp"
#include "cover/request_writer.hpp"
#include "cover/staged_capture.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

constexpr Side kClient = Side::kClient;
constexpr Side kServer = Side::kServer;
constexpr Duration kOneWay = StagedCapture::kOneWay;

std::string get(std::string_view target) {
  return fmt::format(
      "GET {} HTTP/1.1\r\nHost: decoy.example\r\nAccept: */*\r\nAuthorization: Bearer hunter2\r\n"
      "Cookie: id=hunter2{}\r\n\r\n",
      target, std::string(300, 'c'));
}

std::string answer(size_t size, std::string_view fields = "ETag: 1\r\n") {
  return fmt::format("HTTP/1.1 200 OK\r\n{}Content-Length: {}\r\n\r\n{}", fields, size,
                     std::string(size, 'b'));
}

// Ends as the answer arrives.
void exchange(StagedCapture& capture, std::string_view target, const std::string& response) {
  capture.send(kClient, get(target)).wait(kOneWay + 300us).send(kServer, response).wait(kOneWay);
}

StagedCapture two_downloads() {
  StagedCapture capture;
  capture.connect();
  exchange(capture.wait(100us), "/a?token=hunter2hunter2&page=3", answer(5000));
  exchange(capture.wait(700ms), "/b", answer(900));
  capture.wait(200us).close();
  return capture;
}

template <typename Member>
auto column(const Visit& visit, Side side, Member member) {
  std::vector<std::remove_cvref_t<decltype(Step().*member)>> values;
  std::ranges::transform(visit.steps[side], std::back_inserter(values), member);
  return values;
}

TEST(Learner, FindsEachStepsCauseFromEitherEnd) {
  for (const Side end : kSides) {
    const Profile profile = Profile::parse(two_downloads().learn({end}).profile);
    const Visit visit = draw(profile, {0});
    EXPECT_THAT(column(visit, kClient, &Step::gap), ElementsAre(100us, 700ms, 200us));
    EXPECT_THAT(column(visit, kClient, &Step::after_peer), ElementsAre(0, 1, 2));
    EXPECT_THAT(column(visit, kServer, &Step::gap), ElementsAre(300us, 300us, 0us));
    EXPECT_THAT(column(visit, kServer, &Step::after_peer), ElementsAre(1, 2, 3));
    EXPECT_EQ(visit.steps.client[1].size, kRecordFrame + get("/b").size());
    EXPECT_EQ(visit.steps.server[0].size, kRecordFrame + answer(5000).size());
    crypto::Random random(1);
    EXPECT_EQ(gap_before(profile, Flight::kHello, any_rank(random)), 1ms);
    EXPECT_EQ(gap_before(profile, Flight::kFinished, any_rank(random)), 2ms);
  }
}

// The head of the first request that a visit makes to the real decoy.
std::string first_request(const Profile& profile) {
  crypto::Random random(1);
  const Visit visit = draw(profile, {0});
  const Visitor::Content content = RequestWriter::make(profile, visit, random)->write(0);
  EXPECT_EQ(content.bytes.size() + kRecordFrame, visit.steps.client[0].size);
  return std::string(as_text(content.bytes));
}

TEST(Learner, AVisitorWithNoRoomForAnOfferKeepsItsFieldsInTheirOrderAndDrawsAWarning) {
  const std::string agent = "User-Agent: " + std::string(110, 'u') + "\r\n";
  const std::string fields = "Connection: keep-alive\r\nAccept: " + std::string(70, 'a') + "\r\n" +
                             agent + "Accept-Encoding: gzip\r\n";
  StagedCapture capture;
  capture.connect();
  capture.send(kClient, "GET / HTTP/1.1\r\nHost: decoy.example\r\n" + fields + "\r\n");
  capture.wait(kOneWay).send(kServer, answer(10)).wait(kOneWay).close();
  const Learner::Result learned = capture.learn();
  EXPECT_THAT(learned.warnings, testing::Contains(HasSubstr("too short for an offer")));
  Profile profile = Profile::parse(learned.profile);
  EXPECT_THAT(first_request(profile), HasSubstr(fields + "Cookie: "));

  // As an earlier release learned it.
  profile.recordings[0].scenes.client[0].parts[0].cookie = false;
  profile.recordings[0].scenes.client[0].parts[0].size += 100;
  profile.recordings[0].scenes.client[0].beats[0].size += 100;
  EXPECT_THAT(first_request(profile), HasSubstr(agent));
}

TEST(Learner, ABrowserWithoutACookieKeepsItsSizesAndLosesOnlyMinorFields) {
  const std::string needed = "User-Agent: " + std::string(110, 'u') +
                             "\r\nAccept: " + std::string(140, 'a') +
                             "\r\nAccept-Encoding: gzip\r\n";
  const std::string request =
      "GET / HTTP/1.1\r\nHost: decoy.example\r\n" + needed +
      "Upgrade-Insecure-Requests: 1\r\nSec-Fetch-Site: none\r\nSec-Fetch-Mode: navigate\r\n"
      "Sec-Fetch-User: ?1\r\nSec-Fetch-Dest: document\r\n\r\n";
  StagedCapture capture;
  capture.connect();
  for (int count = 0; count < 2; ++count) {
    capture.send(kClient, request).wait(kOneWay).send(kServer, answer(10)).wait(kOneWay);
  }
  capture.close();
  const Learner::Result learned = capture.learn();
  EXPECT_THAT(learned.warnings, Not(testing::Contains(HasSubstr("offer"))));
  const Profile profile = Profile::parse(learned.profile);
  const size_t size = kRecordFrame + request.size();
  EXPECT_THAT(column(draw(profile, {0}), kClient, &Step::size), ElementsAre(size, size, 0));
  EXPECT_THAT(first_request(profile), HasSubstr(needed + "Cookie: s="));
}

TEST(Learner, LeavesOutAVisitWhoseOfferWouldComeTooLate) {
  StagedCapture capture = two_downloads();
  capture.connect();
  exchange(capture.wait(30s), "/late", answer(900));
  capture.close();
  const Learner::Result learned = capture.learn();
  EXPECT_EQ(learned.visits, 1);
  EXPECT_THAT(learned.skipped, ElementsAre(testing::Pair(HasSubstr("asked for nothing"), 1)));
}

TEST(Learner, TicketsWaitForTheRequestOnlyIfABareAckOfItWentFirst) {
  for (const bool late : {false, true}) {
    StagedCapture capture;
    capture.connect();
    capture.wait(500us).send(kClient, get("/")).wait(kOneWay + 100us);
    if (late) {
      capture.acknowledge(kServer);
    }
    capture.send(kServer, std::string(100, 't'), tls::ContentType::kHandshake);
    capture.wait(1ms).send(kServer, answer(10)).wait(kOneWay).close();
    const Step ticket = draw(Profile::parse(capture.learn().profile), {0}).steps.server[0];
    EXPECT_EQ(ticket.after_peer, late ? 1 : 0);
    EXPECT_EQ(ticket.gap, late ? 100us : 600us);
    EXPECT_EQ(ticket.unread, !late);
  }
}

std::string frame(uint8_t type, uint8_t flags, std::string_view payload, uint32_t stream = 1) {
  Writer out;
  FrameHeader{static_cast<uint32_t>(payload.size()), type, flags, stream}.write(out);
  return std::string(as_text(out.bytes(as_bytes(payload)).view()));
}

// How many of the client's records each drawn WINDOW_UPDATE waits for, if in so many visits of 20
// the server sent it before the body had come.
std::set<uint32_t> causes_of_grants(size_t early) {
  StagedCapture capture;
  for (size_t i = 0; i < 20; ++i) {
    capture.connect("h2");
    capture.send(kClient, NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, "", 0)).wait(10ms);
    capture.send(kClient, frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, "\x83\x84\x87"));
    capture.wait(1ms).send(kClient, frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, "body"));
    capture.wait(kOneWay + (i < early ? -500us : 100us));
    capture.send(kServer, frame(NGHTTP2_WINDOW_UPDATE, 0, "size")).wait(2ms);
    const uint8_t whole = NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM;
    capture.send(kServer, frame(NGHTTP2_HEADERS, whole, "\x88")).wait(kOneWay).close();
  }
  const Profile profile = Profile::parse(capture.learn().profile);
  std::set<uint32_t> causes;
  for (uint64_t i = 0; i < 100; ++i) {
    causes.insert(draw(profile, {i << 9}).steps.server[0].after_peer);
  }
  return causes;
}

TEST(Learner, AGrantThatOtherVisitsShowToAnswerTheHeadDoesNotWaitForTheBody) {
  EXPECT_THAT(causes_of_grants(0), ElementsAre(3));
  EXPECT_THAT(causes_of_grants(5), ElementsAre(2));
}

constexpr uint8_t kWhole = NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM;

StagedCapture http2_capture() {
  StagedCapture capture;
  capture.connect("h2");
  capture.send(kClient, NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, "", 0));
  return capture;
}

TEST(Learner, CreditForABodyStaysWithItsCallThoughTheNextHasBegun) {
  StagedCapture capture = http2_capture();
  capture.send(kClient, frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, "\x83\x84\x87"));
  capture.send(kClient, frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, "body"));
  capture.wait(5ms).send(kClient, frame(NGHTTP2_HEADERS, kWhole, "\x82\x84\x87", 3));
  capture.wait(kOneWay + 100us);
  capture.send(kServer, frame(NGHTTP2_WINDOW_UPDATE, 0, std::string("\0\0\0\4", 4), 0));
  for (const uint32_t stream : {1, 3}) {
    capture.wait(10ms).send(kServer, frame(NGHTTP2_HEADERS, kWhole, "\x88", stream));
  }
  capture.wait(kOneWay).close();
  EXPECT_EQ(draw(Profile::parse(capture.learn().profile), {0}).steps.server[0].after_peer, 3);
}

TEST(Learner, KeepsHowTheServerMetTheFlight) {
  StagedCapture capture = http2_capture();
  capture.wait(300us).send(kClient, frame(NGHTTP2_HEADERS, kWhole, "\x82\x84\x87"));
  capture.wait(kOneWay - 100us).send(kServer, frame(NGHTTP2_SETTINGS, 0, "limits", 0)).wait(150us);
  capture.send(kServer, frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, "", 0) +
                            frame(NGHTTP2_HEADERS, kWhole, "\x88"));
  capture.wait(kOneWay).close();
  const Reception expected{
      .arrivals = {0, 300},
      .cuts = {{.content = 15, .gap = 200, .busy_gap = 200, .unread = true},
               {.content = 9, .after_peer = 2, .gap = 50, .busy_gap = 150, .unread = true}},
      .spills = true};
  EXPECT_THAT(Profile::parse(capture.learn().profile).receptions, ElementsAre(expected));
  // From the client's end those times would be mostly the network's.
  EXPECT_THAT(Profile::parse(capture.learn({kClient}).profile).receptions, ElementsAre());
}

// Of five visits, `spills` have the head behind the SETTINGS, and the others with the body.
Profile learn_spills(int spills) {
  StagedCapture capture;
  const std::string settings =
      frame(NGHTTP2_SETTINGS, 0, "limits", 0) + frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, "", 0);
  const std::string head = frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, "\x88\x6b\x01x");
  const std::string body = frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, std::string(91, 'b'));
  for (int i = 0; i < 5; ++i) {
    capture.connect("h2");
    capture.send(kClient, NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, "", 0));
    capture.wait(i < spills ? 0us : 900us);
    capture.send(kClient, frame(NGHTTP2_HEADERS, kWhole, "\x82\x84\x87"));
    capture.wait(i < spills ? kOneWay + 100us : kOneWay - 500us);
    capture.send(kServer, i < spills ? settings + head : settings).wait(700us);
    capture.send(kServer, i < spills ? body : head + body).wait(kOneWay).close();
  }
  return Profile::parse(capture.learn().profile);
}

TEST(Learner, LeavesItToTheRaceWhetherAHeadGoesWithTheSettings) {
  const Profile profile = learn_spills(2);
  const auto sizes = [&](Seed seed) { return column(draw(profile, seed), kServer, &Step::size); };
  for (uint64_t i = 0; i < 50; ++i) {
    const Seed seed{i << 9};
    EXPECT_THAT(sizes(seed), ElementsAre(kRecordFrame + 24, kRecordFrame + 113, 0));
    EXPECT_THAT(sizes(choose_reception(profile, seed, {0us, 900us}, 0)), sizes(seed));
    EXPECT_THAT(sizes(choose_reception(profile, seed, {0us, 0us}, 0)),
                ElementsAre(kRecordFrame + 37, kRecordFrame + 100, 0));
  }
  // A server that was never seen to put a head with its body is not made to.
  EXPECT_EQ(draw(learn_spills(5), {0}).steps.server[0].size, kRecordFrame + 37);
}

TEST(Learner, ARequestThatWasHeldUpStaysWithItsPage) {
  StagedCapture capture;
  for (int i = 0; i < 4; ++i) {
    capture.connect();
    exchange(capture, "/first", answer(100));
    exchange(capture.wait(i == 0 ? 20ms : 0ms), "/object", answer(100));
    exchange(capture.wait(3s), "/second", answer(100));
    capture.close();
  }
  const Profile profile = Profile::parse(capture.learn().profile);
  for (const Recording& recording : profile.recordings) {
    EXPECT_EQ(recording.length(kClient), 2);
  }
}

// Two pages of a document and six objects, 3 s apart. In four visits of five, the machine of `slow`
// stands still wherever it can.
Learner::Result learn_pages(Side slow, Duration stall) {
  StagedCapture capture;
  for (int visit = 0; visit < 20; ++visit) {
    PerSide<Duration> held;
    held[slow] = visit % 5 == 0 ? 0ms : stall;
    capture.connect("h2", StagedCapture::kHost, held.client);
    capture.send(kClient, NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, "", 0));
    const std::string ack = frame(NGHTTP2_SETTINGS, NGHTTP2_FLAG_ACK, "", 0);
    uint32_t stream = 1;
    const auto ask = [&](uint32_t count, const std::string& target) {
      const std::string head = "\x82\x87\x04" + std::string(1, target.size()) + target;
      for (uint32_t i = 0; i < count; ++i) {
        capture.wait(50us).send(kClient, frame(NGHTTP2_HEADERS, kWhole, head, stream + 2 * i));
      }
      capture.wait(kOneWay + held.server + 100us);
    };
    const auto answer = [&](uint32_t count) {
      for (; count > 0; --count, stream += 2) {
        capture.wait(50us).send(kServer, frame(NGHTTP2_HEADERS, kWhole, "\x88", stream));
      }
      capture.wait(kOneWay + held.client);
    };
    for (const bool first : {true, false}) {
      capture.wait(first ? 0s : 3s);
      ask(1, "/page.html");
      if (first) {
        capture.send(kServer, frame(NGHTTP2_SETTINGS, 0, "", 0));
      }
      answer(1);
      if (first) {
        capture.send(kClient, ack);
      }
      ask(6, "/figure.png");
      answer(6);
    }
    capture.close();
  }
  return capture.learn();
}

TEST(Learner, TakesOutTheStallsOfABusyMachine) {
  for (const Side slow : kSides) {
    const Learner::Result learned = learn_pages(slow, 900ms);
    EXPECT_TRUE(learned.stalled[slow] && !learned.stalled[other(slow)]);
    const Profile profile = Profile::parse(learned.profile);
    crypto::Random random(1);
    for (uint64_t i = 0; i < 50; ++i) {
      EXPECT_EQ(gap_before(profile, Flight::kFinished, any_rank(random)), 2ms);
      const Visit visit = draw(profile, {i << 9});
      const auto is_long = [](const Step& step) { return step.gap >= kLongGap; };
      EXPECT_EQ(std::ranges::count_if(visit.steps.client, is_long), 1) << "between the pages";
      EXPECT_EQ(std::ranges::count_if(visit.steps.server, is_long), 0);
      if (slow == kClient) {
        EXPECT_EQ(visit.steps.client[2].after_peer, 1) << "SETTINGS draw their acknowledgement";
        EXPECT_EQ(visit.steps.client[3].after_peer, 2) << "objects wait for their document";
      }
    }
  }
  EXPECT_EQ(learn_pages(kClient, 5ms).stalled, PerSide<bool>());
}

TEST(Learner, ASynAckThatComesAgainIsNoSignOfAStall) {
  StagedCapture capture;
  for (int visit = 0; visit < 20; ++visit) {
    capture.connect();
    if (visit == 0) {
      capture.wait(1s).repeat_syn_ack();
    }
    exchange(capture, "/", answer(10));
    capture.close();
  }
  const Learner::Result learned = capture.learn();
  EXPECT_EQ(learned.stalled, PerSide<bool>());
  EXPECT_THAT(Profile::parse(learned.profile).flight_gaps[0].points,
              testing::AllOf(testing::SizeIs(20), testing::Each(1000)));
}

// The hellos are prompt, so this is no stalled machine.
TEST(Learner, KeepsObjectsWithTheirDocumentThoughTheBrowserTookAWhile) {
  StagedCapture capture;
  capture.connect();
  const std::string answer = "HTTP/1.1 204 No Content\r\n\r\n";
  for (const Duration rendering : {300ms, 1ms, 2000ms}) {
    exchange(capture, "/page.html", answer);
    capture.wait(rendering);
    for (const auto* together : {"/a.png", "/b.png"}) {
      const std::string request = std::string("GET ") + together + " HTTP/1.1\r\n\r\n";
      for (int i = 0; i < 4; ++i) {
        capture.wait(50us).send(kClient, request);
      }
      capture.wait(kOneWay);
      for (int i = 0; i < 4; ++i) {
        capture.wait(50us).send(kServer, answer);
      }
      capture.wait(kOneWay);
    }
    capture.wait(3s);
  }
  capture.close();
  EXPECT_EQ(Profile::parse(capture.learn().profile).recordings[0].scenes.client.size(), 4);
}

TEST(Learner, AHoldUpWithinAPageIsNotPlayedAsAPauseBetweenPages) {
  StagedCapture capture;
  for (int i = 0; i < 4; ++i) {
    capture.connect("h2");
    capture.send(kClient, NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, "", 0));
    for (uint32_t stream = 1; stream < 40; stream += 4) {
      capture.send(kClient, frame(NGHTTP2_HEADERS, kWhole, "\x82\x84\x87", stream)).wait(10ms);
      capture.send(kClient, frame(NGHTTP2_HEADERS, kWhole, "\x82\x84\x87", stream + 2));
      capture.wait(kOneWay + 100us).send(kServer, frame(NGHTTP2_HEADERS, kWhole, "\x88", stream));
      capture.send(kServer, frame(NGHTTP2_HEADERS, kWhole, "\x88", stream + 2)).wait(3s);
    }
    capture.close();
  }
  const Visit visit = draw(Profile::parse(capture.learn().profile), {0});
  EXPECT_EQ(std::ranges::count(visit.steps.client, 10ms, &Step::gap), 10);
}

TEST(Learner, ASlowVisitIsSlowThroughout) {
  StagedCapture capture;
  for (int i = 0; i < 100; ++i) {
    const Duration gap = (i % 2 == 0 ? 100us : 2000us) + 1us * i;
    capture.connect();
    capture.send(kClient, get("/")).wait(kOneWay + gap).send(kServer, answer(10).substr(0, 50));
    capture.wait(gap).send(kServer, answer(10).substr(50)).wait(kOneWay).close();
  }
  const Profile profile = Profile::parse(capture.learn().profile);
  size_t mixed = 0;
  for (uint64_t i = 0; i < 200; ++i) {
    const auto gaps = column(draw(profile, {i << 9}), kServer, &Step::gap);
    mixed += (gaps[0] > 1ms) == (gaps[1] > 1ms) ? 0 : 1;
  }
  EXPECT_LT(mixed, 10);
}

TEST(Learner, AServersCloseCountsFromTheAlertThoughTheFinHadCome) {
  StagedCapture capture;
  capture.connect();
  exchange(capture, "/", answer(10));
  capture.send(kClient, std::string("\1\0", 2), tls::ContentType::kAlert).wait(150us).close();
  EXPECT_EQ(draw(Profile::parse(capture.learn().profile), {0}).steps.server.back().gap, 150us);
}

TEST(Learner, AnAnswerIsNeverWrittenBeforeTheServerHasRead) {
  EXPECT_FALSE(draw(Profile::parse(two_downloads().learn().profile), {0}).steps.server[0].unread);
}

TEST(Learner, AnIndexedDateIsSpelledOutOnceASecondWhicheverCallsAreDrawn) {
  const std::string spelled = "\x88\x61\x1d" + std::string(29, 'd');
  StagedCapture capture = http2_capture();
  for (uint32_t call = 0; call < 40; ++call) {
    capture.send(kClient, frame(NGHTTP2_HEADERS, kWhole, "\x82\x84\x87", 2 * call + 1))
        .wait(kOneWay);
    capture.send(kServer, frame(NGHTTP2_HEADERS, kWhole, call % 4 == 0 ? spelled : "\x88\xbe",
                                2 * call + 1));
    capture.wait(250ms - kOneWay);
  }
  capture.close();
  const Profile profile = Profile::parse(capture.learn().profile);
  for (uint64_t i = 0; i < 50; ++i) {
    const Visit visit = draw(profile, Seed{i << 9}.with_round_trip(2 * kOneWay));
    std::vector<size_t> places;
    for (size_t call = 0; call < 40; ++call) {
      if (visit.steps.server[call].size == kRecordFrame + kFrameHeaderSize + spelled.size()) {
        places.push_back(call);
      }
    }
    ASSERT_GE(places.size(), 10);
    EXPECT_EQ(places[0], 0);
    for (size_t next = 2; next < places.size(); ++next) {
      EXPECT_EQ(places[next] - places[next - 1], 4);
    }
  }
}

TEST(Learner, LeavesOutAVisitThatWasResetBeforeTheServerCouldClose) {
  StagedCapture capture = two_downloads();
  capture.connect();
  exchange(capture, "/", answer(10));
  capture.cross_close();
  EXPECT_THAT(capture.learn({kClient}).skipped,
              ElementsAre(testing::Pair("were reset before the server could close", 1)));
}

TEST(Learner, CountsAVisitInTwoCapturesOnce) { EXPECT_EQ(two_downloads().learn().visits, 1); }

TEST(Learner, KeepsNoSecret) {
  const Profile profile = Profile::parse(two_downloads().learn().profile);
  EXPECT_THAT(profile.texts, testing::Each(Not(HasSubstr("hunter2"))));
  EXPECT_THAT(profile.texts, testing::Contains("GET /a?token=00000000000000&page=3"));
  EXPECT_THAT(profile.texts, testing::Contains("Accept: */*\n"));
}

RC_GTEST_PROP(Redaction, KeepsATargetsLength, (const std::string& target)) {
  RC_ASSERT(request_line({.method = "GET", .target = target}).size() == 4 + target.size());
}

TEST(Learner, RedrawsOnlySizesThatVary) {
  StagedCapture capture;
  for (size_t i = 0; i < 60; ++i) {
    capture.connect();
    exchange(capture, "/file", answer(2000 + 100 * (i % 2)));
    exchange(capture.wait(1s), "/constant", answer(3000, ""));
    exchange(capture.wait(1s), "/api", answer(4000 + 40 * i, ""));
    capture.close();
  }
  const Profile profile = Profile::parse(capture.learn().profile);
  std::array<std::set<uint16_t>, 3> sizes;
  for (uint64_t i = 0; i < 500; ++i) {
    const Visit visit = draw(profile, {i << 9});
    for (size_t call = 0; call < sizes.size(); ++call) {
      sizes[call].insert(visit.steps.server[call].size);
    }
  }
  EXPECT_EQ(sizes[0].size(), 2);
  EXPECT_EQ(sizes[1].size(), 1);
  EXPECT_GT(sizes[2].size(), 300);
  EXPECT_GE(*sizes[2].begin(), kRecordFrame + answer(4000, "").size());
}

// Each visit is one page, and then three objects in a row.
std::set<std::vector<uint16_t>> drawn_pages(bool site_is_fixed) {
  StagedCapture capture;
  for (size_t i = 0; i < 40; ++i) {
    capture.connect();
    exchange(capture, "/", answer(100));
    for (const size_t object :
         {size_t{0}, site_is_fixed ? 1 : 1 + i, site_is_fixed ? 2 : 100 + i}) {
      exchange(capture, fmt::format("/{}", object), answer(1000 + object));
    }
    capture.close();
  }
  const Profile profile = Profile::parse(capture.learn().profile);
  std::set<std::vector<uint16_t>> pages;
  for (uint64_t i = 0; i < 400; ++i) {
    const std::vector<uint16_t> sizes = column(draw(profile, {i << 9}), kServer, &Step::size);
    EXPECT_EQ(std::ranges::count(sizes, kRecordFrame + answer(1000).size()), 1);
    pages.insert(sizes);
  }
  return pages;
}

TEST(Learner, RemixesOnlyPagesThatDifferInLife) {
  EXPECT_EQ(drawn_pages(true).size(), 1);
  EXPECT_GT(drawn_pages(false).size(), 380);
}

TEST(Learner, TakesTheEventsOfAnOpenResponseAsPushes) {
  StagedCapture capture;
  capture.connect();
  exchange(capture, "/events", "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n");
  for (int i = 0; i < 3; ++i) {
    capture.wait(1s).send(kServer, "5\r\nevent\r\n");
  }
  capture.wait(500ms).close();
  const Profile profile = Profile::parse(capture.learn().profile);
  EXPECT_EQ(profile.recordings[0].scenes.server.size(), 3);
  EXPECT_TRUE(profile.recordings[0].abandoned);
  // The client leaves by its own clock, whatever the real server pushes.
  const Step close = draw(profile, {0}).steps.client.back();
  EXPECT_EQ(close.after_peer, 0);
  EXPECT_EQ(close.gap, 3540300us);
}

// A late ACK in the handshake makes the client seem farther, and so its close earlier.
TEST(Learner, TakesNoAnswerForAbandonedThatTheCloseAcknowledges) {
  StagedCapture capture;
  capture.late_first_ack = 3ms;
  capture.connect();
  exchange(capture, "/", answer(1000));
  capture.close();
  for (const Side end : kSides) {
    EXPECT_FALSE(Profile::parse(capture.learn({end}).profile).recordings[0].abandoned);
  }
}

TEST(Learner, WarnsOfRequestsTooShortForAnOffer) {
  StagedCapture capture;
  capture.connect();
  capture.send(kClient, "GET / HTTP/1.1\r\nHost: decoy.example\r\n\r\n").wait(kOneWay);
  capture.send(kServer, answer(10)).wait(kOneWay).close();
  EXPECT_THAT(capture.learn().warnings, testing::Contains(HasSubstr("100% of first requests")));
}

TEST(Learner, SaysWhyNothingCanBeUsed) {
  const auto expect_refusal = [](const StagedCapture& capture, const std::string& words) {
    EXPECT_THAT([&] { return capture.learn({kClient}); }, ThrowsMessage<Error>(HasSubstr(words)));
  };
  StagedCapture capture;
  capture.connect("h2", "other.example");
  expect_refusal(capture, "no connection, from its SYN on, whose hello names decoy.example");
  capture.connect();
  expect_refusal(capture, "1 do not end inside the capture");
  capture.send(kClient, "SSH-2.0\r\n").close();
  expect_refusal(capture, "1 were neither HTTP/1.1 nor HTTP/2");
  capture.key_log.clear();
  expect_refusal(capture, "1 have no keys in the key log");
}

TEST(KeyLog, ReadsUntidyLinesAndSkipsTheRest) {
  const std::string digits(64, 'A');
  KeyLog keys;
  EXPECT_EQ(keys.add(fmt::format(
                "# note\r\n  client_traffic_secret_0\t{0}  {0} \r\nCLIENT_RANDOM {0} {0}\n"
                "SERVER_TRAFFIC_SECRET_0 {0} 12",
                digits)),
            1);
}

}  // namespace
}  // namespace refract::cover
