#pragma once

// Made-up profiles, for tests and the simulator.

#include "cover/http2.hpp"
#include "cover/profile.hpp"
#include "crypto/random.hpp"

namespace refract::cover {

struct SampleOptions {
  std::string host = "decoy.example";
  Protocol protocol = Protocol::kHttp1;
  // The most that one call sends each way. With an upload it is a POST.
  size_t upload = 0;
  size_t download = 100'000;
  size_t calls = 3;
  // Events that the server pushes as the end of its first response.
  size_t pushes = 0;
  size_t tickets = 2;
  bool overlapping = false;
  // Under HTTP/2 a relay cuts the first records anew: as two if the preface is late.
  bool receptions = false;
  // The client keeps the connection open for this long after its last answer.
  std::chrono::microseconds keep_alive{};
  Limits limits;
  // The least and the most microseconds before each later call or push.
  std::pair<uint32_t, uint32_t> pause{10'000, 300'000};
  // Without one, a first request has no room for frames.
  bool has_cookie = true;
  size_t recordings = 40;
  uint64_t seed = 1;
};

class SampleBuilder {
 public:
  explicit SampleBuilder(SampleOptions options) : options_(std::move(options)) {}

  Bytes store() {
    Writer settings;
    settings.bytes(as_bytes(NGHTTP2_CLIENT_MAGIC));
    FrameHeader{.type = NGHTTP2_SETTINGS}.write(settings);
    Writer ack;
    FrameHeader{.type = NGHTTP2_SETTINGS, .flags = NGHTTP2_FLAG_ACK}.write(ack);
    Profile profile{
        .host = options_.host,
        .protocol = options_.protocol,
        .limits = options_.limits,
        .first_overlaps = options_.overlapping,
        .later_overlap = options_.overlapping,
        .gaps = {{{20, 80}}, {{100, 400}}, {{options_.pause.first, options_.pause.second}}},
        .cookies = options_.has_cookie ? Quantiles{{250, 450}} : Quantiles{{0, 0}},
        .texts = {options_.upload > 0 ? "POST /call" : "GET /call",
                  "accept: */*\nuser-agent: sample\n", std::string(as_text(settings.view())),
                  std::string(as_text(ack.view()))}};
    if (keeps_alive()) {
      const auto gap = static_cast<uint32_t>(options_.keep_alive.count());
      profile.gaps.push_back({{gap, gap}});
    }
    for (size_t i = 0; i < options_.recordings; ++i) {
      profile.recordings.push_back(recording(i % 4 == 3));
    }
    if (options_.receptions && http2()) {
      for (const bool resumed : {false, true}) {
        profile.receptions.push_back(reception(resumed, false));
        profile.receptions.push_back(reception(resumed, true));
      }
    }
    return profile.store();
  }

 private:
  enum Gap : uint8_t { kBurst, kThought, kPause, kKeepAlive };
  enum Text : uint8_t { kRequest, kFields, kPreface, kSettingsAck };

  [[nodiscard]] bool http2() const { return options_.protocol == Protocol::kHttp2; }
  [[nodiscard]] bool keeps_alive() const { return options_.keep_alive.count() > 0; }

  [[nodiscard]] size_t tickets(bool resumed) const { return options_.tickets / (resumed ? 2 : 1); }

  static uint16_t count(const Scene& scene, Side side) { return count_beats(scene.beats, side); }

  static Beat& add(Scene& scene, Side side, size_t content, Gap gap, uint16_t after_peer = 0) {
    return scene.beats.emplace_back(Beat{.side = side,
                                         .size = static_cast<uint16_t>(kRecordFrame + content),
                                         .gap = gap,
                                         .after_peer = after_peer,
                                         .after_own = count(scene, side)});
  }

  static void add_part(Scene& scene, Part part, Gap gap, uint16_t after_peer = 0) {
    part.step = count(scene, Side::kClient);
    scene.parts.push_back(part);
    add(scene, Side::kClient, part.size, gap, after_peer);
  }

  void add_request(Scene& scene, bool first) {
    add_part(scene,
             {.kind = Part::Kind::kHead,
              .last = options_.upload == 0,
              .cookie = first || !http2(),
              .size = static_cast<uint16_t>(first || !http2() ? 200 : 40),
              .text = kRequest,
              .fields = kFields},
             first ? kThought : kPause);
    for (size_t left = options_.upload == 0 ? 0 : 1 + random_.below(options_.upload); left > 0;) {
      const size_t size = std::min<size_t>(left, 16'000);
      left -= size;
      add_part(
          scene,
          {.kind = Part::Kind::kBody, .last = left == 0, .size = static_cast<uint16_t>(size + 100)},
          kBurst);
      scene.beats.back().slack = left == 0 ? 50 : 0;
    }
  }

  void add_response(Scene& scene, bool ends) {
    const uint16_t request = count(scene, Side::kClient);
    add(scene, Side::kServer, 200, kThought, request).milestones = 1;
    for (size_t left = 1 + random_.below(options_.download); left > 0;) {
      const size_t size = std::min(left, tls::kMaxPlaintext);
      left -= size;
      add(scene, Side::kServer, size, kBurst, request).milestones = left == 0 && ends ? 1 : 0;
    }
  }

  Recording recording(bool resumed) {
    Recording made{.resumed = resumed};
    Scene& opening = made.scenes.client.emplace_back();
    for (size_t i = 0; i < tickets(resumed); ++i) {
      add(opening, Side::kServer, 265, kBurst);
    }
    if (http2()) {
      add_part(opening, {.size = NGHTTP2_CLIENT_MAGIC_LEN + kFrameHeaderSize, .text = kPreface},
               kThought);
      add(opening, Side::kServer, 49, kBurst, 1).milestones = 1;
    }
    made.preamble = count(opening, Side::kServer);
    add_request(opening, true);
    add_response(opening, options_.pushes == 0);
    if (http2()) {
      add_part(opening, {.size = kFrameHeaderSize, .text = kSettingsAck}, kThought, made.preamble);
    }
    for (size_t more = random_.below(options_.calls); more > 0; --more) {
      made.pauses.client.push_back(pause());
      Scene& call = made.scenes.client.emplace_back();
      add_request(call, false);
      add_response(call, true);
    }
    for (size_t i = 1; i <= options_.pushes; ++i) {
      made.pauses.server.push_back(pause());
      Scene& push = made.scenes.server.emplace_back();
      add(push, Side::kServer, 100 + random_.below(500), kPause).milestones = i == options_.pushes;
    }
    made.ending.beats = {
        {.action = Action::kCloseNotify,
         .size = kAlertSize,
         .gap = keeps_alive() ? kKeepAlive : kThought},
        {.action = Action::kClose, .after_own = 1},
        {.side = Side::kServer, .action = Action::kClose, .gap = kThought, .after_peer = 1}};
    return made;
  }

  [[nodiscard]] Reception reception(bool resumed, bool late) const {
    Reception made{.resumed = resumed,
                   .arrivals = {late ? 300U : 200U, 500},
                   .cuts = std::vector(tickets(resumed), Cut{.content = 265, .busy_gap = 50})};
    if (late) {
      made.cuts.push_back({.content = 40, .busy_gap = 20});
    }
    made.cuts.push_back(
        {.content = static_cast<uint16_t>(late ? 9 : 49), .after_peer = 1, .gap = 30});
    return made;
  }

  Pause pause() { return {kPause, static_cast<uint16_t>(random_.below(UINT16_MAX))}; }

  SampleOptions options_;
  crypto::Random random_{options_.seed};
};

inline Profile sample_profile(SampleOptions options = {}) {
  return Profile::parse(SampleBuilder(std::move(options)).store());
}

}  // namespace refract::cover
