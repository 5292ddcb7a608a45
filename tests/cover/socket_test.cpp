#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "cover/draw.hpp"
#include "cover/learn/sockets.hpp"
#include "cover/share.hpp"
#include "cover/staged_sockets.hpp"
#include "cover/visitor.hpp"
#include "crypto/offer.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

using namespace testing;

constexpr Side kClient = Side::kClient;
constexpr Side kServer = Side::kServer;

const Profile& mixed() {
  static const Profile profile = Profile::parse(staged_socket_site({.pages = 8, .sockets = 8}));
  return profile;
}

Seed socket_seed(const Profile& profile, uint64_t bits) {
  crypto::Random random(bits);
  Seed seed = Seed::fresh(profile, false, random);
  while (!opens_socket(profile, seed)) {
    seed = Seed::fresh(profile, false, random);
  }
  return seed;
}

struct Frame {
  int opcode = 0;
  std::string payload;

  bool operator==(const Frame&) const = default;
};

// By RFC 6455, and not by the product's reader. Only whole control frames pass.
std::vector<Frame> control_frames(ByteView bytes) {
  std::vector<Frame> frames;
  for (Reader in(bytes); !in.empty();) {
    const int first = in.u8();
    const int second = in.u8();
    const auto mask = in.array<4>();
    std::string payload(as_text(in.bytes(second - 0x80)));
    EXPECT_TRUE(in.ok() && (first == 0x88 || first == 0x8a) && second >= 0x80 && second <= 0xfd);
    for (size_t i = 0; i < payload.size(); ++i) {
      payload[i] = static_cast<char>(payload[i] ^ mask[i % 4]);
    }
    frames.push_back({first & 0x0f, payload});
  }
  return frames;
}

struct PlainVisit {
  std::string head;
  std::vector<Frame> frames;
  size_t misfits = 0;
  Duration took{};
};

// The real decoy says `answer` to the request, and no more.
PlainVisit visit_plainly(const Profile& profile, Seed seed, const std::string& answer) {
  crypto::Random random(seed.bits);
  Visitor visitor(profile, draw(profile, seed), random, {});
  PlainVisit made;
  for (Instant now; !visitor.player().done(); made.took = now - Instant()) {
    now = std::max(now, std::min(visitor.next_timer(), visitor.patience_ends()));
    if (now == kNever) {
      ADD_FAILURE() << "it waits for ever";
      break;
    }
    visitor.handle_timer(now);
    const auto write = visitor.poll(now);
    for (const Step& step :
         write && write->action() == Action::kRecord ? write->steps : std::span<const Step>()) {
      const Bytes content = visitor.content(step).bytes;
      made.misfits += content.size() + kRecordFrame == step.size ? 0 : 1;
      if (made.head.empty()) {
        made.head = as_text(content);
        visitor.handle_decoy_record(as_bytes(answer), now);
      } else {
        std::ranges::copy(control_frames(content), std::back_inserter(made.frames));
      }
    }
  }
  return made;
}

TEST(Socket, ItsFramesKeepTheirCausesAndTheirClock) {
  StagedCapture capture;
  stage_socket(capture, {.pushes = 4, .interval = 3s, .push = 500, .reply = 10});
  const Profile profile = Profile::parse(capture.learn().profile);
  const Visit visit = draw(profile, Seed().with_round_trip(2 * StagedCapture::kOneWay));
  ASSERT_TRUE(visit.socket);
  // The request, a reply to each push, the Close, and the FIN.
  ASSERT_EQ(visit.steps.client.size(), 7U);
  for (size_t push = 1; push <= 4; ++push) {
    EXPECT_THAT(visit.steps.server[push].gap, AllOf(Ge(3s), Le(3100ms)));
    EXPECT_EQ(visit.steps.server[push].after_peer, 0U);
    EXPECT_EQ(visit.steps.client[push].after_peer, push + 1);
    EXPECT_EQ(visit.steps.client[push].gap, 1ms);
    EXPECT_EQ(visit.steps.client[push].size, kRecordFrame + 6 + 10);
  }
  EXPECT_EQ(visit.ending.client, 5U);
}

TEST(Socket, SidesThatStreamAtOnceDoNotWaitForEachOther) {
  StagedCapture capture;
  stage_upgrade(capture);
  for (int i = 0; i < 100; ++i) {
    capture.send(kClient, socket_frame(kClient, 2, 100)).wait(7ms);
    capture.send(kServer, socket_frame(kServer, 2, 100)).wait(13ms);
  }
  capture.close();
  const Profile profile = Profile::parse(capture.learn().profile);
  EXPECT_LT(draw(profile, Seed().with_round_trip(400ms)).duration(), 3500ms);
}

TEST(Socket, AProfileKeepsNeitherItsMessagesNorItsCredentials) {
  StagedCapture capture;
  stage_upgrade(capture, "Origin: https://intranet.other\r\nSec-WebSocket-Protocol: bearer." +
                             std::string(60, 'h') + "\r\n");
  capture.send(kClient, socket_frame(kClient, 1, 40)).wait(1s).close();
  EXPECT_THAT(Profile::parse(capture.learn().profile).texts,
              Each(Not(AnyOf(HasSubstr("intranet"), HasSubstr("bearer"), HasSubstr("dGhlIHNh"),
                             HasSubstr("mmmm")))));
}

TEST(Socket, OnlyMessagesNeedConsent) {
  for (const uint8_t opcode : {1, 10}) {
    StagedCapture capture;
    stage_upgrade(capture);
    capture.send(kClient, socket_frame(kClient, opcode, 4)).wait(1s).close();
    KeyLog keys;
    keys.add(capture.key_log);
    EXPECT_EQ(sends_messages(capture.dissect(kClient, keys).transcripts.at(0)), opcode == 1);
  }
}

TEST(Socket, OneThatCannotBePlayedIsLeftOutWithItsReason) {
  StagedCapture refused;
  refused.connect();
  refused.send(kClient, upgrade_request()).wait(30ms);
  refused.send(kServer, "HTTP/1.1 403 No\r\nContent-Length: 0\r\n\r\n").wait(30ms).close();
  EXPECT_THAT([&] { std::ignore = refused.learn(); },
              ThrowsMessage<Error>(HasSubstr("were refused a WebSocket")));
  StagedCapture unmasked;
  stage_upgrade(unmasked);
  unmasked.send(kClient, socket_frame(kServer, 1, 40)).wait(1s).close();
  EXPECT_THAT([&] { std::ignore = unmasked.learn(); },
              ThrowsMessage<Error>(HasSubstr("neither HTTP")));
}

RC_GTEST_PROP(Socket, NoDrawMixesItWithPagesWhateverTheHandshakeDoes, (uint64_t bits)) {
  for (const Profile& profile : {mixed(), shares_of_batch(mixed()).at(0).profile}) {
    const Seed seed{bits};
    const Visit visit = draw(profile, seed.with_resumed(!seed.resumed()).with_round_trip(90ms));
    RC_ASSERT(visit.socket == opens_socket(profile, seed));
    const auto count = [&](Part::Kind kind) {
      return std::ranges::count(visit.parts, kind, &Part::kind);
    };
    RC_ASSERT((count(Part::Kind::kMessage) > 0) == visit.socket);
    RC_ASSERT(count(Part::Kind::kHead) == (visit.socket ? 1 : 2));
  }
}

TEST(Socket, ItIsDrawnAsOftenAsItWasSeen) {
  crypto::Random random(1);
  int sockets = 0;
  for (int i = 0; i < 1000; ++i) {
    sockets += opens_socket(mixed(), Seed::fresh(mixed(), true, random)) ? 1 : 0;
  }
  EXPECT_NEAR(sockets, 500, 60);
}

RC_GTEST_PROP(Socket, APlainVisitSendsOnlyPongsOfTheScriptedSizes, (uint64_t bits)) {
  const Seed seed = socket_seed(mixed(), bits);
  const PlainVisit made = visit_plainly(mixed(), seed, kSwitched + socket_frame(kServer, 9, 4));
  EXPECT_THAT(
      made.head,
      AllOf(StartsWith("GET /socket HTTP/1.1\r\n"), HasSubstr("\r\nConnection: Upgrade\r\n"),
            HasSubstr("\r\nUpgrade: websocket\r\n"),
            HasSubstr("\r\nOrigin: https://decoy.example\r\n"),
            HasSubstr("\r\nSec-WebSocket-Version: 13\r\n"),
            ContainsRegex("\r\nSec-WebSocket-Key: [A-Za-z0-9+/]{22}==\r\n"),
            ContainsRegex(fmt::format("Cookie: s=[-_A-Za-z0-9]{{{}}}", crypto::kOfferChars)),
            Not(HasSubstr("deflate;"))));
  RC_ASSERT(made.misfits == 0U);
  RC_ASSERT(made.frames.front() == (Frame{10, "mmmm"}));
  RC_ASSERT(made.frames.back() == (Frame{8, "\x03\xe9"}));
  RC_ASSERT(std::ranges::count(made.frames, 8, &Frame::opcode) == 1);
  RC_ASSERT(std::chrono::abs(made.took - draw(mixed(), seed).duration()) < 3s);
}

TEST(Socket, APlainVisitSendsNoFrameToAServerThatRefusesOrCloses) {
  const Seed seed = socket_seed(mixed(), 1);
  const PlainVisit refused =
      visit_plainly(mixed(), seed, "HTTP/1.1 404 No\r\nContent-Length: 0\r\n\r\n");
  EXPECT_THAT(refused.frames, IsEmpty());
  EXPECT_LT(refused.took, 1s);
  const PlainVisit closed = visit_plainly(mixed(), seed, kSwitched + socket_frame(kServer, 8, 0));
  EXPECT_THAT(closed.frames, ElementsAre(Field(&Frame::opcode, 8)));
  EXPECT_LT(closed.took, 1s);
}

TEST(Socket, PongsFillRecordsOfEverySize) {
  crypto::Random random(1);
  FrameWriter writer(random);
  writer.handle({.head = Head{.opens_socket = true}});
  for (uint16_t size = kShortestClientFrame; size < 600; ++size) {
    writer.handle({.ping = Bytes(size % 126)});
    Writer out;
    writer.write({.kind = Part::Kind::kMessage, .size = size}, out);
    EXPECT_EQ(out.size(), size);
    EXPECT_THAT(control_frames(out.view()), Each(Field(&Frame::opcode, 10)));
  }
}

RC_GTEST_PROP(Socket, ItsFramesAreFoundHoweverRecordsCutThem, ()) {
  const std::string bytes = kSwitched + socket_frame(kServer, 2, 70'000) +
                            socket_frame(kServer, 9, 5) + socket_frame(kServer, 1, 300) +
                            socket_frame(kServer, 8, 0);
  const auto reader = HttpReader::make(Protocol::kHttp1, kServer);
  std::vector<Piece::Kind> ended;
  const size_t cut = *rc::gen::inRange<size_t>(1, 400);
  for (Reader in(as_bytes(bytes)); !in.empty();) {
    const auto pieces = reader->read(in.bytes(std::min(cut, in.remaining())));
    for (const Piece& piece : pieces.value()) {
      RC_ASSERT(piece.ping.value_or(Bytes(5, 0x6d)) == Bytes(5, 0x6d));
      if (piece.ends_frame) {
        ended.push_back(piece.kind);
      }
    }
  }
  using enum Piece::Kind;
  RC_ASSERT(ended == (std::vector{kMessage, kHeartbeat, kMessage, kSocketClose}));
}

TEST(Socket, AnAnswerThatOnlyOffersAnUpgradeIsAnOrdinaryOne) {
  const auto pieces = HttpReader::make(Protocol::kHttp1, kServer)
                          ->read(as_bytes(std::string_view(
                              "HTTP/1.1 200 OK\r\nUpgrade: h2\r\nConnection: Upgrade\r\n"
                              "Content-Length: 1\r\n\r\nx")));
  EXPECT_THAT(pieces, Optional(ElementsAre(_, Field(&Piece::last, true))));
}

}  // namespace
}  // namespace refract::cover
