#pragma once

#include <optional>
#include <span>
#include <vector>

#include "config/bundle.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::client {

// Those of `listing`, and then `others`.
std::vector<Endpoint> endpoints_of(const config::Bundle::Decoy& listing,
                                   std::span<const Endpoint> others);

// Which of a decoy's addresses to dial, each with its port. IPv4 and IPv6 take different routes,
// and either may lead nowhere or past no tap. So the one that meets a station is kept, and
// otherwise they take turns. A decoy has failed only when a whole round of turns has.
class Addresses {
 public:
  // What to hold against the decoy. A round is judged by the try that got furthest.
  enum class Verdict : uint8_t { kTryAnother, kNoStation, kDown };

  // One flow's use of an address. It speaks only for the turn in which it began: an old SYN that is
  // never answered says nothing of the later ones.
  struct Try {
    Endpoint endpoint;
    unsigned turn = 0;

    bool operator==(const Try&) const = default;
  };

  explicit Addresses(const std::vector<Endpoint>& endpoints);

  [[nodiscard]] const Endpoint& current() const { return turns_.front().endpoint; }
  [[nodiscard]] Try next_try() const { return {current(), turns_passed_}; }
  [[nodiscard]] bool current_works() const { return turns_.front().lives > 0; }

  void met_station(const Endpoint& endpoint);
  // The failures so far in this round count no more.
  void forget_round();
  // Every address fails in an outage, so the one that last met a station gets its turn back.
  void forget_outage();
  // Some other decoy's `address` has met a station. With nothing better to go by, so will ours of
  // that family.
  void follow(const IpAddress& address);
  // Its SYN has been unanswered for this long. The next may race it, as in RFC 8305.
  void kept_waiting(const Try& tried, Duration waited);

  // No handshake was completed.
  Verdict broke_down(const Try& tried);
  // Each such try costs a visit, so it counts for its whole family.
  Verdict met_no_station(const Try& tried);

 private:
  struct Turn {
    Endpoint endpoint;
    // In this round.
    bool tried = false;
    // How many failures in a row it is still forgiven, for having worked.
    int lives = 0;

    [[nodiscard]] bool is_v4() const { return endpoint.address.is_v4(); }
  };

  Verdict pass_turn();
  template <typename Wanted>
  bool bring_forward(Wanted wanted);

  // The one in use comes first.
  std::vector<Turn> turns_;
  std::optional<Endpoint> last_served_;
  unsigned turns_passed_ = 0;
  bool answered_in_round_ = false;
  bool has_own_news_ = false;
};

}  // namespace refract::client
