#pragma once

// A model of how a server answers many requests at once. With it, a page's objects can be chosen
// anew for each visit, though the recorded records hide where one ended and the next began.

#include <cstdint>
#include <vector>

namespace refract::cover {

// One response, in bytes with their HTTP framing.
struct Answer {
  uint16_t head = 0;
  uint32_t body = 0;
  // The portions of a body that the server makes as it goes, as gzip does. Empty for a plain file.
  std::vector<uint32_t> portions;

  bool operator==(const Answer&) const = default;
};

// A server reads each body in portions of so many bytes, and cuts those into frames.
struct Framing {
  uint32_t portion = 0;
  uint32_t frame = 0;

  [[nodiscard]] bool is_sound() const { return portion >= 4096 && frame >= 4096; }

  bool operator==(const Framing&) const = default;
};

// All that chance decides meanwhile: when the server's socket is full.
struct Congestion {
  // The bytes that the socket takes at first, and each time that it has room again.
  uint32_t room = UINT32_MAX;
  uint32_t refill = UINT32_MAX;
  // A client sends ten requests in a round trip. The socket refills so often before the next ten.
  uint8_t refills_per_batch = 0;

  bool operator==(const Congestion&) const = default;
};

// The objects that a scene asks for last, all before the first of them has come.
struct Burst {
  static constexpr uint32_t kMostFetches = 256;
  static constexpr uint32_t kMostBytes = 8 << 20;

  struct Fetch {
    enum class Kind : uint8_t {
      // Its request has its size only in this place.
      kFixed,
      kCommon,
      // Few scenes ask for the same.
      kRare,
    };

    // An index into the scene's parts.
    uint32_t part = 0;
    Answer answer;
    Kind kind = Kind::kFixed;

    bool operator==(const Fetch&) const = default;
  };

  // Empty if the scene has no burst.
  std::vector<Fetch> fetches;
  // Their answers are the server's last so many beats.
  uint32_t records = 0;
  Congestion congestion;

  [[nodiscard]] uint64_t bytes() const {
    uint64_t sum = 0;
    for (const Fetch& fetch : fetches) {
      sum += uint64_t{fetch.answer.head} + fetch.answer.body;
    }
    return sum;
  }

  bool operator==(const Burst&) const = default;
};

}  // namespace refract::cover
