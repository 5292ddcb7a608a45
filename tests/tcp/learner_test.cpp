#include "tcp/learner.hpp"

#include <gmock/gmock.h>

#include <functional>

#include "tcp/oracle.hpp"
#include "tcp/rig.hpp"

namespace refract::tcp::test {
namespace {

using testing::HasSubstr;

// `edit` may change each of the server's segments.
HabitsLearner::Result learn(
    const std::string& name, const std::function<void(Segment&)>& edit = [](Segment&) {}) {
  HabitsLearner learner;
  for (const auto& event :
       Transcript::load(REFRACT_SOURCE_DIR "/tests/tcp/transcripts/" + name + ".gz").events) {
    if (auto segment = parse_segment(event.packet, Checksums::kIgnore)) {
      if (event.kind == Transcript::Kind::kOut) {
        edit(*segment);
      }
      learner.add(to_packet(*segment), event.at);
    }
  }
  return learner.finish();
}

// A server that leaves 20 ms between its segments, each of which is acknowledged after 40.
HabitsLearner::Result learn_halting() {
  Rig rig;
  HabitsLearner learner;
  learner.add(to_packet(rig.syn(true)), Rig::kStart);
  learner.add(to_packet(rig.syn(false)), Rig::kStart);
  for (int64_t i = 0; i < 30; ++i) {
    const Instant at = Rig::kStart + 40ms + i * 20ms;
    Segment ack = rig.segment(true, 0, 0, std::max<int64_t>(i - 1, 0) * 1448, at);
    ack.timestamps->echo = Rig::stamp(at - 40ms);
    learner.add(to_packet(ack), at);
    Segment data = rig.segment(false, i * 1448, 1448, 0, at);
    data.ip_id = i;
    data.window = 510;
    learner.add(to_packet(data), at + 10us);
  }
  return learner.finish();
}

TEST(HabitsLearner, PredictsEveryWindowOfLinux) {
  const auto result = learn("upload");
  EXPECT_EQ(result.obstacle, "");
  EXPECT_EQ(result.window_accuracy, 1);
  EXPECT_EQ(result.habits.packet_buffer, 0);
}

TEST(HabitsLearner, FindsAClampThatTheSynsDoNotShow) {
  EXPECT_EQ(learn("download").habits.clamps, Clamps());
  const auto clamp = [](Segment& s) {
    s.payload = s.payload.first(std::min<size_t>(s.payload.size(), 1388));
  };
  EXPECT_EQ(learn("download", clamp).habits.clamps, Clamps{.ipv4 = 1400});
}

TEST(HabitsLearner, TellsTheWindowsOfTwoKernelsApart) {
  for (const auto& [name, rescales] : {std::pair{"upload", true}, {"7.3/upload", false}}) {
    const auto result = learn(name);
    EXPECT_EQ(result.habits.rescales_window, rescales) << name;
    EXPECT_EQ(result.start_accuracy, 1) << name;
    EXPECT_EQ(result.obstacle, "") << name;
  }
}

TEST(HabitsLearner, RefusesAWindowThatOnlyStartsOtherwise) {
  const auto result = learn("upload", [](Segment& s) { s.window += s.window == 70 ? 2 : 0; });
  EXPECT_GT(result.window_accuracy, 0.9);
  EXPECT_THAT(result.obstacle, HasSubstr("starts to grow"));
}

// The first packets of Chromium's visits to the guests of `./run bench stock`, without their bytes.
TEST(HabitsLearner, FitsStockServers) {
  for (const char* name : {"6.1-virtio", "6.12-e1000", "6.18-virtio"}) {
    const auto result = learn(std::string("stock/") + name);
    EXPECT_EQ(result.obstacle, "") << name;
    EXPECT_GE(result.start_accuracy, 0.8) << name;
    EXPECT_GT(result.habits.card.merge_time, 0) << name;
  }
  EXPECT_EQ(learn("stock/6.1-virtio").habits.kernel, Kernel::kLinux6_1);
  // As that guest's SO_MEMINFO has it.
  const Habits virtio = learn("stock/6.18-virtio").habits;
  EXPECT_EQ(virtio.packet_buffer, 1536);
  EXPECT_EQ(virtio.card.block, 960);
}

TEST(HabitsLearner, FindsNoCardForWindowsThatAreNotLinuxs) {
  for (const char* name : {"stock/6.1-virtio", "stock/6.12-e1000", "stock/6.18-virtio"}) {
    for (const int step : {-7, -1, 1, 7}) {
      const auto result = learn(name, [&](Segment& s) { s.window += s.has(kSyn) ? 0 : step; });
      EXPECT_NE(result.obstacle, "") << name << " " << step;
    }
  }
}

TEST(Habits, KeepTheirFirstVersionWhereItHoldsThem) {
  for (const auto& [habits, size] : {std::pair{Habits{}, 41U}, {{.rescales_window = false}, 43U}}) {
    Writer writer;
    habits.write(writer);
    EXPECT_EQ(writer.size(), size);
    Reader reader(writer.view());
    EXPECT_EQ(Habits::read(reader), habits);
  }
}

TEST(HabitsLearner, FindsHowTheSenderIsTuned) {
  const Habits tuned = learn("tuned_server").habits;
  EXPECT_EQ(tuned.initial_window, 20);
  EXPECT_FALSE(tuned.slow_start_after_idle);
  const auto stock = learn("download_after_idling");
  EXPECT_EQ(stock.pause_accuracy, 1);
  EXPECT_EQ(stock.habits.initial_window, 10);
  EXPECT_TRUE(stock.habits.slow_start_after_idle);
}

TEST(HabitsLearner, DISABLED_RecordsBbr) {
  record({.one_way = 30ms,
          .turns = {{60ms, 600, 1ms, {100'000}}},
          .habits = {.control = Control::kBbr}})
      .save(REFRACT_SOURCE_DIR "/tests/tcp/transcripts/bbr.gz");
  EXPECT_EQ(learn("bbr").habits.control, Control::kBbr);
}

TEST(HabitsLearner, TellsBbrFromCubic) {
  for (const char* name : {"bbr", "bbr_far_client", "fq_far_client"}) {
    EXPECT_EQ(learn(name).habits.control, Control::kBbr) << name;
    EXPECT_EQ(learn(name).obstacle, "") << name;
  }
  EXPECT_EQ(learn("download").habits.control, Control::kCubic);
}

TEST(HabitsLearner, FindsKeepAliveProbes) {
  EXPECT_EQ(learn("keepalive").habits.keepalive, 1s);
  EXPECT_EQ(learn("zero_window").habits.keepalive, 0s);
}

TEST(HabitsLearner, NamesWhatItCannotMimic) {
  EXPECT_THAT(learn_halting().obstacle, HasSubstr("CUBIC's or BBR's"));
  EXPECT_THAT(HabitsLearner().finish().obstacle, HasSubstr("no whole TCP handshake"));
  EXPECT_THAT(learn("upload", [](Segment& s) { s.ip_id = 0; }).obstacle, HasSubstr("IP IDs"));
  EXPECT_THAT(learn("upload", [](Segment& s) { s.flags |= kCwr; }).obstacle,
              HasSubstr("accurate ECN"));
  EXPECT_THAT(learn("upload", [](Segment& s) { s.window = 1024 + s.ack.value % 97; }).obstacle,
              HasSubstr("windows"));
}

TEST(HabitsLearner, TellsWhichObstaclesThePathCanMake) {
  EXPECT_TRUE(learn_halting().may_be_the_path);
  EXPECT_TRUE(HabitsLearner().finish().may_be_the_path);
  EXPECT_FALSE(learn("upload").may_be_the_path);
  EXPECT_FALSE(learn("upload", [](Segment& s) { s.ip_id = 0; }).may_be_the_path);
  EXPECT_FALSE(learn("upload", [](Segment& s) { s.flags |= kCwr; }).may_be_the_path);
}

}  // namespace
}  // namespace refract::tcp::test
