#pragma once

#include <map>
#include <vector>

#include "checker/packet.hpp"

namespace checker {

// Whether the headers that a client is sent could all come from one Linux socket.
class ServerHeaders {
 public:
  struct Findings {
    // As if packets had been lost on the way.
    bool skips_ip_ids = false;
    // When IP IDs seemed skipped, of which the last has now come.
    std::optional<Time> mends_skip;
    bool changes_flow_label = false;
    // The fields that no loss explains.
    std::vector<const char*> breaks;
  };

  // Takes the SYN-ACK first, and every packet with an ACK after it.
  Findings follow(const Packet& packet);
  // Whether a reset with no ACK is what that host sends when it has no socket.
  [[nodiscard]] bool fits_no_socket(const Packet& reset) const;

  // Without its payload.
  [[nodiscard]] const std::optional<Packet>& last() const { return last_; }

 private:
  using Skipped = std::map<uint16_t, Time>;

  [[nodiscard]] int64_t window(const Packet& packet) const;
  [[nodiscard]] int64_t edge_step(const Packet& packet) const;
  bool was_overtaken(const Packet& packet, Findings& findings);
  bool keeps_flow_label(const Packet& packet);
  bool keeps_time(const Packet& packet);

  std::optional<Packet> last_;
  uint8_t window_scale_ = 0;
  // The packet whose timestamp was the least behind our clock.
  Time quickest_time_ = 0;
  uint32_t quickest_timestamp_ = 0;
  // When each was first seen, and the latest was.
  std::map<uint32_t, Time> flow_labels_;
  Time relabelled_ = 0;
  // When each of the latest IP IDs was skipped.
  Skipped skipped_;
};

}  // namespace checker
