#pragma once

#include "device/connections.hpp"
#include "device/dns.hpp"
#include "device/packet.hpp"
#include "tunnel/peer_table.hpp"

namespace refract::device {

// The far side of a TUN device, without the device or a clock: programs' IP packets in, streams and
// datagrams out. Whatever is sent to port 53 of any address is answered here, and goes no further.
class Device {
 public:
  // A relay allows 64, and counts closed ones until it has heard of that.
  static constexpr size_t kMostAssociations = 48;
  static constexpr Duration kAssociationLife = tunnel::PeerTable::kPeerLife;

  // `listener` and `most_connections` are as for Connections. The rest must outlive the device.
  Device(Host& host, Names& names, const DirectRules& rules, uint16_t listener,
         size_t most_connections)
      : host_(host), names_(names), rules_(rules), connections_(host, listener, most_connections) {}

  void handle_packet(ByteView packet, Instant now);

  // News of the streams that it has opened, until they are closed or accepted.
  void handle_ready(StreamId id, Instant now);
  void handle_ending(StreamId id, tunnel::Ending ending, Instant now);
  void handle_datagram(StreamId id, const tunnel::Destination& peer, ByteView payload, Instant now);

  std::optional<Connections::Accepted> accept(const Endpoint& peer) {
    return connections_.accept(peer);
  }
  void release(uint16_t peer_port, Instant now) { connections_.release(peer_port, now); }

  void take_leave() { connections_.take_leave(); }
  void challenge(const Connections::Ends& ends) { connections_.challenge(ends); }

  void handle_timer(Instant now);
  [[nodiscard]] Instant next_timer() const { return next_sweep_; }

 private:
  struct SentTo {
    IpAddress address;
    Instant at;
  };

  // For one UDP port of a program's. A restarted program cannot ask for a new one, as it would at
  // the proxy. So one that is sent on in vain opens a trial, and moves there if that gets another
  // tunnel.
  struct Association {
    Endpoint program;
    // Nothing if it has failed. Datagrams are then refused until it expires.
    std::optional<StreamId> stream;
    Instant expires;
    // A name may have several addresses, each with its own spelling. A relay labels an answer with
    // the spelling and port that it answers, so those are the key.
    std::map<std::pair<std::string, uint16_t>, SentTo> sent_to;
    std::optional<StreamId> trial;
    // When a datagram is to open the trial, or to move to one that is ready. An answer undoes both.
    Instant doubted_at = kNever;
    bool may_move = false;
  };

  void handle_syn(const tcp::Segment& syn, Instant now);
  // Returns false if it is refused.
  bool carry(const UdpPacket& datagram, Instant now);
  Association& association_for(const Endpoint& program);
  void seek_better_relay(Association& association, Instant now);
  void end_trial(Association& association);
  void close(Association& association);
  std::optional<tunnel::Destination> destination_at(const Endpoint& target);

  Host& host_;
  Names& names_;
  const DirectRules& rules_;
  Connections connections_;
  std::vector<Association> associations_;
  Instant next_sweep_ = kNever;
};

}  // namespace refract::device
