#include "linksim/fabric.hpp"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "wire/error.hpp"

namespace refract::linksim {
namespace {

const Instant kStart(1s);

Config config(const char* text) {
  return parse_config(nlohmann::json::parse(text),
                      [](const std::string& port) { return std::stoi(port); });
}

// From 198.18.0.`from` to 198.18.0.`to`.
Bytes frame(uint8_t from, uint8_t to) {
  Writer writer;
  writer.reserve(12);
  writer.u16(0x0800).reserve(12);
  return writer.u24(0xc61200).u8(from).u24(0xc61200).u8(to).take();
}

TEST(Stalls, TakeTheirShareInTheirLengthAndFollowTheSeed) {
  const Stalls stalls{40ms, 0.3, 7, kStart, kStart + 100s};
  Stalls other = stalls;
  ++other.seed;
  Duration stalled{};
  Duration together{};
  for (Instant time = kStart - 1s; time < stalls.until + 1s; time += 1ms) {
    const Instant resumes = stalls.resumes(time);
    ASSERT_TRUE(resumes >= time && resumes <= time + 40ms);
    ASSERT_TRUE(resumes == time || (time >= stalls.from && resumes <= stalls.until));
    stalled += resumes > time ? 1ms : 0ms;
    together += resumes > time && other.resumes(time) > time ? 1ms : 0ms;
  }
  EXPECT_NEAR(stalled / 1.0s, 30, 0.2);
  EXPECT_NEAR(together / 1.0s, 9, 4);
  const auto first = stalls.next(kStart);
  EXPECT_EQ(first.end - first.start, 40ms);
  EXPECT_EQ(stalls.resumes(kNever), kNever);
  EXPECT_EQ(Stalls().next(kStart).start, kNever);
}

TEST(Stalls, ThatMakeNoSenseAreRefused) {
  const auto parse = [](double ms, double share) {
    return parse_stalls(
        {{"ms", ms}, {"share", share}, {"seed", 1}, {"from_ns", 0}, {"until_ns", 9}});
  };
  EXPECT_EQ(parse(40, 0.3).length, 40ms);
  EXPECT_THROW(parse(0, 0.3), Error);
  EXPECT_THROW(parse(40, 1), Error);
  EXPECT_THROW(parse(40, -0.3), Error);
}

TEST(Fabric, HoldsAStalledPortsFramesInTheOrderOfTheirArrival) {
  const Stalls stalls{40ms, 0.3, 7, kStart};
  const auto [start, end] = stalls.next(kStart);
  Fabric fabric;
  fabric.stall(2, stalls);
  fabric.configure(config(R"({"seed": 1, "links": {"far": {"delay_ms": 9}, "near": {"delay_ms": 1}},
      "routes": [{"from": "1", "to": "2", "links": ["far"]}, {"from": "3", "to": "2", "links": ["near"]},
                 {"from": "2", "to": "1", "links": ["near"]}]})"));
  fabric.handle_frame(1, frame(1, 2), start);
  fabric.handle_frame(3, frame(3, 2), start + 1ms);
  fabric.handle_frame(2, frame(2, 1), start + 2ms);
  EXPECT_EQ(fabric.poll_delivery(start + 3ms).value().port, 1);
  EXPECT_FALSE(fabric.poll_delivery(end - 1ns));
  EXPECT_EQ(fabric.poll_delivery(end).value().frame, frame(3, 2));
  EXPECT_EQ(fabric.poll_delivery(end).value().frame, frame(1, 2));
  EXPECT_EQ(fabric.counters().stalled, 2);
}

TEST(Link, JitterFillsItsRangeAndKeepsOrder) {
  Link link(1);
  link.set({.delay = 10ms, .jitter = 1ms});
  Duration least = 1s;
  Duration most{};
  Instant previous{};
  for (int i = 0; i < 2000; ++i) {
    const Instant sent = kStart + i / 2 * 5ms;
    const Instant arrival = link.carry(sent, 100).value();
    EXPECT_GE(arrival, std::exchange(previous, arrival));
    least = std::min(least, arrival - sent);
    most = std::max(most, arrival - sent);
  }
  EXPECT_TRUE(least >= 10ms && least < 10050us);
  EXPECT_TRUE(most > 10950us && most <= 11ms);
}

TEST(Link, OtherPeoplesQueueHasItsMeanAndIsTheSameForAllWhoShareIt) {
  Link link(1);
  Link other_thread(2);
  const LinkSpec spec{.delay = 10ms, .others = {5ms, 7}};
  link.set(spec);
  other_thread.set(spec);
  constexpr int kFrames = 20'000;
  Duration waited{};
  int unhindered = 0;
  for (int i = 0; i < kFrames; ++i) {
    const Instant sent = kStart + i * 37ms;
    const Duration wait = link.carry(sent, 100).value() - sent - spec.delay;
    ASSERT_EQ(other_thread.carry(sent, 100), sent + spec.delay + wait);
    waited += wait;
    unhindered += wait == 0ns ? 1 : 0;
  }
  EXPECT_NEAR(waited / 1.0ms / kFrames, 5, 0.3);
  EXPECT_GT(unhindered, kFrames / 20);
}

TEST(Link, RateSpacesABurstAndItsBufferDropsTheTail) {
  Link link(1);
  link.set({.bits_per_second = 8e6, .buffer = 10ms});
  for (int i = 1; i <= 11; ++i) {
    EXPECT_EQ(link.carry(kStart, 1000), kStart + i * 1ms);
  }
  EXPECT_FALSE(link.carry(kStart, 1000));
  EXPECT_EQ(link.overflowed(), 1U);
  EXPECT_EQ(link.carry(kStart + 1s, 1000), kStart + 1001ms);
}

TEST(Link, AnUrgentFrameSkipsAFullQueueAndStillTakesItsTime) {
  Link link(1);
  link.set({.bits_per_second = 8e6, .buffer = 10ms});
  while (link.carry(kStart, 1000)) {
  }
  EXPECT_EQ(link.carry(kStart, 1000, true), kStart + 1ms);
  EXPECT_EQ(link.carry(kStart + 5ms, 1000), kStart + 13ms);
}

TEST(Link, LosesItsShare) {
  Link link(1);
  link.set({.loss = 0.01});
  for (int i = 0; i < 100'000; ++i) {
    link.carry(kStart, 100);
  }
  EXPECT_NEAR(link.lost(), 1000, 120);
}

constexpr const char* kRoutes =
    R"({"seed": 1, "links": {"a": {"delay_ms": 2}, "b": {"delay_ms": 3}},
  "routes": [{"from": "1", "to": "2", "links": ["a"]},
             {"from": "1", "to": "3", "links": ["a"], "destination": "198.18.0.9"},
             {"from": "1", "to": "4", "links": ["a", "b"], "destination": "198.18.0.9",
              "source": "198.18.0.8"}]})";

TEST(Fabric, TheMostExactRouteWinsAndItsDelaysAddUp) {
  Fabric fabric;
  fabric.configure(config(kRoutes));
  fabric.handle_frame(1, frame(8, 9), kStart);
  fabric.handle_frame(1, frame(7, 9), kStart);
  fabric.handle_frame(1, frame(8, 7), kStart);
  fabric.handle_frame(1, Bytes(5), kStart);
  fabric.handle_frame(2, frame(8, 9), kStart);

  EXPECT_FALSE(fabric.poll_delivery(kStart + 2ms - 1ns));
  for (const int port : {3, 2, 2}) {
    EXPECT_EQ(fabric.poll_delivery(kStart + 2ms).value().port, port);
  }
  EXPECT_EQ(fabric.next_timer(), kStart + 5ms);
  EXPECT_EQ(fabric.poll_delivery(kStart + 5ms).value().frame, frame(8, 9));
  EXPECT_EQ(fabric.counters().unrouted, 1U);
}

TEST(Fabric, ABundleSharesConnectionsOutAndKeepsEachOnOneMember) {
  Fabric fabric;
  fabric.configure(config(R"({"seed": 1, "links": {}, "routes": [
      {"from": "1", "to": "2", "links": []},
      {"from": "1", "to": "3", "links": [], "member": 1}]})"));
  for (const bool is_ipv4 : {true, false}) {
    const auto member_for = [&](uint16_t port, uint8_t ttl) {
      Writer writer;
      writer.reserve(12);
      writer.u16(is_ipv4 ? 0x0800 : 0x86dd).reserve(is_ipv4 ? 8 : 6);
      writer.u8(is_ipv4 ? ttl : 6).u8(is_ipv4 ? 6 : ttl).reserve(is_ipv4 ? 10 : 32);
      fabric.handle_frame(1, writer.u16(port).u16(443).u32(ttl).view(), kStart);
      return fabric.poll_delivery(kStart).value().port - 2;
    };
    int on_second = 0;
    for (uint16_t port = 40'000; port < 40'400; port += 2) {
      on_second += member_for(port, 64);
      ASSERT_EQ(member_for(port, 64), member_for(port, 63));
    }
    EXPECT_NEAR(on_second, 100, 20);
  }
}

TEST(Fabric, FramesInFlightOutlastTheirRoute) {
  Fabric fabric;
  fabric.configure(config(kRoutes));
  fabric.handle_frame(1, frame(8, 9), kStart);
  fabric.configure(config(R"({"seed": 1, "links": {}, "routes": []})"));
  fabric.handle_frame(1, frame(8, 9), kStart);
  EXPECT_EQ(fabric.poll_delivery(kStart + 1s).value().port, 4);
  EXPECT_EQ(fabric.next_timer(), kNever);
}

TEST(Config, RefusesUnknownLinksAndBadAddresses) {
  EXPECT_THROW(config(R"({"seed": 1, "links": {},
                          "routes": [{"from": "1", "to": "2", "links": ["a"]}]})"),
               Error);
  EXPECT_THROW(config(R"({"seed": 1, "links": {},
                          "routes": [{"from": "1", "to": "2", "links": [], "source": "x"}]})"),
               Error);
}

}  // namespace
}  // namespace refract::linksim
