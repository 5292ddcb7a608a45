#pragma once

#include <absl/functional/function_ref.h>

#include "client/health/shortage.hpp"
#include "client/tunnels/session.hpp"
#include "client/tunnels/spare_dials.hpp"
#include "tunnel/stream_end.hpp"

namespace refract::client {

struct Event {
  enum class Kind : uint8_t {
    // The relay has reached the destination, and the stream can now be written to.
    kReady,
    // peek(), poll_datagram() or ending() has something new. A stream that is refused gets only
    // this.
    kReadable,
    kWritable,
  };

  Kind kind{};
  StreamId stream = 0;
};

// Applications' streams. Each waits for a tunnel, and may ask another relay if that one seems
// dead. The first to reach the destination gets it. Only then does it carry bytes, and it lives and
// dies with that tunnel.
class Streams {
 public:
  // As in tunnel::Tunnel. A stream waits until place_waiting() finds it a tunnel.
  StreamId open(const tunnel::Destination& destination, Instant now);
  size_t writable(StreamId id);
  void write(StreamId id, ByteView bytes, Instant now);
  void finish(StreamId id);
  [[nodiscard]] size_t unacknowledged(StreamId id) const {
    return streams_.at(id).tunnel().unacknowledged(streams_.at(id).id());
  }
  [[nodiscard]] ByteView peek(StreamId id) const;
  void consume(StreamId id, size_t count);
  [[nodiscard]] std::optional<tunnel::Ending> ending(StreamId id) const;
  void close(StreamId id, tunnel::Ending ending, Instant now);
  void send_datagram(StreamId id, const tunnel::Destination& peer, ByteView payload, Instant now);
  std::optional<tunnel::Datagram> poll_datagram(StreamId id);
  std::optional<Event> poll_event();
  // As StreamEnd::advance(), for a stream that has a tunnel.
  std::optional<tunnel::Ending> advance(StreamId id, tunnel::StreamEnd& end,
                                        tunnel::Connection& program, Instant now);
  // Whether both are ready, and in different tunnels.
  [[nodiscard]] bool are_apart(StreamId one, StreamId other) const {
    const Stream &first = streams_.at(one), &second = streams_.at(other);
    return first.ready && second.ready && !first.dials.empty() && !second.dials.empty() &&
           !second.has_dial_in(first.dials[0].session.get());
  }
  [[nodiscard]] bool owes_frames(StreamId id) const {
    return streams_.at(id).tunnel().owes_frames();
  }

  // `session` is the tunnel that takes new streams, or null.
  void place_waiting(const std::shared_ptr<Session>& session, Instant now);
  // Asks its relay once for each stream that has found it full, and says when fewer wait.
  void ask_for_places(Session& session, bool takes_streams, Instant now) const;
  // Has that tunnel's streams that are not yet ready wait for another, where that does no harm.
  void ask_elsewhere(const Session& session, bool may_dial_again, Instant now);
  // The streams that wait do so for a relay that may yet be heard again.
  void prolong_waiting();
  // The station is crowded, and the decoys that work have little room upward.
  void set_room_is_scarce(bool is_scarce) { room_is_scarce_ = is_scarce; }
  void fail_waiting(const Session* session, Instant now);
  void fail_unanswered(Instant now);
  void release_spares(Instant now);
  // Where room is hopeless, buys none for those that lack it and are not getting on. They keep what
  // comes anyway. New ones are refused, unless another's progress shows the tunnel of some use.
  void hold_starved(const Shortage& shortage, Instant now);
  // Its streams that are ready fail, the others go on without it, and its relay is to be told.
  void handle_loss(Session& session);
  void fail_all(tunnel::Ending ending);
  // Lets each program have its error once no byte can follow that. Returns the tunnels whose
  // relays have yet to say so.
  std::vector<std::shared_ptr<Session>> release_errors(Instant now);
  [[nodiscard]] size_t held_errors() const { return held_errors_.size(); }
  void collect_events(Session& session, Instant now);

  [[nodiscard]] bool any_waiting() const { return !waiting_.empty(); }
  [[nodiscard]] bool any_unanswered() const;
  // Whether one of that tunnel's has more to say or to hear. Null stands for those that wait.
  [[nodiscard]] bool any_talking(const Session* session) const;
  [[nodiscard]] Seat::Errand errand(const Session& session) const;
  // It has streams, or some wait for it, and all are taken for pages'.
  [[nodiscard]] bool are_all_pages(const Session& session) const;
  [[nodiscard]] Newcomers newcomers(const Session& session) const;

 private:
  // No more bytes than this are taken for a program's way to close, as in TLS.
  static constexpr uint64_t kGoodbye = 128;

  // What a small seat takes a stream for. A page's handshakes and requests look like a chat's, so
  // only their company can tell.
  enum class Purpose : uint8_t {
    kUnknown,
    // It waits for the turn.
    kPage,
    // It has been typed on, or has had a large seat. Its short messages never wait.
    kChat,
  };

  struct Dial {
    std::shared_ptr<Session> session;
    tunnel::StreamId id = 0;
  };

  struct Stream {
    tunnel::Destination destination;
    // Its host in small letters, since one site has many spellings.
    std::string site;
    Instant opened;
    Instant dialled{};
    // When its program was told that it is ready.
    Instant offered{};
    // At most one in each tunnel, and exactly one once it is ready.
    std::vector<Dial> dials;
    // A relay's answer. It stands once no dial is left that could yet succeed.
    std::optional<tunnel::Ending> refusal;
    // It is in waiting_.
    bool waits = false;
    // A tunnel was there for it, so it waits for another as long as it would have for that.
    bool patient = false;
    Purpose purpose = Purpose::kUnknown;
    bool ready = false;
    // It is ready, and its program has yet to hear so.
    bool is_spare = false;
    bool finished = false;
    // Its tunnel is given up, and no error of ours may turn its clean end into a reset. The relay
    // resets the destination by itself if it lacks a byte.
    bool keeps_its_end = false;
    bool was_answered = false;
    // Written since anything was last read.
    uint64_t unanswered = 0;
    std::optional<tunnel::Ending> failure;
    // What it had carried when it last made a stride, and until when that counts as getting on.
    uint64_t carried = 0;
    Instant gets_on_until{};
    // Of an association: what was sent before it was ready, and when, and what has come for it.
    std::vector<std::pair<Instant, tunnel::Datagram>> early;
    std::vector<tunnel::Datagram> arrived;

    // By then it is ready or has failed, whatever it has waited for.
    [[nodiscard]] Instant deadline() const { return opened + kLongestStall; }
    [[nodiscard]] tunnel::Tunnel& tunnel() const { return *dials.at(0).session->tunnel; }
    [[nodiscard]] tunnel::StreamId id() const { return dials.at(0).id; }
    [[nodiscard]] bool has_dial_in(const Session* session) const {
      return std::ranges::any_of(dials,
                                 [&](const Dial& dial) { return dial.session.get() == session; });
    }
    // More than a handshake and a login has come, or is on its way.
    [[nodiscard]] bool has_document() const {
      constexpr uint64_t kLeast = 10'000;
      return tunnel().carried(id()) + tunnel().awaited(id()) >= kLeast;
    }
    // It may yet be written to, or has half-closed after more than a goodbye and awaits the reply.
    [[nodiscard]] bool talking() const {
      return !destination.is_association() && (!finished || !was_answered || unanswered > kGoodbye);
    }
  };

  void guess_purpose_of_newest(Instant now);
  void review_purpose(Stream& stream, Instant now);
  [[nodiscard]] bool is_behind(const Session& session) const;
  [[nodiscard]] bool owes_hello(const Session& session, tunnel::StreamId within, Instant now) const;
  void place_on_small_seat(const std::shared_ptr<Session>& session, Instant now);
  void dial(StreamId id, const std::shared_ptr<Session>& session, Instant now);
  void go_on_without(StreamId id, const Session& session);
  void wait(StreamId id);
  void stop_waiting(StreamId id);
  void hang_up(StreamId id, absl::FunctionRef<bool(const Session&)> in, tunnel::Ending ending);
  void handle_answer(StreamId id, Session& session, const tunnel::Event& event, Instant now);
  void fail(StreamId id, tunnel::Ending ending);
  void release(StreamId id);

  absl::btree_map<StreamId, Stream> streams_;
  // Oldest first.
  std::deque<StreamId> waiting_;
  // Those that have failed, and whose programs may not know it yet.
  absl::btree_set<StreamId> held_errors_;
  // When a stream last found the tunnel full.
  Instant full_at_ = Instant::min();
  // When a relay was last avoided for a lack of its own.
  Instant moved_at_ = Instant::min();
  // The latest of any stream's, past ones too.
  Instant gets_on_until_{};
  // When any stream last had something for its program, and when a page's had all that was due.
  Instant delivered_ = Instant::min();
  Instant delivered_to_page_ = Instant::min();
  // The same as gets_on_until_, for strides on a large seat.
  Instant browses_until_{};
  SpareDials spares_;
  std::deque<Event> events_;
  StreamId next_ = 1;
  bool room_is_scarce_ = false;
};

}  // namespace refract::client
