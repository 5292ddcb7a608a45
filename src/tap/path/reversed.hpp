#pragma once

// A tap whose cables or port names have been swapped gets the decoys' packets from the client's
// side. It starts no handoff and diverts no client, but a route may move a refracted flow onto it.

#include "tap/path/old_socket.hpp"

namespace refract::tap {

// Whether the frame from the client's side is a decoy's that must not be heard. The censor can send
// anything from there, so this learns nothing from it.
inline bool is_silenced_decoy(Host& host) {
  const Layout& layout = host.scratch.layout;
  const Hash hash = hash_of(host, layout.flow);
  Entry* entry = find_entry(host, layout.flow, hash);
  if (const bool is_old = is_of_remnant(host, hash, entry); is_old || entry == nullptr) {
    return is_old;
  }
  const Instant now = host.now();
  if (!entry->is_live(now)) {
    return entry->was_taken() && is_surely_of(host.scratch, *entry, now);
  }
  return entry->state().phase != Phase::kReleased && !layout.has(Layout::kSyn) &&
         could_be_of(host.scratch, *entry, now);
}

REFRACT_VERIFIED_ONCE uint32_t drops_as_reversed(Context context) {
  return with_host(context, [](Host& host) {
    Scratch& scratch = host.scratch;
    const bool is_error = scratch.layout.is_icmp;
    locate_frame(scratch.head, Side::kDecoy, scratch.layout);
    if (is_error ? is_silenced(static_cast<IcmpError>(judge_error(host)))
                 : is_silenced_decoy(host)) {
      scratch.counters.add(Count::kReversed);
      return true;
    }
    load_head(host, 0, host.size());
    locate_frame(scratch.head, Side::kClient, scratch.layout);
    return false;
  });
}

// For a frame from the client's side. Unless it is to be dropped, scratch.layout stays as it is.
inline bool is_from_silenced_decoy(Host& host) {
  return host.shared.decoys_used.contains(host.scratch.layout.flow.key.client) &&
         drops_as_reversed(host) != 0;
}

}  // namespace refract::tap
