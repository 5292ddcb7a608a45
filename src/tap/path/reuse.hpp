#pragma once

// By its numbers alone, a later connection on a flow's ports can pass for the flow. Its SYN-ACK
// settles that, but crosses only one tap, and its route may move to any. So that tap tells the
// others.

#include "tap/path/handshakes.hpp"

namespace refract::tap {

inline bool has_ended(const Entry& entry, Instant now) {
  return entry.state().phase == Phase::kClosed || !entry.is_live(now);
}

// A SYN-ACK may be forged, or drawn by a forged SYN, so it ends no flow.
inline void mark_reused(Entry& entry, Instant now) {
  entry.reused = true;
  entry.superseded |= entry.was_taken() && has_ended(entry, now);
}

// There may be several, since each tap's copy leaves one. The flow of the last is put in
// scratch.hello.
template <typename Wanted>
void mark_remnants(Host& host, Hash hash, Wanted wanted) {
  has_remnant(host, hash, [&](Remnant& each) {
    if (!each.reused && wanted(each.client_isn)) {
      each.reused = true;
      host.scratch.hello.flow.client_isn = each.client_isn;
    }
    return false;
  });
}

// For the SYN-ACK in scratch. Says whether it was news.
inline bool note_reuse(Host& host, Hash hash) {
  const Layout& layout = host.scratch.layout;
  const auto is_other = [&](uint32_t client_isn) { return client_isn != layout.ack - 1; };
  FlowId& old = host.scratch.hello.flow;
  raw::assign(old, layout.flow);
  old.client_isn = layout.ack - 1;
  Entry* entry = find_entry(host, layout.flow, hash);
  if (entry == nullptr) {
    mark_remnants(host, hash, is_other);
  } else if (!entry->reused && is_other(entry->flow.client_isn) &&
             entry->state().phase != Phase::kReleased) {
    mark_reused(*entry, host.now());
    // A tap that is away is told by a copy, even if it has had one.
    entry->restored_to = 0;
    old.client_isn = entry->flow.client_isn;
  }
  if (!is_other(old.client_isn)) {
    return false;
  }
  copy_to_checker(host, hash, HelloCopy::Part::kReuse);
  return true;
}

REFRACT_VERIFIED_ONCE uint32_t look_for_reuse(Context context, uint64_t hash) {
  return with_host(context, [&](Host& host) { return note_reuse(host, Hash{hash}); });
}

// For another tap's message in scratch.
REFRACT_VERIFIED_ONCE uint32_t hear_of_reuse(Context context, uint64_t hash) {
  return with_host(context, [&](Host& host) {
    const auto& old = *reinterpret_cast<const FlowId*>(&host.scratch.request);
    Entry* entry = find_entry(host, old, Hash{hash});
    if (entry != nullptr && entry->flow.client_isn == old.client_isn) {
      mark_reused(*entry, host.now());
    }
    mark_remnants(host, Hash{hash},
                  [&](uint32_t client_isn) { return client_isn == old.client_isn; });
    return true;
  });
}

}  // namespace refract::tap
