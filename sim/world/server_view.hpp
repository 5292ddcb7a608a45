#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "tcp/segment.hpp"
#include "wire/time.hpp"

namespace refract::sim {

// One connection as it passes the taps. It asks of each packet for the client whether a Linux
// server could have sent it, with these headers, at this time, if it may crash or reboot at any
// point. The decoys' own packets are held to it too.
class ServerView {
 public:
  // No link here holds a packet back for longer, or doubles it later.
  static constexpr Duration kReordering = 10ms;

  void client_sent(const tcp::Segment& segment, Instant now);
  // What no server could have done, or nothing. `round_trip` is the least from a tap to the decoy.
  // The tap has `stood` still within its last kReordering of work, which holds a packet for longer.
  std::string_view server_sent(const tcp::Segment& segment, Instant now, Duration round_trip,
                               Duration stood = {});

  // A loss does both, so they are compared with their rates in plain flows.
  [[nodiscard]] bool skipped_ip_ids() const { return ip_id_span_ > ip_ids_seen_; }
  [[nodiscard]] bool changed_flow_label() const { return labels_.size() > 1; }

 private:
  struct Passed {
    tcp::Header header;
    tcp::Seq end;
    Instant time;
    bool answered = false;
  };

  std::string_view check_answer(const tcp::Segment& reset, Instant latest_cause);
  std::string_view check_socket(const tcp::Segment& segment, Instant now, Instant latest_cause);
  [[nodiscard]] bool is_copy(const tcp::Segment& segment, Instant now) const;
  bool follows_in_flow_label(uint32_t label, Instant now);
  bool follows_in_ip_id(uint16_t ip_id);

  // The last two seconds of each direction.
  std::deque<Passed> from_client_;
  std::deque<Passed> from_server_;
  // How far the client had come before those.
  std::optional<tcp::Seq> earlier_end_;

  std::optional<tcp::Header> syn_ack_;
  // The socket's packet with the highest timestamp.
  std::optional<Passed> newest_;
  Instant socket_gone_ = kNever;
  uint16_t highest_ip_id_ = 0;
  uint64_t ip_id_span_ = 0;
  uint64_t ip_ids_seen_ = 0;
  // Each with when it was first seen.
  std::vector<std::pair<uint32_t, Instant>> labels_;
};

}  // namespace refract::sim
