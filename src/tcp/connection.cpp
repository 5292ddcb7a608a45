// Runs the socket's events in the order of their instants, however late it is called: the server's
// calls, the timers, and the client's segments that the decoy had yet to see at the claim.

#include "tcp/connection.hpp"

namespace refract::tcp {

Connection::Connection(Follower&& follower, const Habits& habits, const Distance& distance,
                       Host& host, crypto::Random& random)
    : distance_(distance),
      host_(host),
      random_(random),
      client_(follower.trace_.client),
      decoy_(follower.trace_.decoy),
      reassembler_(std::move(follower.client_.reassembler)),
      replica_(follower.trace_, habits, distance, random) {
  for (const Sighting& seen :
       std::span(follower.trace_.from_client).subspan(replica_.client_sightings)) {
    backlog_.push_back(seen);
  }
  const Sighting& replayed = follower.trace_.from_client[replica_.client_sightings - 1];
  hold_answers(replayed.at - replayed.queued);
  start_with(follower.decoy_bytes());
  socket().speak(*this);
}

Connection::Connection(const Endpoint& client, const Endpoint& decoy, const Legacy& legacy,
                       const LastHeaders& last, const Habits& habits, const Distance& distance,
                       Host& host, crypto::Random& random)
    : distance_(distance),
      host_(host),
      random_(random),
      client_(client),
      decoy_(decoy),
      replica_(legacy, last, client.address.is_v4(), habits, distance, random) {
  start_at(socket().sender().sent(), last.fin_sent);
  for (const SeqRange& block : last.sacked) {
    reassembler_.add(socket().client_offset(block.start), Bytes(block.size()), [](ByteView) {});
  }
  socket().speak(*this);
}

void Connection::handle_packet(ByteView packet, Instant at) {
  if (const auto segment = parse_segment(packet)) {
    handle_segment(*segment, at);
  } else if (const auto message = parse_packet_too_big(packet)) {
    arrive(at);
    socket().handle_packet_too_big(*message);
    report();
  }
}

void Connection::handle_segment(const Segment& segment, Instant at) {
  socket().foresee_window(segment);
  arrive(at);
  const int64_t offset = socket().client_offset(segment.seq);
  if (socket().handle_segment({segment, static_cast<uint32_t>(segment.payload.size()), at})) {
    deliver(offset, segment.payload);
  }
  report();
}

void Connection::inquire(Instant at, int64_t lost_from) {
  arrive(at);
  socket().inquire(lost_from);
}

void Connection::adopt_fin(Instant at) {
  arrive(at);
  socket().adopt_fin();
  report();
}

void Connection::call(Verb verb, size_t length, Instant at, Instant cause) {
  if (!socket().ending() && (verb != Verb::kWrite || length > 0)) {
    calls_.push_back({at, cause, static_cast<uint32_t>(length), verb});
    uncalled_ += length;
  }
}

size_t Connection::cancel_calls() {
  const auto writes = std::ranges::count(calls_, Verb::kWrite, &Call::verb);
  calls_.clear();
  uncalled_ = 0;
  return writes;
}

// What happens in the stack cannot be seen before the distance has passed, so it is put off until
// then. That saves a wake-up, and leaves room for segments that passed the tap in the meantime.
void Connection::handle_timer(Instant now) {
  note_time(now);
  run_until(now - distance_.delay);
  if (!flush(now)) {
    replica_.clock.advance(now - distance_.delay);
    socket().end_at_hole();
    report();
  }
  if (socket().ending() && !has_waiting_packets()) {
    trim();
  }
}

Instant Connection::next_timer() const {
  const Instant event = std::min({next_backlog(), next_call(), socket().next_timer(),
                                  socket().receiver().read_may_send() ? next_read() : kNever});
  return std::min(next_departure(), event == kNever ? kNever : event + distance_.delay);
}

std::optional<Seq> Connection::client_end() const {
  return socket().has_client_fin() ? std::optional(socket().next_from_client()) : std::nullopt;
}

void Connection::prefetch() const {
  socket().sender().prefetch();
  waiting_.prefetch();
  writes_.prefetch();
  unfilled_.prefetch(0);
  calls_.prefetch(0);
}

Instant Connection::next_backlog() const { return backlog_.empty() ? kNever : backlog_.front().at; }

Instant Connection::next_call() const {
  if (unwritten_ > 0) {
    return socket().sender().is_writable() ? replica_.clock.now() : kNever;
  }
  return calls_.empty() ? kNever : std::max(calls_.front().at, replica_.clock.now());
}

Instant Connection::next_read() const { return std::max(next_free_read(), held_until_); }

Instant Connection::next_free_read() const {
  // Any longer, and the server is waiting rather than working.
  constexpr Duration kLongestWork = 2ms;
  const Instant read = socket().next_read();
  if (read == kNever || calls_.empty() || unwritten_ > 0) {
    return read;
  }
  const Call& call = calls_.front();
  // Reading is only the first part of the work that ends with the write.
  if (call.cause != kNever && call.cause >= socket().receiver().unread_since()) {
    const Instant halfway = std::max(call.cause + (call.at - call.cause) / 2, replica_.clock.now());
    // At a takeover a write may be known before its cause. The server then sleeps until that.
    const bool sleeps = read < call.cause && call.cause - read < kLongestWork;
    const Duration delay = read - socket().receiver().unread_since();
    return std::min(sleeps ? std::max(call.cause + delay, replica_.clock.now()) : read, halfway);
  }
  const bool busy = call.cause < socket().receiver().unread_since() &&
                    call.at - std::max(call.cause, last_call_) < kLongestWork;
  return busy ? kNever : read;
}

void Connection::arrive(Instant at) {
  const Duration wait = distance_.up.wait_at(at, random_);
  at += distance_.draw_jitter(random_);
  reach(at + wait);
  if (const Instant soonest = at + distance_.least_queue; soonest > last_arrival_) {
    // What the queues lack is added on the way up, where timestamps do not show it.
    reach(soonest - distance_.back.wait_at(last_arrival_, random_));
    hold_answers(at);
  }
}

// Whatever the stack sends from now on may answer the packet that came without a wait at `at`.
void Connection::hold_answers(Instant at) {
  out_of_queue_ = std::max(out_of_queue_, at + distance_.least_queue);
}

void Connection::reach(Instant at) {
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

void Connection::run_until(Instant limit) {
  for (;;) {
    // The client cannot answer a packet that has not left, so our lateness is no cause for a
    // timeout. Or a first try, its repeats and new flow labels would leave in one burst.
    if (first_due() < now_) {
      socket().hold_timer(first_due() - distance_.delay, now_ - distance_.delay);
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
      hold_answers(next - backlog_.front().queued);
      socket().handle_segment(backlog_.pop_front());
    } else if (next == call) {
      do_call();
    } else {
      socket().handle_timer();
    }
    report();
  }
}

void Connection::do_call() {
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
        unfilled_.push_back(call.length);
        announced_ += call.length;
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

void Connection::deliver(int64_t offset, ByteView payload) {
  const Receiver& receiver = socket().receiver();
  const int64_t end = receiver.has_fin() ? receiver.received() - 1 : INT64_MAX;
  reassembler_.add(offset, payload, [&](ByteView bytes) {
    const int64_t start = reassembler_.delivered() - std::ssize(bytes);
    // Bytes that a client placed beyond its own FIN do not count.
    const int64_t stop = std::min(reassembler_.delivered(), end);
    const int64_t urgent = socket().urgent_offset();
    const auto pass = [&](int64_t from, int64_t to) {
      if (from < to) {
        host_.receive(bytes.subspan(from - start, to - from), replica_.clock.now());
      }
    };
    pass(start, std::min(urgent, stop));
    pass(std::max(urgent + 1, start), stop);
  });
}

void Connection::report() {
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

}  // namespace refract::tcp
