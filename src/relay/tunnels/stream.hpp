#pragma once

#include "relay/context.hpp"
#include "relay/egress/dialer.hpp"
#include "relay/tunnels/datagram_pump.hpp"
#include "tunnel/stream_end.hpp"

namespace refract::relay {

// Joins one stream of a tunnel to its destination. It holds no bytes itself: what the socket will
// not take stays in the tunnel, whose credit then stops the client, and the other way round.
// An association has no destination, and only keeps its DatagramPump for as long as it lasts.
class Stream final : private Socket::Listener, private Timed {
 public:
  Stream(Context& context, Session& session, tunnel::StreamId id, Instant now);

  [[nodiscard]] tunnel::StreamId id() const { return id_; }
  // False if it is waiting for its turn already.
  bool mark_ready() { return !std::exchange(ready_, true); }
  // Does what can be done now, with at most `most` bytes each way, and returns the bytes moved.
  size_t move(size_t most, Instant now);
  [[nodiscard]] bool closed() const { return closed_; }
  // Bytes that have come from the client, and that its destination has yet to take.
  [[nodiscard]] size_t undelivered() const {
    return socket_ ? tunnel_.unconsumed(id_) + socket_->undelivered() : 0;
  }
  // True once, when its program is first known to have gone or to have had its error.
  bool take_departure();
  // Whether its destination has taken none of the bytes that wait for it, since the last call or
  // since its program went.
  bool has_stalled();
  // Null unless it is an association that has been confirmed.
  [[nodiscard]] DatagramPump* pump() const { return pump_.get(); }

 private:
  void handle_socket(Instant now) override;
  void handle_timer(Instant now) override;
  void dial(Instant now);
  void confirm(Instant now);
  void open_association(Instant now);
  void tend_association(Instant now);
  [[nodiscard]] bool may_fail_at_client() const;
  void renew_lease(Instant now);
  size_t upload(size_t most);
  size_t download(size_t most, Instant now);
  // Reads beyond what a small seat may hold, so that the destination does not lose patience.
  void trickle(Instant now);
  void close(tunnel::Ending ending);

  Context& context_;
  Session& session_;
  tunnel::Tunnel& tunnel_;
  tunnel::StreamId id_;
  Instant opened_;
  SpareSockets::Claim claim_;
  // Held while its kernel has bytes that must not arrive after the client has given it up.
  Leases::Lease lease_;
  // From when it is confirmed.
  std::optional<Uplink::Dependant> way_out_;
  // First neither, then the one, then the other.
  std::unique_ptr<Dialer> dialer_;
  std::unique_ptr<Socket> socket_;
  ServersInUse::Use server_;
  std::unique_ptr<DatagramPump> pump_;
  tunnel::StreamEnd end_;
  Instant next_trickle_ = kNever;
  // A count that moves with what its destination takes, as of has_stalled(). Empty until then.
  std::optional<uint64_t> delivered_;
  Way family_ = Way::kIpv4;
  bool ready_ = false;
  bool closed_ = false;
};

}  // namespace refract::relay
