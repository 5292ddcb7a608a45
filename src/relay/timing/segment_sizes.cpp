#include "relay/timing/segment_sizes.hpp"

#include "tcp/legacy.hpp"
#include "tcp/mtu_search.hpp"

namespace refract::relay {

SegmentSizes::Offer SegmentSizes::offer_of(const tcp::Trace& trace) {
  return {trace.decoy.address, tcp::Terms::offered(trace).mss()};
}

void SegmentSizes::add(const Offer& offer, uint16_t mss, Instant now) {
  constexpr Duration kPeriod = 4min;
  if (shown_.size() == kMostOffers && !shown_.contains(offer)) {
    shown_.clear();
  }
  Recent& recent = shown_[offer];
  if (recent.last_from + kPeriod < now) {
    recent.last_from = now;
    recent.last = (recent.last + 1) % recent.sizes.size();
    recent.sizes[recent.last] = 0;
  }
  recent.sizes[recent.last] = std::max(recent.sizes[recent.last], mss);
}

void SegmentSizes::limit(tcp::Follower& follower, const tcp::Habits& habits, Instant now) {
  const Offer offer = offer_of(follower.trace());
  const std::optional<uint16_t> fallback = tcp::fallback_mss(follower.trace());
  // A fallback is no limit, since the decoy will try longer segments again.
  if (const auto shown = follower.shown_mss(); shown && shown->first > fallback.value_or(0)) {
    add(offer, shown->first, now);
    follower.limit_mss(fallback ? shown->first : shown->last);
  } else if (const auto recent = shown_.find(offer); recent != shown_.end()) {
    follower.limit_mss(std::ranges::max(recent->second.sizes));
  } else if (const uint16_t clamp = habits.clamps.of(offer.first); clamp != 0) {
    follower.limit_mss(clamp);
  }
}

}  // namespace refract::relay
