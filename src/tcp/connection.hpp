#pragma once

#include <memory>

#include "tcp/distance.hpp"
#include "tcp/ending.hpp"
#include "tcp/follower.hpp"
#include "tcp/habits.hpp"
#include "tcp/legacy.hpp"
#include "wire/footprint.hpp"

namespace refract::tcp {

enum class Recalled : uint8_t { kHeld, kAwaited, kLost };

// The server program and the network, as a Connection sees them. A callback may call write(),
// shutdown(), close() and abort(), and must not destroy the connection.
class Host {
 public:
  virtual ~Host() = default;

  // The client's next bytes, each exactly once. Like a real server we never get one that is marked
  // as urgent. They are acknowledged no sooner than this call.
  virtual void receive(ByteView bytes, Instant at) = 0;
  // The client's FIN, after its last byte.
  virtual void receive_end(Instant at) = 0;
  // Asks for the bytes of the oldest write() not yet filled, just as the first of them leaves.
  virtual void fill(MutableBytes write) = 0;
  // A successor must send a dead relay's bytes again, from `offset` of the stream. It asks again
  // while they are awaited, and resets the connection if they are lost.
  virtual Recalled recall(int64_t /*offset*/, MutableBytes /*bytes*/) { return Recalled::kLost; }
  // Room for one IP packet for the gate. It is written before the next call to the host.
  virtual MutableBytes reserve_packet(size_t size) = 0;
  // Called once. Last packets may still be on their way: see Connection::next_timer().
  virtual void ended(Ending ending) = 0;
};

// The decoy's end of a connection, which answers as Linux with CUBIC would.
//
// The stack lives in tap time: a client's segment arrives at the instant it passed the up tap.
// What the stack sends in answer then waits out the Distance as a bare header, and gets its bytes
// only as it leaves. So the client's bytes are never delayed, and ours are as fresh as can be.
// Only handle_timer() sends; ask next_timer() again after any other call.
class Connection {
 public:
  // Takes over after a won claim. `follower` holds every decoy segment that passed the gate, and
  // can_take_over() was true at the claim. receive() goes on after follower.client_bytes(), and
  // the first write() after follower.decoy_bytes(). The constructors make no call to the host.
  Connection(Follower&& follower, const Habits& habits, Distance distance, Host& host,
             crypto::Random& random);
  // Succeeds a dead relay. receive() starts at `last.ack`, and the first write at `last.next_seq`.
  Connection(const Endpoint& client, const Endpoint& decoy, const Legacy& legacy,
             const LastHeaders& last, const Habits& habits, Distance distance, Host& host,
             crypto::Random& random);
  ~Connection();

  // Before packets that may have waited: nothing that they draw can leave before `now`.
  void note_time(Instant now);
  // Any IP packet that the up tap diverted: TCP or ICMP, sound or not.
  void handle_packet(ByteView packet, Instant at);
  void handle_segment(const Segment& segment, Instant at);

  // The server's system calls, done in the order given, each no sooner than `at`, which may be
  // past or future. A write waits while the socket's buffer is full, as a real one does.
  //
  // `cause` is when the last of the client's bytes that a write answers arrived. The server has
  // read those first, and is too busy to read later ones if the write follows soon.
  void write(size_t length, Instant at, Instant cause = kNever);
  // The server waits for a core, and reads nothing before then.
  void hold_reads(Instant until);
  // Sends FIN and goes on reading.
  void shutdown(Instant at);
  // Sends FIN. Bytes that arrive afterwards draw a reset.
  void close(Instant at);
  // Sends RST, as close() does with unread bytes or a linger time of zero.
  void abort(Instant at);
  // Forgets the calls that are not yet done, and returns how many of them were writes.
  size_t cancel_calls();

  // A successor that has heard no ACK, and has no bytes to draw one with, takes the dead relay's
  // last segment for lost. A keep-alive would draw nothing from a client that lacks it.
  void inquire(Instant at);
  // Brings a retransmission timer that has backed off forward to `at`, and ends the backoff.
  void resend_by(Instant at);
  // A successor has learned that the last number which the dead relay acknowledged was a FIN.
  void adopt_fin(Instant at);

  void handle_timer(Instant now);
  [[nodiscard]] Instant next_timer() const;

  // After ended(): nothing is left to send and TIME-WAIT is over. From then on the connection
  // answers as a port with no socket does, and can be dropped.
  [[nodiscard]] bool is_gone() const;
  [[nodiscard]] Seq next_from_client() const;
  // Past the client's FIN, once that has come.
  [[nodiscard]] std::optional<Seq> client_end() const;

  // Packets wait out the distance, and may yet ask the host for their bytes.
  [[nodiscard]] bool has_waiting_packets() const;
  // The instant of its latest event. It never goes back, whatever times it is given.
  [[nodiscard]] Instant time() const;

  // The bytes of write() calls that are not yet filled, and not yet acknowledged.
  [[nodiscard]] size_t unfilled() const;
  [[nodiscard]] size_t unacknowledged() const;
  void note(Footprint& footprint) const;
  [[nodiscard]] Duration round_trip() const;
  // Timeouts in a row without progress. Above zero, the flow is stalled.
  [[nodiscard]] unsigned timeouts() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace refract::tcp
