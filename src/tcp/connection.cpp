#include "tcp/connection.hpp"

#include "tcp/outbox.hpp"
#include "tcp/replica.hpp"

namespace refract::tcp {

// Runs the socket's events in the order of their instants, however late it is called: the server's
// calls, the timers, and the client's segments that the decoy had yet to see at the claim.
class Connection::Impl {
 public:
  enum class Verb : uint8_t { kWrite, kShutdown, kClose, kAbort };

  Impl(Follower&& follower, const Habits& habits, Distance distance, Host& host,
       crypto::Random& random)
      : distance_(distance),
        host_(host),
        random_(random),
        replica_(follower.trace_, habits, distance, random),
        outbox_(follower.trace_.client, follower.trace_.decoy, replica_.clock, socket().sender(),
                distance, host, random),
        reassembler_(std::move(follower.client_.reassembler)) {
    for (const Sighting& seen :
         std::span(follower.trace_.from_client).subspan(replica_.client_sightings)) {
      backlog_.push_back(seen);
    }
    outbox_.start(follower.decoy_bytes());
    socket().speak(outbox_);
  }

  Impl(const Endpoint& client, const Endpoint& decoy, const Legacy& legacy, const LastHeaders& last,
       const Habits& habits, Distance distance, Host& host, crypto::Random& random)
      : distance_(distance),
        host_(host),
        random_(random),
        replica_(legacy, last, client.address.is_v4(), habits, distance, random),
        outbox_(client, decoy, replica_.clock, socket().sender(), distance, host, random) {
    outbox_.inherit(socket().sender().sent(), last.fin_sent);
    socket().speak(outbox_);
  }

  void handle_segment(const Segment& segment, Instant at) {
    arrive(at);
    const int64_t offset = socket().client_offset(segment.seq);
    if (socket().handle_segment({segment, static_cast<uint32_t>(segment.payload.size()), at})) {
      deliver(offset, segment.payload);
    }
    report();
  }

  void handle_packet_too_big(const PacketTooBig& message, Instant at) {
    arrive(at);
    socket().handle_packet_too_big(message);
    report();
  }

  void interrupt(void (Socket::*action)(), Instant at) {
    arrive(at);
    (socket().*action)();
    report();
  }

  void call(Verb verb, size_t length, Instant at, Instant cause = kNever) {
    if (!socket().ending() && (verb != Verb::kWrite || length > 0)) {
      calls_.push_back({at, cause, static_cast<uint32_t>(length), verb});
      uncalled_ += length;
    }
  }

  void hold_reads(Instant until) { held_until_ = until; }
  void resend_by(Instant at) { socket().resend_by(std::max(at, time())); }
  void note_time(Instant now) { now_ = std::max(now_, now); }

  size_t cancel_calls() {
    const auto writes = std::ranges::count(calls_, Verb::kWrite, &Call::verb);
    calls_.clear();
    uncalled_ = 0;
    return writes;
  }

  // What happens in the stack cannot be seen before the distance has passed, so it is put off until
  // then. That saves a wake-up, and leaves room for segments that passed the tap in the meantime.
  void handle_timer(Instant now) {
    note_time(now);
    run_until(now - distance_.delay);
    if (!outbox_.flush(now)) {
      replica_.clock.advance(now - distance_.delay);
      socket().end_at_hole();
      report();
    }
    if (socket().ending() && !has_waiting_packets()) {
      outbox_.trim();
    }
  }

  [[nodiscard]] Instant next_timer() const {
    const Instant event = std::min({next_backlog(), next_call(), socket().next_timer(),
                                    socket().receiver().read_may_send() ? next_read() : kNever});
    return std::min(outbox_.next_timer(), event == kNever ? kNever : event + distance_.delay);
  }

  [[nodiscard]] bool is_gone() const { return socket().is_gone() && !has_waiting_packets(); }
  [[nodiscard]] bool has_waiting_packets() const { return outbox_.next_timer() != kNever; }
  [[nodiscard]] Instant time() const { return replica_.clock.now(); }
  [[nodiscard]] std::optional<Seq> client_end() const {
    return socket().has_client_fin() ? std::optional(socket().next_from_client()) : std::nullopt;
  }
  [[nodiscard]] size_t unfilled() const {
    return uncalled_ + outbox_.announced() - outbox_.filled();
  }
  [[nodiscard]] size_t unacknowledged() const {
    return uncalled_ + std::max<int64_t>(outbox_.announced() - socket().sender().acked(), 0);
  }
  void note(Footprint& footprint) const {
    footprint.add(this);
    socket().sender().note(footprint);
    outbox_.note(footprint);
    calls_.note(footprint);
  }
  [[nodiscard]] const Socket& socket() const { return replica_.socket; }

 private:
  struct Call {
    Instant at;
    Instant cause;
    uint32_t length;
    Verb verb;
  };

  Socket& socket() { return replica_.socket; }

  [[nodiscard]] Instant next_backlog() const {
    return backlog_.empty() ? kNever : backlog_.front().at;
  }

  [[nodiscard]] Instant next_call() const {
    if (unwritten_ > 0) {
      return socket().sender().is_writable() ? replica_.clock.now() : kNever;
    }
    return calls_.empty() ? kNever : std::max(calls_.front().at, replica_.clock.now());
  }

  [[nodiscard]] Instant next_read() const { return std::max(next_free_read(), held_until_); }

  [[nodiscard]] Instant next_free_read() const {
    // Any longer, and the server is waiting rather than working.
    constexpr Duration kLongestWork = 2ms;
    const Instant read = socket().next_read();
    if (read == kNever || calls_.empty() || unwritten_ > 0) {
      return read;
    }
    const Call& call = calls_.front();
    // Reading is only the first part of the work that ends with the write.
    if (call.cause != kNever && call.cause >= socket().receiver().unread_since()) {
      const Instant halfway =
          std::max(call.cause + (call.at - call.cause) / 2, replica_.clock.now());
      // At a takeover a write may be known before its cause. The server then sleeps until that.
      const bool sleeps = read < call.cause && call.cause - read < kLongestWork;
      const Duration delay = read - socket().receiver().unread_since();
      return std::min(sleeps ? std::max(call.cause + delay, replica_.clock.now()) : read, halfway);
    }
    const bool busy = call.cause < socket().receiver().unread_since() &&
                      call.at - std::max(call.cause, last_call_) < kLongestWork;
    return busy ? kNever : read;
  }

  void arrive(Instant at) {
    at += distance_.draw_jitter(random_);
    at = std::max({at, replica_.clock.now(), backlog_.empty() ? at : backlog_.back().at});
    // A kernel takes one packet at a time. What two made it send within one microsecond, RACK would
    // order by sequence number, and so take a resent burst for older than the new one before it.
    last_arrival_ = at = std::max(at, last_arrival_ + 1us);
    while (!backlog_.empty()) {
      run_until(backlog_.front().at);
    }
    run_until(at);
    replica_.clock.advance(at);
  }

  void run_until(Instant limit) {
    for (;;) {
      // The client cannot answer a packet that has not left, so our lateness is no cause for a
      // timeout. Or a first try, its repeats and new flow labels would leave in one burst.
      if (outbox_.due() < now_) {
        socket().hold_timer(outbox_.due() - distance_.delay, now_ - distance_.delay);
      }
      const Instant call = next_call();
      const Instant read = next_read();
      const Instant next = std::min({next_backlog(), call, socket().next_timer(), read});
      if (next > limit) {
        return;
      }
      replica_.clock.advance(next);
      if (next == read) {
        socket().read();
      } else if (next == next_backlog()) {
        socket().handle_segment(backlog_.pop_front());
      } else if (next == call) {
        do_call();
      } else {
        socket().handle_timer();
      }
      report();
    }
  }

  void do_call() {
    last_call_ = replica_.clock.now();
    if (unwritten_ > 0) {
      unwritten_ -= socket().write(unwritten_);
      return;
    }
    const Call call = calls_.pop_front();
    uncalled_ -= call.length;
    if (call.cause >= socket().receiver().unread_since()) {
      socket().read();
    }
    switch (call.verb) {
      case Verb::kWrite:
        if (socket().can_write()) {
          outbox_.announce(call.length);
          unwritten_ = call.length - socket().write(call.length);
        }
        break;
      case Verb::kShutdown:
        socket().shutdown();
        break;
      case Verb::kClose:
        socket().close();
        break;
      case Verb::kAbort:
        socket().abort();
        break;
    }
  }

  void deliver(int64_t offset, ByteView payload) {
    const Receiver& receiver = socket().receiver();
    const int64_t end = receiver.has_fin() ? receiver.received() - 1 : INT64_MAX;
    reassembler_.add(offset, payload, [&](ByteView bytes) {
      const int64_t start = reassembler_.delivered() - std::ssize(bytes);
      // Bytes that a client placed beyond its own FIN do not count.
      const int64_t stop = std::min(reassembler_.delivered(), end);
      const int64_t urgent = socket().urgent_offset();
      for (const Range part :
           {Range{start, std::min(urgent, stop)}, {std::max(urgent + 1, start), stop}}) {
        if (part.size() > 0) {
          host_.receive(bytes.subspan(part.start - start, part.size()), replica_.clock.now());
        }
      }
    });
  }

  void report() {
    if (socket().has_client_fin() && !std::exchange(reported_fin_, true)) {
      host_.receive_end(replica_.clock.now());
    }
    if (socket().ending() && !std::exchange(reported_ending_, true)) {
      cancel_calls();
      unwritten_ = 0;
      reassembler_ = Reassembler();
      host_.ended(*socket().ending());
    }
  }

  Distance distance_;
  Host& host_;
  crypto::Random& random_;
  Replica replica_;
  Outbox outbox_;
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
  bool reported_fin_ = false;
  bool reported_ending_ = false;
};

Connection::Connection(Follower&& follower, const Habits& habits, Distance distance, Host& host,
                       crypto::Random& random)
    : impl_(std::make_unique<Impl>(std::move(follower), habits, distance, host, random)) {}

Connection::Connection(const Endpoint& client, const Endpoint& decoy, const Legacy& legacy,
                       const LastHeaders& last, const Habits& habits, Distance distance, Host& host,
                       crypto::Random& random)
    : impl_(std::make_unique<Impl>(client, decoy, legacy, last, habits, distance, host, random)) {}

Connection::~Connection() = default;

void Connection::note_time(Instant now) { impl_->note_time(now); }

void Connection::handle_packet(ByteView packet, Instant at) {
  if (const auto segment = parse_segment(packet)) {
    impl_->handle_segment(*segment, at);
  } else if (const auto message = parse_packet_too_big(packet)) {
    impl_->handle_packet_too_big(*message, at);
  }
}

void Connection::handle_segment(const Segment& segment, Instant at) {
  impl_->handle_segment(segment, at);
}

void Connection::write(size_t length, Instant at, Instant cause) {
  impl_->call(Impl::Verb::kWrite, length, at, cause);
}
void Connection::hold_reads(Instant until) { impl_->hold_reads(until); }
void Connection::shutdown(Instant at) { impl_->call(Impl::Verb::kShutdown, 0, at); }
void Connection::close(Instant at) { impl_->call(Impl::Verb::kClose, 0, at); }
void Connection::abort(Instant at) { impl_->call(Impl::Verb::kAbort, 0, at); }
size_t Connection::cancel_calls() { return impl_->cancel_calls(); }

void Connection::inquire(Instant at) { impl_->interrupt(&Socket::inquire, at); }
void Connection::resend_by(Instant at) { impl_->resend_by(at); }
void Connection::adopt_fin(Instant at) { impl_->interrupt(&Socket::adopt_fin, at); }

void Connection::handle_timer(Instant now) { impl_->handle_timer(now); }
Instant Connection::next_timer() const { return impl_->next_timer(); }

bool Connection::is_gone() const { return impl_->is_gone(); }
bool Connection::has_waiting_packets() const { return impl_->has_waiting_packets(); }
Instant Connection::time() const { return impl_->time(); }
std::optional<Seq> Connection::client_end() const { return impl_->client_end(); }
Seq Connection::next_from_client() const {
  return std::as_const(*impl_).socket().next_from_client();
}
size_t Connection::unfilled() const { return impl_->unfilled(); }
size_t Connection::unacknowledged() const { return impl_->unacknowledged(); }

void Connection::note(Footprint& footprint) const { impl_->note(footprint); }

Duration Connection::round_trip() const {
  return std::as_const(*impl_).socket().sender().round_trip().smoothed() * 1us;
}

unsigned Connection::timeouts() const { return std::as_const(*impl_).socket().sender().timeouts(); }

}  // namespace refract::tcp
