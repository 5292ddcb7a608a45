#include "relay/segment_sizes.hpp"

#include "tcp/legacy.hpp"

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

bool SegmentSizes::limit(tcp::Follower& follower, uint16_t seen_at_gate, Instant now) {
  const Offer offer = offer_of(follower.trace());
  if (const auto shown = follower.shown_mss()) {
    add(offer, shown->first);
    follower.limit_mss(shown->last);
  } else if (const auto recent = shown_.find(offer); recent != shown_.end()) {
    follower.limit_mss(std::ranges::max(recent->second.sizes));
  } else if (seen_at_gate != 0 && seen_at_gate < offer.second) {
    // The gate's other flows may all have offered less. A plain one with this offer settles that.
    constexpr Duration kPlainVisit = 2s;
    if (doubted_.size() == kMostOffers && !doubted_.contains(offer)) {
      doubted_.clear();
    }
    Doubt& doubt = doubted_[offer];
    doubt = {seen_at_gate, doubt.mss == seen_at_gate ? doubt.since : now};
    if (now < doubt.since + kPlainVisit) {
      return false;
    }
    follower.limit_mss(seen_at_gate);
  }
  return true;
}

}  // namespace refract::relay
