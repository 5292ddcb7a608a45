#pragma once

// The site model: all of a site's files that were counted, and how popular each is. A profile that
// has a stock keeps only the outline of a recorded scene. It draws the files anew, and writes their
// answers as the server would. So its visits are as varied as the site's, however few were
// recorded.

#include <vector>

#include "cover/burst.hpp"

namespace refract::cover {

struct Object {
  // An index into Profile::texts, which holds its request line.
  uint32_t text = 0;
  // The bytes that its target takes in a request.
  uint16_t target = 0;
  // Its head leaves out HTTP/2's Date, whose size changes with the time.
  Answer answer;
  // How often it was asked for. Only a whole profile has this, to hand it on to batches.
  uint32_t count = 0;
  // Its odds in a draw. A turn has no object twice, so a popular one needs more than its count.
  uint32_t weight = 0;

  bool operator==(const Object&) const = default;
};

// The objects of one content type, which may stand in for each other.
struct Shelf {
  std::vector<Object> objects;
  // Set by Profile::parse(): for each object, the weights up to and with its own.
  std::vector<uint64_t> sums;

  bool operator==(const Shelf&) const = default;
};

// Requests that are made together, and the server's records that hold their answers and no more.
struct Turn {
  struct Slot {
    // An index into the scene's parts.
    uint32_t part = 0;
    uint16_t shelf = 0;
    // As in the Object that was recorded here.
    uint16_t target = 0;

    bool operator==(const Slot&) const = default;
  };

  std::vector<Slot> slots;
  // The answers are `records` of the server's beats, after its first `before`.
  uint32_t before = 0;
  uint32_t records = 0;
  // What each of these heads had beyond its object's.
  uint8_t date = 0;
  // The first head left before its body, as it does if a control frame is waiting to go with it.
  bool head_leaves_first = false;
  Congestion congestion;

  bool operator==(const Turn&) const = default;
};

struct Stock {
  static constexpr size_t kMostObjects = 8192;
  static constexpr uint16_t kLargestHead = 16'000;
  static constexpr uint32_t kLargestBody = 24 << 20;
  static constexpr size_t kMostPortions = 1024;

  struct TurnRef {
    uint32_t recording = 0;
    uint32_t scene = 0;
    uint32_t turn = 0;

    bool operator==(const TurnRef&) const = default;
  };

  Framing framing;
  std::vector<Shelf> shelves;
  // Set by Profile::parse(): every scene's.
  std::vector<TurnRef> turns;

  bool operator==(const Stock&) const = default;
};

}  // namespace refract::cover
