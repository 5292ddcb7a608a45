#pragma once

// How the taps' client prefixes relate, and whether two nodes agree on them.

#include <map>
#include <span>

#include "config/fleet.hpp"

namespace refract::config {

// Whether every client of `other` can cross `tap` too. Each prefix must lie within a single one.
bool covers(const Tap& tap, const Tap& other);
// Whether some client can cross both.
bool overlap(const Tap& a, const Tap& b);

// A number for each tap, by name. Taps that overlap, directly or through others, share theirs.
std::map<std::string, size_t> regions(std::span<const Tap> taps);

// A digest of a tap's id, address and clients. A node's *roster* for a region is the sum over the
// taps there that it counts on, so two nodes with the same roster ask the same machines about each
// flow.
uint32_t roster_part(const Tap& tap);

// Of the relays' ids, in any order.
uint16_t relays_digest(const Fleet& fleet);

}  // namespace refract::config
