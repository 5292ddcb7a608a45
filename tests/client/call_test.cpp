#include "client/echo_client.hpp"
#include "client/proxy/socks_datagram.hpp"
#include "cover/staged_sockets.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

const tunnel::Destination kPeer{"turn.example", 3478};

// Each datagram holds the time at which it was sent.
class CallTest : public testing::Test {
 protected:
  explicit CallTest(Scheduler scheduler = {}, std::vector<Site> listed = sites())
      : world_(std::move(listed), 1, scheduler) {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      relay_ = tunnel;
      far_id_ = event.stream;
    };
    run(40s);
  }

  [[nodiscard]] Bytes stamp() const {
    return Writer().u64(world_.now().time_since_epoch().count()).bytes(Bytes(92)).take();
  }
  void send_up() { EXPECT_FALSE(client_.send_datagram(id_, kPeer, stamp(), world_.now())); }
  void send_down() { relay_->send_datagram(far_id_, kPeer, stamp(), world_.now()); }

  // Returns how many flows were started.
  size_t run(Duration span) {
    const auto age = [&](const tunnel::Datagram& datagram) {
      EXPECT_EQ(datagram.peer, kPeer);
      return world_.now() - Instant(Duration(Reader(datagram.payload).u64()));
    };
    const size_t before = world_.dialled;
    world_.run(span, [&] {
      while (const auto datagram = relay_ ? relay_->poll_datagram() : std::nullopt) {
        up_.push_back(age(*datagram));
      }
      while (const auto datagram = client_.poll_datagram(id_)) {
        down_.push_back(age(*datagram));
      }
      return false;
    });
    return world_.dialled - before;
  }

  size_t talk(Duration span, bool speaks = true) {
    up_ = down_ = {};
    size_t flows = 0;
    for (; span > 0s; span -= 20ms) {
      if (speaks) {
        send_up();
      }
      send_down();
      flows += run(20ms);
    }
    return flows;
  }

  [[nodiscard]] auto in_time(const std::vector<Duration>& delays) const {
    const Duration path = world_.sites[kCalls].round_trip / 2;
    return std::ranges::count_if(delays, [&](Duration delay) { return delay < path + 150ms; });
  }

  World world_;
  Client& client_ = world_.client();
  StreamId id_ = client_.open(tunnel::Destination::association(), world_.now());
  std::shared_ptr<tunnel::Tunnel> relay_;
  tunnel::StreamId far_id_ = 0;
  std::vector<Duration> up_;
  std::vector<Duration> down_;
};

TEST_F(CallTest, ACallIsOnTimeAndItsSpendingEndsWithIt) {
  const size_t idle = run(30s);
  EXPECT_GT(talk(30s), 2 * idle);
  run(2s);
  EXPECT_GE(in_time(up_), 0.95 * 1500);
  EXPECT_GE(in_time(down_), 0.95 * 1500);
  EXPECT_LE(run(30s), idle + 1);
}

// For half a minute each side sends 200 bytes 50 times a second, as in a game.
Site busy_sockets() {
  using namespace cover;
  StagedCapture capture;
  for (int visit = 0; visit < 4; ++visit) {
    stage_upgrade(capture);
    for (int tick = 0; tick < 1500; ++tick) {
      capture.send(Side::kClient, socket_frame(Side::kClient, 2, 200)).wait(7ms);
      capture.send(Side::kServer, socket_frame(Side::kServer, 2, 200)).wait(13ms);
    }
    capture.close();
  }
  return {capture.learn().profile};
}

struct WithBusySockets : CallTest {
  WithBusySockets()
      : CallTest({}, {sites()[kFiles], sites()[kCalls], sites()[kPushes], busy_sockets()}) {}
};

TEST_F(WithBusySockets, ACallRidesOnFewOfThem) {
  talk(10s);
  const uint64_t before = world_.up.bytes + world_.down.bytes;
  const size_t flows = talk(1min);
  EXPECT_LT(flows, 12);
  EXPECT_LT(60 * (world_.up.bytes + world_.down.bytes - before), 400'000'000);
  EXPECT_GE(in_time(up_), 0.99 * 3000);
  EXPECT_GE(in_time(down_), 0.99 * 3000);
}

// Each visit has room both ways at two instants, as a page and its files do.
struct WithBriefVisits : CallTest {
  WithBriefVisits()
      : CallTest({}, {site({.upload = 1500, .download = 2000, .calls = 3, .pause = {1000, 2000}}),
                      site({.host = "files.example", .download = 400'000})}) {}
};

TEST_F(WithBriefVisits, ACallStartsEachJustInTime) {
  EXPECT_LT(talk(30s), 30 * 13) << "it was 21 a second";
  run(1s);
  EXPECT_GE(in_time(up_), 0.99 * 1500);
  EXPECT_GE(in_time(down_), 0.99 * 1500);
}

struct DownloadsOnly : CallTest {
  DownloadsOnly() : CallTest({}, {sites()[kFiles], site({.download = 3000, .calls = 20})}) {}
};

TEST_F(DownloadsOnly, ACallsLargeDatagramsAreOnTime) {
  for (int tick = 0; tick < 1000; ++tick, run(20ms)) {
    Bytes payload = stamp();
    payload.resize(1200);
    client_.send_datagram(id_, kPeer, payload, world_.now());
  }
  ASSERT_FALSE(up_.empty());
  KNOWN_BUG(1470, { EXPECT_GE(in_time(up_), 950); });
}

TEST_F(CallTest, TheRateOfVisitsDoesNotShowACall) {
  const size_t idle = run(30s);
  KNOWN_BUG(1508, { EXPECT_LE(talk(30s), 2 * idle); });
}

TEST_F(CallTest, OneWhoOnlyListensGetsACallsRoomToo) {
  talk(5s, false);
  talk(10s, false);
  EXPECT_GE(in_time(down_), 0.95 * 500);
}

TEST_F(CallTest, OneWhoSendsFasterGetsNoLessThrough) {
  const auto arriving_of = [&](int each_tick) {
    up_.clear();
    for (int tick = 0; tick < 2000; ++tick, run(10ms)) {
      Bytes payload = stamp();
      payload.resize(1200);
      for (int count = 0; count < each_tick; ++count) {
        client_.send_datagram(id_, kPeer, payload, world_.now());
      }
    }
    run(5s);
    return up_.size();
  };
  const size_t modest = arriving_of(1);
  EXPECT_GT(modest, 1600);
  EXPECT_GE(arriving_of(5), modest);
  EXPECT_GE(arriving_of(20), modest);
}

TEST_F(CallTest, ALoneDatagramOrOneBatchArrivesWithoutACallsSpending) {
  const size_t idle = run(10s);
  for (const size_t batch : {1, 30}) {
    up_.clear();
    for (size_t count = 0; count < batch; ++count) {
      send_up();
    }
    EXPECT_LE(run(10s), idle + 3);
    EXPECT_EQ(up_.size(), batch);
  }
}

TEST_F(CallTest, WhatIsSentBeforeTheAssociationIsReadyWaitsForIt) {
  id_ = client_.open(tunnel::Destination::association(), world_.now());
  send_up();
  run(5s);
  EXPECT_EQ(up_.size(), 1);
}

TEST_F(CallTest, AnAssociationEndsWithItsRelayAndANewOneWorks) {
  talk(2s);
  world_.kill_relay();
  ASSERT_TRUE(world_.run(1min, [&] { return client_.ending(id_).has_value(); }));
  send_up();
  client_.close(id_, Ending::kReset, world_.now());
  id_ = client_.open(tunnel::Destination::association(), world_.now());
  run(5s);
  talk(5s);
  EXPECT_GT(in_time(up_), 150);
}

struct ThriftyCallTest : CallTest {
  ThriftyCallTest() : CallTest({.idle_budget = 40e6}) {}
};

TEST_F(ThriftyCallTest, AHeartbeatKeepsTheIdleBudget) {
  run(2min);
  const uint64_t before = world_.up.bytes + world_.down.bytes;
  for (int beat = 0; beat < 450; ++beat, run(2s)) {
    send_up();
  }
  EXPECT_LT(world_.up.bytes + world_.down.bytes - before, 40e6 / 4);
  EXPECT_GT(up_.size(), 450 / 2) << "those that find no visit for 3 s are dropped";
}

TEST(DatagramCheck, RefusesQuicsFirstPacketAndWhatIsTooLong) {
  const auto check = [](std::string_view start, size_t size) {
    Bytes payload = *from_hex(start);
    payload.resize(size);
    return check_datagram(payload);
  };
  EXPECT_EQ(check("c3 00000001", 1200), DatagramRefusal::kQuic);
  EXPECT_EQ(check("d3 6b3343cf", 1350), DatagramRefusal::kQuic);
  EXPECT_EQ(check("80", tunnel::kLongestDatagram + 1), DatagramRefusal::kTooLong);
  EXPECT_FALSE(check("80 00000001", 1200)) << "RTP";
  EXPECT_FALSE(check("c3 00000001", 100));
  EXPECT_FALSE(check("c3 12345678", tunnel::kLongestDatagram));
}

TEST(SocksDatagram, EachKindOfAddressIsReadAndWritten) {
  for (const auto& [text, host] :
       {std::pair{"000000 01 c0000201 0035 ff", "192.0.2.1"},
        {"000000 03 03612e62 0035 ff", "a.b"},
        {"000000 04 20010db8000000000000000000000001 0035 ff", "2001:db8::1"}}) {
    const Bytes bytes = *from_hex(text);
    const SocksDatagram datagram = SocksDatagram::parse(bytes).value();
    EXPECT_EQ(datagram.peer, (tunnel::Destination{host, 53}));
    EXPECT_EQ(to_hex(datagram.payload), "ff");
    EXPECT_EQ(datagram.encode(), bytes);
  }
}

TEST(SocksDatagram, FragmentsAndMalformedHeadersAreRefused) {
  for (const char* text : {"", "000001 01 c0000201 0035", "000000 01 c0000201 00", "000000 09 00",
                           "000000 03 00 0035", "000000 03 0100 0035"}) {
    EXPECT_FALSE(SocksDatagram::parse(*from_hex(text))) << text;
  }
}

}  // namespace
}  // namespace refract::client
