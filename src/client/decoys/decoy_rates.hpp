#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/flows/flows.hpp"

namespace refract::client {

// Finds decoys whose connections are throttled, and tells them their rate.
//
// Each flow's bytes in a short period are compared with its forecast. A decoy whose flows all crawl
// is only suspect, since a slow link looks the same. So another decoy is tried beside it. If a flow
// to that one is several times as fast, the link is not the cause.
class DecoyRates {
 public:
  void carried(SocketId socket, size_t bytes) { periods_[socket].brought += bytes; }
  void review(const Flows& flows, const Decoys& decoys, Instant now);
  // The decoy whose visit would show whether a suspect is throttled, or null if none is due.
  std::shared_ptr<Decoy> take_comparison(const Decoys& playable);

 private:
  struct Period {
    float promised = 0;
    size_t brought = 0;
  };

  void judge(const Flows& flows, Instant now);

  absl::flat_hash_map<SocketId, Period> periods_;
  Instant began_{};
  std::optional<DecoyId> suspect_;
  // Comparisons that have shown nothing, of late.
  Fading in_vain_{2min};
};

}  // namespace refract::client
