#include "client/planning/demand.hpp"

#include <gmock/gmock.h>

#include "client/planning/expected_wait.hpp"
#include "client/planning/port_budget.hpp"
#include "crypto/random.hpp"

namespace refract::client {
namespace {

// What it costs that its backlog gets no room in the next seconds.
float cost_of_waiting(Demand demand) {
  demand.expected = {};
  demand.exchanges = {};
  const Forecast none;
  return ExpectedWait(demand, none, 0).with_no_visit();
}

// A program that speaks to one host, and a relay that announces the answers.
class DemandTest : public testing::Test {
 protected:
  DemandTest() { flow_ = tunnel_.add_flow(1); }

  void open() {
    stream_ = *tunnel_.open({kHost, 443});
    model_.opened_stream(kHost, tunnel_, now_);
  }

  void exchange(size_t answer) {
    model_.wrote(kHost, 100, false, tunnel_, now_);
    now_ += 200ms;
    announce(stream_, extent_ += answer);
    patience();
  }

  void hear(const tunnel::Frame& frame) {
    Bytes record(32 + frame.length);
    SpanWriter out(record);
    frame.write(out);
    tunnel_.unpack(*flow_, heard_ += record.size(), record, now_);
  }
  void announce(tunnel::StreamId id, uint64_t extent) {
    hear({.type = tunnel::Frame::Type::kExtent, .id = id, .offset = extent});
  }
  void deliver(tunnel::StreamId id, uint64_t extent, uint64_t from = 0) {
    constexpr uint32_t kPart = 10'000;
    for (uint64_t offset = from; offset < extent; offset += kPart) {
      hear({.type = tunnel::Frame::Type::kData, .length = kPart, .id = id, .offset = offset});
    }
  }

  Demand predict() { return model_.predict(tunnel_, {true, {}, {}, 80ms}, now_); }
  // What the page forecast is shown, if it is asked.
  std::optional<PageSigns> as_page() {
    std::optional<PageSigns> shown;
    const auto forecast = [&](const PageSigns& signs, Demand&) { shown = signs; };
    model_.predict(tunnel_, {true, {}, {}, 80ms, {}, 0, forecast}, now_);
    return shown;
  }
  float patience() { return predict().patience; }

  static constexpr const char* kHost = "blocked.example";
  tunnel::Tunnel::Flow* flow_ = nullptr;

  tunnel::Tunnel tunnel_{tunnel::Role::kClient, {}, {}};
  DemandModel model_{std::make_shared<History>()};
  Instant now_{1h};
  tunnel::StreamId stream_ = 0;
  uint64_t extent_ = 0;
  uint64_t heard_ = 0;
};

TEST_F(DemandTest, ASlowPageIsServedMorePatientlyButTheNextIsNot) {
  open();
  const float at_first = patience();
  for (int count = 0; count < 60; ++count) {
    exchange(20'000);
    if (count == 20) {
      EXPECT_GT(patience(), 2 * at_first);
    }
  }
  EXPECT_GT(patience(), at_first);
  open();
  EXPECT_EQ(as_page().value().values[PageSigns::kAge], 0);
  EXPECT_LT(patience(), 1.1 * at_first);
}

TEST_F(DemandTest, APageThatFollowsWithinSecondsStartsAfresh) {
  open();
  const float at_first = patience();
  for (int count = 0; count < 20; ++count) {
    const uint64_t from = extent_;
    exchange(10'000);
    deliver(stream_, extent_, from);
  }
  EXPECT_GT(patience(), 1.2 * at_first);
  now_ += 2s;
  open();
  EXPECT_EQ(as_page().value().values[PageSigns::kAge], 0);
}

TEST_F(DemandTest, WavesFromSeveralHostsAreNoVideo) {
  const auto is_video = [&](int hosts) {
    for (int round = 0; round < 4; ++round) {
      for (int host = 1; host < hosts; ++host) {
        model_.wrote(std::to_string(host), 100, false, tunnel_, now_);
      }
      const uint64_t from = extent_;
      exchange(300'000);
      deliver(stream_, extent_, from);
      tunnel_.consume(stream_, 300'000);
    }
    return std::isfinite(predict().most_thrift);
  };
  open();
  EXPECT_TRUE(is_video(2));
  EXPECT_FALSE(is_video(3));
}

TEST_F(DemandTest, EveryProgramsPageHasTheSameForecast) {
  for (const size_t hello : {0, 517, 1990, 50'000}) {
    now_ += 1min;
    model_.wrote(kHost, hello, true, tunnel_, now_);
    model_.wrote(kHost, 20'000, false, tunnel_, now_);
    EXPECT_TRUE(as_page()) << hello;
  }
}

TEST_F(DemandTest, ABrowserThatDialsGetsRoomForItsHellosButOneThatHangsUpGetsNone) {
  const auto within_a_second = [&](Series Forecast::* way) {
    const Newcomers dialling{.connecting = tunnel_.stream_count()};
    return total(model_.predict(tunnel_, {true, {}, {}, 80ms, dialling}, now_).expected[1].*way,
                 1s);
  };
  model_.wrote(kHost, 24, false, tunnel_, now_);
  EXPECT_LT(within_a_second(&Forecast::down), 10'000);
  const float for_none = within_a_second(&Forecast::up);
  for (int count = 0; count < 8; ++count) {
    open();
  }
  EXPECT_GT(within_a_second(&Forecast::up), for_none + 2000);
}

TEST(PageForecast, StaysFiniteAndPositiveWhateverTheSigns) {
  crypto::Random random(1);
  for (int round = 0; round < 2000; ++round) {
    PageSigns signs;
    for (size_t sign = 0; sign < PageSigns::kCount; ++sign) {
      signs.set(static_cast<PageSigns::Sign>(sign), random.below(2) == 0 ? -1 : INFINITY, 1);
    }
    Demand demand;
    forecast_page_as_learned(signs, demand);
    ASSERT_LT(total(demand.expected[1].down), 50e6);
    ASSERT_GE(std::ranges::min(demand.expected[0].up), 0);
    ASSERT_THAT(demand.patience, testing::AllOf(testing::Gt(0.02), testing::Lt(200)));
  }
}

TEST_F(DemandTest, TheLateWaveOfALargePageIsNotTakenForADownload) {
  for (int count = 0; count < 4; ++count) {
    open();
  }
  announce(stream_, 3'000'000);
  for (int second = 0; second < 8; ++second) {
    now_ += 1s;
    predict();
  }
  announce(stream_, 5'000'000);
  EXPECT_TRUE(as_page());
}

TEST_F(DemandTest, AProfileOnItsWayDoesNotMakeSmallTalkOfTheNextPages) {
  announce(tunnel::kControlStream, 200'000);
  patience();
  for (int page = 0; page < 3; ++page) {
    now_ += 1min;
    extent_ = 0;
    open();
    EXPECT_GT(total(predict().expected.back().down), 0) << page;
    if (page == 0) {
      deliver(tunnel::kControlStream, 200'000);
    }
    exchange(30'000);
    deliver(stream_, 30'000);
  }
}

TEST_F(DemandTest, RoomIsOrderedAheadForABatchButNotForAVideo) {
  const auto expected_after = [&](Duration pause) {
    for (int round = 0; round < 6; ++round) {
      const uint64_t from = extent_;
      exchange(150'000);
      deliver(stream_, extent_, from);
      tunnel_.consume(stream_, 150'000);
      now_ += pause;
    }
    model_.wrote(kHost, 100, false, tunnel_, now_);
    return total(predict().expected.back().down);
  };
  open();
  EXPECT_GT(expected_after(5ms), 300'000);
  EXPECT_EQ(expected_after(1s), 0);
}

TEST_F(DemandTest, ManyStreamsInARowToOneHostAreNoPage) {
  const auto dial = [&](int times) {
    for (int count = 0; count < times; ++count) {
      now_ += 100ms;
      open();
      model_.wrote(kHost, 517, true, tunnel_, now_);
    }
  };
  dial(12);
  EXPECT_TRUE(as_page()) << "a browser dials so often";
  dial(12);
  EXPECT_FALSE(as_page());
  EXPECT_GT(total(predict().exchanges), 1);
  EXPECT_EQ(total(predict().expected.back().down), 0) << "no call has had a large answer";
  model_.opened_stream("other.example", tunnel_, now_);
  EXPECT_TRUE(as_page());
  dial(24);
  now_ += 2s;
  open();
  EXPECT_TRUE(as_page());
}

TEST_F(DemandTest, TheLastKilobytesOfAnUploadsWindowAreNotWorthVisitsOfTheirOwn) {
  open();
  model_.wrote(kHost, 1'000'000, false, tunnel_, now_);
  Demand demand = predict();
  demand.up = 1e6;
  const float of_all = cost_of_waiting(demand);
  demand.up = 20e3;
  EXPECT_LT(cost_of_waiting(demand), of_all / 5);
}

TEST_F(DemandTest, ASlowPagesLargeBacklogCountsAsATransfersDoes) {
  for (int count = 0; count < 4; ++count) {
    open();
  }
  for (int count = 0; count < 15; ++count) {
    exchange(300'000);
  }
  ASSERT_TRUE(as_page());
  const Demand page = predict();
  Demand transfer = page;
  transfer.worth = kUsualWorth;
  EXPECT_GT(cost_of_waiting(page), 0.7 * cost_of_waiting(transfer));
}

TEST_F(DemandTest, ALongDownloadOrdersSecondsAheadOnlyWhenPortsRunLow) {
  PortBudget ports(512);
  const auto ordered_after = [&](int flows) {
    for (int count = 0; count < flows; ++count) {
      ports.spend(now_);
    }
    const Demand demand = model_.predict(
        tunnel_, {true, {}, {}, 80ms, {}, 0, forecast_page_as_learned, ports.scarcity(now_)}, now_);
    return total(demand.expected.back().down) - total(demand.expected.back().down, 1s);
  };
  open();
  for (int count = 0; count < 500; ++count) {
    now_ += 20ms;
    const uint64_t from = std::exchange(extent_, extent_ + 100'000);
    announce(stream_, extent_ + 100'000);
    deliver(stream_, extent_, from);
    tunnel_.consume(stream_, 100'000);
    predict();
  }
  EXPECT_LT(ordered_after(90), 500'000) << "those have brought its 50 MB";
  EXPECT_GT(ordered_after(270), 3'000'000);
}

TEST_F(DemandTest, WhatFollowsALongLoginIsATransferFromItsStart) {
  open();
  exchange(50'000);
  EXPECT_TRUE(as_page());
  now_ += 1min;
  extent_ = 0;
  open();
  for (int count = 0; count < 8; ++count) {
    exchange(300);
  }
  exchange(50'000);
  EXPECT_FALSE(as_page());
  EXPECT_TRUE(predict().is_download);
}

}  // namespace
}  // namespace refract::client
