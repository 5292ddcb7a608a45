// Uploads to a server that hangs, which their programs have given up.

#include "client/echo_client.hpp"
#include "known_bug.hpp"

namespace refract::client {
namespace {

// Of a program that has sent all that it had.
struct FinishedConnection final : tunnel::Connection {
  [[nodiscard]] bool readable() const override { return false; }
  [[nodiscard]] bool has_finished() const override { return true; }
  [[nodiscard]] bool ended() const override { return true; }
  [[nodiscard]] bool broken() const override { return has_gone; }
  [[nodiscard]] size_t undelivered() const override { return 0; }
  [[nodiscard]] size_t backlog() const override { return 0; }
  size_t read(MutableBytes /*room*/) override { return 0; }
  size_t write(ByteView /*data*/) override { return 0; }
  void finish() override {}
  void close() override {}

  bool has_gone = false;
};

class AbandonedUploads : public ClientTest {
 protected:
  void SetUp() override {
    world_.connects_at_once = false;
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      if (event.kind == tunnel::Event::Kind::kOpened) {
        tunnel->stream_count() > relays_limit_ ? tunnel->close(event.stream, Ending::kOverLimit)
                                               : tunnel->confirm(event.stream);
      }
    };
    world_.application = [this, others = world_.application](const Event& event) {
      uploads_.contains(event.stream) ? advance(event.stream) : others(event);
    };
  }

  void advance(StreamId id) {
    auto& [connection, end] = uploads_.at(id);
    if (const auto ending = client_.advance(id, end, connection, world_.now())) {
      EXPECT_EQ(ending, Ending::kReset);
      client_.close(id, *ending, world_.now());
      uploads_.erase(id);
    }
  }

  std::vector<StreamId> upload(size_t count, bool give_up) {
    std::vector<StreamId> ids(count);
    std::ranges::generate(ids, [&] { return client_.open({"hung.example", 443}, world_.now()); });
    world_.run(10s);
    for (const StreamId id : ids) {
      client_.write(id, Bytes(100), world_.now());
      uploads_[id].first.has_gone = give_up;
      advance(id);
    }
    return ids;
  }

  [[nodiscard]] ptrdiff_t left_of(const std::vector<StreamId>& ids) const {
    return std::ranges::count_if(ids, [&](StreamId id) { return uploads_.contains(id); });
  }

  size_t relays_limit_ = SIZE_MAX;
  std::map<StreamId, std::pair<FinishedConnection, tunnel::StreamEnd>> uploads_;
};

TEST_F(AbandonedUploads, TheOldestGiveWayInAFullTunnel) {
  const auto awaited = upload(100, false);
  const auto older = upload(200, true);
  world_.run(1min);
  EXPECT_EQ(left_of(older), 200);
  const auto newer = upload(212, true);
  world_.run(1min);
  EXPECT_TRUE(programs_[open()].ready);
  EXPECT_EQ(left_of(awaited) + left_of(newer), 312);
  EXPECT_EQ(uploads_.size() + 1, tunnel::uncrowded(Session::kLimits.streams));
}

TEST_F(AbandonedUploads, NoneGivesWayToARefusedAssociation) {
  relays_limit_ = 16;
  upload(16, true);
  world_.run(1min);
  const StreamId id = client_.open(tunnel::Destination::association(), world_.now());
  world_.run(15s);
  EXPECT_EQ(programs_[id].ending, Ending::kOverLimit);
  EXPECT_EQ(uploads_.size(), 16);
}

TEST_F(AbandonedUploads, NoneGivesWayToARelaysPassingLackOfPorts) {
  upload(16, true);
  world_.run(1min);
  relays_limit_ = 0;
  EXPECT_EQ(programs_[open()].ending, Ending::kOverLimit);
  relays_limit_ = SIZE_MAX;
  world_.run(5s);
  KNOWN_BUG(1221, { EXPECT_EQ(uploads_.size(), 16); });
}

TEST_F(AbandonedUploads, SoTheyDoAtALowerLimitOfTheRelays) {
  relays_limit_ = 16;
  upload(16, true);
  world_.run(1min);
  EXPECT_EQ(programs_[open()].ending, Ending::kOverLimit);
  world_.run(5s);
  EXPECT_TRUE(programs_[open()].ready);
  EXPECT_EQ(uploads_.size(), 12);
}

}  // namespace
}  // namespace refract::client
