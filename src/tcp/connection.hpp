#pragma once

#include "tcp/replica.hpp"
#include "wire/block.hpp"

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

// The decoy's end of a connection, which answers as Linux would.
//
// The stack lives in tap time: a client's segment arrives at the instant it passed the up tap.
// What the stack sends in answer then waits out the Distance as a bare header, and gets its bytes
// only as it leaves. So the client's bytes are never delayed, and ours are as fresh as can be.
// Only handle_timer() sends; ask next_timer() again after any other call.
// connection.cpp orders the events, and outbox.cpp has what waits.
class Connection final : private Socket::Output {
 public:
  // Its last bytes serve only the takeover, and a card that merges segments.
  static constexpr size_t kColdTail = 2 * kCacheLine;

  // Takes over after a won claim. `follower` holds every decoy segment that passed the gate, and
  // can_take_over() was true at the claim. receive() goes on after follower.client_bytes(), and
  // the first write() after follower.decoy_bytes(). The constructors make no call to the host.
  Connection(Follower&& follower, const Habits& habits, const Distance& distance, Host& host,
             crypto::Random& random);
  // Succeeds a dead relay. receive() starts at `last.ack`, and the first write at `last.next_seq`.
  // Zeros stand in for the bytes that were SACKed.
  Connection(const Endpoint& client, const Endpoint& decoy, const Legacy& legacy,
             const LastHeaders& last, const Habits& habits, const Distance& distance, Host& host,
             crypto::Random& random);

  // Before packets that may have waited: nothing that they draw can leave before `now`.
  void note_time(Instant now) { now_ = std::max(now_, now); }
  // Any IP packet that the up tap diverted: TCP or ICMP, sound or not.
  void handle_packet(ByteView packet, Instant at);
  void handle_segment(const Segment& segment, Instant at);

  // The server's system calls, done in the order given, each no sooner than `at`, which may be
  // past or future. A write waits while the socket's buffer is full, as a real one does.
  //
  // `cause` is when the last of the client's bytes that a write answers arrived. The server has
  // read those first, and is too busy to read later ones if the write follows soon.
  void write(size_t length, Instant at, Instant cause = kNever) {
    call(Verb::kWrite, length, at, cause);
  }
  // The server waits for a core, and reads nothing before then.
  void hold_reads(Instant until) { held_until_ = until; }
  // Sends FIN and goes on reading.
  void shutdown(Instant at) { call(Verb::kShutdown, 0, at); }
  // Sends FIN. Bytes that arrive afterwards draw a reset.
  void close(Instant at) { call(Verb::kClose, 0, at); }
  // Sends RST, as close() does with unread bytes or a linger time of zero.
  void abort(Instant at) { call(Verb::kAbort, 0, at); }
  // Forgets the calls that are not yet done, and returns how many of them were writes.
  size_t cancel_calls();

  // A successor that has heard no ACK, and has no bytes to draw one with, takes the dead relay's
  // last segment for lost, or all from the offset `lost_from`. A keep-alive would draw nothing from
  // a client that lacks it.
  void inquire(Instant at, int64_t lost_from = INT64_MAX);
  // Brings a retransmission timer that has backed off forward to `at`, and ends the backoff.
  void resend_by(Instant at) { socket().resend_by(std::max(at, time())); }
  // A successor has learned that the highest number which the dead relay had was a FIN.
  void adopt_fin(Instant at);
  // A successor has learned when the client's last segment passed, which times its probes.
  void inherit_silence(Instant since, Instant now) {
    socket().inherit_silence(since, now + distance_.jitter);
  }

  void handle_timer(Instant now);
  [[nodiscard]] Instant next_timer() const;

  // After ended(): nothing is left to send and TIME-WAIT is over. From then on the connection
  // answers as a port with no socket does, and can be dropped.
  [[nodiscard]] bool is_gone() const { return socket().is_gone() && !has_waiting_packets(); }
  [[nodiscard]] Instant time_wait_end() const { return socket().time_wait_end(); }
  [[nodiscard]] Seq next_from_client() const { return socket().next_from_client(); }
  // Past the client's FIN, once that has come.
  [[nodiscard]] std::optional<Seq> client_end() const;

  [[nodiscard]] const Distance& distance() const { return distance_; }
  void allow_round_trip(Duration trip) { distance_.allow(trip); }
  // When a packet that passed the up tap at `at` reaches the stack, at the latest.
  Instant latest_arrival(Instant at) {
    return at + distance_.jitter +
           std::max(distance_.up.wait_at(at, random_), distance_.least_queue);
  }
  // When all that the stack sends until `sent` will have left. It holds once the connection has
  // ended.
  [[nodiscard]] Instant all_left_by(Instant sent) const;
  // Packets wait out the distance, and may yet ask the host for their bytes.
  [[nodiscard]] bool has_waiting_packets() const { return !waiting_.empty(); }
  // The instant of its latest event. It never goes back, whatever times it is given.
  [[nodiscard]] Instant time() const { return replica_.clock.now(); }

  // The bytes of write() calls that are not yet filled, and not yet acknowledged.
  [[nodiscard]] size_t unfilled() const { return uncalled_ + announced_ - filled_; }
  [[nodiscard]] size_t unacknowledged() const {
    return uncalled_ + std::max<int64_t>(announced_ - socket().sender().acked(), 0);
  }
  // What it keeps outside itself.
  void prefetch() const;
  // The next bytes to leave.
  void prefetch_bytes() const;
  // A guess: whether its next few packets will ask the host for bytes.
  [[nodiscard]] bool fills_soon() const {
    return unfilled() > 0 && filled_ - emitted_ < int64_t{3} * socket().sender().mss();
  }
  [[nodiscard]] Duration round_trip() const {
    return socket().sender().round_trip().smoothed() * 1us;
  }
  // False until a successor has learned how much the client has.
  [[nodiscard]] bool knows_client() const { return socket().knows_client(); }
  // Timeouts in a row without progress. Above zero, the flow is stalled.
  [[nodiscard]] unsigned timeouts() const { return socket().sender().timeouts(); }

 private:
  enum class Verb : uint8_t { kWrite, kShutdown, kClose, kAbort };

  struct Call {
    Instant at;
    Instant cause;
    uint32_t length;
    Verb verb;
  };
  struct Waiting {
    Outgoing outgoing;
    Instant sent;
    Instant out_of_queue;
    // Nothing after this in the line needs an earlier byte.
    int64_t acked;
  };
  struct Write : Range {
    Block bytes;
  };

  Socket& socket() { return replica_.socket; }
  [[nodiscard]] const Socket& socket() const { return replica_.socket; }

  // connection.cpp
  void call(Verb verb, size_t length, Instant at, Instant cause = kNever);
  [[nodiscard]] Instant next_backlog() const;
  [[nodiscard]] Instant next_call() const;
  [[nodiscard]] Instant next_read() const;
  [[nodiscard]] Instant next_free_read() const;
  void arrive(Instant at);
  void reach(Instant at);
  void hold_answers(Instant at);
  void run_until(Instant limit);
  void do_call();
  void deliver(int64_t offset, ByteView payload);
  void report();

  // outbox.cpp
  // The stream starts with what the decoy sent, which may have to be sent again.
  void start_with(ByteView sent_by_decoy);
  // Or where a dead relay stopped. `sent` counts its FIN.
  void start_at(int64_t sent, bool fin_sent);
  void send(const Outgoing& outgoing) override;
  // When the first waiting packet should leave, or should have.
  [[nodiscard]] Instant first_due() const { return waiting_.empty() ? kNever : due_; }
  [[nodiscard]] Instant next_departure() const { return std::max(first_due(), leave_at_); }
  // Builds each packet that is due. False if one needs a dead relay's bytes that are lost: then
  // a reset has left in place of all that waited.
  [[nodiscard]] bool flush(Instant now);
  void draw_due();
  void keep_labels_apart(Instant now, Duration late);
  void restamp(Waiting& waiting, Duration late);
  // Fetches the part of the first waiting segment that a dead relay had sent.
  Recalled recall();
  // True when the burst's last segment has gone.
  bool emit_segment(Outgoing& outgoing);
  void emit_reset(Outgoing first);
  void fill_up_to(int64_t offset);
  void write_packet(const Header& header, Range range);
  // Returns the sum of their words.
  uint64_t copy(Range range, MutableBytes to) const;
  void release();
  // Frees all memory, once nothing waits and nothing will be sent again.
  void trim();

  Distance distance_;
  Host& host_;
  crypto::Random& random_;
  Endpoint client_;
  Endpoint decoy_;
  bool ipv4_ = decoy_.address.is_v4();
  bool reported_fin_ = false;
  bool reported_ending_ = false;

  Reassembler reassembler_;
  Queue<Sighting> backlog_;
  Queue<Call> calls_;
  // The caller's, which the stack's clock lags behind.
  Instant now_ = Instant::min();
  Instant last_call_ = Instant::min();
  Instant last_arrival_ = Instant::min();
  Instant held_until_ = Instant::min();
  size_t uncalled_ = 0;    // bytes in calls_
  int64_t unwritten_ = 0;  // of a write that found the buffer full

  Queue<Waiting> waiting_;
  // No packet that the stack sends from now on leaves the queue on the way back sooner.
  Instant out_of_queue_ = Instant::min();
  Instant due_ = Instant::min();       // of the first waiting segment
  Instant leave_at_ = Instant::min();  // no sooner, whatever is due
  std::optional<Seq> last_stamp_;
  uint32_t last_label_ = 0;
  Queue<Write> writes_;
  Queue<uint32_t> unfilled_;
  // The bytes before this were a dead relay's.
  int64_t inherited_ = 0;
  Bytes recalled_;
  // Past the last byte or FIN that has left.
  int64_t emitted_ = 0;
  int64_t filled_ = 0;
  int64_t announced_ = 0;

  Replica replica_;
};

}  // namespace refract::tcp
