#pragma once

// The keys by which nodes know each other, and the one that seals relays' wills. They are worked
// out from the publisher's key, which no node has, and the backplane key. So no backup can lack
// them, and `key replace-backplane` replaces them all.

#include "apps/refractctl/delivery.hpp"

namespace refract::ctl {

// peers.txt, keys/wills.key and every node's keys/peer-NAME.key. A backplane key in `changed`
// stands in for the folder's.
std::vector<File> peer_files(const io::FleetFiles& files, const config::Fleet& fleet,
                             const Contents& changed = {});

// Those of them that one node may have.
std::vector<File> share_of(const std::vector<File>& peer_files, const config::Fleet& fleet,
                           const config::Node& node);

// Brings the folder's copies up to date, from which nodes that take no orders get theirs.
std::vector<io::FileWrite> keep_copies(const io::FleetFiles& files,
                                       const std::vector<File>& peer_files);

}  // namespace refract::ctl
