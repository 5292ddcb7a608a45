#include "tcp/replica.hpp"

namespace refract::tcp {
namespace {

// When the decoy sent what passed the gate at `passed`, in the stack's time.
Instant sent_at(Instant passed, const Distance& distance) {
  return passed - distance.delay - distance.to_gate - distance.met_back - distance.jitter / 2;
}

// When the client's first ACK reached the decoy. That is the birth of its socket.
Instant birth(const Trace& trace) {
  return trace.from_client[std::min<size_t>(1, trace.from_client.size() - 1)].at;
}

uint32_t first_stamp(std::span<const Sighting> from_decoy) {
  return from_decoy.front().header.timestamps.value_or(Timestamps{}).value;
}

// When the timestamp became the first segment's. Each says in which millisecond it was sent, and
// `share` picks from what all of them leave open: any fixed guess would be more regular than the
// truth.
Instant find_turn(std::span<const Sighting> from_decoy, const Distance& distance, double share) {
  const uint32_t first = first_stamp(from_decoy);
  Instant latest = sent_at(from_decoy.front().at, distance);
  Instant earliest = latest - 1ms;
  for (const Sighting& seen : from_decoy) {
    if (seen.header.timestamps) {
      const Duration since = static_cast<int32_t>(seen.header.timestamps->value - first) * 1ms;
      latest = std::min(latest, sent_at(seen.at, distance) - since);
      earliest = std::max(earliest, sent_at(seen.at, distance) - since - 1ms);
    }
  }
  // A segment can be late but not early, so where they disagree the earliest one is right.
  const Duration spread = std::clamp<Duration>(latest - earliest, -distance.jitter, 1ms);
  return latest - std::chrono::round<Duration>(spread * share);
}

// The time nearest to `near` that is whole periods of a ClockPhase from `turn`.
Instant in_phase(Instant turn, Instant near) {
  using Periods = std::chrono::duration<int64_t, std::ratio<ClockPhase::kStamps, 1000>>;
  return turn + std::chrono::round<Periods>(near - turn);
}

KernelClock find_clock(std::span<const Sighting> from_decoy, const std::optional<ClockPhase>& phase,
                       const Habits& habits, const Distance& distance, Instant start,
                       crypto::Random& random) {
  const uint32_t first = first_stamp(from_decoy);
  Instant turn = find_turn(from_decoy, distance, random.unit());
  if (phase) {
    turn = in_phase(phase->turn + first % ClockPhase::kStamps * 1ms, turn);
  }
  // However wild the timestamps are, the clock must be running by `start`.
  const auto skew = std::chrono::floor<std::chrono::minutes>(turn - start);
  KernelClock clock(habits, first - skew / 1ms, turn - skew, phase ? phase->seed : random.u64());
  clock.advance(start);
  return clock;
}

// If the SYN-ACK had to be sent again, only the echo tells which one was answered.
Micros first_round_trip(const Trace& trace, const Distance& distance, const KernelClock& clock) {
  const Sighting& syn_ack = trace.from_decoy.front();
  Micros round_trip = (clock.now() - trace.hello_wait - sent_at(syn_ack.at, distance)) / 1us;
  if (trace.from_client.size() > 1 && syn_ack.header.timestamps) {
    const auto& answer = trace.from_client[1].header.timestamps;
    if (answer && answer->echo != syn_ack.header.timestamps->value) {
      round_trip = clock.since(answer->echo);
    }
  }
  return std::clamp<Micros>(round_trip, 1, 60s / 1us);
}

// Linux does so after it has sent its SYN-ACK three times, which the taps do not record. It shows
// as a first write whose second segment waits for the ACK of the first.
bool started_with_one_segment(const Trace& trace) {
  const auto has_data = [](const Sighting& seen) { return seen.length > 0; };
  const auto end = trace.from_decoy.end();
  const auto first = std::ranges::find_if(trace.from_decoy, has_data);
  const auto second = first == end ? end : std::find_if(first + 1, end, has_data);
  return second != end && !first->header.has(kPsh) && second->header.seq == first->end() &&
         std::ranges::any_of(trace.from_client, [&](const Sighting& client) {
           return client.header.has(kAck) && client.header.ack == first->end() &&
                  client.at < second->at;
         });
}

Origin origin_of(const Trace& trace, const Distance& distance, const KernelClock& clock) {
  const Header& syn = trace.from_client.front().header;
  const Sighting& syn_ack = trace.from_decoy.front();
  const Terms terms = Terms::of(trace);
  const Micros round_trip = first_round_trip(trace, distance, clock);

  return {.terms = terms,
          .ipv4 = trace.client.address.is_v4(),
          .decoy_base = syn_ack.header.seq + 1,
          .client_base = syn.seq + 1,
          .own_window = syn_ack.header.window,
          .client_window = trace.from_client.size() < 2
                               ? syn.window
                               : int64_t{trace.from_client[1].header.window} << terms.client_scale,
          .client_stamp = syn.timestamps.value_or(Timestamps{}).value,
          .round_trip = round_trip,
          .after_loss = started_with_one_segment(trace)};
}

// Clocks on two taps and jitter can misorder close events, but acknowledgements cannot.
bool decoy_saw_first(const Sighting& client, const Sighting& decoy, const Distance& distance) {
  if (client.header.ack > decoy.header.seq && decoy.end() > decoy.header.seq) {
    return false;
  }
  if (client.header.seq < decoy.header.ack && client.end() <= decoy.header.ack) {
    return true;
  }
  if (client.length > 0 && client.header.seq == decoy.header.ack) {
    return false;
  }
  return client.at <= sent_at(decoy.at, distance);
}

// A window's right edge never retreats, but for the rounding of its scale. So a segment whose edge
// does was overtaken, or seems so by the taps' clocks, and an owner must not go on from it.
void keep_widest_window(Header& header, std::optional<Header>& widest, int scale) {
  const int64_t unit = int64_t{1} << scale;
  if (widest && header.ack <= widest->ack &&
      header.ack - widest->ack + (header.window - widest->window) * unit <= -unit) {
    header.ack = widest->ack;
    header.window = widest->window;
  }
  widest = header;
}

Sighting as_sighting(const LastHeaders& last) {
  return {.header = {.timestamps = last.timestamps}, .at = last.at};
}

}  // namespace

Instant Follower::settle_clock(const Distance& distance, uint64_t seed, Instant near) {
  const Instant turn = find_turn(trace_.from_decoy, distance, crypto::Random(seed).unit()) -
                       first_stamp(trace_.from_decoy) % ClockPhase::kStamps * 1ms;
  return trace_.phase.emplace(in_phase(turn, near), seed).turn;
}

Replica::Replica(const Trace& trace, const Habits& habits, const Distance& distance,
                 crypto::Random& random, Observations* observations)
    : clock(find_clock(trace.from_decoy, trace.phase, habits, distance, birth(trace), random)),
      socket(clock, habits, origin_of(trace, distance, clock), random) {
  std::optional<Header> widest;
  for (Sighting decoy : std::span(trace.from_decoy).subspan(1)) {
    keep_widest_window(decoy.header, widest, Terms::offered(trace).decoy_scale);
    for (; client_sightings < trace.from_client.size(); ++client_sightings) {
      const Sighting& client = trace.from_client[client_sightings];
      const bool lacks_acknowledged =
          socket.receiver().received() < socket.client_offset(decoy.header.ack);
      if (!lacks_acknowledged && !decoy_saw_first(client, decoy, distance)) {
        break;
      }
      advance(client.at);
      const bool owed = socket.holds_back_ack();
      socket.handle_segment(client);
      awaiting_read_ = !owed && !socket.holds_back_ack() && socket.receiver().read_sends_ack()
                           ? clock.now()
                           : awaiting_read_;
    }
    clock.advance(sent_at(decoy.at, distance));
    if (observations != nullptr) {
      observe(decoy, *observations);
    } else {
      socket.adopt(decoy);
    }
  }
  if (const auto mss = fallback_mss(trace)) {
    socket.fall_back_to(*mss);
  }
}

void Replica::observe(const Sighting& from_decoy, Observations& observations) {
  const Instant timer = socket.receiver().delayed_ack().exact_deadline();
  const Instant arrival = std::exchange(awaiting_read_, kNever);
  if (from_decoy.length == 0 && from_decoy.header.sack.count == 0) {
    if (arrival != kNever) {
      observations.read_delays.push_back(clock.now() - arrival);
    } else if (timer != kNever && !socket.holds_back_ack()) {
      observations.timer_delays.push_back(clock.now() - timer);
    }
  }
  constexpr int64_t kStart = 6000;  // of the client's bytes
  const bool predicted = socket.adopt(from_decoy);
  ++observations.windows_seen;
  observations.windows_predicted += predicted;
  if (!predicted && socket.receiver().received() <= kStart && !std::exchange(false_start_, true)) {
    ++observations.false_starts;
  }
  if (from_decoy.length > 0) {
    observe_pause(from_decoy, observations);
  }
}

void Replica::observe_pause(const Sighting& data, Observations& observations) {
  constexpr Duration kPause = 2ms;
  constexpr int kAmpleRoom = 4;
  const Sender& sender = socket.sender();
  const Duration gap = clock.now() - std::exchange(last_data_, clock.now());
  if (gap > kPause + 2us * sender.burst_time()) {
    if (room_) {
      ++observations.pauses;
      observations.needless_pauses += *room_ >= kAmpleRoom;
      observations.first_pauses += after_silence_;
      observations.first_pauses_predicted += after_silence_ && room_ == 0;
    }
    after_silence_ = !room_ && sender.sent() - sender.acked() == data.length;
  }
  room_ = int64_t{data.length} == sender.mss() ? sender.early_room() : std::nullopt;
}

Replica::Replica(const Legacy& legacy, const LastHeaders& last, bool ipv4, const Habits& habits,
                 const Distance& distance, crypto::Random& random)
    : clock(find_clock(std::array{as_sighting(last)}, last.phase, habits, distance,
                       sent_at(last.at, distance), random)),
      socket(clock, habits,
             {.terms = legacy.terms,
              .ipv4 = ipv4,
              .decoy_base = legacy.first_byte,
              .client_base = last.ack,
              .own_window = int64_t{last.window} << legacy.terms.decoy_scale,
              .client_window = UINT16_MAX,
              .client_stamp = last.timestamps.echo,
              .round_trip = std::max<Micros>(legacy.round_trip.count(), 1)},
             random) {
  socket.adopt(last);
  if (auto repeats = last.repeats) {
    repeats->first_at = sent_at(repeats->first_at, distance);
    repeats->last_at = sent_at(repeats->last_at, distance);
    socket.adopt(*repeats, last.informed_at);
  }
}

void Replica::advance(Instant to) {
  if (const Instant read = socket.next_read(); read <= to) {
    clock.advance(read);
    socket.read();
  }
  clock.advance(to);
}

}  // namespace refract::tcp
