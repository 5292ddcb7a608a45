#include "relay/taps/port.hpp"

#include "tcp/segment.hpp"
#include "wire/backplane/load.hpp"
#include "wire/backplane/unpack.hpp"
#include "wire/frame.hpp"

namespace refract::relay {

using namespace backplane;

namespace {

constexpr Duration kMeasureInterval = 2s;
constexpr Duration kQueueing = 5ms;
constexpr size_t kShortMeasure = kHeaderSize + sizeof(Measure);

// Only an urgent message may leave ahead of the packets that wait for a busy shard's next round.
Instant due_of(Kind kind, Instant now) { return is_urgent(kind) ? kAtOnce : now; }

// A tap moves only when it restarts, so a silent one is sought at its old port and its new in
// turn.
void seek(Tap& tap, Instant now) {
  constexpr Duration kTurn = 250ms;
  const Endpoint next = tap.endpoint == tap.listed_endpoint ? tap.answered_at : tap.listed_endpoint;
  if (next != tap.endpoint && tap.switched + kTurn <= now) {
    tap.endpoint = next;
    tap.switched = now;
  }
}

}  // namespace

void Port::set_taps(std::vector<RouteGroup::Member> taps, size_t shards) {
  turn_ = turn_interval(taps.size(), shards);
  group_.set_members(std::move(taps));
  std::map<uint16_t, Tenure::Place> places;
  for (const RouteGroup::Member& member : group_.members()) {
    Tap& tap = *member.tap;
    places[tap.id] = {member.roster_part, member.region};
    tap.key = key_of_(tap.id);
    tap.listed_endpoint = {member.listed.address, member.listed.port};
    // Another address may be another machine, and the old one's word then counts for nothing.
    if (tap.channel.boot == 0 || tap.answered_at.address != member.listed.address) {
      tap.endpoint = tap.answered_at = tap.listed_endpoint;
    }
  }
  tenure_.set_taps(places);
}

void Port::overlook_losses() {
  for (auto& [id, tap] : group_.taps()) {
    tap.losses.limit_to(Tap::kLeastLoss * 2 / 3);
  }
}

void Port::ping_due(uint32_t load, bool accepting, Instant now) {
  load_ = load;
  accepting_ = accepting;
  // Silent taps share one more ping, so that the return of one is noticed at once.
  Tap* neglected = nullptr;
  for (auto& [id, tap] : group_.taps()) {
    const bool is_gate = claims_[id] > 0;
    if (tap.is_live(now)) {
      try_link(tap, is_gate, now);
    } else {
      seek(tap, now);
    }
    if (is_gate && tap.tried + kMeasureInterval <= now) {
      measure_room(tap, now);
    }
    if (tap.pings.is_due(is_gate, turn_, self_.boot * id, now)) {
      // Or four lost pings would make a gate give our flows away.
      if (is_gate && tap.pings.has_just_missed(now)) {
        ping(tap, now);
      }
      ping(tap, now);
    } else if (tap.pings.has_backed_off() &&
               (neglected == nullptr || tap.pings.last_ping() < neglected->pings.last_ping())) {
      neglected = &tap;
    }
  }
  if (neglected != nullptr) {
    ping(*neglected, now);
  }
  sound_full_link(now);
}

void Port::try_link(Tap& tap, bool is_gate, Instant now) {
  if (tap.packets.seems_full()) {
    tap.long_datagrams.excuse();
    tap.full_segments.excuse();
  }
  const bool tries_length = tap.long_datagrams.begins(group_.taps().size(), now);
  if (is_gate || tries_length) {
    sound(tap, now);
  }
  if (tries_length) {
    send_padded(tap, Measure{}, kMaxDatagram, now);
  }
  if (tap.long_datagrams.has_failed() && tap.full_segments.begins(group_.taps().size(), now)) {
    send_padded(tap, Measure{}, kHeaderSize + kMaxPacket, now);
  }
}

void Port::sound(Tap& tap, Instant now) {
  const Instant lossy_at = tap.is_congested() ? Instant::min() : tap.losses.lost_at();
  if (tap.packets.sounds(tap.pings.latency(), now, lossy_at)) {
    send_padded(tap, Measure{now}, kShortMeasure, now);
  }
}

// A shard with no flow must know of a full link too, or it would give each newcomer a large seat.
// Such links take turns, since there may be one for every tap.
void Port::sound_full_link(Instant now) {
  constexpr Duration kInterval = 55ms;
  if (now < next_sounding_) {
    return;
  }
  next_sounding_ = now + kInterval;
  Tap* next = nullptr;
  for (auto& [id, tap] : group_.taps()) {
    if (tap.packets.seems_full() && tap.is_live(now) &&
        (next == nullptr || tap.packets.sounded() < next->packets.sounded())) {
      next = &tap;
    }
  }
  if (next != nullptr) {
    sound(*next, now);
  }
}

Duration Port::queue(Instant now) {
  const bool is_idle = std::ranges::all_of(claims_, [](const auto& at) { return at.second == 0; });
  Duration sum{};
  int64_t weights = 0;
  for (const auto& [id, tap] : group_.taps()) {
    if (tap.is_live(now)) {
      const auto weight = static_cast<int64_t>(is_idle ? 1 : claims_[id]);
      sum += weight * (is_idle ? tap.packets.glimpse() : tap.packets.queue());
      weights += weight;
    }
  }
  return sum / std::max<int64_t>(weights, 1);
}

void Port::ping(Tap& tap, Instant now, Instant due) {
  // A shard that refuses a tap's flows would otherwise look the idlest to it.
  backplane::Load load = backplane::Load::unpack(load_);
  load.step = tap.is_refused() ? backplane::Load::kSteps : load.step;
  Ping ping{.boot = self_.boot,
            .floor = tap.channel.floor(),
            .caught_up = tap.caught_up(),
            .round_trip_us = static_cast<uint32_t>(tap.round_trip / 1us),
            .load = load.pack(),
            .accepting = static_cast<uint8_t>(accepting_),
            .lossy = static_cast<uint8_t>(tap.is_lossy()),
            .unheard = static_cast<uint8_t>(!tap.is_live(now)),
            .memory = tenure_.describe(tap.id, now),
            .last_shard = last_shard_,
            .patience_ms = tap.pings.note_ping(claims_[tap.id] > 0, turn_, now),
            .edition = edition_,
            .relays = relays_};
  if (group_.vouches_for(tap, (ping.memory & Ping::kWhole) != 0)) {
    ping.vouched_through = tap.ponged_at;
  }
  ping.set_roster(tap.roster());
  tap.losses.note_ping(now);
  tap.ping_leaves = std::max(tap.ping_leaves, due);
  const MutableBytes room = prepare(tap, sizeof ping, tap.ping_leaves);
  std::ranges::copy(bytes_of(ping), room.begin());
  seal(tap, Kind::kPing, 0, room, now);
}

void Port::send(Tap& tap, Kind kind, uint32_t number, ByteView body, Instant now) {
  const MutableBytes room = prepare(tap, body.size(), due_of(kind, now));
  std::ranges::copy(body, room.begin());
  seal(tap, kind, number, room, now);
}

void Port::send_stray(Tap& gate, ByteView packet, Instant now) {
  send(gate, Kind::kStray, reset_number(now + gate.clock_ahead), packet, now);
}

void Port::send_padded(Tap& tap, Kind kind, ByteView body, size_t size, Instant now) {
  const MutableBytes room = prepare(tap, size - kHeaderSize, due_of(kind, now));
  std::fill(std::ranges::copy(body, room.begin()).out, room.end(), 0);
  seal_datagram(self_, tap.key, tap.channel, {.kind = kind, .to = {tap.id}, .time = now},
                {room.data() - kHeaderSize, kHeaderSize + body.size()});
}

void Port::measure_room(Tap& tap, Instant now) {
  constexpr size_t kTwoFullPackets = 2 * (kHeaderSize + kMaxPacket);
  constexpr size_t kInMtu3000 = 2972;
  tap.room_before = std::exchange(tap.room, 0);
  tap.tried = now;
  for (const size_t size : {kMaxJoined, kTwoFullPackets, kInMtu3000, kMaxDatagram}) {
    send_padded(tap, Measure{now}, size, now);
  }
}

void Port::seal(Tap& tap, Kind kind, uint32_t number, MutableBytes body, Instant now) {
  tap.pings.note_sent(kind, now);
  dated_at_ = kind == Kind::kEmit ? now : dated_at_;
  const MutableBytes datagram{body.data() - kHeaderSize, kHeaderSize + body.size()};
  seal_datagram(self_, tap.key, tap.channel,
                {.kind = kind, .number = number, .to = {tap.id}, .time = now}, datagram);
  if (kind != Kind::kPing && tap.is_lossy()) {
    // The tap takes each counter once. A flow has hundreds of Emits, and any that is lost shows.
    const Bytes sealed = to_bytes(datagram);
    for (int left = kind == Kind::kEmit ? 2 : 1; left > 0; --left) {
      std::ranges::copy(sealed, sink_.datagram(tap.endpoint, sealed.size()).begin());
    }
  }
}

void Port::redate_overdue(Instant now) {
  // Or jitter could give the next packet an earlier one, and its client would drop that.
  constexpr Duration kMargin = 5ms;
  const Duration age = now - dated_at_;
  if (age < backplane::kLongestQueue) {
    return;
  }
  sink_.revise_overdue(now, [&](MutableBytes emit, Duration late) {
    dated_at_ = now;
    Header header;
    std::memcpy(&header, emit.data(), kHeaderSize);
    const MutableBytes packet = emit.subspan(kHeaderSize);
    const Tap* gate = find(header.to.node);
    auto segment = tcp::parse_segment(packet);
    if (gate != nullptr && segment && segment->timestamps) {
      segment->timestamps->value += (std::min(late, age) - kMargin) / 1ms;
      tcp::write_headers(*segment, packet);
      header.mac = mac_of(gate->key.mac, header, packet.data());
      std::memcpy(emit.data(), &header, kHeaderSize);
    }
  });
}

std::optional<Message> Port::open(ByteView datagram, Instant now) {
  const auto whole = only_message(datagram);
  if (!whole) {
    return std::nullopt;
  }
  const Message& message = *whole;
  const Header& header = message.header;
  Tap* tap = find(header.from.node);
  if (tap == nullptr || !is_authentic(self_, tap->key, header, message.body.data())) {
    return std::nullopt;
  }
  if (header.kind == Kind::kPingRequest) {
    answer_ping_request(message, now);
    return message;
  }
  const bool fresh = header.kind == Kind::kPong ? accept_pong(*tap, message, now)
                                                : tap->channel.is_fresh(self_, header);
  if (!fresh) {
    return std::nullopt;
  }
  clock_steps_ += tap->is_in_future(header.time, now) ? 1 : 0;
  tap->pings.note_heard(header.kind == Kind::kCollected ? Kind::kDiverted : header.kind, now);
  if (header.kind == Kind::kMeasured && header.number == kShortMeasure) {
    tap->packets.note_answer(message.as<Measure>().value_or(Measure{}).round, tap->pings.latency(),
                             now);
  } else if (header.kind == Kind::kMeasured) {
    tap->full_segments.note_answer();
    if (message.body.size() != kMaxPacket) {
      tap->long_datagrams.note_answer();
    }
    if (message.as<Measure>().value_or(Measure{}).round == tap->tried) {
      tap->room = std::max<size_t>(tap->room, header.number);
    }
  }
  return message;
}

void Port::answer_ping_request(const Message& message, Instant now) {
  Tap* tap = find(message.as<PingRequest>().value_or(PingRequest{}).tap);
  if (tap != nullptr && tap->pings.last_ping() + kPingInterval / 2 <= now) {
    ping(*tap, now);
  }
}

void Port::read_clock(Tap& tap, TapClock::Ways ping, bool restarted, Instant now) {
  if (restarted) {
    tap.clock = {};
  }
  const TapClock::Reading reading = tap.clock.add(ping, now);
  tap.round_trip = reading.round_trip;
  tap.clock_ahead = reading.ahead;
  tap.way_there.add(reading.late.there, tap.to_local(tap.ponged_at));
  tap.way_back.add(reading.late.back, now);
  clock_steps_ += reading.step != 0ns ? 1 : 0;
  // Every tap shows the same stop, each at its next pong.
  tap.time_lost = time_lost_ = std::max(time_lost_, tap.time_lost + reading.step);
  if (!restarted) {
    std::erase_if(unchecked_, [&](const auto& each) { return each.first != tap.id; });
  }
}

bool Port::can_tell_ages(const Tap& tap, Instant now) const {
  const auto restart = unchecked_.find(tap.id);
  return restart == unchecked_.end() || restart->second + kSilence <= now;
}

bool Port::accept_pong(Tap& tap, const Message& message, Instant now) {
  const auto pong = message.as<Pong>();
  const uint64_t old_boot = tap.channel.boot;
  if (!pong || !tap.channel.accept_pong(self_, message.header, *pong)) {
    return false;
  }
  const bool restarted = pong->boot != old_boot;
  if (restarted) {
    tap.room = tap.room_before = 0;
  }
  if (restarted && old_boot != 0 && group_.taps().size() > 1) {
    unchecked_[tap.id] = now;
  }
  const Instant answered = tap.ponged_at = message.header.time;
  read_clock(tap, {answered - pong->echo, now - answered}, restarted, now);
  tap.losses.note_pong(pong->echo);
  tap.late_pongs = now - pong->echo < tap.round_trip + kQueueing ? 0 : tap.late_pongs + 1;
  group_.note_pong(tap, *pong, now);
  if (pong->echo >= tap.switched) {
    tap.answered_at = tap.endpoint;
  }
  tenure_.note_pong(tap.id, *pong);
  tap.pings.note_pong(pong->echo, restarted, pong->ready != 0, now);
  if (restarted) {
    // The tap can send us nothing but pongs until a ping has named its boot.
    tap.pings.note_heard(Kind::kPong, now);
    ping(tap, now);
  }
  return true;
}

std::optional<FlowKey> flow_of(const Message& message) {
  return flow_of_packet(message.body,
                        is_from_client(message.header.kind) ? Side::kClient : Side::kDecoy);
}

}  // namespace refract::relay
