#include "relay/tunnels/session.hpp"

namespace refract::relay {
namespace {

// A client takes an idle tunnel for alive for 120 s.
constexpr Duration kIdleLife = 150s;
// Each probe for a dead relay makes a tunnel on another, which its client never uses.
// But a client whose first bytes were lost on the way goes on trying for 45 s.
constexpr Duration kUnusedLife = 50s;
// A client may pause for 10 s, and gives up its streams after 45 s more without a word. No
// destination may wait for a minute.
constexpr Duration kLongestDesertion = 58s;
// Enough for a client to hear that there is no place for it.
constexpr Duration kSurplusLife = 10s;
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
constexpr size_t kTokensPerRequest = 32;
constexpr size_t kMaxOwed = 64;
// A request is a few bytes and its answer is dear, so one record of them could stall the shard.
constexpr Duration kRequestGap = 20ms;
constexpr Duration kRequestBurst = 32 * kRequestGap;

tunnel::Limits limits_of(const config::Limits& limits) {
  const size_t bytes = size_t{limits.kilobytes_per_tunnel} << 10;
  // Streams that have ended stay in the tunnel until the client acknowledges that.
  return {.streams = size_t{2} * limits.streams_per_tunnel,
          .send_budget = bytes / 2,
          .receive_budget = bytes / 4};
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
      buffered_(context.stats.buffered, 0),
      counted_streams_(context.stats.streams, 0),
      tunnel_(std::make_shared<tunnel::Tunnel>(tunnel::Role::kRelay, secret,
                                               limits_of(context.settings->fleet().limits))) {
  wake_at(expiry());
  tell_seat();
  if (is_surplus() || context.settings->self().draining) {
    send_away();
  }
}

std::optional<Outcome> Session::admit_flow(Instant now) {
  ++shares_.flows;
  tell_seat();
  if (is_surplus()) {
    return context_.admission.check_shortage(*context_.settings);
  }
  if (fits_small_seat(now)) {
    return std::nullopt;
  }
  return has_small_seat() ? Outcome::kSmallSeat
                          : context_.admission.check_large_seat(*context_.settings);
}

Seats::Holder::Use Session::use() const {
  return {tunnel_->counters().sent, tunnel_->counters().received,
          tunnel_->unsent() >= tunnel::Seat::kBulk, !tunnel_->settled()};
}

// A client with no flow hears of its seat with its next one.
void Session::handle_seat(Instant now) {
  account();
  if (tunnel_->flow_count() > 0) {
    tell_seat();
    poke(now);
  }
}

void Session::tell_seat() {
  if (told_seat_ != seat_size() &&
      tunnel_->send_message(tunnel::MessageType::kSeat, context_.seats.seat_of(*this).store())) {
    told_seat_ = seat_size();
  }
}

void Session::poke(Instant now) {
  if (ended() || queued_) {
    return;
  }
  tell_seat();
  buffered_.set(tunnel_->buffered() + tunnel_->granted() + tunnel_->datagrams_held());
  update_gauges(now);
  if (tunnel_->has_news() || !ready_.empty() || !owed_.empty()) {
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
  send_owed();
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

Instant Session::desertion() const {
  return tunnel_->peer_has_left() ? started_
                                  : std::max(started_, tunnel_->last_contact()) + kLongestDesertion;
}

void Session::update_gauges(Instant now) {
  // Those that a restart would harm. What a deserted tunnel holds for its client is of no more use.
  counted_streams_.set(deserted(now) ? streams_.size() : tunnel_->stream_count());
  // An idle client cannot be told from one that has gone. It keeps its tunnel, and nobody out.
  placeless_.set(place_ != Place::kHeld || (deserted(now) && streams_.empty()) ? 1 : 0);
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
  wake_at(deserted(now) ? now + kLongestDesertion : desertion());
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
  offer_bundle();
  poke(now);
}

void Session::handle_event(const tunnel::Event& event, Instant now) {
  if (event.kind == tunnel::Event::Kind::kOpened) {
    // An idle client has not heard that we are draining, and we may have been called idle already.
    if (is_surplus() || context_.settings->self().draining) {
      tunnel_->close(event.stream, tunnel::Ending::kTunnelLost);
      return;
    }
    if (streams_.size() >= context_.settings->fleet().limits.streams_per_tunnel ||
        !context_.admission.has_room_for_stream(*context_.settings, streams_.size())) {
      tunnel_->close(event.stream, tunnel::Ending::kOverLimit);
      return;
    }
    streams_[event.stream] = std::make_unique<Stream>(context_, *this, event.stream);
  }
  if (const auto found = streams_.find(event.stream); found != streams_.end()) {
    poke(*found->second, now);
  }
}

void Session::handle_messages(Instant now) {
  while (requests_.paid_until() <= now) {
    const auto message = tunnel_->poll_message();
    if (!message) {
      return;
    }
    requests_.spend(kRequestGap, kRequestBurst, now);
    handle_message(*message, now);
  }
  wake_by(requests_.paid_until());
}

void Session::handle_message(const tunnel::Message& message, Instant now) {
  using tunnel::MessageType;
  const std::shared_ptr<const Settings>& settings = context_.settings;
  Reader request(message.body);
  if (message.type == MessageType::kWantTokens) {
    const auto tokens = std::make_shared<Bytes>(issue_tokens());
    owe({MessageType::kTokens, *tokens, tokens});
  } else if (message.type == MessageType::kCheckShares) {
    check_shares(request);
  } else if (message.type == MessageType::kWantShare) {
    deal_share(settings->catalogue().named(as_text(message.body)));
  } else if (message.type == MessageType::kWantStarter) {
    if (const Catalogue::Decoy* decoy = settings->catalogue().named(as_text(request.rest()))) {
      owe({MessageType::kProfile, decoy->script->stored_starter, decoy->script});
    }
  } else if (message.type == MessageType::kWantCatalogue) {
    const auto part = std::make_shared<Bytes>(settings->catalogue().part(request.u64()));
    if (const uint64_t held = request.u64();
        held != config::listings_digest(*part) && (held != 0 || !part->empty())) {
      owe({MessageType::kCatalogue, *part, part});
    }
  } else if (message.type == MessageType::kWantBundle) {
    bundle_serial_ = request.u64();
    offer_bundle();
  } else if (message.type == MessageType::kWantTurn) {
    context_.seats.ask(*this, now);
    told_seat_.reset();
    tell_seat();
  }
}

void Session::check_shares(Reader& request) {
  std::vector<uint32_t> held(request.u8());
  std::ranges::generate(held, [&] { return request.u32(); });
  const Catalogue::Decoy* decoy = context_.settings->catalogue().named(as_text(request.rest()));
  if (decoy == nullptr || std::ranges::all_of(held, [&](uint32_t id) {
        return std::ranges::count(decoy->current, id) > 0;
      })) {
    return;
  }
  // New clients come in crowds, and would all repeat the few recordings of a listed profile.
  if (held == std::vector{decoy->script->starter.id} && decoy->dealer->prefers_pool()) {
    deal_share(decoy);
  } else if (const auto deal = decoy->dealer->lasting()) {
    owe({tunnel::MessageType::kProfile, deal->share->stored, deal->share});
  } else {
    owe({tunnel::MessageType::kProfile, decoy->script->stored, decoy->script});
  }
}

void Session::deal_share(const Catalogue::Decoy* decoy) {
  if (decoy == nullptr || owed_.size() >= kMaxOwed) {
    return;
  }
  if (const auto deal = decoy->dealer->next(shares_)) {
    const auto body = std::make_shared<Bytes>(
        Writer().u8(static_cast<uint8_t>(deal->kind)).bytes(deal->share->stored).take());
    owed_.push_back({tunnel::MessageType::kShare, *body, body});
    send_owed();
  }
}

void Session::offer_bundle() {
  const std::shared_ptr<const Settings>& settings = context_.settings;
  if (bundle_serial_ < settings->bundle_serial()) {
    bundle_serial_ = settings->bundle_serial();
    std::erase_if(owed_, [](const Owed& old) { return old.type == tunnel::MessageType::kBundle; });
    owe({tunnel::MessageType::kBundle, as_bytes(settings->bundle()), settings});
  }
}

void Session::owe(Owed message) {
  // It could never leave, and would hold up all that follows.
  if (message.body.size() > tunnel::max_message(tunnel::Role::kClient)) {
    return;
  }
  const bool repeated = std::ranges::any_of(owed_, [&](const Owed& other) {
    return other.type == message.type && (message.type != tunnel::MessageType::kProfile ||
                                          other.body.data() == message.body.data());
  });
  if (!repeated && (message.type != tunnel::MessageType::kProfile || owed_.size() < kMaxOwed)) {
    owed_.push_back(std::move(message));
  }
  send_owed();
}

// Profiles together are more than the tunnel buffers, so each message waits for room. On a small
// seat a whole profile would hold up all other messages, so it waits for a turn.
void Session::send_owed() {
  for (auto next = owed_.begin(); next != owed_.end();) {
    const bool is_profile =
        next->type == tunnel::MessageType::kProfile || next->type == tunnel::MessageType::kShare;
    if (has_small_seat() && is_profile && next->body.size() >= tunnel::Seat::kBulk) {
      ++next;
    } else if (tunnel_->send_message(next->type, next->body)) {
      next = owed_.erase(next);
    } else {
      return;
    }
  }
}

Bytes Session::issue_tokens() {
  Writer tokens;
  for (size_t i = 0; i < kTokensPerRequest; ++i) {
    const auto token = context_.mint.issue(context_.home, context_.wall_time, context_.random);
    tokens.bytes(token.block).bytes(token.secret);
  }
  return tokens.take();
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
      streams_.erase(found);
    }
  }
  ready_.erase(ready_.begin(), ready_.begin() + turns);
  context_.stats.useful_bytes += moved;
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

size_t Session::associations() const {
  return std::ranges::count_if(streams_,
                               [](const auto& entry) { return entry.second->pump() != nullptr; });
}

// Datagrams count toward the tunnel's rate, but do not wait when streams have used it up. A limit
// of their own leaves streams a quarter.
void Session::charge_datagram(size_t bytes, Instant now) {
  const Duration cost = static_cast<int64_t>(std::max(bytes, kLeastDatagramCharge)) *
                        Duration(8ms) /
                        context_.settings->fleet().limits.kilobits_per_second_per_tunnel;
  context_.stats.useful_bytes += bytes;
  rate_.spend(cost, kBurst, now);
  datagram_rate_.spend(cost * 4 / 3, kBurst, now);
}

// A tunnel may take an eighth of what is spare each way, so the greedy ones give way first.
void Session::account() {
  buffered_.set(tunnel_->buffered() + tunnel_->granted() + tunnel_->datagrams_held());
  const tunnel::Limits most = limits_of(context_.settings->fleet().limits);
  const size_t share = std::min(context_.admission.spare_memory(*context_.settings) / 8,
                                has_small_seat() ? kSmallSeatsBuffer : SIZE_MAX);
  tunnel_->set_stream_limit(most.streams);
  tunnel_->set_send_budget(std::min(most.send_budget, share));
  tunnel_->set_receive_budget(std::min(most.receive_budget, share));
}

void Session::end() {
  give_up_seat();
  buffered_.set(0);
  counted_streams_.set(0);
  surplus_.set(0);
  placeless_.set(0);
  streams_.clear();
  counted_.reset();
  wake_at(kNever);
  const auto alive = shared_from_this();
  context_.sessions.remove(id_);
}

}  // namespace refract::relay
