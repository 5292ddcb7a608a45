#include "relay/timing/segment_sizes.hpp"

#include "tcp/legacy.hpp"
#include "tcp/mtu_search.hpp"

namespace refract::relay {

SegmentSizes::Offer SegmentSizes::offer_of(const tcp::Trace& trace) {
  return {trace.decoy.address, tcp::Terms::offered(trace).mss()};
}

void SegmentSizes::add(const Offer& offer, uint16_t mss) {
  if (shown_.size() == kMostOffers && !shown_.contains(offer)) {
    shown_.clear();
  }
  Recent& recent = shown_[offer];
  recent.sizes[recent.next++ % recent.sizes.size()] = mss;
}

void SegmentSizes::limit(tcp::Follower& follower) {
  const Offer offer = offer_of(follower.trace());
  const std::optional<uint16_t> fallback = tcp::fallback_mss(follower.trace());
  if (fallback) {
    probing_.insert(offer.first);
  }
  if (probing_.contains(offer.first)) {
    follower.expect_mtu_probing();
  }
  // A fallback is no limit, since the decoy will try longer segments again.
  if (const auto shown = follower.shown_mss(); shown && shown->first > fallback.value_or(0)) {
    add(offer, shown->first);
    follower.limit_mss(fallback ? shown->first : shown->last);
  } else if (const auto recent = shown_.find(offer); recent != shown_.end()) {
    follower.limit_mss(std::ranges::max(recent->second.sizes));
  }
}

}  // namespace refract::relay
