#pragma once

#include "client/decoys/decoy.hpp"
#include "client/host.hpp"
#include "client/tunnels/session.hpp"
#include "cover/pace.hpp"
#include "cover/visitor.hpp"
#include "crypto/offer.hpp"
#include "tls/client.hpp"
#include "tunnel/lane.hpp"

namespace refract::client {

// What a bundle says of the station, ready for use.
struct Station {
  uint8_t key_id = 0;
  crypto::Key tag_public{};
  crypto::Key relay_public{};
  tls::Persona persona;
  tls::TrustStore roots;

  [[nodiscard]] const tls::Persona& persona_at(const Decoy& decoy) const {
    return decoy.persona != nullptr ? *decoy.persona : persona;
  }
};

// Opens the tickets that a flow's gate silenced. They come later, through the tunnel.
struct SilencedReader {
  tunnel::FlowId flow = 0;
  std::shared_ptr<Decoy> decoy;
  tls::TrafficKeys keys;
  uint64_t sequence = 0;
  tls::ResumptionSecret resumption;
  std::optional<tls::Ticket> newest;

  void read(ByteView records, Instant now);
};

// One tagged connection to a decoy, from its SYN to its close. It plays its visit to the end
// whoever answers, and sends nothing but valid HTTP until a relay has proved itself.
class Flow {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // Each flow reports one of these two. One whose handshake is overdue reports a setback at once,
    // and goes on as its persona would, so it may report again.
    virtual void handle_proof(Flow& flow, SilencedReader reader, Instant now) = 0;
    virtual void handle_setback(Flow& flow, Progress progress, Instant now) = 0;
    // The relay made a new tunnel. The flow's session() is still the one that it asked to join.
    virtual void handle_greeting(Flow& flow, std::shared_ptr<Session> session, Instant now) = 0;
    // A successor has taken a tunnel's flow from its relay.
    virtual void handle_filler(Flow& flow, Instant now) = 0;
  };

  struct Context {
    Host& host;
    crypto::Random& random;
    Listener& listener;
  };

  // With no `session` it asks for a new tunnel. `tunnel_id` goes into its offer.
  Flow(SocketId socket, Context context, std::shared_ptr<const Station> station,
       std::shared_ptr<Decoy> decoy, Card card, std::shared_ptr<Session> session,
       uint64_t tunnel_id, const crypto::Tag& tag, Instant now);

  void handle_connected(Instant now);
  [[nodiscard]] size_t read_size() const;
  [[nodiscard]] std::optional<Instant> busy_until() const;
  [[nodiscard]] Duration draw_wake_up();
  void handle_data(ByteView bytes, Instant now);
  void handle_drained(Instant now);
  void handle_closed(Instant now);
  void handle_timer(Instant now);
  // Its work has thrown.
  void handle_failure(Instant now) { end(true, now); }
  [[nodiscard]] Instant next_timer() const;
  // Closes as its persona does when the user cancels.
  void leave(Instant now);
  // Tells the decoy, once, that the server's next record has not come.
  void report_break(Instant now);
  // Lets another address race its SYN, and ends the flow if that one has won. Reports a
  // handshake that has been silent for longer than `patience`.
  void race(Duration patience, Instant now);

  [[nodiscard]] bool ended() const { return ended_; }
  // Its SYN is unanswered, and the decoy's turn has passed to another address.
  [[nodiscard]] bool is_raced() const { return !connected_ && try_.endpoint != decoy_->endpoint(); }
  // Neither taken over nor given up yet.
  [[nodiscard]] bool undecided() const { return !proved_ && !set_back_; }
  [[nodiscard]] bool connected() const { return connected_; }
  [[nodiscard]] bool in_handshake() const { return !visitor_; }
  // It carries frames, or may yet.
  [[nodiscard]] bool useful(Instant now) const;
  [[nodiscard]] bool used_token() const { return tag_.ephemeral == crypto::Key{}; }
  [[nodiscard]] bool proved() const { return proved_; }
  // Its SYN met a queue, and its server's records come far behind their time. A flow that a censor
  // throttles is slow too, but meets no queue. Where flows are known to be broken, none counts.
  [[nodiscard]] bool is_crowded_out(Instant now) const;
  void project(Instant now, Forecast& into) const;
  // For how much longer the relay's records will keep coming with no more than `gap` between them.
  [[nodiscard]] Duration steady_for(Duration gap, Instant now) const;

  [[nodiscard]] Decoy& decoy() const { return *decoy_; }
  [[nodiscard]] const Addresses::Try& tried() const { return try_; }
  [[nodiscard]] const std::shared_ptr<Session>& session() const { return session_; }
  [[nodiscard]] uint64_t sent() const { return sent_; }
  // About what the rest of its visit will put on the wire.
  [[nodiscard]] uint64_t unspent() const;
  // What it has written since the last record that the server has answered. Those bytes may still
  // wait in the kernel or on the link. Not every system tells how many do.
  [[nodiscard]] uint64_t unanswered() const;
  [[nodiscard]] Instant started() const { return started_; }
  // For an answer in its handshake, which then came.
  [[nodiscard]] Duration longest_wait() const { return longest_wait_; }
  [[nodiscard]] Instant last_answer() const { return last_answer_; }
  // When the server's next record should come, or should have.
  [[nodiscard]] Instant answer_due() const;
  // It asks for a new tunnel and has connected, and its answer is not yet overdue.
  [[nodiscard]] bool expects_greeting(Instant now) const;

 private:
  // A visit that is ready to begin.
  struct Prepared {
    cover::Seed seed;
    cover::Visitor visitor;
  };

  // Until the persona would have sent that flight.
  void hold(cover::Flight flight, Instant cause);
  [[nodiscard]] Prepared prepare_visit(bool resumed) const;
  void handle_record(ByteView record, Instant now);
  void handle_tls_record(ByteView record, Instant now);
  void handle_own_record(const tunnel::Lane::Opened& opened, size_t size, Instant now);
  void begin_visit(Instant now);
  void accept_greeting(Instant now);
  void fail(tls::Failure failure, Instant now);

  void play(Instant now);
  // How long before it is due the visit's next step is begun.
  [[nodiscard]] Duration step_lead() const;
  void write_http(const cover::Step& step, Instant now);
  crypto::Offer make_offer();
  void write_own(size_t size, std::optional<tls::Alert> alert, Instant now);
  void collect_tls_output();
  void flush();
  void pause_upload();
  void note_answer(Instant now);
  [[nodiscard]] Progress progress() const;
  void set_back(Progress progress, Instant now);
  void end(bool reset, Instant now);

  [[nodiscard]] cover::PerSide<size_t> position() const;
  [[nodiscard]] Duration elapsed(Instant now) const;
  [[nodiscard]] Duration next_arrival() const;
  [[nodiscard]] bool server_waits() const;

  SocketId socket_;
  Context context_;
  std::shared_ptr<const Station> station_;
  std::shared_ptr<Decoy> decoy_;
  Addresses::Try try_;
  Card card_;
  std::shared_ptr<Session> session_;
  uint64_t tunnel_id_;
  crypto::Tag tag_;
  tunnel::Lane lane_;

  std::optional<tls::Client> tls_;
  // From the hello's sending to the handshake's end.
  std::optional<Prepared> prepared_;
  std::optional<cover::Visitor> visitor_;
  tls::RecordSplitter splitter_;
  // Every byte sent so far, for as long as an offer may follow.
  crypto::Hasher transcript_;
  Bytes output_;
  // The offsets at which the next record in each direction starts.
  uint64_t sent_ = 0;
  uint64_t received_ = 0;
  // So many of its steps are known to have reached the relay.
  size_t answered_steps_ = 0;

  cover::Pace pace_;
  // A learned gap already holds the real program's waking up, so ours must not come on top.
  Duration head_start_;
  // Fixed, since a timer that finds no step due ends the flow.
  Duration offer_lead_;
  Instant started_;
  Instant last_progress_;
  // The same, but for writes that the server's next record does not wait for. Calls that go by the
  // clock would make a frozen flow look alive to its end.
  Instant awaiting_since_;
  // A handshake flight waits until then, as long as its persona would take to compute it.
  Instant held_until_ = kNever;
  // The instant that the card's timeline counts from, moved as records come early or late.
  Instant origin_;
  // What that was when its visit began.
  Instant first_origin_ = kNever;
  Duration longest_wait_{};
  Instant last_answer_{};
  Duration connect_time_{};
  Duration handshake_time_{};
  bool blocked_ = false;
  // How many of the last records that it wrote were full.
  size_t full_records_ = 0;
  bool connected_ = false;
  bool expects_resumption_ = false;
  // The decoy has chosen another version of HTTP than its profile's, so no visit can be played.
  bool is_misprofiled_ = false;
  bool proved_ = false;
  bool set_back_ = false;
  bool overdue_ = false;
  bool orphaned_ = false;
  bool break_reported_ = false;
  // The decoy speaks, the server has closed, or the flow is out of its tunnel.
  bool spent_ = false;
  // By the server, or by a reset.
  bool closed_ = false;
  bool ended_ = false;
};

}  // namespace refract::client
