#pragma once

#include <optional>

#include "tcp/burst.hpp"
#include "tcp/follower.hpp"

namespace refract::tcp {

// What Linux does with tcp_mtu_probing=1 (RFC 4821). After seconds of timeouts it takes the path
// for one that drops long packets, and sends short ones. Single longer ones then search for the
// limit. Sizes are those of payloads.
class MtuSearch {
 public:
  static constexpr int32_t kFirstGuess = 1024;
  // From the first retransmission.
  static constexpr Duration kPatience = 3s;

  explicit MtuSearch(int32_t mss) : most_(mss) {}

  // Each returns the size to go on with.
  int32_t fall_back();
  int32_t succeed();

  void fail();
  void settle_at(int32_t mss) { least_ = mss; }
  void limit(int32_t mss) { most_ = std::min(most_, mss); }
  // Nothing before the first fall, during a trial, and once the limit is found.
  [[nodiscard]] std::optional<int32_t> next_size() const;

  // The longer segment that is under way.
  std::optional<Range> trial;

 private:
  // Zero before the first fall.
  int32_t least_ = 0;
  int32_t most_;
};

// The MSS, with options, to which the decoy has fallen back in that way, if it has.
std::optional<uint16_t> fallback_mss(const Trace& trace);

}  // namespace refract::tcp
