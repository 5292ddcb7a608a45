// Uploads whose programs have gone.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

// Of a program that has sent all that it had.
struct FinishedConnection final : tunnel::Connection {
  [[nodiscard]] bool readable() const override { return is_backed_up; }
  [[nodiscard]] bool has_finished() const override { return !is_backed_up; }
  [[nodiscard]] bool ended() const override { return !is_backed_up; }
  [[nodiscard]] bool broken() const override { return has_gone; }
  [[nodiscard]] size_t undelivered() const override { return 0; }
  [[nodiscard]] size_t backlog() const override { return 0; }
  [[nodiscard]] Insight insight() const override {
    return is_seen ? Insight{0, true, !waits} : Insight{};
  }
  size_t read(MutableBytes /*room*/) override { return 0; }
  size_t write(ByteView /*data*/) override { return 0; }
  void finish() override {}
  void close() override {}

  bool waits = false;
  bool has_gone = false;
  // Not on Windows, on another machine, or once its kernel has forgotten the socket.
  bool is_seen = true;
  // Any FIN waits behind bytes for which the tunnel has no room.
  bool is_backed_up = false;
};

class AbandonedUploads : public ClientTest {
 protected:
  void SetUp() override {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      relay_ = tunnel;
      delivered_ += as_text(drain(*tunnel, event.stream));
      ending_ = tunnel->ending(event.stream);
    };
    world_.application = [this, others = world_.application](const Event& event) {
      uploads_.contains(event.stream) ? advance(event.stream) : others(event);
    };
  }

  void advance(StreamId id) {
    auto& [connection, end] = uploads_[id];
    if (const auto ending = client_.advance(id, end, connection, world_.now())) {
      EXPECT_EQ(ending, Ending::kReset);
      client_.close(id, *ending, world_.now());
      uploads_.erase(id);
    }
  }

  // Its kernel shows only a minute later that it was no half-close.
  void close(StreamId id) {
    advance(id);
    world_.agenda.at(world_.now() + 70s, [this, id] {
      uploads_.at(id).first.has_gone = true;
      advance(id);
    });
  }

  void order_in_an_outage(Duration outage, Duration waits, std::string_view goodbye = "") {
    const StreamId id = open();
    delivered_.clear();
    world_.lose_network(outage, false);
    client_.write(id, as_bytes("order"), world_.now());
    world_.run(waits);
    client_.write(id, as_bytes(goodbye), world_.now());
    close(id);
    world_.run(outage + 30s);
  }

  std::shared_ptr<tunnel::Tunnel> relay_;
  std::optional<Ending> ending_;
  std::map<StreamId, std::pair<FinishedConnection, tunnel::StreamEnd>> uploads_;
};

TEST_F(AbandonedUploads, TheRelayIsToldThatTheProgramHasGone) {
  close(open());
  world_.run(1min);
  EXPECT_FALSE(relay_->program_has_gone(1));
  world_.run(20s);
  EXPECT_TRUE(relay_->program_has_gone(1));
}

TEST_F(AbandonedUploads, NoneGivesWayToARefusal) {
  for (int count = 0; count < 16; ++count) {
    const StreamId id = open();
    client_.write(id, Bytes(100), world_.now());
    close(id);
  }
  world_.run(2min);
  world_.connects_at_once = false;
  for (const Ending refusal : {Ending::kOverLimit, Ending::kNoResolver, Ending::kNoPort}) {
    world_.destination = [=](const auto& tunnel, const tunnel::Event& event) {
      if (event.kind == tunnel::Event::Kind::kOpened) {
        tunnel->close(event.stream, refusal);
      }
    };
    const StreamId association = client_.open(tunnel::Destination::association(), world_.now());
    EXPECT_EQ(programs_[open()].ending, refusal);
    world_.run(15s);
    EXPECT_EQ(programs_[association].ending, refusal);
    EXPECT_EQ(uploads_.size(), 16);
  }
}

TEST_F(AbandonedUploads, ARequestThatWasGivenUpInALongOutageNeverArrives) {
  for (const char* goodbye : {"", "close_notify"}) {
    order_in_an_outage(3min, 5s, goodbye);
    KNOWN_BUG(1361, {
      EXPECT_EQ(delivered_, "");
      EXPECT_EQ(ending_, Ending::kReset);
      EXPECT_TRUE(uploads_.empty() && relay_->settled());
    });
  }
}

TEST_F(AbandonedUploads, OneThatEndsWithAPauseAndAShortWriteArrivesAfterALongOutage) {
  order_in_an_outage(3min, 2s, " and its checksum");
  EXPECT_EQ(delivered_, "order and its checksum");
}

TEST_F(AbandonedUploads, AShortOneIsSparedOnceAndForAll) {
  const StreamId id = open();
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    delivered_ += as_text(drain(*tunnel, event.stream));
  };
  client_.consume(id, 0);
  world_.pause_relay(2min);
  client_.write(id, as_bytes("short"), world_.now());
  close(id);
  world_.run(10s);
  // Its kernel has forgotten the socket, and not yet answered with a reset.
  uploads_.at(id).first.is_seen = false;
  world_.run(5min);
  EXPECT_EQ(delivered_, "short");
}

TEST_F(AbandonedUploads, ItDoesAfterAnOutageThatPlainTcpWouldOutlast) {
  order_in_an_outage(85s, 5s);
  EXPECT_EQ(delivered_, "order");
  EXPECT_EQ(ending_, Ending::kFinished);
}

TEST_F(AbandonedUploads, OneThatWantedNoAnswerArrivesAfterAnyOutage) {
  order_in_an_outage(14min, 0s);
  EXPECT_EQ(delivered_, "order");
  EXPECT_EQ(ending_, Ending::kFinished);
}

TEST_F(AbandonedUploads, OneOutlastsACutOfItsRelayAndSoDoesAProgramThatWaits) {
  const StreamId left = open();
  const StreamId awaited = open();
  std::optional<Ending> ending;
  world_.destination = [&](const auto& tunnel, const tunnel::Event& event) {
    delivered_ += as_text(drain(*tunnel, event.stream));
    ending = event.stream == 1 ? tunnel->ending(1) : ending;
  };
  world_.pause_relay(10min);
  client_.write(left, Bytes(100'000), world_.now());
  close(left);
  uploads_[awaited].first.waits = true;
  advance(awaited);
  world_.run(5s);
  const size_t visits = flows();
  world_.run(9min);
  EXPECT_LE(flows() - visits, 9min / 3s + 10) << "just enough to hear of a restart within 5 s";
  world_.run(3min);
  EXPECT_TRUE(uploads_.contains(awaited));
  EXPECT_EQ(delivered_.size(), 100'000);
  EXPECT_EQ(ending, Ending::kFinished);
}

TEST_F(AbandonedUploads, SoDoesOneWhoseSocketCannotBeSeen) {
  const std::array ids{open(), open()};
  world_.pause_relay(10s);
  uploads_[ids[1]].first.is_backed_up = true;
  for (const StreamId id : ids) {
    uploads_[id].first.is_seen = false;
    client_.write(id, Bytes(10'000), world_.now());
    advance(id);
  }
  world_.run(1min);
  EXPECT_EQ(delivered_.size(), 20'000);
  EXPECT_EQ(uploads_.size(), 2);
}

TEST_F(AbandonedUploads, SoDoesOneWhoseProgramReadSomethingBeforeItClosed) {
  const StreamId id = open();
  world_.pause_relay(10s);
  client_.write(id, as_bytes("upload"), world_.now());
  client_.consume(id, 0);
  close(id);
  world_.run(1min);
  EXPECT_EQ(delivered_, "upload");
  EXPECT_EQ(ending_, Ending::kFinished);
}

// Whether or not its program has read, has half-closed, or can be seen.
TEST_F(AbandonedUploads, ARequestInACutArrivesAndDrawsNoError) {
  for (int kind = 0; kind < 8; ++kind) {
    const StreamId id = open();
    delivered_.clear();
    if ((kind & 1) != 0) {
      client_.consume(id, 0);
    }
    FinishedConnection& program = uploads_[id].first;
    program.waits = true;
    program.is_backed_up = (kind & 2) != 0;
    program.is_seen = (kind & 4) != 0;
    world_.pause_relay(10s);
    client_.write(id, as_bytes("order"), world_.now());
    advance(id);
    world_.run(1min);
    EXPECT_EQ(delivered_, "order") << kind;
    EXPECT_TRUE(uploads_.contains(id)) << kind;
  }
}

TEST_F(AbandonedUploads, ARequestNeverArrivesAfterTheErrorOfTheHorizon) {
  const StreamId id = open();
  world_.lose_network(kHorizon + 15s, false);
  client_.write(id, as_bytes("order"), world_.now());
  uploads_[id].first.waits = true;
  ASSERT_TRUE(world_.run(kHorizon + 15s, [&] { return uploads_.empty(); }));
  world_.run(5min);
  EXPECT_EQ(delivered_, "");
}

TEST_F(AbandonedUploads, AtTheCapAFarewellCarriesOnlyTheBytesOfAProgramThatHasClosed) {
  const StreamId order = open();
  const StreamId upload = open();
  client_.write(order, as_bytes("order"), world_.now());
  client_.write(upload, as_bytes("upload"), world_.now());
  uploads_[order].first.waits = true;
  uploads_[upload].first.waits = false;
  client_.set_allowance(client_.spent(), world_.now());
  world_.run(1min);
  EXPECT_TRUE(uploads_.empty());
  EXPECT_EQ(delivered_, "upload");
}

TEST_F(AbandonedUploads, AStopSendsNoErrorBehindTheCleanEndOfAProgramThatHasClosed) {
  const StreamId id = open();
  client_.write(id, as_bytes("upload"), world_.now());
  advance(id);
  ASSERT_TRUE(world_.run(10s, [&] { return ending_ == Ending::kFinished; }));
  world_.run(5s);
  client_.leave(world_.now());
  world_.run(10s);
  ASSERT_TRUE(uploads_.empty() && relay_->peer_has_left());
  EXPECT_EQ(ending_, Ending::kFinished);
}

TEST_F(AbandonedUploads, TheBytesOfAStreamThatIsClosedCountAsUnsentUntilTheRelayHasThem) {
  const StreamId id = open();
  client_.write(id, Bytes(100'000), world_.now());
  client_.close(id, Ending::kReset, world_.now());
  EXPECT_GE(client_.unacknowledged_of_closed(), 100'000);
  ASSERT_TRUE(world_.run(1min, [&] { return client_.unacknowledged_of_closed() == 0; }));
  EXPECT_EQ(delivered_.size(), 100'000);
}

TEST_F(AbandonedUploads, AProgramThatCannotBeSeenHearsOfAKilledRelayWithinFiveSeconds) {
  const StreamId id = open();
  world_.kill_relay();
  uploads_[id].first.is_seen = false;
  uploads_[id].first.is_backed_up = true;
  EXPECT_TRUE(world_.run(5s, [&] { return uploads_.empty(); }));
}

}  // namespace
}  // namespace refract::client
