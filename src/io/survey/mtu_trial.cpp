#include "io/survey/mtu_trial.hpp"

#include "io/system/clock.hpp"
#include "tcp/mtu_search.hpp"

namespace refract::io {
namespace {

bool is_stuck(TlsLink& link) {
  return link.end() == TlsLink::End::kNone &&
         link.tls().state() == tls::Client::State::kHandshaking;
}

}  // namespace

std::optional<bool> try_black_hole(const Site& site, Duration patience) {
  constexpr Duration kLeastTimeout = 200ms;
  // Linux falls at its first timeout after kPatience, and halves the size at each further one.
  for (uint32_t halvings = 0;; ++halvings) {
    const Duration wait = (2 * tcp::MtuSearch::kPatience + 4 * kLeastTimeout) * (1 << halvings);
    if (wait > std::min<Duration>(patience, 30s)) {
      return std::nullopt;
    }
    const uint32_t size = tcp::MtuSearch::kFirstGuess >> halvings;
    TlsLink link(site);
    link.lose_segments_over(size);
    const Instant began = now();
    link.shake_hands_until(began + tcp::MtuSearch::kPatience);
    // Its segments are shorter, or an outage has held them up.
    if (link.segments_lost() == 0 || !is_stuck(link)) {
      continue;
    }
    const size_t before = link.received();
    // A far server's first timeout is three round trips.
    link.shake_hands_until(began + wait + 12us * link.info().tcpi_rtt * (1 << halvings));
    if (link.received() >= before + size) {
      return true;
    }
    return is_stuck(link) ? std::optional(false) : std::nullopt;
  }
}

}  // namespace refract::io
