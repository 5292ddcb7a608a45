#include "linksim/programs.hpp"

#include <gtest/gtest.h>

#include <filesystem>
#include <nlohmann/json.hpp>

#include "linksim/fabric.hpp"

namespace refract::linksim {
namespace {

const Instant kStart(1s);

TEST(Programs, AFrameLeavesAtOnceAndKeepsItsLinksDelayAndRate) {
  Fabric fabric;
  fabric.configure(parse_config(nlohmann::json::parse(R"({"seed": 1,
      "links": {"down": {"delay_ms": 20, "mbit_s": 8, "buffer_ms": 100}},
      "routes": [{"from": "tap#1", "links": ["down"], "to": "crowd#3"}]})"),
                                local_port));
  for (const Duration rest : {21ms, 22ms}) {
    fabric.handle_frame(kFirstProgramPort + 1, Bytes(1000), kStart);
    const Delivery delivery = fabric.poll_delivery(kStart).value();
    EXPECT_EQ(delivery.port, kFirstProgramPort + 3);
    EXPECT_EQ(delivery.due + delivery.rest, kStart + rest);
  }
}

TEST(Programs, BatchesKeepTheirFramesOrderAndTimes) {
  const std::string control = fmt::format("{}programs-{}", testing::TempDir(), getpid());
  const auto path_for = std::bind_front(program_path, control);
  constexpr int kPort = kFirstProgramPort + 2;
  constexpr int kFrames = 100;
  BatchSocket program(path_for(kPort), path_for);
  BatchSocket links({}, path_for);
  for (int i = 0; i < kFrames; ++i) {
    links.add(kPort, Bytes(1500 - i, i), kStart + i * 1ms);
    links.add(kPort + 1, Bytes(1), kStart);
  }
  links.flush();
  int count = 0;
  while (program.receive([&](int port, ByteView frame, Instant due) {
    EXPECT_EQ(port, kPort);
    EXPECT_EQ(to_bytes(frame), Bytes(1500 - count, count));
    EXPECT_EQ(due, kStart + count++ * 1ms);
  })) {
  }
  EXPECT_EQ(count, kFrames);
  EXPECT_EQ(links.refused(), 0);
  std::filesystem::remove(path_for(kPort));
}

}  // namespace
}  // namespace refract::linksim
