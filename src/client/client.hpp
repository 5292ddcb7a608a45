#pragma once

#include "client/health/status.hpp"
#include "client/planning/planner.hpp"
#include "client/proxy/datagram_check.hpp"
#include "client/tunnels/control_requests.hpp"

namespace refract::client {

struct Options {
  Scheduler scheduler;
  // What poll_learned() last gave in an earlier run, if anything.
  Bytes learned;
  // The bundle of that run, if this one has a newer.
  std::optional<config::Bundle> former;
  // Further streams wait for room in the tunnel, as do those beyond its relay's limit.
  size_t most_streams = Session::kMostStreams;
  // What poll_bundle_part() last gave in an earlier run, if anything.
  Bytes bundle_part;
};

// The client without its sockets and clock: applications' streams in, flows to decoys out.
//
// After every call, drain poll_event() and ask next_timer() again.
class Client : private Flow::Listener {
 public:
  // Throws Error if the bundle is of no use. `host` and `random` must outlive the client.
  Client(config::Bundle bundle, Options options, Host& host, crypto::Random& random, Instant now);

  // The decoys in use, of which profiles from an earlier run are welcome.
  [[nodiscard]] const Decoys& decoys() const { return decoys_.decoys(); }
  // For Host::connect() to ask.
  [[nodiscard]] bool connects_as_browser() const { return flows_.connects_as_browser(); }
  // Which decoys work from this network, if that has changed. It is worth storing.
  std::optional<Bytes> poll_learned() { return decoys_.poll_learned(); }
  // As much as has come of a newer bundle, if that has changed. It is worth storing too.
  std::optional<Bytes> poll_bundle_part() { return requests_.bundle_part().poll_stored(); }
  // Null if it is bad or for none of the decoys in use.
  // Clients in one process can share the `parsed` form.
  const Decoy* use_profile(ByteView stored, std::shared_ptr<const cover::Profile> parsed = {}) {
    return decoys_.use_profile(stored, std::move(parsed));
  }

  // Flows. News of a socket that has been closed is ignored.
  void handle_connected(SocketId socket, Instant now);
  // How many bytes to ask the socket for next. 0 if it has been closed.
  [[nodiscard]] size_t read_size(SocketId socket) const;
  // The socket is to be left unread until a timer at this time has been handled.
  [[nodiscard]] std::optional<Instant> busy_until(SocketId socket) const;
  // How long to leave the socket unread, now that bytes have come.
  [[nodiscard]] Duration draw_wake_up(SocketId socket);
  // `now` is when the bytes arrived, which may be a little before the last call.
  void handle_data(SocketId socket, ByteView bytes, Instant now);
  void handle_drained(SocketId socket, Instant now);
  // A FIN, a reset, or a failure to connect.
  void handle_closed(SocketId socket, Instant now);
  // A socket was closed with this much that it had taken and never sent.
  void handle_unsent(uint64_t bytes);
  // During Host::close(): all that the flow has put on the wire, by the system's count.
  void handle_measured(SocketId socket, uint64_t bytes);
  // What was learned of which decoys work no longer holds.
  void handle_network_change(Instant now);

  void handle_timer(Instant now);
  [[nodiscard]] Instant next_timer() const {
    return std::min(plan_waits_ ? kNever : planner_.next_timer(), flows_.next_timer());
  }

  // Streams, as in tunnel::Tunnel, but nothing is written before kReady. Every open() needs its
  // close().
  StreamId open(const tunnel::Destination& destination, Instant now);
  size_t writable(StreamId id) { return streams_.writable(id); }
  void write(StreamId id, ByteView bytes, Instant now);
  void finish(StreamId id, Instant now);
  [[nodiscard]] size_t unacknowledged(StreamId id) const { return streams_.unacknowledged(id); }
  [[nodiscard]] ByteView peek(StreamId id) const { return streams_.peek(id); }
  void consume(StreamId id, size_t count) { streams_.consume(id, count); }
  [[nodiscard]] std::optional<tunnel::Ending> ending(StreamId id) const {
    return streams_.ending(id);
  }
  void close(StreamId id, tunnel::Ending ending, Instant now);
  // For a stream that is ready and has a real connection, in place of finish() and ending().
  std::optional<tunnel::Ending> advance(StreamId id, tunnel::StreamEnd& end,
                                        tunnel::Connection& program, Instant now);
  std::optional<Event> poll_event() { return streams_.poll_event(); }

  // Datagrams, of a stream that was opened to Destination::association(). It stands for one UDP
  // socket, with any number of peers, and ends as streams do. A few may be sent before kReady.
  std::optional<DatagramRefusal> send_datagram(StreamId id, const tunnel::Destination& peer,
                                               ByteView payload, Instant now);
  [[nodiscard]] bool are_apart(StreamId one, StreamId other) const {
    return streams_.are_apart(one, other);
  }
  // Drain it on kReadable. An answer's peer is named as it was in send_datagram().
  std::optional<tunnel::Datagram> poll_datagram(StreamId id) { return streams_.poll_datagram(id); }

  // About what its flows have put on the wire, both ways, with their packets' headers.
  [[nodiscard]] uint64_t spent() const { return spent_; }
  // Once spent() has come to this, streams fail, and flows start only to settle them with their
  // relay. Those under way play to their end, unless that takes it 2 MB further.
  void set_allowance(uint64_t bytes, Instant now);
  // Before a stop: the same now, but streams that are not yet ready get no answer.
  void leave(Instant now);
  // A relay that has streams has yet to acknowledge that.
  [[nodiscard]] bool owes_farewell() const;
  // What streams had written before their close(), and no relay has yet.
  [[nodiscard]] size_t unacknowledged_of_closed() const;
  // So many streams have failed, and their programs are not told until the relay has ended them.
  [[nodiscard]] size_t held_errors() const { return streams_.held_errors(); }

  [[nodiscard]] Status status() const { return status_; }
  [[nodiscard]] bool has_small_seat() const;
  [[nodiscard]] size_t flow_count() const { return flows_.size(); }

 private:
  template <typename Action>
  void with_flow(SocketId socket, Instant now, Action action);
  void spend(SocketId socket, uint64_t bytes);
  void plan(Instant now);
  void wind_up(Instant now);
  void plan_visits(Instant now);
  void take_leave(Instant now);
  void review_shortage(Instant now);
  void handle_answer(Instant now);
  void record(const Flow& flow, FlowOutcome outcome, Instant now);
  void set_reach(Status reach);
  void handle_proof(Flow& flow, SilencedReader reader, Instant now) override;
  void handle_setback(Flow& flow, Progress progress, Instant now) override;
  void handle_greeting(Flow& flow, std::shared_ptr<Session> session, Instant now) override;
  void handle_filler(Flow& flow, Instant now) override;

  Host& host_;
  size_t most_streams_;
  WorkingSet decoys_;
  Flows flows_;
  Streams streams_;
  Sessions sessions_{streams_, decoys_,
                     [this](const Session& session) { planner_.handle_doubt(session); }};
  Shortage shortage_;
  DecoyRates rates_;
  ControlRequests requests_;
  Planner planner_;
  // For the next timer of a flow.
  bool plan_waits_ = false;
  // The state, but for any shortage.
  Status reach_ = Status::kConnecting;
  Status status_ = Status::kConnecting;
  // For a turn at the relay, as the user was last told.
  Duration wait_{};
  // On this network.
  bool met_station_ = false;
  // When something last waited for the idle budget.
  Instant last_saved_ = Instant::min();
  Instant relay_last_heard_ = Instant::min();
  // The start of the latest flow that reached its decoy.
  Instant last_answered_ = Instant::min();
  uint64_t spent_ = 0;
  // The open flows' parts of that.
  absl::btree_map<SocketId, uint64_t> spent_by_flow_;
  // It pays for the next bytes, so that spent() never goes back.
  uint64_t overcounted_ = 0;
  uint64_t allowance_ = UINT64_MAX;
  bool is_leaving_ = false;
};

}  // namespace refract::client
