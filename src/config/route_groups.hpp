#pragma once

// How the taps' client prefixes relate, and whether two nodes agree on them.

#include "config/fleet.hpp"

namespace refract::config {

// Whether every client of `other` can cross `tap` too. Each prefix must lie within a single one.
bool covers(const Tap& tap, const Tap& other);
// Whether some client can cross both.
bool overlap(const Tap& a, const Tap& b);

// Of a tap's id and clients. A node's *roster* is the sum over the taps that it counts on, so two
// nodes with the same roster ask the same taps about each flow.
uint16_t roster_part(const Tap& tap);

}  // namespace refract::config
