#pragma once

// What a shard's pings and the taps' pongs say about leases (tap/path/lease.hpp).

#include "relay/taps/tap.hpp"

namespace refract::relay {

using Taps = std::map<uint16_t, Tap>;

// How many taps the region has.
size_t size_of_region(const Taps& taps, size_t region);

// Adds it to a ping for `to` that is otherwise complete.
void report_on_taps(const Taps& taps, Tap& to, backplane::Ping& ping, Instant now);

// A word runs out by the taps' clocks too, since ours may have stood still. No claim is made before
// each tap whose word it needs has stamped a reply to the watch.
void hear_stamp(Taps& taps, const Tap& from, Instant stamp, Instant now);

void hear_words(Taps& taps, const Tap& from, const backplane::Pong& pong, Instant now);

}  // namespace refract::relay
