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

void SegmentSizes::limit(tcp::Follower& follower) {
  const Offer offer = offer_of(follower.trace());
  if (const auto shown = follower.shown_mss()) {
    add(offer, shown->first);
    follower.limit_mss(shown->last);
  } else if (const auto recent = shown_.find(offer); recent != shown_.end()) {
    follower.limit_mss(std::ranges::max(recent->second.sizes));
  }
}

}  // namespace refract::relay
