#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

using Size = tunnel::Seat::Size;

// A stream to port 80 gets a page, and any other is echoed.
class SeatTest : public ClientTest {
 protected:
  static constexpr size_t kPage = 2'000'000;

  SeatTest() {
    world_.destination = [this, echo = world_.destination](const auto& tunnel,
                                                           const tunnel::Event& event) {
      if (tunnel->destination(event.stream).port != 80) {
        return echo(tunnel, event);
      }
      size_t& left = left_.try_emplace(event.stream, kPage).first->second;
      while (const size_t size = std::min(left, tunnel->writable(event.stream))) {
        tunnel->write(event.stream, Bytes(size));
        left -= size;
      }
    };
    EXPECT_TRUE(world_.run(10s, [&] { return programs_[chat_].ready; }));
    world_.run(20s);
  }

  void tell(tunnel::Seat seat) {
    world_.tell_client(tunnel::MessageType::kSeat, seat.store());
    world_.run(5s, [&] { return client_.has_small_seat() == (seat.size >= Size::kSmall); });
  }

  bool line_is_echoed(StreamId chat) {
    programs_[chat].heard.clear();
    client_.write(chat, as_bytes("hello"), world_.now());
    world_.run(5s);
    return programs_[chat].heard == "hello";
  }

  StreamId open_page() { return client_.open({"pages.example", 80}, world_.now()); }

  std::map<tunnel::StreamId, size_t> left_;
  StreamId chat_ = client_.open({"chat.example", 443}, world_.now());
};

TEST_F(SeatTest, OnASmallOneLinesPassAndPagesWaitCheaplyAndAreWholeInTheirTurn) {
  std::vector pages{open_page()};
  tell({Size::kInLine, 3min});
  for (int i = 0; i < 5; ++i) {
    pages.push_back(open_page());
  }
  world_.run(10s);
  EXPECT_FALSE(programs_[pages.back()].ready) << "or it would take the relay's memory";
  const uint64_t before = client_.spent();
  for (int line = 0; line < 30; ++line) {
    EXPECT_TRUE(line_is_echoed(chat_)) << line;
  }
  EXPECT_LT(client_.spent() - before, 150 * 20'000);
  EXPECT_THAT(world_.statuses, testing::ElementsAre(Status::kConnected, Status::kPagesWait));

  tell({Size::kTurn});
  for (const StreamId page : pages) {
    EXPECT_TRUE(world_.run(2min, [&] { return programs_[page].heard.size() == kPage; }));
  }
  EXPECT_EQ(client_.status(), Status::kConnected);
}

TEST_F(SeatTest, EveryConnectionToOneHostIsAnsweredThoughItsTurnIsFarOff) {
  tell({Size::kInLine, 3min});
  std::vector<StreamId> pages(6);
  std::ranges::generate(pages, [&] { return open_page(); });
  world_.run(22s);
  EXPECT_FALSE(programs_[pages.back()].ready);
  world_.run(kLongestStall - 22s);
  for (const StreamId page : pages) {
    EXPECT_TRUE(programs_[page].ready) << page;
  }
}

TEST_F(SeatTest, ANewChatGoesAheadOfAPageThatWaits) {
  tell({Size::kInLine, 3min});
  for (int i = 0; i < 20; ++i) {
    open_page();
  }
  world_.run(30s);
  const StreamId chat = client_.open({"other.example", 443}, world_.now());
  ASSERT_TRUE(world_.run(5s, [&] { return programs_[chat].ready; }));
  EXPECT_TRUE(line_is_echoed(chat));
}

TEST_F(SeatTest, ConnectionsThatOpenTogetherWaitForTheTurnThoughEachHasAHostOfItsOwn) {
  tell({Size::kInLine, 3min});
  StreamId last = 0;
  for (const char* host : {"a.example", "b.example", "c.example"}) {
    last = client_.open({host, 443}, world_.now());
  }
  world_.run(15s);
  EXPECT_FALSE(programs_[last].ready);
  EXPECT_TRUE(line_is_echoed(chat_));
  tell({Size::kTurn});
  EXPECT_TRUE(world_.run(5s, [&] { return programs_[last].ready; }));
}

TEST_F(SeatTest, SoDoesTheFirstConnectionOfTheNextPage) {
  const StreamId first = open_page();
  ASSERT_TRUE(world_.run(1min, [&] { return programs_[first].heard.size() == kPage; }));
  tell({Size::kInLine, 3min});
  const StreamId next = open_page();
  world_.run(15s);
  EXPECT_FALSE(programs_[next].ready);
  EXPECT_TRUE(line_is_echoed(chat_));
}

TEST_F(SeatTest, AConnectionThatOpenedWithAPageIsAChatOnceItIsTypedOn) {
  tell({Size::kInLine, 3min});
  StreamId last = 0;
  for (int i = 0; i < 3; ++i) {
    last = client_.open({"other.example", 443}, world_.now());
  }
  ASSERT_TRUE(world_.run(kLongestStall, [&] { return programs_[last].ready; }));
  client_.write(last, Bytes(500), world_.now());
  ASSERT_TRUE(world_.run(30s, [&] { return programs_[last].heard.size() == 500; }));
  world_.run(5s);
  for (int line = 0; line < 10; ++line) {
    programs_[last].heard.clear();
    client_.write(last, Bytes(800), world_.now());
    world_.run(5s);
    EXPECT_EQ(programs_[last].heard.size(), 800) << line;
  }
}

TEST_F(SeatTest, APageStartsFewFlowsBeforeItsTurn) {
  int named = 0;
  const auto flows_beside_a_page_of = [&](int hosts) {
    const size_t before = world_.outcomes.size() + client_.flow_count();
    // Each has a handshake and a small object, which looks like a chat.
    std::map<StreamId, size_t> rounds;
    for (int i = 0; i < hosts; ++i) {
      rounds[client_.open({std::to_string(++named) + ".example", 443}, world_.now())] = 0;
    }
    for (int tick = 0; tick < 200; ++tick) {
      world_.run(100ms);
      for (auto& [stream, done] : rounds) {
        if (programs_[stream].ready && done < 3 && programs_[stream].heard.size() == done * 600) {
          client_.write(stream, Bytes(600), world_.now());
          ++done;
        }
      }
    }
    return world_.outcomes.size() + client_.flow_count() - before;
  };
  tell({Size::kInLine, 3min});
  // One page's flows could hide in the chance of when a listening visit starts.
  size_t listening = 0;
  size_t with_page = 0;
  for (int page = 0; page < 5; ++page) {
    listening += flows_beside_a_page_of(0);
    with_page += flows_beside_a_page_of(6);
  }
  EXPECT_LE(with_page, listening + 1);
}

TEST_F(SeatTest, StreamsThatWaitLearnOfTheirRelaysDeathAsSoonAsAny) {
  tell({Size::kInLine, 3min});
  const StreamId page = open_page();
  world_.run(30s);
  world_.kill_relay();
  world_.run(5s);
  EXPECT_EQ(programs_[chat_].ending, Ending::kTunnelLost);
  EXPECT_EQ(programs_[page].ending, Ending::kTunnelLost);
}

TEST_F(SeatTest, WithNothingButAPageItStaysAwayUntilItIsDueBack) {
  client_.close(chat_, Ending::kFinished, world_.now());
  const StreamId first = open_page();
  ASSERT_TRUE(world_.run(1min, [&] { return programs_[first].heard.size() == kPage; }));
  client_.close(first, Ending::kFinished, world_.now());
  world_.run(1s);
  tell({Size::kInLine, 3min, 45s});
  const StreamId page = open_page();
  ASSERT_TRUE(world_.run(30s, [&] { return programs_[page].ready; }));
  const size_t before = world_.dial_times.size();
  world_.run(18s);
  EXPECT_EQ(world_.dial_times.size(), before);
  world_.run(10s);
  EXPECT_GT(world_.dial_times.size(), before);
  tell({Size::kTurn});
  EXPECT_TRUE(world_.run(1min, [&] { return programs_[page].heard.size() == kPage; }));
}

TEST_F(SeatTest, AUserWithAChatListensThoughItMayStayAway) {
  tell({Size::kInLine, 3min, 45s});
  world_.run(20s);
  world_.kill_relay();
  world_.run(5s);
  EXPECT_EQ(programs_[chat_].ending, Ending::kTunnelLost);
}

TEST_F(SeatTest, RefusalsOfACrowdedRelayDrawNoHeavyVisitAndNoSecondTunnel) {
  tell({Size::kInLine, 3min});
  world_.run(30s);
  const uint64_t before = client_.spent();
  for (int round = 0; round < 5; ++round) {
    world_.drop_flows_from_tunnels();
    world_.sites[kPushes].refused = 1;
    client_.write(chat_, as_bytes("hello"), world_.now());
    world_.run(5s);
    world_.sites[kPushes].refused = 0;
    world_.run(15s);
  }
  EXPECT_EQ(world_.greetings.size(), 1);
  EXPECT_LT(client_.spent() - before, 100 * 20'000);
  EXPECT_TRUE(line_is_echoed(chat_));
}

// Its destination counts what it has read in `arrived`.
StreamId open_chat(World& world, size_t& arrived) {
  world.destination = [&arrived](const auto& tunnel, const tunnel::Event& event) {
    while (const size_t part = tunnel->peek(event.stream).size()) {
      tunnel->consume(event.stream, part);
      arrived += part;
    }
  };
  const StreamId chat = world.client().open({"chat.example", 443}, world.now());
  EXPECT_TRUE(world.run(40s, [&] { return world.client().writable(chat) > 0; }));
  return chat;
}

TEST(SmallSeat, ItsFlowsGoToTheDecoyThatWorksThoughOthersPromiseMoreRoom) {
  for (uint64_t user = 0; user < 4; ++user) {
    World world({site({.host = "feed.example", .download = 3000, .calls = 1, .pushes = 30}),
                 sites()[kFiles], sites()[kCalls],
                 site({.host = "a.example", .upload = 150'000, .download = 300}),
                 site({.host = "b.example"})},
                user);
    for (Site& other : std::span(world.sites).subspan(1)) {
      other.route = Route::kUntapped;
    }
    size_t arrived = 0;
    Client& client = world.client();
    const StreamId chat = open_chat(world, arrived);
    world.run(10s);
    world.tell_client(tunnel::MessageType::kSeat, tunnel::Seat{Size::kInLine, 3min}.store());
    world.run(5s);
    client.write(chat, Bytes(1000), world.now());
    EXPECT_TRUE(world.run(10s, [&] { return arrived == 1000; })) << user;
  }
}

TEST(SmallSeat, ALineBuysNoSecondVisitToHearItsAnswerSooner) {
  constexpr size_t kLines = 40;
  World world({site({.download = 100, .calls = 1, .pushes = 16, .pause = {1'000'000, 2'000'000}})});
  size_t arrived = 0;
  const StreamId chat = open_chat(world, arrived);
  world.tell_client(tunnel::MessageType::kSeat, tunnel::Seat{Size::kInLine, 3min}.store());
  world.run(1min);
  const size_t before = world.dial_times.size();
  for (size_t line = 0; line < kLines; ++line) {
    world.client().write(chat, as_bytes("hello"), world.now());
    world.run(5s);
  }
  EXPECT_EQ(arrived, 5 * kLines);
  EXPECT_LE(world.dial_times.size() - before, kLines * 11 / 10);
}

// Each user got in by a heavy decoy, since the relay refused the feed's first flows, and is in
// line.
class HeavyStart : public testing::Test {
 protected:
  static constexpr int kUsers = 4;
  static constexpr int kLines = 20;
  static constexpr uint64_t kCheapLine = 120'000;

  void chat(uint64_t user, Route feed_from_then_on) {
    World world({sites()[kPushes], site({.host = "heavy.example", .download = 400'000, .calls = 1}),
                 site({.host = "untapped.example", .upload = 8000, .download = 30'000})},
                user);
    world.sites[0].refused = 1;
    world.sites[2].route = Route::kUntapped;
    size_t arrived = 0;
    Client& client = world.client();
    const StreamId stream = open_chat(world, arrived);
    world.tell_client(tunnel::MessageType::kSeat, tunnel::Seat{Size::kInLine, 3min}.store());
    ASSERT_TRUE(world.run(20s, [&] { return client.has_small_seat(); }));
    world.sites[0].refused = 0;
    world.sites[0].route = feed_from_then_on;
    const uint64_t before = client.spent();
    for (size_t line = 1; line <= kLines; ++line) {
      client.write(stream, Bytes(40), world.now());
      world.run(5s);
      in_time_ += arrived == 40 * line ? 1 : 0;
    }
    spent_ += client.spent() - before;
  }

  uint64_t spent_ = 0;
  int in_time_ = 0;
};

TEST_F(HeavyStart, AChatMovesToTheLightDecoy) {
  for (int user = 0; user < kUsers; ++user) {
    chat(user, Route::kTapped);
  }
  EXPECT_GE(in_time_, kUsers * kLines * 9 / 10);
  EXPECT_LT(spent_, kUsers * kLines * kCheapLine);
}

TEST_F(HeavyStart, AChatIsCheapAndPromptThoughNoLightDecoyWorks) {
  for (int user = 0; user < kUsers; ++user) {
    chat(user, Route::kUntapped);
  }
  KNOWN_BUG_IN_EACH(6320, {
    EXPECT_GE(in_time_, kUsers * kLines * 9 / 10);
    EXPECT_LT(spent_, kUsers * kLines * kCheapLine);
  });
}

}  // namespace
}  // namespace refract::client
