#pragma once

// Tells a long connection's kind from when its bytes passed. A census and a profile's visits are
// judged alike, so that what a station lacks can be looked up among the candidates.

#include <array>
#include <optional>
#include <string_view>

#include "wire/time.hpp"

namespace refract::census {

// kTalk is a socket or a page that polls, and kStream sends only downward.
enum class Kind : uint8_t { kTalk, kStream, kDownload, kUpload };
inline constexpr std::array<std::string_view, 4> kKindNames{"talks", "streams", "downloads",
                                                            "uploads"};

class Usage {
 public:
  // So many more bytes passed each way at that age of the connection. Ages do not fall.
  void add(Duration age, uint64_t up, uint64_t down);

  // Nothing for a visit to a page, however long its connection then lies idle.
  [[nodiscard]] std::optional<Kind> kind() const;

 private:
  // Counts the periods of a few seconds in which something happened.
  struct Periods {
    void note(Duration age);

    uint32_t count = 0;
    uint32_t next = 0;
  };

  uint64_t up_ = 0;
  uint64_t down_ = 0;
  Periods either_way_;
  Periods upward_;
};

// Of some connections, how many were of each Kind.
struct Kinds {
  uint64_t all = 0;
  std::array<uint64_t, kKindNames.size()> counts{};

  void add(const Usage& usage);
  void add(const Kinds& more);
  [[nodiscard]] double share(size_t kind) const {
    return all == 0 ? 0 : static_cast<double>(counts.at(kind)) / static_cast<double>(all);
  }
  // A client keeps to a site's distribution, so a rarer kind costs too many other visits.
  [[nodiscard]] bool supplies(size_t kind) const { return share(kind) >= 0.05; }

  bool operator==(const Kinds&) const = default;
};

}  // namespace refract::census
