#include "client/flows/flow.hpp"

#include "tls/clear_records.hpp"
#include "tls/messages.hpp"
#include "tunnel/cookie_frames.hpp"
#include "wire/backplane/durations.hpp"

namespace refract::client {
namespace {

using cover::Action;
using cover::Side;

constexpr size_t kSessionIdSize = 32;
// A close_notify and a FIN.
constexpr size_t kClosingSteps = 2;
// Chromium's. It outlasts the watch of a relay that died, which may hold the decoy's packets up.
constexpr Duration kHandshakeTimeout = 30s;
// How long past its time the server's next record is waited for.
constexpr Duration kPatience = 30s;
// A flow that is this late is left out of forecasts, as it may have been frozen.
constexpr Duration kLate = 700ms;
// A real decoy's files may have grown. It may send twice what the visit has, and this much more.
constexpr uint64_t kGrowth = 1'000'000;

Progress progress_of(const tls::Failure& failure) {
  using enum Progress;
  return failure.reason == tls::kOutdatedCertificate ? kOutdatedCertificate
         : failure.reason == tls::kOtherHost || failure.reason == tls::kUnknownIssuer
             ? kUntrustedCertificate
             : kBadHandshake;
}

}  // namespace

void SilencedReader::read(ByteView records, Instant now) {
  tls::RecordCipher cipher(keys, sequence);
  tls::RecordSplitter splitter;
  tls::MessageSplitter messages;
  Bytes buffer;
  while (const auto record = splitter.next(records)) {
    const auto plain = cipher.open(*record, buffer);
    if (!plain || (plain->type == tls::ContentType::kHandshake && !messages.add(plain->content))) {
      break;
    }
  }
  sequence = cipher.sequence();
  while (const auto message = messages.next()) {
    if (message->type == tls::HandshakeType::kNewSessionTicket) {
      // A ticket as short as a session id only names an entry in the server's cache. The server
      // dropped its newest entry when the gate reset the connection.
      auto ticket = resumption.ticket(message->body, now);
      if (ticket && ticket->identity.size() <= kSessionIdSize) {
        std::swap(ticket, newest);
      }
      if (ticket) {
        decoy->keep(std::move(*ticket));
      }
    }
  }
}

Flow::Flow(SocketId socket, Context context, std::shared_ptr<const Station> station,
           std::shared_ptr<Decoy> decoy, Card card, std::shared_ptr<Session> session,
           uint64_t tunnel_id, const crypto::Tag& tag, Instant now)
    : socket_(socket),
      context_(context),
      station_(std::move(station)),
      decoy_(std::move(decoy)),
      try_(decoy_->addresses().next_try()),
      card_(std::move(card)),
      session_(std::move(session)),
      tunnel_id_(tunnel_id),
      tag_(tag),
      lane_(tunnel::Role::kClient, tag.secret),
      pace_(*card_.profile, context.host.machine()),
      head_start_(context.host.reaction_time()),
      offer_lead_(decoy_->own_times.offer()),
      started_(now),
      last_progress_(now),
      awaiting_since_(now),
      origin_(now) {
  if (session_ && !lane_.attach(session_->tunnel)) {
    session_.reset();
  }
  context_.host.connect(socket_, decoy_->endpoint());
  auto ticket = card_.seed.resumed() ? decoy_->take_ticket(now) : std::nullopt;
  expects_resumption_ = ticket.has_value();
  // The hello is made while the SYN is under way, so that it is never later than a real one.
  tls_.emplace(station_->persona_at(*decoy_), station_->roots,
               tls::ClientOptions{.server_name = decoy_->name(),
                                  .random = tag_.random,
                                  .session_id = tag_.session_id,
                                  .ticket = std::move(ticket),
                                  .wall_time = context_.host.wall_time(),
                                  .for_socket = opens_socket(*card_.profile, card_.seed)},
               context_.random, now + decoy_->round_trip());
}

void Flow::handle_connected(Instant now) {
  connect_time_ = now - started_;
  decoy_->measured(connect_time_);
  note_answer(now);
  origin_ = now - decoy_->round_trip();
  connected_ = true;
  collect_tls_output();
  hold(cover::Flight::kHello, now);
}

// How a program reads shows in the window that its kernel advertises. It fills a buffer, or takes
// a header and then its body.
size_t Flow::read_size() const {
  if (station_->persona_at(*decoy_).read_buffer > 0) {
    return station_->persona_at(*decoy_).read_buffer;
  }
  const ByteView partial = splitter_.partial();
  const auto header = tls::RecordHeader::parse(partial);
  return tls::kHeaderSize + (header ? header->length : 0) - partial.size();
}

// A program that is working on its next write reads nothing, and so its kernel sends no bare ACK.
std::optional<Instant> Flow::busy_until() const {
  const bool writing = visitor_ && !blocked_ && visitor_->is_computing();
  return held_until_ != kNever || writing ? std::optional(next_timer()) : std::nullopt;
}

// A program that waits for a core reads late, and its kernel then acknowledges many segments at
// once. Before a short record that shows only in the next step's gap, which holds it already.
Duration Flow::draw_wake_up() {
  constexpr size_t kOverTwoSegments = 3000;
  // A browser's one thread serves all its sockets. libcurl's waits for this one, and wakes at once.
  const bool is_browser = station_->persona_at(*decoy_).is_browser();
  if (!visitor_ || !is_browser) {
    return 0ns;
  }
  const auto coming = std::span(visitor_->player().visit().steps.server).subspan(position().server);
  return coming.empty() || coming.front().size < kOverTwoSegments
             ? 0ns
             : pace_.draw_wake_up(context_.random) - head_start_;
}

void Flow::note_answer(Instant now) {
  if (in_handshake()) {
    longest_wait_ = std::max(longest_wait_, now - last_progress_);
    handshake_time_ = now - started_;
  }
  last_answer_ = awaiting_since_ = last_progress_ = now;
}

void Flow::handle_data(ByteView bytes, Instant now) {
  note_answer(now);
  while (!ended_) {
    const auto record = splitter_.next(bytes, [&](const tls::RecordHeader& header) {
      return tls_ ? tls_->awaits_body(header)
                  : !tls::judge_keyed_header(station_->persona_at(*decoy_).is_boringssl(), header,
                                             false);
    });
    if (!record) {
      break;
    }
    handle_record(*record, now);
    received_ += record->size();
  }
  if (visitor_ && position().server > 0) {
    const Duration planned = card_.timeline.time_of(Side::kServer, position().server - 1);
    if (planned != Duration::max()) {
      origin_ = now - planned;
      decoy_->reached(card_.timeline.end_of(position().server - 1));
    }
    // The relay's record answers those of ours that it had to wait for.
    const size_t cause = visitor_->player().visit().steps.server[position().server - 1].after_peer;
    if (proved_ && cause > answered_steps_) {
      answered_steps_ = cause;
      lane_.delivered(sent_ - unanswered(), now);
    }
  }
  if (visitor_ && !proved_ && received_ > 2 * card_.timeline.wire_bytes() + kGrowth) {
    visitor_->leave(now);
  }
  play(now);
}

void Flow::leave(Instant now) {
  if (visitor_) {
    visitor_->leave(now);
    play(now);
  } else {
    set_back_ = true;
    end(false, now);
  }
}

uint64_t Flow::unspent() const {
  const auto whole = static_cast<uint64_t>(card_.timeline.wire_bytes());
  return whole - std::min(whole, sent_ + received_);
}

uint64_t Flow::unanswered() const {
  if (!visitor_) {
    return sent_;
  }
  const cover::Visit& visit = visitor_->player().visit();
  size_t answered = 0;
  for (const cover::Step& step : std::span(visit.steps.server).first(position().server)) {
    answered = std::max<size_t>(answered, step.after_peer);
  }
  return visit.offset(Side::kClient, position().client) -
         visit.offset(Side::kClient, std::min(answered, position().client));
}

// A server may ask for a second hello, and a greeting may span records. So the wait lasts while the
// flow gets on, up to a bound for one that trickles.
bool Flow::expects_greeting(Instant now) const {
  const Duration round_trip = decoy_->round_trip();
  return !session_ && connected_ && !set_back_ && now - awaiting_since_ < 3 * round_trip &&
         now - started_ < 8 * round_trip;
}

void Flow::handle_drained(Instant now) {
  blocked_ = false;
  awaiting_since_ = last_progress_ = now;
  play(now);
}

void Flow::report_break(Instant now) {
  const size_t next = position().server;
  if (!spent_ && !orphaned_ &&
      card_.timeline.time_of(Side::kServer, next + kClosingSteps) != Duration::max() && visitor_ &&
      !std::exchange(break_reported_, true)) {
    decoy_->broke(card_.timeline.end_of(next), started_, now);
  }
}

void Flow::race(Duration patience, Instant now) {
  if (!connected_) {
    decoy_->addresses().kept_waiting(try_, now - started_);
  }
  if (is_raced() && decoy_->addresses().current_works()) {
    set_back_ = true;
    end(false, now);
  }
  // Where a decoy has worked, it may be a dead relay's watch that holds its handshake up.
  const bool awaited = in_handshake() && undecided() && (!connected_ || !decoy_->has_worked());
  if (awaited && now - last_progress_ > patience && !std::exchange(overdue_, true)) {
    context_.listener.handle_setback(*this, progress(), now);
  }
}

void Flow::handle_closed(Instant now) {
  report_break(now);
  if (!visitor_ || blocked_) {
    end(false, now);
    return;
  }
  spent_ = closed_ = true;
  visitor_->handle_close(now);
  play(now);
}

void Flow::handle_timer(Instant now) {
  if (visitor_ && !blocked_ && visitor_->patience_ends() <= now) {
    visitor_->handle_timer(now);
  } else if (held_until_ == kNever &&
             (!visitor_ || blocked_ || visitor_->next_timer() > now + step_lead())) {
    end(false, now);
    return;
  }
  play(now);
}

Instant Flow::next_timer() const {
  if (held_until_ != kNever) {
    return held_until_ - head_start_;
  }
  if (!visitor_) {
    return last_progress_ + kHandshakeTimeout;
  }
  if (!blocked_ && visitor_->next_timer() != kNever) {
    return visitor_->next_timer() - step_lead();
  }
  return std::min(blocked_ ? kNever : visitor_->patience_ends(),
                  std::max(last_progress_, origin_ + next_arrival()) + kPatience);
}

Duration Flow::step_lead() const {
  const bool is_offer = !proved_ && position().client == visitor_->player().visit().first_request();
  return head_start_ + (is_offer ? offer_lead_ : 0ns);
}

void Flow::handle_record(ByteView record, Instant now) {
  if (visitor_ && !visitor_->fell_back()) {
    if (const auto opened = lane_.open(received_, record, now)) {
      handle_own_record(*opened, record.size(), now);
      return;
    }
  }
  if (proved_) {
    const bool too_long = record.size() == tls::kHeaderSize;
    fail({too_long ? tls::Alert::kRecordOverflow : tls::Alert::kBadRecordMac}, now);
  } else {
    handle_tls_record(record, now);
  }
}

void Flow::handle_tls_record(ByteView record, Instant now) {
  const ByteView data = tls_->handle_record(record, now);
  collect_tls_output();
  while (auto ticket = tls_->poll_ticket()) {
    decoy_->keep(std::move(*ticket));
  }
  if (tls_->state() == tls::Client::State::kFailed) {
    fail(tls_->failure(), now);
  } else if (tls_->state() == tls::Client::State::kClosed) {
    handle_closed(now);
  } else if (visitor_) {
    visitor_->handle_decoy_record(data, now);
    if (visitor_->fell_back()) {
      lane_.detach_unread();
      set_back(progress(), now);
    }
  } else if (tls_->state() == tls::Client::State::kEstablished && !is_misprofiled_) {
    begin_visit(now);
  } else if (!output_.empty() && held_until_ == kNever) {
    hold(cover::Flight::kSecondHello, now);
  }
}

void Flow::hold(cover::Flight flight, Instant cause) {
  const uint16_t rank =
      decoy_->own_times.rank_of(flight, context_.host.time_since(cause), context_.random);
  held_until_ =
      cause + pace_.of(gap_before(*card_.profile, flight, rank)) + pace_.draw_wait(context_.random);
}

Flow::Prepared Flow::prepare_visit(bool resumed) const {
  const cover::Seed seed = card_.seed.with_resumed(resumed).with_round_trip(decoy_->round_trip());
  cover::Visit visit = draw(*card_.profile, seed);
  pace_.apply(visit, context_.random);
  return {seed,
          {*card_.profile, std::move(visit), context_.random, started_, context_.host.system()}};
}

void Flow::begin_visit(Instant now) {
  decoy_->answered_within(handshake_time_ - connect_time_);
  const auto flight =
      tls_->session().resumed ? cover::Flight::kResumedFinished : cover::Flight::kFinished;
  hold(flight, now);
  const auto protocol = card_.profile->protocol_of(opens_socket(*card_.profile, card_.seed));
  is_misprofiled_ = (tls_->session().protocol == "h2") != (protocol == cover::Protocol::kHttp2);
  if (is_misprofiled_) {
    return;
  }
  // The server may have declined the ticket, or the SYN's round trip may have misled.
  if (!prepared_ || prepared_->seed.resumed() != tls_->session().resumed ||
      prepared_->seed.round_trip() > 2 * decoy_->round_trip()) {
    prepared_ = prepare_visit(tls_->session().resumed);
  }
  card_.seed = prepared_->seed;
  origin_ = first_origin_ = now - 2 * decoy_->round_trip();
  visitor_ = std::move(prepared_->visitor);
  prepared_.reset();
  card_.timeline = Timeline(visitor_->player().visit(), decoy_->round_trip(), decoy_->horizon());
}

void Flow::handle_own_record(const tunnel::Lane::Opened& opened, size_t size, Instant now) {
  using Kind = tunnel::Lane::Opened::Kind;
  if (!proved_) {
    proved_ = true;
    context_.listener.handle_proof(*this,
                                   {lane_.id(), decoy_, tls_->reader().keys(),
                                    tls_->reader().sequence(), tls_->session().resumption},
                                   now);
    tls_.reset();
  }
  if (opened.kind == Kind::kGreeting) {
    accept_greeting(now);
  } else if (opened.kind == Kind::kDetached) {
    spent_ = true;
  } else if (opened.kind == Kind::kFiller && !std::exchange(orphaned_, true) && session_) {
    context_.listener.handle_filler(*this, now);
  }
  if (!opened.alert) {
    visitor_->handle_relay_record(size, now);
  } else if (opened.alert == tls::Alert::kCloseNotify) {
    handle_closed(now);
  } else {
    end(false, now);
  }
}

void Flow::accept_greeting(Instant now) {
  // A token has no private key, so any tap could finish this exchange. No relay greets one.
  if (used_token()) {
    return;
  }
  const tunnel::Greeting& greeting = *lane_.greeting();
  const auto secret = accept_welcome(greeting, tag_.secret, tag_.ephemeral, station_->relay_public);
  if (secret) {
    auto session = std::make_shared<Session>(greeting, *secret, now);
    if (lane_.greets_small_seat()) {
      session->seat.hear({tunnel::Seat::Size::kSmall}, now);
    }
    lane_.attach(session->tunnel);
    context_.listener.handle_greeting(*this, session, now);
    session_ = std::move(session);
  }
}

void Flow::fail(tls::Failure failure, Instant now) {
  if (proved_) {
    write_own(cover::kAlertSize, failure.alert, now);
  } else if (!visitor_) {
    set_back(progress_of(failure), now);
  }
  flush();
  end(false, now);
}

void Flow::play(Instant now) {
  if (ended_ || (held_until_ != kNever && now + head_start_ < held_until_)) {
    return;
  }
  if (const Instant due = std::exchange(held_until_, kNever); due != kNever && visitor_) {
    visitor_->postpone(std::max(due, now));
  }
  flush();
  // The server's answer is a round trip away, and nothing must delay the Finished after it.
  if (connected_ && !visitor_ && !prepared_) {
    prepared_ = prepare_visit(expects_resumption_);
  }
  if (is_misprofiled_) {
    // As a browser does with a connection that it turns out not to need.
    tls_->close();
    collect_tls_output();
    flush();
    end(false, now);
  }
  while (visitor_ && !blocked_ && !ended_) {
    const bool awaited = server_waits();
    const size_t done = position().client;
    const auto write = visitor_->poll(now + step_lead());
    if (!write) {
      return;
    }
    // A program that has had to wait is no quicker afterwards.
    if (position().client > done) {
      visitor_->postpone(now);
    }
    last_progress_ = now;
    awaiting_since_ = awaited ? now : awaiting_since_;
    for (const cover::Step& step : write->steps) {
      full_records_ = step.size == cover::kMaxRecordSize ? full_records_ + 1 : 0;
      if (step.action == Action::kClose || step.action == Action::kReset) {
        // Against the real decoy, the kernel resets where a real client's would: at unread bytes.
        end(step.action == Action::kReset && proved_, now);
      } else if (proved_) {
        write_own(
            step.size,
            step.action == Action::kRecord ? std::nullopt : std::optional(tls::Alert::kCloseNotify),
            now);
      } else {
        write_http(step, now);
      }
    }
    flush();
    pause_upload();
  }
  // No room will come.
  if (blocked_ && closed_) {
    end(false, now);
  }
}

// libcurl refills its buffer only when the socket is writable, which ends before the socket is
// full. So it stalls between records, and its kernel may send the last one's end by itself.
void Flow::pause_upload() {
  const size_t records = station_->persona_at(*decoy_).upload_records;
  if (records > 0 && full_records_ > 0 && full_records_ % records == 0 && !blocked_ && !ended_) {
    blocked_ = !context_.host.is_writable(socket_);
  }
}

void Flow::write_http(const cover::Step& step, Instant now) {
  if (step.action == Action::kCloseNotify) {
    tls_->close();
    collect_tls_output();
    return;
  }
  const Duration began = context_.host.time_since(now);
  cover::Visitor::Content content = visitor_->content(step);
  const bool fits = content.bytes.size() + cover::kRecordFrame == step.size;
  if (content.offer_at) {
    const auto cookie = MutableBytes(content.bytes).subspan(*content.offer_at, content.cookie_size);
    crypto::Offer offer = make_offer();
    if (fits && session_) {
      offer.frame_groups = tunnel::frame_groups(cookie.size() - offer.characters());
      seal_cookie(lane_, sent_ + step.size,
                  cookie.subspan(offer.characters(), offer.frame_groups * tunnel::kGroupChars),
                  now);
    }
    Bytes keystream(*content.offer_at + offer.characters());
    tls_->writer().keystream(tls_->writer().sequence(), keystream);
    spell_offer(offer, offer_key(tag_.secret, tls_->session().server_random, transcript_),
                ByteView(keystream).last(offer.characters()), cookie, context_.random);
  }
  // What a trial loses must be sent again, and the decoys that work may lack room for a whole body.
  if (fits && decoy_->has_worked()) {
    lane_.seal_early(sent_ + step.size, MutableBytes(content.bytes).last(content.noise), now);
  }
  tls_->write(content.bytes);
  collect_tls_output();
  if (content.offer_at) {
    decoy_->own_times.add_offer(context_.host.time_since(now) - began);
  }
}

crypto::Offer Flow::make_offer() {
  const tls::TrafficKeys& keys = tls_->writer().keys();
  crypto::Offer offer{.suite = static_cast<uint16_t>(keys.suite),
                      .key = keys.key,
                      .iv = keys.iv,
                      .handshake_records = static_cast<uint8_t>(tls_->handshake_records()),
                      .station_key = station_->key_id,
                      .profile = card_.profile->id,
                      .seed = card_.seed.bits,
                      .tunnel = tunnel_id_};
  for (size_t record = 0; record < offer.peepholes.size(); ++record) {
    tls_->reader().keystream(record, MutableBytes(offer.peepholes).subspan(record, 1));
  }
  return offer;
}

void Flow::write_own(size_t size, std::optional<tls::Alert> alert, Instant now) {
  output_.resize(output_.size() + size);
  const MutableBytes record = MutableBytes(output_).last(size);
  if (alert) {
    lane_.seal_alert(sent_, record, *alert);
  } else {
    lane_.seal(sent_, record, now);
  }
  sent_ += size;
}

void Flow::collect_tls_output() {
  const Bytes bytes = tls_->poll_output();
  if (!set_back_) {
    transcript_.add(bytes);
  }
  append(output_, bytes);
  sent_ += bytes.size();
}

void Flow::flush() {
  if (!output_.empty() && !ended_) {
    blocked_ = !context_.host.send(socket_, output_);
  }
  output_.clear();
}

// Of one that has not been taken over, and whose TLS has not failed.
Progress Flow::progress() const {
  using enum Progress;
  if (visitor_) {
    // The offer follows the handshake's end by half a round trip.
    const bool is_late = longest_wait_ > backplane::kOldestSyn ||
                         handshake_time_ + longest_wait_ / 2 > backplane::kLongestHandshake;
    return is_late ? kTooSlow : kNotTakenOver;
  }
  return is_misprofiled_ ? kOtherProtocol : connected_ ? kBadHandshake : kUnreachable;
}

void Flow::set_back(Progress progress, Instant now) {
  if (undecided()) {
    set_back_ = spent_ = true;
    lane_.detach();
    if (!overdue_ || progress != Progress::kUnreachable) {
      context_.listener.handle_setback(*this, progress, now);
    }
  }
}

void Flow::end(bool reset, Instant now) {
  if (std::exchange(ended_, true)) {
    return;
  }
  set_back(progress(), now);
  // The kernel goes on delivering what a visit that ran to its end has written.
  if (visitor_ && visitor_->player().done() && !reset &&
      position().server + kClosingSteps >= visitor_->player().visit().steps.server.size()) {
    lane_.delivered(sent_, now);
  }
  lane_.detach();
  const bool fell_back = visitor_ && visitor_->fell_back();
  const Outcome unproved = fell_back ? Outcome::kFallback : Outcome::kFailed;
  context_.host.close(socket_, reset,
                      {decoy_->name(), proved_ ? Outcome::kRefracted : unproved, orphaned_,
                       card_.seed.bits, card_.profile->id, closed_});
}

cover::PerSide<size_t> Flow::position() const {
  if (!visitor_) {
    return {};
  }
  const cover::Player& player = visitor_->player();
  return {player.position(Side::kClient), player.position(Side::kServer)};
}

Duration Flow::next_arrival() const {
  const Duration next = card_.timeline.time_of(Side::kServer, position().server);
  return next == Duration::max() ? 0ms : next;
}

bool Flow::server_waits() const {
  const std::vector<cover::Step>& steps = visitor_->player().visit().steps.server;
  const auto [written, read] = position();
  return read == steps.size() || steps[read].after_peer > written;
}

// A flow whose next record is overdue stands still on its timeline.
Duration Flow::elapsed(Instant now) const {
  return std::min(now - origin_, card_.timeline.time_of(Side::kServer, position().server));
}

Instant Flow::answer_due() const { return std::max(awaiting_since_, origin_ + next_arrival()); }

bool Flow::useful(Instant now) const {
  return !spent_ && !orphaned_ && !ended_ && now - answer_due() < kLate + 2 * decoy_->round_trip();
}

bool Flow::is_crowded_out(Instant now) const {
  constexpr Duration kQueue = 30ms;
  constexpr Duration kFarBehind = 1s;
  constexpr Duration kDue = 200ms;
  constexpr Duration kFrozen = 4s;
  return visitor_ && decoy_->horizon() == UINT64_MAX &&
         connect_time_ > decoy_->round_trip() + kQueue && !spent_ && !ended_ && !server_waits() &&
         now - last_progress_ < kFrozen && origin_ + next_arrival() < now + kDue &&
         std::max(origin_, now - next_arrival()) - first_origin_ > kFarBehind;
}

void Flow::project(Instant now, Forecast& into) const {
  card_.timeline.project(position(), elapsed(now), into);
}

Duration Flow::steady_for(Duration gap, Instant now) const {
  return card_.timeline.steady_until(position().server, gap) - elapsed(now);
}

}  // namespace refract::client
