#pragma once

#include <deque>

#include "config/keys.hpp"
#include "crypto/tag.hpp"
#include "tap/courier.hpp"
#include "tap/fragment_path.hpp"
#include "tap/hello_queue.hpp"
#include "tap/samples.hpp"

namespace refract::tap {

struct CheckerCounts {
  // Upper bounds, in seconds, on the time from a hello's passing to the start of its check.
  static constexpr std::array kDelayBounds{25e-6, 50e-6, 100e-6, 250e-6, 500e-6, 1e-3, 2e-3, 5e-3};

  uint64_t checked = 0;
  uint64_t tags = 0;
  uint64_t tokens = 0;
  uint64_t stale = 0;
  // Each live station key's id, or 0, and its part of `tags`.
  std::array<std::pair<uint8_t, uint64_t>, 2> by_key{};
  // Hellos dropped unchecked.
  uint64_t too_old = 0;
  uint64_t crowded_out = 0;
  // Tags that no relay was told of.
  uint64_t withheld = 0;
  uint64_t no_relay = 0;
  std::array<uint64_t, kDelayBounds.size() + 1> delays{};
  double delay_sum = 0;
};

// Finds the tags among one share of the link's hellos, and hands their flows to relays.
class Checker {
 public:
  // No hello waits longer for its check: by then most clients have sent their Finished.
  static constexpr Duration kDeadline = 100ms;

  Checker(const Tables& tables, const config::NodeKeys& keys, crypto::Random random,
          backplane::Sink& sink);

  void set_keys(const config::NodeKeys& keys);

  // A token is checked at once, so that no flood of hellos can get in front of it.
  void handle_copy(const HelloCopy& copy, Instant now, WallTime wall);

  [[nodiscard]] bool has_backlog() const { return waiting_.size() > 0; }
  // Eight checks cost as much as one. So where hellos come fast, they should wait briefly for
  // company. Only a tunnel's first flow has a tag, and no token waits.
  [[nodiscard]] bool awaits_company(Instant now) const {
    constexpr size_t kEnough = 8;
    constexpr Duration kLongest = 250us;
    return has_backlog() && waiting_.size() < kEnough && now - waiting_[0].time < kLongest;
  }
  // Checks one batch, the newest first: under overload the oldest would all be just too late.
  void check_batch(Instant now, WallTime wall);

  [[nodiscard]] const CheckerCounts& counts() const { return counts_; }

 private:
  struct Handed {
    FlowId flow;
    Peer* relay = nullptr;
  };

  void tell_of_reuse(const FlowId& flow, Instant now);
  void tell_taps(const backplane::Header& header, ByteView body, ByteView more = {});
  void handle_hello(const HelloCopy& copy, Instant now, WallTime wall);
  void handle_segment(const HelloCopy& copy, Instant now, WallTime wall);
  void count_by(const config::NodeKeys& keys);
  void hand_over(const HelloCopy& hello, const crypto::Verdict& verdict, Instant now);
  Peer* relay_for(const crypto::Verdict& verdict, Instant now);
  void tell(Peer& relay, backplane::Kind kind, const HelloCopy& copy, ByteView preface = {});
  void count_delay(Duration delay);

  Tables tables_;
  Shared& shared_;
  Courier courier_;
  FragmentPath fragments_;
  Samples samples_{shared_, courier_};
  crypto::Random random_;
  crypto::TokenMint tokens_;
  crypto::TagChecker tags_;
  CheckerCounts counts_;

  HelloQueue waiting_{1024};  // first segments
  HelloQueue later_{1024};    // segments whose first may be waiting
  HelloQueue early_{128};     // segments whose first is yet to come, and pieces
  std::deque<Handed> handed_;
};

}  // namespace refract::tap
