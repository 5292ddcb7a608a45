#include "client/demand.hpp"

#include <gtest/gtest.h>

namespace refract::client {
namespace {

// A program that speaks to one host, and a relay that announces the answers.
class DemandTest : public testing::Test {
 protected:
  DemandTest() { tunnel_.add_flow(kFlow); }

  void open() {
    stream_ = *tunnel_.open({kHost, 443});
    model_.opened_stream(kHost, tunnel_, now_);
  }

  void exchange(size_t answer) {
    model_.wrote(kHost, 100, tunnel_, now_);
    now_ += 200ms;
    Bytes frame(32);
    SpanWriter out(frame);
    tunnel::Frame{.type = tunnel::Frame::Type::kExtent, .id = stream_, .offset = extent_ += answer}
        .write(out);
    tunnel_.unpack(kFlow, extent_, frame, now_);
    patience();
  }

  float patience() { return model_.predict(tunnel_, {true, {}, {}, 80ms}, now_).patience; }

  static constexpr const char* kHost = "blocked.example";
  static constexpr tunnel::FlowId kFlow = 1;

  tunnel::Tunnel tunnel_{tunnel::Role::kClient, {}, {}};
  DemandModel model_{std::make_shared<History>()};
  Instant now_{1h};
  tunnel::StreamId stream_ = 0;
  uint64_t extent_ = 0;
};

TEST_F(DemandTest, ASlowPageIsServedMorePatientlyButTheNextIsNot) {
  open();
  const float at_first = patience();
  for (int count = 0; count < 60; ++count) {
    exchange(20'000);
  }
  EXPECT_GT(patience(), 2 * at_first);
  open();
  EXPECT_FLOAT_EQ(patience(), at_first);
}

TEST_F(DemandTest, WhatFollowsALongLoginIsATransferFromItsStart) {
  open();
  exchange(50'000);
  const float of_a_page = patience();
  now_ += 1min;
  extent_ = 0;
  open();
  for (int count = 0; count < 8; ++count) {
    exchange(300);
  }
  exchange(50'000);
  EXPECT_LT(patience(), 0.7 * of_a_page);
}

}  // namespace
}  // namespace refract::client
