#pragma once

#include <gmock/gmock.h>

#include "cover/samples.hpp"
#include "rehearsal/world.hpp"

namespace refract::client {

using tunnel::Ending;
using Route = Site::Route;

inline Site site(cover::SampleOptions options) {
  return {cover::SampleBuilder(std::move(options)).store()};
}

enum Sites : uint8_t { kFiles, kCalls, kPushes };

inline std::vector<Site> sites() {
  return {site({.host = "files.example"}),
          site({.host = "calls.example", .upload = 8000, .download = 3000, .calls = 20}),
          site({.host = "pushes.example", .download = 100, .calls = 1, .pushes = 60})};
}

// A client whose streams lead to an echo server.
class ClientTest : public testing::Test {
 protected:
  struct Program {
    bool ready = false;
    std::string heard;
    std::optional<Ending> ending;
  };

  explicit ClientTest(Scheduler scheduler = {}, std::vector<Site> listed = sites(),
                      uint64_t seed = 1)
      : world_(std::move(listed), seed, scheduler) {
    world_.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      const Bytes bytes = drain(*tunnel, event.stream);
      delivered_ += as_text(bytes);
      tunnel->write(event.stream, bytes);
      if (tunnel->ending(event.stream) == Ending::kFinished) {
        tunnel->close(event.stream, Ending::kFinished);
      } else if (tunnel->peer_has_left() && !tunnel->failing(event.stream)) {
        tunnel->close(event.stream, Ending::kReset);
      }
    };
    world_.application = [this](const Event& event) {
      Program& program = programs_[event.stream];
      program.ready |= event.kind == Event::Kind::kReady;
      program.heard += as_text(drain(client_, event.stream));
      program.ending = client_.ending(event.stream);
    };
  }

  static Bytes drain(auto& source, uint64_t id) {
    Bytes all;
    for (ByteView part = source.peek(id); !part.empty(); part = source.peek(id)) {
      append(all, part);
      source.consume(id, part.size());
    }
    return all;
  }

  // Returns once the stream is ready or has failed.
  StreamId open() {
    const StreamId id = client_.open({"blocked.example", 443}, world_.now());
    EXPECT_TRUE(world_.run(11s, [&] { return programs_[id].ready || programs_[id].ending; }));
    return id;
  }

  bool echoes(StreamId id, const std::string& text, Duration within = 10s) {
    const std::string expected = programs_[id].heard + text;
    client_.write(id, as_bytes(text), world_.now());
    world_.run(within, [&] { return programs_[id].heard.size() >= expected.size(); });
    return programs_[id].heard == expected;
  }

  void route_all(Route route) {
    for (Site& each : world_.sites) {
      each.route = route;
    }
  }

  [[nodiscard]] size_t flows() const {
    return world_.sites[kFiles].flows + world_.sites[kCalls].flows + world_.sites[kPushes].flows;
  }

  std::string signed_bundle(const crypto::Key& key, uint64_t serial) {
    config::Bundle bundle = world_.bundle;
    bundle.serial = serial;
    bundle.decoys.erase(bundle.decoys.begin() + kFiles);
    return sign_bundle(bundle, key);
  }

  World world_;
  Client& client_ = world_.client();
  std::map<StreamId, Program> programs_;
  std::string delivered_;
};

}  // namespace refract::client
