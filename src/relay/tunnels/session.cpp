#include "relay/tunnels/session.hpp"

#include "wire/absence.hpp"

namespace refract::relay {
namespace {

// A client takes an idle tunnel for alive for 120 s.
constexpr Duration kIdleLife = 150s;
// Each probe for a dead relay makes a tunnel on another, which its client never uses.
// But a client whose first bytes were lost on the way goes on trying for 45 s.
constexpr Duration kUnusedLife = 50s;
// A client that is out of touch for longer is absent, and keeps only what nobody else needs.
constexpr Duration kLongestPause = 58s;
constexpr Duration kLongestPauseWithStreams = 15s;
// Enough for a client to hear that there is no place for it.
constexpr Duration kSurplusLife = 10s;
constexpr Duration kLookForRoom = 2s;
constexpr Duration kBurst = 100ms;
// What one turn may move, so that no claim or packet waits long behind it.
constexpr size_t kBytesPerTurn = 128 << 10;
constexpr size_t kStreamsPerTurn = 4;
constexpr size_t kDatagramsPerTurn = 32;
// The streams that wait share what the rate limit allows in this time, so none waits much longer.
constexpr Duration kRound = 250ms;
// A datagram is a system call however short it is, so it counts as at least this long.
constexpr size_t kLeastDatagramCharge = 512;
// Pages that wait must leave the memory to those whose turn it is.
constexpr size_t kSmallSeatsBuffer = 64 << 10;
// A request is a few bytes and its answer is dear, so one record of them could stall the shard.
constexpr Duration kRequestGap = 20ms;
constexpr Duration kRequestBurst = 32 * kRequestGap;

tunnel::Limits limits_of(const config::Limits& limits) {
  const size_t bytes = size_t{limits.kilobytes_per_tunnel} << 10;
  // Streams that have ended stay in the tunnel until the client acknowledges that.
  return {.streams = size_t{2} * limits.streams_per_tunnel,
          .send_budget = bytes / 2,
          .receive_budget = bytes / 4,
          .send_ceiling = bytes / 8 * 5};
}

size_t bytes_held(const tunnel::Tunnel& tunnel) {
  // It has no socket and no buffer.
  constexpr size_t kPerEvictedStream = 1 << 10;
  return tunnel.buffered() - tunnel.shared() + tunnel.granted() + tunnel.datagrams_held() +
         tunnel.evicted_count() * kPerEvictedStream;
}

}  // namespace

Session::Session(Context& context, uint64_t id, const tunnel::Secret& secret, Instant now,
                 Place place)
    : Holder(context.seats),
      Timed(context.timers),
      context_(context),
      id_(id),
      started_(now),
      place_(place),
      counted_(context.stats.tunnels),
      surplus_(context.admission.surplus_tunnels(), is_surplus() ? 1 : 0),
      placeless_(context.admission.placeless_tunnels(), place == Place::kHeld ? 0 : 1),
      leaving_(context.admission.leaving_tunnels(), 0),
      user_(context.stats.users, 0),
      buffered_(context.stats.buffered, 0),
      counted_streams_(context.stats.streams, 0),
      firm_streams_(context.admission.firm_streams(), 0),
      deserted_streams_(context.stats.deserted_streams, 0),
      deserted_bytes_(context.stats.deserted_bytes, 0),
      tunnel_(std::make_shared<tunnel::Tunnel>(tunnel::Role::kRelay, secret,
                                               limits_of(context.settings->fleet().limits))),
      messenger_(context, *tunnel_, *this) {
  wake_at(expiry());
  messenger_.tell_seat();
  if (is_surplus() || context.settings->self().draining) {
    send_away();
  }
}

std::optional<Outcome> Session::admit_flow(bool is_spare, Instant now) {
  messenger_.note_flow();
  leave_long_line(now);
  messenger_.tell_seat();
  if (is_surplus()) {
    return context_.admission.check_shortage(*context_.settings);
  }
  if (is_spare && tunnel_->flow_count() > 0) {
    return Outcome::kFlowLimit;
  }
  // It waits for a turn, or cannot use the one that it has.
  if (seat_size() == tunnel::Seat::Size::kInLine ||
      (seat_size() == tunnel::Seat::Size::kTurn &&
       context_.admission.check_large_seat(*context_.settings))) {
    context_.sessions.make_room(
        [this] {
          return context_.admission.check_shortage(*context_.settings) == Outcome::kMemoryLimit;
        },
        now, id_);
  }
  if (fits_small_seat(now)) {
    return std::nullopt;
  }
  return has_small_seat() ? Outcome::kSmallSeat
                          : context_.admission.check_large_seat(*context_.settings);
}

void Session::send_away() {
  messenger_.send_away();
  note_sent_away();
}

// The streams that its client holds back go elsewhere. Those that are open keep their place.
void Session::leave_long_line(Instant now) {
  if (seat_size() == tunnel::Seat::Size::kInLine &&
      context_.seats.is_better_off_elsewhere(*this, now)) {
    send_away();
    context_.stats.sent_away += tunnel_->settled() ? 1 : 0;
    if (streams_.empty()) {
      give_up_seat();
    }
  }
}

Seats::Holder::Use Session::use() const {
  return {tunnel_->counters().sent, tunnel_->counters().received,
          !absence_ && tunnel_->unsent() >= tunnel::Seat::kBulk, !absence_ && !tunnel_->settled(),
          tunnel_->last_contact()};
}

// A client with no flow hears of its seat with its next one.
void Session::handle_seat(Instant now) {
  account();
  if (tunnel_->flow_count() > 0) {
    messenger_.tell_seat();
    poke(now);
  }
}

void Session::poke(Instant now) {
  if (ended() || queued_) {
    return;
  }
  messenger_.tell_seat();
  buffered_.set(bytes_held(*tunnel_));
  update_gauges(now);
  if (tunnel_->has_news() || !ready_.empty() || messenger_.owes_any()) {
    queued_ = true;
    context_.sessions.enqueue(shared_from_this(), now);
  }
}

void Session::poke(Stream& stream, Instant now) {
  if (stream.mark_ready()) {
    ready_.push_back(stream.id());
  }
  poke(now);
}

void Session::serve(Instant now) {
  if (ended() || tunnel_->broken()) {
    end();
    return;
  }
  if (place_ == Place::kAtFirstUse &&
      (tunnel_->counters().received > 0 || tunnel_->stream_count() > 0)) {
    take_place(now);
  }
  handle_messages(now);
  messenger_.send_owed();
  send_datagrams(now);
  while (const auto event = tunnel_->poll_event()) {
    handle_event(*event, now);
  }
  const bool throttled = rate_.paid_until() > now;
  const bool moves = !ready_.empty() && !throttled;
  if (moves) {
    move_streams(now);
  } else if (!ready_.empty()) {
    wake_by(rate_.paid_until());
  }
  if (is_over(now)) {
    end();
    return;
  }
  account();
  update_gauges(now);
  queued_ = false;
  if (moves) {
    // Moving may have raised new events, and may have left streams for the next turn.
    poke(now);
  }
}

void Session::take_place(Instant now) {
  place_ = context_.admission.has_free_place(*context_.settings) ? Place::kHeld : Place::kNone;
  if (is_surplus()) {
    surplus_.set(1);
    send_away();
    wake_by(now + kSurplusLife);
  }
}

// Of a client that has said that it has left, any such time is past.
Instant Session::silent_for(Duration span) const {
  return tunnel_->peer_has_left() ? started_ : std::max(started_, tunnel_->last_contact()) + span;
}

// The client's horizon runs from when it last heard us, whatever it has sent since.
Instant Session::desertion(Instant opened) const {
  return tunnel_->peer_has_left()
             ? started_
             : std::max({started_, opened, tunnel_->last_heard_by_peer()}) + kLongestDesertion;
}

bool Session::is_absent(Instant now) const { return now >= silent_for(kLongestPause); }

void Session::update_gauges(Instant now) {
  // Those that a restart would harm. What a deserted tunnel holds for its client is of no more use.
  const size_t count =
      deserted(now) ? streams_.size() : tunnel_->stream_count() - tunnel_->evicted_count();
  counted_streams_.set(count);
  // A client that is idle or cut off looks as if it had gone. It keeps its tunnel, and nobody out.
  const bool is_placeless = place_ != Place::kHeld || is_absent(now);
  placeless_.set(is_placeless ? 1 : 0);
  leaving_.set(is_sent_away_ && !is_placeless ? 1 : 0);
  user_.set(has_served_ && !is_absent(now) ? 1 : 0);
  if (!is_absent(now)) {
    absence_.reset();
  }
  // Streams that only deliver what is left need no room for more.
  const bool winds_up = absence_ && deserted(now);
  deserted_streams_.set(winds_up ? count : 0);
  deserted_bytes_.set(winds_up ? absence_->undelivered() : 0);
  firm_streams_.set(winds_up || (absence_ && absence_->undelivered() == 0) ? 0 : count);
}

void Session::review_absence(Instant now) {
  if (!absence_) {
    absence_.emplace(context_, id_, now);
  }
  size_t undelivered = 0;
  for (const auto& [id, stream] : streams_) {
    undelivered += stream->undelivered();
  }
  absence_->review(undelivered);
}

void Session::give_way(Instant now) {
  review_absence(now);
  absence_->undelivered() == 0 ? end() : update_gauges(now);
}

Instant Session::expiry() const {
  if (is_surplus()) {
    return started_ + kSurplusLife;
  }
  if (tunnel_->expects_contact()) {
    return desertion();
  }
  const Duration life = tunnel_->counters().received > 0 ? kIdleLife : kUnusedLife;
  return std::max(started_, tunnel_->last_heard()) + life;
}

bool Session::is_over(Instant now) const {
  return streams_.empty() && tunnel_->flow_count() == 0 && expiry() <= now;
}

void Session::handle_timer(Instant now) {
  if (is_over(now)) {
    end();
    return;
  }
  wake_at(is_absent(now) ? now + Absence::kReviewInterval : silent_for(kLongestPause));
  if (is_absent(now) && !(tunnel_->settled() && streams_.empty())) {
    review_absence(now);
  }
  if (expiry() > now) {
    wake_by(expiry());
  } else if (is_surplus()) {
    wake_by(now + kSurplusLife);
  }
  if (deserted(now)) {
    for (const auto& [id, stream] : streams_) {
      poke(*stream, now);
    }
  }
  if (tunnel_->worn()) {
    send_away();
  }
  review_uploads(now);
  messenger_.offer_bundle();
  poke(now);
}

void Session::handle_event(const tunnel::Event& event, Instant now) {
  if (event.kind == tunnel::Event::Kind::kOpened) {
    const bool moves = context_.seats.is_better_off_elsewhere(*this, now);
    context_.stats.sent_away += moves ? 1 : 0;
    // An idle client has not heard that we are draining, and we may have been called idle already.
    if (moves || is_surplus() || context_.settings->self().draining) {
      tunnel_->close(event.stream, tunnel::Ending::kTunnelLost);
      note_sent_away();
      return;
    }
    if (!find_room_for_stream(now)) {
      tunnel_->evict(event.stream);
      return;
    }
    streams_[event.stream] = std::make_unique<Stream>(context_, *this, event.stream, now);
  }
  if (const auto found = streams_.find(event.stream); found != streams_.end()) {
    poke(*found->second, now);
  }
}

bool Session::find_room_for_stream(Instant now) {
  if (streams_.size() >= context_.settings->fleet().limits.streams_per_tunnel ||
      !context_.admission.has_room_for_stream(*context_.settings, streams_.size(),
                                              Admission::Held::kFirmly)) {
    return false;
  }
  const auto lacks_room = [this] {
    return !context_.admission.has_room_for_stream(*context_.settings, streams_.size());
  };
  context_.sessions.make_room(lacks_room, now, id_);
  return !lacks_room();
}

void Session::handle_messages(Instant now) {
  while (requests_.paid_until() <= now) {
    const auto message = tunnel_->poll_message();
    if (!message) {
      return;
    }
    requests_.spend(kRequestGap, kRequestBurst, now);
    messenger_.answer(*message, now);
    if (message->type == tunnel::MessageType::kWantPlaces) {
      review_uploads(now);
    } else if (message->type == tunnel::MessageType::kWantTurn) {
      leave_long_line(now);
    }
  }
  wake_by(requests_.paid_until());
}

void Session::move_streams(Instant now) {
  const int64_t kilobits = context_.settings->fleet().limits.kilobits_per_second_per_tunnel;
  const size_t round = kRound * kilobits / Duration(8ms);
  const size_t share = std::max<size_t>(round / ready_.size(), 1);
  const size_t most = std::min(round, kBytesPerTurn);
  size_t moved = 0;
  size_t turns = 0;
  for (; turns < std::min(ready_.size(), kStreamsPerTurn) && moved < most; ++turns) {
    const auto found = streams_.find(ready_[turns]);
    if (found == streams_.end()) {
      continue;
    }
    moved += found->second->move(share, now);
    if (found->second->closed()) {
      const auto is_it = [&](const auto& each) { return each.first == found->first; };
      std::erase_if(abandoned_, is_it);
      std::erase_if(stalled_, is_it);
      streams_.erase(found);
    } else if (found->second->take_departure()) {
      abandoned_.emplace_back(found->first, now);
      wake_by(now + kLookForRoom);
    }
  }
  ready_.erase(ready_.begin(), ready_.begin() + turns);
  context_.stats.useful_bytes += moved;
  has_served_ |= moved > 0;
  rate_.spend(static_cast<int64_t>(moved) * Duration(8ms) / kilobits, kBurst, now);
}

void Session::send_datagrams(Instant now) {
  for (size_t sent = 0; sent < kDatagramsPerTurn; ++sent) {
    const auto datagram = tunnel_->poll_datagram();
    if (!datagram) {
      return;
    }
    const auto found = streams_.find(datagram->association);
    if (found != streams_.end() && found->second->pump() != nullptr) {
      found->second->pump()->send(*datagram, now);
    }
  }
  wake_by(now + 1us);
}

size_t Session::places() const {
  return std::min<size_t>(context_.settings->fleet().limits.streams_per_tunnel,
                          messenger_.clients_places().value_or(tunnel::Limits().streams));
}

// A client with no place left holds its streams back.
// Its tunnel may be full before ours is, since it also counts streams that we are done with.
bool Session::lacks_places() const {
  return streams_.size() > places() * 3 / 4 && messenger_.wants_place();
}

void Session::review_uploads(Instant now) {
  for (size_t turn = 0; turn < kStreamsPerTurn; ++turn) {
    if (!stalled_.empty() && lacks_places() && now < silent_for(kLongestPauseWithStreams)) {
      drop_stalled_upload(now);
    } else if (!abandoned_.empty() &&
               now - abandoned_.front().second >= tunnel::StreamEnd::kPatience) {
      const tunnel::StreamId id = abandoned_.front().first;
      abandoned_.erase(abandoned_.begin());
      (streams_.at(id)->has_stalled() ? stalled_ : abandoned_).emplace_back(id, now);
    } else {
      wake_by(abandoned_.empty() && stalled_.empty() ? kNever : now + kLookForRoom);
      return;
    }
  }
  wake_by(now + 1ms);
}

void Session::drop_stalled_upload(Instant now) {
  const tunnel::StreamId id = stalled_.at(0).first;
  stalled_.erase(stalled_.begin());
  if (streams_.at(id)->has_stalled()) {
    tunnel_->evict(id);
    if (streams_.size() <= places()) {
      messenger_.note_freed_place();
    }
    streams_.erase(id);
  } else {
    abandoned_.emplace_back(id, now);
  }
  account();
  update_gauges(now);
  poke(now);
}

size_t Session::associations() const {
  return std::ranges::count_if(streams_,
                               [](const auto& entry) { return entry.second->pump() != nullptr; });
}

// Datagrams count toward the tunnel's rate, but do not wait when streams have used it up. A limit
// of their own leaves streams a quarter.
void Session::charge_datagram(DatagramRate::Way way, size_t bytes, Instant now) {
  const Duration cost = static_cast<int64_t>(std::max(bytes, kLeastDatagramCharge)) *
                        Duration(8ms) /
                        context_.settings->fleet().limits.kilobits_per_second_per_tunnel;
  context_.stats.useful_bytes += bytes;
  has_served_ = true;
  rate_.spend(cost, kBurst, now);
  datagram_rate_.spend(way, cost * 4 / 3, kBurst, now);
}

// A tunnel may take an eighth of what is spare each way, so the greedy ones give way first.
void Session::account() {
  buffered_.set(bytes_held(*tunnel_));
  const tunnel::Limits most = limits_of(context_.settings->fleet().limits);
  const size_t share = std::min(context_.admission.spare_memory(*context_.settings) / 8,
                                has_small_seat() ? kSmallSeatsBuffer : SIZE_MAX);
  tunnel_->set_stream_limit(most.streams);
  tunnel_->set_send_budget(std::min(most.send_budget, share));
  tunnel_->set_send_ceiling(most.send_ceiling);
  tunnel_->set_receive_budget(std::min(most.receive_budget, share));
}

bool Session::may_overdraw(size_t bytes) const {
  return !absence_ && context_.admission.has_idle_memory(*context_.settings) &&
         tunnel_->buffered() + bytes <=
             limits_of(context_.settings->fleet().limits).send_budget / 2;
}

void Session::end() {
  give_up_seat();
  buffered_.set(0);
  counted_streams_.set(0);
  firm_streams_.set(0);
  deserted_streams_.set(0);
  deserted_bytes_.set(0);
  surplus_.set(0);
  placeless_.set(0);
  user_.set(0);
  leaving_.set(0);
  absence_.reset();
  stalled_.clear();
  streams_.clear();
  counted_.reset();
  wake_at(kNever);
  const auto alive = shared_from_this();
  context_.sessions.remove(id_);
}

}  // namespace refract::relay
