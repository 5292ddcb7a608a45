#include "relay/speaking/voice.hpp"

#include "tunnel/filler.hpp"

namespace refract::relay {
namespace {

constexpr unsigned kTimeoutsOfAStall = 2;
constexpr uint64_t kDeliveryStep = 8 << 10;
// A script may be silent for longer than the decoy's timer, and its client may be this late.
constexpr Duration kLateness = 2s;
// nginx's patience with a client that does not read.
constexpr Duration kLongestBlockedWrite = 60s;
// Linux gives a closed socket up by itself at its first timeout after 102 s, which may take 120 s.
constexpr Duration kLongestClose = 240s;
constexpr Duration kWaitForFin = 60s;
constexpr Duration kBetweenCalls = 40us;
// Between a server's read and its write, unless it loses its core.
constexpr Duration kLeastWork = 200us;
constexpr Duration kLongestWork = 600us;
// An answer that took longer than this has lost it, and so many of those did before the read.
constexpr Duration kSlowAnswer = 900us;
constexpr double kShareOfWaits = 0.6;

Duration least_patience(const cover::Limits& limits) {
  return 1ms * std::min(limits.idle.ms, limits.unfinished.ms);
}

void close_after(uint16_t reads_on_ms, tcp::Connection& connection, Instant at) {
  if (reads_on_ms != 0) {
    connection.shutdown(at);
  }
  connection.close(at + 1ms * reads_on_ms);
}

PlayedPath path_of(Context& context, const Notices& notices) {
  return {context.paths[{notices.flow().key.decoy.address, notices.gate()}], context.random};
}

}  // namespace

template <typename... Origin>
Voice::Voice(Context& context, Cold cold, Part& part, const tcp::Distance& distance,
             Origin&&... origin)
    : cold_(std::move(cold)),
      context_(context),
      player_(std::make_unique<cover::Player>(std::move(part.player))),
      records_(std::move(part.records)),
      own_timer_(std::move(part.timer)),
      emit_number_(cold_.notices.emit_number()),
      gate_id_(cold_.notices.gate()),
      least_patience_(least_patience(cold_.profile->limits)),
      written_(part.offset),
      path_(path_of(context, cold_.notices)),
      connection_(std::forward<Origin>(origin)..., part.habits, distance, *this, context.random) {}

Voice::Voice(Context& context, const Notices& notices, Part part, tcp::Follower&& follower,
             const tcp::Distance& distance)
    : Voice(context,
            Cold{notices, part.profile, follower.trace().from_decoy.front().end(), part.offset,
                 SegmentSizes::offer_of(follower.trace()), std::move(part.shortest_trip)},
            part, distance, std::move(follower)) {}

Voice::Voice(Context& context, const Notices& notices, Part part, const tcp::Legacy& legacy,
             const tcp::LastHeaders& last, const tcp::Distance& distance, Instant now)
    : Voice(context, Cold{notices, part.profile, legacy.first_byte, part.handoff_at}, part,
            distance, notices.flow().key.client, notices.flow().key.decoy, legacy, last) {
  timers_[kInquiry] =
      trouble().inheritance.emplace(connection_, notices.flow().key, last, now).next_timer();
  count(0, part.silent_since);
  reach(last.fin_sent ? Stage::kClosing : Stage::kPlaying);
  const auto [size, sent] = player_->unfinished();
  const size_t rest = size - sent;
  if (rest >= tunnel::kFillerMarkSize) {
    slots_.push_back({.size = size, .sent = sent});
    written_ += rest;
    connection_.write(rest, last.at);
  } else if (rest > 0) {
    reach(Stage::kClosing);
    connection_.abort(last.at);
  }
}

void Voice::handle_packet(ByteView packet, Instant at, Instant now) {
  connection_.note_time(now);
  if (own_timer_) {
    own_timer_->handle_client(packet, at);
  }
  release_held(at);
  if (path_.passes(packet, at)) {
    take_packet(packet, at);
  } else {
    timers_[kHeldPacket] = path_.held_until();
  }
}

void Voice::release_held(Instant until) {
  if (timers_[kHeldPacket] <= until) {
    timers_[kHeldPacket] = kNever;
    const PlayedPath::Held held = path_.take_held();
    take_packet(held.packet, held.until);
  }
}

void Voice::take_packet(ByteView packet, Instant at) {
  now_ = at;
  // The packet has yet to reach the server, and a write that falls due meanwhile must not see it.
  play(connection_.latest_arrival(at));
  connection_.handle_packet(packet, at);
  if (trouble_ && trouble_->may_hurry_start && is_waiting_for_start(packet)) {
    trouble_->may_hurry_start = false;
    connection_.resend_by(at);
  }
  // The tunnel counts whole records, so it need not hear of every segment.
  const size_t waiting = connection_.unacknowledged();
  count_in_flight();
  if (records_ && written_ - waiting >= reported_ + (waiting == 0 ? 1 : kDeliveryStep)) {
    records_->handle_delivered(reported_ = written_ - waiting, at);
  }
}

void Voice::handle_progress(const backplane::OwnReply& reply, const Tap& tap, Instant now) {
  const backplane::ClientProgress& client = reply.client;
  const Instant at = std::min(tap.to_local(client.advanced), now);
  if (client.known == 0 || has_ended()) {
    return;
  }
  now_ = now;
  connection_.note_time(now);
  if (inheritance()) {
    const Instant heard_at = reply.heard.is_known()
                                 ? std::min(tap.to_local(reply.heard.near(client.advanced)), now)
                                 : at;
    if (inheritance()->is_outdated(client, heard_at)) {
      return;
    }
    // Bytes would draw a reset from a closed socket, and a kernel sends that at once or never.
    const bool takes_bytes = is_playing() || at >= now - backplane::kLongestQueue;
    inheritance()->handle_report(client, at, takes_bytes, [&] { play(at); });
    if (reply.heard.is_known() && !path_.has_heard_since(Instant::min())) {
      inheritance()->handle_silence(heard_at, now);
    }
    timers_[kInquiry] = inheritance()->next_timer();
  } else if (is_stalled() && client.known == 1 && !path_.has_heard_since(at)) {
    // A tap that was cut off has kept the acknowledgement, and our next try may be too late.
    const FlowKey& key = cold_.notices.flow().key;
    const tcp::Header ack{
        .seq = {client.seq_end}, .ack = {client.ack}, .flags = tcp::kAck, .window = client.window};
    path_.note_heard(now);
    connection_.handle_segment({ack, key.client, key.decoy}, now);
  }
}

void Voice::fetch_missed(const backplane::ClientProgress& client, Tap& tap, Instant now) {
  const tcp::Seq next = connection_.next_from_client();
  if (client.kept != 0 && is_playing() && next < tcp::Seq{client.seq_end}) {
    send_recall(context_.port, tap, cold_.notices.flow().key, next, client.kept, now);
  }
}

void Voice::handle_silenced(ByteView packet, Instant at) {
  if (const auto segment = tcp::parse_segment(packet); segment && records_) {
    records_->handle_silenced(*segment);
    if (cold_.shortest_trip) {
      cold_.shortest_trip->add(*segment, at);
      connection_.allow_round_trip(cold_.shortest_trip->value());
    }
    // Some decoys' handshakes have no full segment.
    if (cold_.offer && !segment->payload.empty() && !segment->has(tcp::kPsh | tcp::kFin)) {
      context_.segment_sizes.add(
          *cold_.offer, tcp::mss_filled_by(*segment, segment->payload.size()), connection_.time());
    }
  }
}

void Voice::handle_recalled(const backplane::Message& reply, Instant now) {
  if (trouble_ && trouble_->recall) {
    trouble_->recall->handle_reply(reply, now);
  }
}

void Voice::handle_lost_link() { trouble().start_is_in_doubt = trouble().may_hurry_start = true; }

Voice::Trouble& Voice::trouble() {
  if (!trouble_) {
    trouble_ = std::make_unique<Trouble>();
  }
  return *trouble_;
}

Inheritance* Voice::inheritance() const {
  return trouble_ && trouble_->inheritance ? &*trouble_->inheritance : nullptr;
}

// At a drawn time, since real sockets do not learn of a route's return together.
void Voice::try_again_soon(Instant now) {
  constexpr Duration kSpread = 2s;
  if (!has_ended()) {
    connection_.resend_by(now + Duration(context_.random.below(kSpread.count())));
  }
}

Instant Voice::handle_timer(Instant now) {
  connection_.note_time(now);
  release_held(now);
  now_ = now;
  gate_ = context_.port.find(gate_id_);
  if (timers_[kIdle] <= now) {
    time_out(now);
  }
  if (timers_[kInquiry] <= now) {
    inquire(now);
  }
  // Packets are built ahead of their time, and wait in the sink.
  const Instant horizon = now + Departures::kLongestLead;
  due_ = next_departure();
  do {
    const Instant until = std::clamp(due_, now, horizon);
    play(until);
    connection_.handle_timer(until);
    seal_packet();
  } while ((due_ = next_departure()) <= horizon);
  if (is_stalled()) {
    records_->handle_stall();
  }
  settle();
  return wake_for(due_);
}

// A client that may lack the first bytes can be sent only those. If the gate no longer has them, it
// must speak first: to resend them would abort the flow on a guess.
void Voice::inquire(Instant now) {
  const int64_t lost_from = may_lack_start() ? static_cast<int64_t>(cold_.handoff_at) : INT64_MAX;
  if (std::cmp_less(lost_from, first_offset_) && !connection_.knows_client() && !has_ended()) {
    ByteArray<1> first;
    // There is one search at a time, and a waiting packet may need it.
    const tcp::Recalled found =
        connection_.has_waiting_packets() ? tcp::Recalled::kAwaited : recall(lost_from, first);
    if (found != tcp::Recalled::kHeld) {
      timers_[kInquiry] = found == tcp::Recalled::kAwaited ? now + 1ms : kNever;
      return;
    }
  }
  inheritance()->handle_timer(now, lost_from);
  timers_[kInquiry] = inheritance()->next_timer();
}

// The connection works in the decoy's time and takes calls from the past, so a write needs no
// wake-up of its own before its first packet can be due.
Instant Voice::next_departure() const {
  const Instant write = is_playing() ? write_at_ : kNever;
  return std::min(connection_.next_timer(),
                  write == kNever ? kNever : write + connection_.distance().delay);
}

Instant Voice::next_timer() { return wake_for(next_departure()); }

Instant Voice::wake_for(Instant departure) {
  timers_[kBuild] = departure == kNever ? kNever : departure - Departures::kLongestLead;
  return std::ranges::min(timers_);
}

bool Voice::prefetch(unsigned part, Expected expected, Instant at) const {
  constexpr size_t kSizeOfRecords = 6 * kCacheLine;
  if (part == 0) {
    refract::prefetch<sizeof *this - sizeof cold_ - tcp::Connection::kColdTail>(&cold_ + 1);
    return true;
  }
  if (stage_ == Stage::kBare) {
    return false;
  }
  expected.step |= write_at_ <= at + Departures::kLongestLead;
  expected.record |= expected.step || connection_.fills_soon();
  if (part == 1) {
    if (expected.acks || expected.record) {
      refract::prefetch<kSizeOfRecords>(records_.get());
      refract::prefetch(slots_.data() + next_slot_);
    }
    if (expected.step) {
      prefetch_object(player_.get());
    }
    connection_.prefetch();
    return true;
  }
  if (part == 2) {
    connection_.prefetch_bytes();
    if (expected.step) {
      player_->prefetch();
    }
  }
  return (expected.acks || expected.record) && records_->prefetch(part - 2, expected);
}

const cover::Timeout& Voice::timeout() const {
  return player_->awaits_body() ? cold_.profile->limits.unfinished : cold_.profile->limits.idle;
}

// How long after its last bytes, or its close, the voice acts.
Duration Voice::patience() const {
  if (!has_closed()) {
    return std::max<Duration>({1ms * timeout().ms, player_->visit().longest_gap() + kLateness,
                               connection_.unfilled() > 0 ? kLongestBlockedWrite : 0s});
  }
  // A successor's socket would count its wait for the client's FIN from the succession.
  const bool only_waits = connection_.unacknowledged() == 0 && connection_.timeouts() == 0;
  return inheritance() && only_waits ? kWaitForFin + 1ms * cold_.profile->limits.reads_on_ms
                                     : kLongestClose;
}

// First it closes. If that does not end the connection either, it resets.
void Voice::time_out(Instant now) {
  if (const Instant due = active_at_ + patience(); due > now) {
    timers_[kIdle] = due;
  } else if (has_closed()) {
    reach(Stage::kClosing);
    count(0, now);
    connection_.cancel_calls();
    connection_.abort(now);
  } else {
    leave(now);
  }
}

void Voice::leave(Instant now) {
  if (!has_closed()) {
    now_ = now;
    connection_.note_time(now);
    hang_up(timeout().parting, tls::Alert::kCloseNotify, now);
  }
}

bool Voice::is_stalled() const { return records_ && connection_.timeouts() >= kTimeoutsOfAStall; }

backplane::Release::Remains Voice::remains_of_client() const {
  using enum backplane::Release::Remains;
  return ending_ == tcp::Ending::kClosed && connection_.is_gone()            ? kNothing
         : ending_ == tcp::Ending::kClosed || ending_ == tcp::Ending::kReset ? kLastAck
                                                                             : kSocket;
}

void Voice::count(size_t bytes, Instant at) {
  context_.stats.cover_bytes += bytes;
  active_at_ = at;
  timers_[kIdle] = has_ended() ? kNever : at + (is_playing() ? least_patience_ : kLongestClose);
}

void Voice::count_in_flight() {
  const size_t waiting = has_ended() ? 0 : connection_.unacknowledged();
  in_flight_.set(waiting - std::min(waiting, connection_.unfilled()));
}

void Voice::play(Instant until) {
  for (; is_playing() && write_at_ <= until; ask_player()) {
    const cover::Write write = *player_->poll(until);
    if (write.action() == cover::Action::kClose) {
      count(0, write.at);
      close_after(cold_.profile->limits.reads_on_ms, connection_, write.at);
    } else if (write.action() == cover::Action::kReset) {
      connection_.abort(write.at);
    } else {
      for (const cover::Step& step : write.steps) {
        const bool closes = step.action == cover::Action::kCloseNotify;
        slots_.push_back(
            {.size = step.size,
             .alert = closes ? std::optional(tls::Alert::kCloseNotify) : std::nullopt});
      }
      written_ += write.size();
      connection_.write(write.size(), write.at, write.cause);
    }
  }
}

void Voice::receive(ByteView bytes, Instant at) {
  const bool are_true = !inheritance() || !inheritance()->may_stand_in();
  if (inheritance()) {
    inheritance()->note_received(std::ssize(bytes));
  }
  if (!is_playing()) {
    return;
  }
  count(bytes.size(), at);
  Records::Heard heard;
  if (are_true) {
    heard = records_->read(bytes, *player_, at);
  } else {
    records_->skip(bytes.size(), *player_, at);
  }
  switch (heard.kind) {
    using enum Records::Heard::Kind;
    case kNothing:
      break;
    case kClose:
      player_->handle_close(at);
      break;
    case kFatalAlert:
      hang_up({.records = {}}, {}, at);
      break;
    case kOddity:
      hang_up(cold_.profile->limits.of(heard.oddity).parting, tls::Alert::kBadRecordMac, at);
      break;
  }
  const bool was_idle = write_at_ == kNever;
  ask_player();
  if (was_idle && write_at_ != kNever) {
    explain_slow_answer(at);
  }
}

// An answer that takes milliseconds has mostly waited for a core, and then so has the read.
void Voice::explain_slow_answer(Instant cause) {
  const Duration gap = write_at_ - cause;
  if (gap > kSlowAnswer && gap < cover::kLongGap && context_.random.unit() < kShareOfWaits) {
    const Duration spread(context_.random.below((kLongestWork - kLeastWork).count()));
    connection_.hold_reads(write_at_ - kLeastWork - spread);
  }
}

void Voice::receive_end(Instant at) {
  if (inheritance()) {
    inheritance()->note_received(1);
  }
  if (!is_playing()) {
    return;
  }
  // A recorded client that reset its connection has not shown what the server answers to a FIN.
  if (player_->visit().ends_in_bare_reset() && parts_with_alert(*cold_.profile)) {
    hang_up({}, tls::Alert::kCloseNotify, at);
  } else {
    player_->handle_close(at);
    ask_player();
  }
}

void Voice::hang_up(const cover::Parting& parting, tls::Alert alert, Instant at) {
  ask_player();
  play(at);
  const bool has_more_to_say = is_playing() && !player_->done();
  reach(Stage::kClosing);
  count(0, at);
  if (has_more_to_say) {
    at += cold_.profile->habits.read_delay(context_.random.unit());
    for (auto pause = parting.pauses_ms.begin(); const uint16_t size : parting.records) {
      slots_.push_back(
          {.size = size, .alert = size == cover::kAlertSize ? std::optional(alert) : std::nullopt});
      written_ += size;
      connection_.write(size, at);
      at += kBetweenCalls + 1ms * (pause == parting.pauses_ms.end() ? 0 : *pause++);
    }
    at += 1ms * parting.linger_ms;
    parting.resets ? connection_.abort(at) : close_after(parting.reads_on_ms, connection_, at);
  }
}

void Voice::fill(MutableBytes write) {
  count(write.size(), now_);
  while (!write.empty()) {
    const Slot slot = slots_[next_slot_++];
    const MutableBytes room = write.first(slot.size - slot.sent);
    if (slot.sent == 0) {
      records_->seal(filled_, room, slot.alert, now_);
    } else {
      Bytes whole(slot.size);
      records_->seal(filled_ - slot.sent, whole, slot.alert, now_);
      std::ranges::copy(ByteView(whole).last(room.size()), room.begin());
    }
    filled_ += room.size();
    write = write.subspan(room.size());
  }
  if (next_slot_ == slots_.size()) {
    slots_.clear();
    next_slot_ = 0;
  }
}

tcp::Recalled Voice::recall(int64_t offset, MutableBytes bytes) {
  if (!trouble().recall) {
    trouble_->recall.emplace(context_, cold_.notices, cold_.first_byte);
  }
  seal_packet();
  return trouble_->recall->fetch(offset, bytes, now_);
}

MutableBytes Voice::reserve_packet(size_t size) {
  // A gate passes nothing until our first bytes have followed the decoy's, so those are spared.
  const bool spared = !std::exchange(continued_, filled_ > first_offset_);
  const std::optional<Duration> late = spared ? 0ns : path_.draw_own(now_);
  // Without a gate, which has left the fleet, the connection will time out. Once it has ended, no
  // successor needs a lost packet.
  if (gate_ == nullptr || (!late && has_ended())) {
    return context_.sessions.scratch().first(size);
  }
  if (packet_.empty()) {
    context_.departures.sample(*gate_, due_, now_);
    context_.stats.lateness.add(std::max(now_ - due_, 0ns));
  }
  seal_packet();
  // A shard that is late sends all that is due at once, and a held packet must still be overtaken.
  packet_is_lost_ = !late;
  packet_due_ = late > 0ns ? std::max(due_, now_) + *late : due_;
  return packet_ = context_.port.prepare(*gate_, size, packet_due_);
}

// A successor that has heard no ACK knows only that no owner sends much without one.
bool Voice::may_lack_start() const {
  constexpr uint64_t kLongestFirstFlight = 64 << 10;
  return trouble_->start_is_in_doubt &&
         written_ - connection_.unacknowledged() <=
             cold_.handoff_at + (connection_.knows_client() ? 0 : kLongestFirstFlight);
}

// Whether the client tries again, and lacks first bytes that were already sent twice. Our
// acknowledgement would lie beyond them, so only they can be its answer.
bool Voice::is_waiting_for_start(ByteView packet) const {
  if (!may_lack_start() || connection_.timeouts() == 0) {
    return false;
  }
  const Tap* gate = context_.port.find(gate_id_);
  const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore);
  return gate != nullptr && gate->has_link() && segment && segment->end() != segment->seq &&
         segment->has(tcp::kAck) && !segment->has(tcp::kSyn) &&
         segment->ack == cold_.first_byte + static_cast<int64_t>(cold_.handoff_at);
}

// The gate's rule for a handoff, where it has taken bytes for sent that were not: nothing passes
// beyond the first owner's first bytes until they are acknowledged, or resent over a sound link.
bool Voice::would_show_gap(ByteView packet) {
  trouble_->start_is_in_doubt = may_lack_start();
  if (!trouble_->start_is_in_doubt) {
    return false;
  }
  const tcp::Segment segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore).value();
  if (segment.flags == tcp::kRst) {
    // It only echoes the number that the client has acknowledged.
    return false;
  }
  const bool is_beyond = segment.seq > cold_.first_byte + static_cast<int64_t>(cold_.handoff_at);
  trouble_->start_is_in_doubt = is_beyond || segment.payload.empty() || packet_is_lost_ ||
                                !gate_->has_link() || gate_->is_away();
  return is_beyond;
}

void Voice::seal_packet() {
  if (!packet_.empty()) {
    packet_is_lost_ |= trouble_ && would_show_gap(packet_);
    if (own_timer_ && !packet_is_lost_) {
      own_timer_->handle_own(packet_, packet_due_ + context_.departures.latest(*gate_));
    }
    const uint32_t number = emit_number_ + (packet_is_lost_ ? backplane::kPlayedLoss : 0);
    context_.port.seal(*gate_, backplane::Kind::kEmit, number, std::exchange(packet_, {}), now_);
  }
}

void Voice::ended(tcp::Ending ending) {
  ++context_.stats.endings[static_cast<size_t>(ending)];
  ending_ = ending;
  if (ending == tcp::Ending::kAborted || ending == tcp::Ending::kHole) {
    path_.note_abort();
  }
  reach(Stage::kEnded);
  timers_[kIdle] = kNever;
  closed_at_ = connection_.all_left_by(std::max(now_, connection_.time())) + 1ms;
}

// Packets that were on their way when the connection ended may still ask for their bytes.
void Voice::settle() {
  count_in_flight();
  if (stage_ == Stage::kEnded && closed_at_ <= now_ && !connection_.has_waiting_packets()) {
    reach(Stage::kBare);
    player_.reset();
    records_.reset();
    if (trouble_) {
      trouble_->recall.reset();
    }
    own_timer_.reset();
    slots_ = {};
  }
}

}  // namespace refract::relay
