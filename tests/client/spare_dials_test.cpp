#include "echo_client.hpp"

namespace refract::client {
namespace {

// A program that dials one host three times at once.
class SpareDialsTest : public ClientTest {
 protected:
  SpareDialsTest() {
    for (StreamId& id : ids_) {
      id = client_.open({"blocked.example", 443}, world_.now());
    }
    EXPECT_TRUE(world_.run(10s, [&] { return ready() > 0; }));
  }

  size_t ready() {
    return std::ranges::count_if(ids_, [&](StreamId id) { return programs_[id].ready; });
  }
  void write_hello() { client_.write(ids_[0], as_bytes(kHello), world_.now()); }
  void answer_nothing() {
    world_.destination = [](const auto& tunnel, const tunnel::Event& event) {
      if (tunnel->peer_has_left()) {
        tunnel->close(event.stream, Ending::kReset);
      }
    };
  }

  static constexpr std::string_view kHello = "\x16\3\1 and so on";
  std::array<StreamId, 3> ids_{};
};

TEST_F(SpareDialsTest, WaitForTheFirstOnesHandshake) {
  ASSERT_TRUE(echoes(ids_[0], std::string(kHello)));
  world_.run(50ms);
  EXPECT_EQ(ready(), 1);
  EXPECT_EQ(client_.writable(ids_[1]), 0);
  client_.write(ids_[0], as_bytes("finished"), world_.now());
  world_.run(80ms);
  EXPECT_EQ(ready(), 3);
  EXPECT_TRUE(echoes(ids_[2], "its own bytes"));
}

TEST_F(SpareDialsTest, DoNotWaitForOtherProtocols) {
  client_.write(ids_[0], as_bytes("GET / HTTP/1.1"), world_.now());
  EXPECT_TRUE(world_.run(2s, [&] { return !delivered_.empty(); }));
  world_.run(1s);
  EXPECT_EQ(ready(), 3);
}

TEST_F(SpareDialsTest, DoNotWaitLongForOneThatSaysNothing) {
  world_.run(1s);
  EXPECT_EQ(ready(), 3);
}

TEST_F(SpareDialsTest, NorForOneThatGetsNoAnswer) {
  answer_nothing();
  write_hello();
  world_.run(2s);
  EXPECT_EQ(ready(), 1);
  world_.run(2s);
  EXPECT_EQ(ready(), 3);
}

TEST_F(SpareDialsTest, NorForOneThatIsClosed) {
  write_hello();
  client_.close(ids_[0], Ending::kReset, world_.now());
  world_.run(1s);
  EXPECT_EQ(ready(), 3);
}

TEST_F(SpareDialsTest, OneIsReadyBeforeItHearsItsDestination) {
  world_.destination = [](const auto& tunnel, const tunnel::Event& event) {
    if (!tunnel->peek(event.stream).empty()) {
      drain(*tunnel, event.stream);
      tunnel->write(event.stream + 1, as_bytes("banner"));
    }
  };
  write_hello();
  ASSERT_TRUE(world_.run(2s, [&] { return !programs_[ids_[1]].heard.empty(); }));
  EXPECT_TRUE(programs_[ids_[1]].ready);
}

TEST_F(SpareDialsTest, AllHearOfTheirTunnelsLoss) {
  answer_nothing();
  write_hello();
  world_.run(1s);
  client_.set_allowance(0, world_.now());
  world_.run(1s);
  for (const StreamId id : ids_) {
    EXPECT_EQ(programs_[id].ending, Ending::kOverLimit);
  }
}

}  // namespace
}  // namespace refract::client
