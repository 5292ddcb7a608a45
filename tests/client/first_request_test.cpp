// Frames in the cookie of a flow's first request.

#include <absl/strings/escaping.h>

#include "client/echo_client.hpp"
#include "cover/servers.hpp"

namespace refract::client {
namespace {

// Its one decoy's visits have one GET, and so no other room upward.
class OneRequestAVisit : public testing::Test {
 protected:
  OneRequestAVisit() {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      while (const size_t part = tunnel->peek(event.stream).size()) {
        delivered_ += as_text(tunnel->peek(event.stream));
        tunnel->consume(event.stream, part);
      }
    };
  }

  void send(const std::string& text) {
    world_.application = [this, text](const Event& event) {
      if (event.kind == Event::Kind::kReady) {
        world_.client().write(event.stream, as_bytes(text), world_.now());
      }
    };
    world_.client().open({"blocked.example", 443}, world_.now());
    world_.run(1min, [&] { return delivered_.size() >= text.size(); });
    world_.run(5s);
  }

  World world_{{site({.host = "pictures.example", .download = 20'000, .calls = 1})}};
  std::string delivered_;
};

TEST_F(OneRequestAVisit, CarriesAStream) {
  send("hello");
  EXPECT_EQ(delivered_, "hello");
}

TEST_F(OneRequestAVisit, WhatARefusedFlowCarriedArrivesOnceAndTheDecoyCannotReadIt) {
  world_.run(5s);
  world_.sites[0].refused = 0.3;
  std::string text;
  for (int line = 0; line < 100; ++line) {
    text += "secret line " + std::to_string(line);
  }
  send(text);
  EXPECT_EQ(delivered_, text);

  cover::Http1Server decoy;
  decoy.handle(as_bytes(world_.sites[0].heard));
  EXPECT_EQ(decoy.errors, 0);
  ASSERT_GE(decoy.cookies.size(), 3);
  for (const std::string& cookie : decoy.cookies) {
    for (const char* part : {"secret", "ecret ", "cret l", "\0\0\0\0\0\0"}) {
      EXPECT_THAT(cookie, testing::Not(testing::HasSubstr(absl::WebSafeBase64Escape({part, 6}))));
    }
  }
}

}  // namespace
}  // namespace refract::client
