#pragma once

#include "cover/learn/stalls.hpp"

namespace refract::cover {

struct Place {
  enum class Lane : uint8_t { kCalls, kPushes, kEnding };

  Lane lane = Lane::kCalls;
  uint32_t scene = 0;

  auto operator<=>(const Place&) const = default;
};

// Why an event happened when it did.
struct Cause {
  Place place;
  // Events of the same scene, as indexes into the transcript. With neither it opens its scene.
  std::optional<uint32_t> peer;
  std::optional<uint32_t> own;
  // Since the later of the two. For a scene's first event, since the scenes before it were over.
  Duration gap{};
  bool follows_peer = false;

  // For a scene's first event: the time since the one before it began, and whether an answer was
  // still outstanding.
  Duration since_last_scene{};
  bool overlaps = false;

  [[nodiscard]] bool opens_scene() const { return !peer && !own && place != Place{}; }
};

// What only all of a decoy's connections together can tell.
struct Manners {
  // See Grants.
  bool grants_at_head = false;
  // A request after less silence than this was only held up, and belongs to the call before.
  Duration least_pause = kLongGap;
  Stalls stalls;
};

// Cuts a connection into scenes and gives each event its cause, by what HTTP says and otherwise by
// what happened just before. Nothing if it made no request.
std::optional<PerSide<std::vector<Cause>>> find_causes(const Transcript& transcript,
                                                       const Manners& manners);

// A grant is a server's first record of nothing but a control frame about a request that has a
// body. Some servers send it on seeing the head, and others on reading the body. Where both had
// arrived, only other connections can tell which was the cause.
struct Grants {
  size_t all = 0;
  size_t before_body = 0;

  void count(const Transcript& transcript);
  [[nodiscard]] bool come_at_head() const { return 20 * before_body > all; }
};

// The pauses before calls. A busy machine holds up the requests of one page for milliseconds, which
// shows as such only beside the seconds between pages.
struct Pauses {
  std::vector<Duration> all;

  void count(const Transcript& transcript);
  [[nodiscard]] Duration least() &&;
};

// Whether a response was made for this request alone. A file has a validator.
bool is_dynamic(const Head& response);

}  // namespace refract::cover
