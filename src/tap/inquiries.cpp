#include "tap/inquiries.hpp"

#include <ranges>

namespace refract::tap {

bool Inquiries::is_open(const Entry& entry, Instant now) const {
  return entry.state().phase == Phase::kWatched && entry.is_live(now) &&
         entry.gate != shared_.self.id.node;
}

void Inquiries::note(const Entry& entry, Instant now) {
  if (is_open(entry, now)) {
    // As soon as its relay is lost, since a wipe of the gate would then leave nobody who knows.
    due_.try_emplace(&entry, now);
  }
}

void Inquiries::send(Instant alone_at, Instant now) {
  std::erase_if(due_, [&](const auto& watch) { return !is_open(*watch.first, now); });
  size_t sent = 0;
  for (auto& [entry, due] : due_) {
    const bool may_claim =
        now < entry->born + backplane::kClaimWindow && !has_restarted_relay(shared_, *entry);
    // To ask the gate ends the watch, which a slow handshake may still need. One with a stray gets
    // no extra time from its relay, whose release may wait for a gate that it cannot reach.
    const bool is_overdue = entry->has_strayed != 0 &&
                            entry->born + backplane::kOfferTimeout + backplane::kStaleGrant <= now;
    if (now < due || (may_claim && !is_overdue && !has_lost_its_relay(shared_, *entry, now)) ||
        sent >= kMostDatagrams) {
      continue;
    }
    due = now + backplane::kInquiryInterval;
    // A tap that has been gone since before the flow began is not its gate, unless we were the one
    // gone.
    const auto may_know = [&, since = entry->born - 1s](uint16_t place) {
      const Peer& tap = shared_.peer(place);
      return since < std::max({tap.heard + tap.patience, tap.channel.last_echo, alone_at});
    };
    auto taps = shared_.taps.view() | std::views::filter(may_know);
    const size_t asked = std::ranges::distance(taps);
    // A relay that is only silent may wake, and then make a gate of a tap that knew nothing, or
    // claim at one that we do not hear. Until it cannot, such answers are not counted.
    const bool may_go_on = may_claim && (now < entry->born + backplane::kOldestSyn ||
                                         asked < shared_.taps.view().size());
    const backplane::Inquiry inquiry{entry->flow,
                                     static_cast<uint32_t>(now.time_since_epoch() / 1ms),
                                     static_cast<uint16_t>(may_go_on ? 0 : asked)};
    for (const uint16_t place : taps) {
      courier_.send(shared_.peer(place), inquiry, now);
      ++sent;
    }
  }
}

}  // namespace refract::tap
