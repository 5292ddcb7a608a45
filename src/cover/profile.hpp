#pragma once

#include <string>
#include <vector>

#include "cover/burst.hpp"
#include "cover/limits.hpp"
#include "cover/stock.hpp"
#include "cover/vetting.hpp"
#include "cover/visit.hpp"
#include "tcp/habits.hpp"

namespace refract::cover {

enum class Protocol : uint8_t { kHttp1, kHttp2 };

// What a client sends during a handshake.
enum class Flight : uint8_t { kHello, kSecondHello, kFinished, kResumedFinished };
inline constexpr size_t kFlights = 4;

// Evenly spaced quantiles of a distribution, in rising order.
struct Quantiles {
  std::vector<uint32_t> points;

  // Keeps at most `limit` points.
  static Quantiles of(std::vector<uint32_t> samples, size_t limit);
  // Interpolates. Ranks run from 0 to 65535.
  [[nodiscard]] uint32_t at(uint16_t rank) const;
  [[nodiscard]] uint16_t rank_of(uint32_t value) const;
  // Evens out the lumps that a small sample has by luck. A value that recurs stays, and so does a
  // wide hole.
  void smooth();

  bool operator==(const Quantiles&) const = default;
};

// The gaps of one kind of step, as indexes into Profile::gaps, by which of its causes came last.
struct Paces {
  uint16_t after_own = 0;
  uint16_t after_peer = 0;
  // As in a Step.
  bool unread = false;

  bool operator==(const Paces&) const = default;
};

// A step as it was learned. Its causes count the steps of its own scene.
struct Beat {
  static constexpr uint16_t kSlackLimit = 1023;
  static constexpr uint16_t kBands = 63;

  Side side : 2 = Side::kClient;
  Action action : 3 = Action::kRecord;
  bool joined : 1 = false;
  // It holds a response's head, and `size` leaves out what a new Date would add to that.
  bool dated : 1 = false;
  bool bodiless : 1 = false;
  uint8_t milestones = 0;
  uint16_t size = 0;
  // A draw may move `size` this far either way, because it ends a body that is never the same.
  uint16_t slack : 10 = 0;
  // In which of kBands equal parts of its distribution a short gap fell, from 1. A program that is
  // slow is slow for many steps on end, so a draw stays in that part. Zero: anywhere.
  uint16_t band : 6 = 0;
  // An index into Profile::gaps.
  uint16_t gap = 0;
  uint16_t after_peer = 0;
  uint16_t after_own = 0;

  bool operator==(const Beat&) const = default;
};

inline size_t count_beats(std::span<const Beat> beats, Side side) {
  return std::ranges::count_if(beats, [&](const Beat& beat) { return beat.side == side; });
}

// A request without a body and its response, each in records of its own.
struct Exchange {
  // Indexes into its scene's parts and beats. The response is `records` of the server's beats.
  uint32_t part = 0;
  uint32_t first_beat = 0;
  uint32_t records = 0;
  // Few scenes ask for the same.
  bool rare = false;

  bool operator==(const Exchange&) const = default;
};

// A step that no packet caused, and all that follows from it: a page with its objects, one call
// to an API, one pushed event.
struct Scene {
  // As a part's request: the first of the whole visit.
  static constexpr uint32_t kFirstRequest = UINT32_MAX;

  static constexpr size_t kMaxBeats = 1 << 14;

  // Causes come first.
  std::vector<Beat> beats;
  // Steps and requests count from the start of the scene. A head's size leaves its cookie out.
  std::vector<Part> parts;
  // Those that a draw may move or replace.
  std::vector<Exchange> exchanges;
  Burst burst;
  // In order. Only the client's scenes have any, and a draw then ignores the two fields above.
  std::vector<Turn> turns;

  // Whether a draw could give it other objects. The scene itself must be sound.
  [[nodiscard]] bool can_have(const Burst& wanted) const;
  // Whether other records could answer the requests up to that part, in place of so many of the
  // server's beats after its first `before`.
  [[nodiscard]] bool can_replace(uint32_t last_part, size_t before, size_t records) const;

  bool operator==(const Scene&) const = default;
};

// The time before a scene.
struct Pause {
  // An index into Profile::gaps, and where in that distribution it fell.
  uint16_t gap = 0;
  uint16_t rank = 0;

  bool operator==(const Pause&) const = default;
};

// One real visit, cut into scenes.
struct Recording {
  // One for each scene that a side began, but for the client's first.
  PerSide<std::vector<Pause>> pauses;
  // Those scenes, or only the first few where the profile has enough of the later ones. The
  // client's first holds the preamble.
  PerSide<std::vector<Scene>> scenes;
  Scene ending;
  uint32_t preamble = 0;
  // As in a Visit.
  uint16_t head = 0;
  bool resumed = false;
  // As in a Visit. Its scenes stand in only for those of other sockets.
  bool socket = false;
  // The client left in the middle of a response, so long after the visit's start.
  std::optional<Pause> abandoned;
  // Set by parse(): the client hung until the server's timer ended it, so no draw ends this way.
  bool hung = false;

  // How many scenes a side began.
  [[nodiscard]] size_t length(Side side) const {
    return pauses[side].size() + (side == Side::kClient ? 1 : 0);
  }
  [[nodiscard]] bool has_all_scenes() const {
    return scenes.client.size() == length(Side::kClient) &&
           scenes.server.size() == length(Side::kServer);
  }

  bool operator==(const Recording&) const = default;
};

// One of the records of a Reception. Gaps are in microseconds, and the rest is as in a Step.
struct Cut {
  uint16_t content = 0;
  uint16_t after_peer = 0;
  uint16_t gap = 0;
  uint16_t busy_gap = 0;
  bool joined = false;
  bool unread = false;

  bool operator==(const Cut&) const = default;
};

// How a recorded server cut and timed its tickets and SETTINGS, given how the client's flight came.
struct Reception {
  bool resumed = false;
  // Microseconds from the client's Finished to its first record, and to its first request.
  std::array<uint32_t, 2> arrivals{};
  // So many records had left before the Finished came. The cuts follow those.
  uint8_t kept = 0;
  std::vector<Cut> cuts;
  // The last cut shared its record with the first answer to the request.
  bool spills = false;

  bool operator==(const Reception&) const = default;
};

// How soon Chromium's WINDOW_UPDATEs come, in microseconds.
struct UpdateGaps {
  // After a part of a body, where it first waits a moment for more, and after a response's end.
  Quantiles after_part;
  Quantiles after_end;
  // From the connection's frame to the stream's.
  Quantiles between;

  bool operator==(const UpdateGaps&) const = default;
};

// How a decoy's visitors behave, and how its TCP does. docs/design/cover.md has the stored format.
struct Profile {
  static constexpr uint8_t kOldestVersion = 4;
  // The first that stores `limits`.
  static constexpr uint8_t kLimitsVersion = 5;
  // The layout of version 5, for a profile that `deals`. Later versions store that flag.
  static constexpr uint8_t kDealingVersion = 6;
  static constexpr uint8_t kNewestVersion = 7;
  static constexpr size_t kMaxReceptions = 1023;

  // A profile is stored in the version that it was read in, and so keeps its id.
  uint8_t version = kNewestVersion;
  // A seed may name one recording, and a remix redraws bursts and uploads. Set in a batch's shares.
  bool deals = false;
  std::string host;
  Protocol protocol = Protocol::kHttp1;
  // Unused. Version 4 stores it, and so its id depends on it.
  bool picks_ml_kem = false;
  tcp::Habits habits;
  Limits limits;
  // A starter has none.
  Vetting vetting;
  // How long the recorded client's machine takes over a fixed piece of work. Zero if unknown.
  uint32_t yardstick_ns = 0;
  // Whether a client's first pause, and its later ones, count from the start of its last scene and
  // not from the end: it does not wait for answers.
  bool first_overlaps = false;
  bool later_overlap = false;
  // Distributions of gaps, in microseconds.
  std::vector<Quantiles> gaps;
  // For each of those, or empty.
  std::vector<Paces> paces;
  // By Flight: how long the client takes to compute it.
  std::array<Quantiles, kFlights> flight_gaps{{{{0}}, {{0}}, {{0}}, {{0}}}};
  // Set if the client sends its WINDOW_UPDATEs by Chromium's rule. The scenes then have none.
  std::optional<UpdateGaps> window_updates;
  // The bytes that a cookie takes in a request.
  Quantiles cookies;
  // The bytes that a Date adds to a response when HTTP/2's header table does not hold it yet.
  Quantiles dates{{0}};
  std::vector<Reception> receptions;
  std::vector<std::string> texts;
  std::vector<Recording> recordings;
  // Without it, no burst is stored.
  Framing framing;
  // Empty unless the site was counted.
  Stock stock;

  // Set by parse(): names the stored bytes.
  uint32_t id = 0;
  // Set by parse(): the scenes that may stand in for each other, by pool_of().
  struct SceneRef {
    uint32_t recording = 0;
    uint32_t scene = 0;

    bool operator==(const SceneRef&) const = default;
  };
  std::vector<std::vector<SceneRef>> pools;
  // Set by parse(), from the client's scenes.
  struct ExchangeRef {
    uint32_t recording = 0;
    uint32_t scene = 0;
    uint32_t exchange = 0;

    bool operator==(const ExchangeRef&) const = default;
  };
  std::vector<ExchangeRef> rare_exchanges;
  // The same for the fetches of bursts.
  std::vector<ExchangeRef> rare_fetches;

  // A browser opens a WebSocket by HTTP/1.1, whatever its pages use.
  [[nodiscard]] Protocol protocol_of(bool socket) const {
    return socket ? Protocol::kHttp1 : protocol;
  }
  [[nodiscard]] bool has_sockets() const {
    return std::ranges::any_of(recordings, &Recording::socket);
  }
  // As in Vetting.
  [[nodiscard]] std::optional<std::string> lack(std::string_view file) const {
    return vetting.lack(file, has_sockets());
  }
  // `scene` counts from 0, which has no pause.
  [[nodiscard]] bool overlaps(size_t scene) const {
    return scene == 1 ? first_overlaps : later_overlap;
  }

  // Throws Error, naming the cause. Any seed draws a playable visit from what it returns.
  static Profile parse(ByteView stored);
  [[nodiscard]] Bytes store() const;

  bool operator==(const Profile&) const = default;
};

// Scenes stand in for each other only at like places in a visit, because early ones differ: header
// tables are still empty, and a server's records may still be growing. A last one may be cut short.
size_t pool_of(const Recording& recording, Side side, size_t scene);
// Sockets have as many pools again, behind those of other visits.
inline constexpr size_t kPoolsOfAKind = 9;
inline constexpr size_t kPools = 2 * kPoolsOfAKind;
constexpr size_t opening_pool(bool resumed, bool socket = false) {
  return (socket ? kPoolsOfAKind : 0) + (resumed ? 1 : 0);
}

// Whether the server mostly sends close_notify to a client that closes without a reset.
bool parts_with_alert(const Profile& profile);

// The most that a starter has. No station lists a whole profile with so few.
inline constexpr size_t kStarterRecordings = 12;

// The stored form of a few of the profile's visits, small enough for a bundle. It depends on the
// profile alone, so a relay derives it too, and finds either one by its id.
Bytes starter_profile(const Profile& profile);

}  // namespace refract::cover
