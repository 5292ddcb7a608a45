#pragma once

#include "client/planning/need.hpp"

namespace refract::client {

// A download that has gone on for long is carried by visits of megabytes, where a decoy has them.
// The forecast alone would never choose one, since most of its room comes later than that looks.
//
// Returns the need for such a visit, whose goal is empty while those under way fill the link.
// Nothing if this is no such download, or no decoy suits it.
std::optional<Need> need_of_long_download(const goal::Carry& carry, Decoys decoys);

}  // namespace refract::client
