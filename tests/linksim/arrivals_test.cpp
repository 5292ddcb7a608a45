#include "linksim/arrivals.hpp"

#include <gtest/gtest.h>

namespace refract::linksim {
namespace {

const Instant kStart(100s);

TEST(Arrivals, AQueueBetweenTheMachinesDoesNotLengthenALink) {
  Arrivals arrivals;
  arrivals.note({7, 1, 0ms}, kStart + 1ms);
  arrivals.note({7, 2, 10ms}, kStart + 19ms);
  arrivals.add(7, 25ms, 1, Bytes(60));
  EXPECT_FALSE(arrivals.poll(kStart + 25990us));
  EXPECT_TRUE(arrivals.poll(kStart + 26010us));
  EXPECT_EQ(arrivals.next_timer(), kNever);
}

TEST(Arrivals, AQuickerDatagramReordersNothing) {
  Arrivals arrivals;
  arrivals.note({7, 1, 0ms}, kStart + 5ms);
  arrivals.add(7, 20ms, 1, Bytes(60));
  arrivals.note({7, 2, 5ms}, kStart + 6ms);
  arrivals.add(7, 20ms, 2, Bytes(60));
  EXPECT_EQ(arrivals.poll(kStart + 21ms).value().port, 1);
  EXPECT_EQ(arrivals.poll(kStart + 21ms).value().port, 2);
}

TEST(Arrivals, ASendersSlowClockDoesNotShortenALink) {
  Arrivals arrivals;
  for (unsigned i = 0; i <= 100; ++i) {
    arrivals.note({7, i, i * 1s}, kStart + i * 1'000'050us);
  }
  arrivals.add(7, 100s + 10ms, 1, Bytes(60));
  EXPECT_EQ(arrivals.next_timer(), kStart + 100s + 15ms);
}

}  // namespace
}  // namespace refract::linksim
