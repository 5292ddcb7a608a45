#pragma once

// Visits as lines of JSON. Each has a list of records for "client" and for "server", and each
// record its "size" on the wire.

#include "cover/learn/transcript.hpp"

namespace refract::cover {

// The sizes on the wire of each side's records after the handshake.
using RecordSizes = PerSide<std::vector<uint16_t>>;

void print_line(const RecordSizes& sizes);
// With what each record holds, and the client's random.
void print_line(const Transcript& transcript);

}  // namespace refract::cover
