#include "relay/shard.hpp"

#include "wire/backplane/priority.hpp"

namespace refract::relay {
namespace {

// So few that no claim waits long behind them.
constexpr size_t kTimersPerTurn = 4;
constexpr Duration kCatchUpInterval = 1ms;
static_assert(backplane::kPingInterval < Timers::kReach);
// Streams give way only to packets that fell due within this time of their asking. Otherwise a full
// shard would send nothing but padding, for which its clients would open still more flows.
constexpr Duration kStreamsPatience = 1ms;

backplane::Identity identity(const Settings& settings, uint8_t index, crypto::Random& random) {
  return {.boot = random.u64() | 1, .id = {settings.self().id, index}};
}

}  // namespace

Shard::Shard(const std::shared_ptr<const Settings>& settings, uint8_t index, backplane::Sink& sink,
             Egress& egress, crypto::Random& random, WallTime wall_time, Instant now)
    : context_{.settings = settings,
               .home = {settings->self().id, index},
               .random = random,
               .egress = egress,
               .port = {identity(*settings, index, random),
                        [this](uint16_t tap) { return context_.settings->pair_key(tap); }, sink,
                        settings->self().shards},
               .wall_time = wall_time},
      ping_at_(now) {
  context_.group.note_start(now);
  list_taps();
}

void Shard::reload(std::shared_ptr<const Settings> settings, Instant now) {
  if (settings->self().draining && !context_.settings->self().draining) {
    context_.sessions.send_away();
  }
  if (settings->bundle_serial() > context_.settings->bundle_serial()) {
    context_.sessions.announce_bundle(now);
  }
  for (const auto& [id, tap] : context_.group.taps()) {
    if (std::ranges::count(settings->fleet().taps, id, &config::Tap::id) == 0) {
      flows_.tell_news(tap, GateNews::kGone, now);
    }
  }
  for (const config::Relay& relay : context_.settings->fleet().relays) {
    if (std::ranges::count(settings->fleet().relays, relay.id, &config::Relay::id) == 0) {
      context_.port.note_unlisted_relay();
    }
  }
  context_.settings = std::move(settings);
  context_.policy = context_.settings->egress_policy();
  context_.sessions.account();
  list_taps();
}

void Shard::list_taps() {
  size_t shards = 0;
  for (const config::Relay& relay : context_.settings->fleet().relays) {
    shards += relay.shards;
  }
  context_.port.set_taps(RouteGroup::Member::of(context_.settings->fleet().taps), shards);
  context_.wardens.set_fleet(*context_.settings);
  context_.port.set_relays(context_.settings->fleet());
  context_.port.set_edition(context_.settings->edition());
  std::erase_if(catch_ups_, [&](const auto& tap) { return !context_.port.find(tap.first); });
}

bool Shard::can_wait(ByteView datagram) {
  using enum backplane::Kind;
  Reader header(datagram);
  header.bytes(offsetof(backplane::Header, kind));
  const auto kind = static_cast<backplane::Kind>(header.u8());
  return kind == kDiverted || kind == kCollected || kind == kSilenced || kind == kClaimReply;
}

void Shard::handle_datagram(ByteView datagram, Instant now) {
  notice_stall(now);
  // The flows arrive while the MAC is checked.
  backplane::for_each_message(datagram, [&](const auto& unchecked) { flows_.prefetch(unchecked); });
  const auto message = context_.port.open(datagram, now);
  if (!message) {
    return handle_warden(datagram, now);
  }
  if (message->header.kind == backplane::Kind::kPingRequest) {
    return;
  }
  if (message->header.kind == backplane::Kind::kReactions) {
    context_.stats.decoy_reactions += context_.calibrations.handle_report(
        *message, context_.settings->catalogue(), context_.distances, now);
    return;
  }
  Tap& tap = *context_.port.find(message->header.from.node);
  if (message->header.kind == backplane::Kind::kQueues) {
    context_.stats.queue_readings +=
        context_.queues.handle_report(*message, std::min(tap.to_local(message->header.time), now));
    return;
  }
  if (message->header.kind == backplane::Kind::kRoom) {
    if (context_.admission.is_worth_leaving()) {
      context_.seats.note_room_elsewhere(now);
    }
    return;
  }
  // A wait that urgent messages are spared is the backplane's, and another shard would fare no
  // better.
  constexpr Duration kNoQueue = 2ms;
  const bool was_queued =
      !backplane::is_urgent(message->header.kind) && tap.packets.queue() > kNoQueue;
  const Duration wait = now - tap.to_local(message->header.time) - tap.round_trip / 2;
  // A tap's daemon stamps its datagrams with the time of the hello, and may itself be late.
  if (message->header.kind == backplane::Kind::kTagged) {
    tap.tags.add(wait, now);
  } else if (message->header.kind < backplane::Kind::kTagged && !was_queued) {
    backlog_.note(tap.id, wait, now);
  }
  if (message->header.kind != backplane::Kind::kPong) {
    collector_.unpack(*message, tap, now, [&](const backplane::Message& each) {
      flows_.handle_message(each, tap, now);
    });
    return;
  }
  context_.departures.handle_pong(tap, *message);
  tell_news(tap, now);
  if (catch_ups_[tap.id].is_due()) {
    catch_up_at_ = now;
  }
}

void Shard::handle_warden(ByteView datagram, Instant now) {
  const bool is_sound = context_.wardens.open(datagram, now, [&](const Wardens::Answer& answer) {
    if (Flow* flow = flows_.find(answer.flow.key); flow && flow->notices().flow() == answer.flow) {
      flow->handle_stand_in(answer, now);
    }
  });
  context_.stats.bad_datagrams += is_sound ? 0 : 1;
}

void Shard::handle_timer(Instant now) {
  notice_stall(now);
  const Instant packets_at = context_.timers.next();
  const Instant streams_at = context_.sessions.waiting_since();
  const bool streams_starve = streams_at < std::min(packets_at, now) - kStreamsPatience;
  if (std::min(ping_at_, catch_up_at_) > now && (packets_at > now || streams_starve)) {
    context_.sessions.serve_one(now);
    return;
  }
  context_.timers.run(now, kTimersPerTurn);
  if (ping_at_ <= now) {
    ping(now);
  }
  if (catch_up_at_ <= now) {
    catch_up(now);
  }
}

Instant Shard::next_timer() const {
  return std::min(
      {context_.timers.next(), ping_at_, catch_up_at_, context_.sessions.waiting_since()});
}

Instant Shard::latest_timer() const {
  constexpr Duration kLeeway = Departures::kLongestLead - Departures::kShortestLead;
  const Instant next = next_timer();
  const Instant others = std::min({ping_at_, catch_up_at_, context_.sessions.waiting_since()});
  return std::min(others, next + kLeeway);
}

void Shard::set_busy(double share) {
  // Sending everything twice would fill the shard, and load is the likeliest cause of its losses.
  // A shard wakes for each packet, so it is this busy at half of its capacity.
  constexpr double kTooBusyToRepeat = 0.8;
  context_.admission.set_busy(share);
  if (share > kTooBusyToRepeat) {
    context_.port.overlook_losses();
  }
}

Duration Shard::lateness(Instant now) const {
  const Instant packet_due = std::min(context_.timers.next(), now) + Departures::kLongestLead;
  return now - std::min({now, ping_at_, packet_due});
}

void Shard::notice_stall(Instant now) {
  context_.admission.lag().look(lateness(now), now);
  const Duration stall = now - ping_at_;
  if (stall > backplane::kPingInterval) {
    context_.port.redate_overdue(now);
    excuse_taps(stall, now);
    context_.group.note_pause(stall, now);
    ping_at_ = now;
  }
}

// Taps' answers that wait in our socket must not pass for their silence (rule 1).
void Shard::excuse_taps(Duration deaf_for, Instant now) {
  for (auto& [id, tap] : context_.group.taps()) {
    tap.pings.note_deafness(deaf_for, now);
  }
}

// Call before anything else is sent to a tap that has answered.
void Shard::tell_news(Tap& tap, Instant now) {
  for (const GateNews news : RouteGroup::take_news(tap)) {
    if (news == GateNews::kGone) {
      catch_ups_[tap.id].note_restart();
    }
    flows_.tell_news(tap, news, now);
  }
}

void Shard::count_taps(Instant now) {
  Stats& stats = context_.stats;
  stats.taps_up = 0;
  stats.is_cut_off = true;
  stats.silent_taps.clear();
  stats.narrow_taps.clear();
  for (const auto& [id, tap] : context_.group.taps()) {
    const Standing standing = tap.standing(now);
    stats.taps_up += standing < Standing::kSilent ? 1 : 0;
    if (standing == Standing::kNarrow) {
      stats.narrow_taps.insert(id);
    }
    if (!RouteGroup::stays_late(tap, now)) {
      stats.is_cut_off = false;
    } else if (standing != Standing::kNew) {
      stats.silent_taps.insert(id);
    }
  }
}

void Shard::review_seats(Instant now) {
  Stats& stats = context_.stats;
  Seats& seats = context_.seats;
  context_.admission.set_queue(context_.port.queue(now));
  stats.pressure = context_.admission.pressure(*context_.settings);
  using enum Seats::Scarce;
  const auto scarce = context_.admission.lacks_room(*context_.settings) ? kRoom
                      : context_.admission.is_stalled()                 ? kPunctuality
                                                                        : kTime;
  if (seats.review(stats.pressure, now, scarce)) {
    context_.sessions.reseat(seats, now);
  }
  context_.admission.set_full_of_chats(seats.are_exhausted());
  stats.rationing = seats.rations() ? 1 : 0;
  stats.large_seats = seats.large();
  stats.in_line = seats.in_line();
}

void Shard::ping(Instant now) {
  const Settings& settings = *context_.settings;
  Stats& stats = context_.stats;
  const Duration backlog = backlog_.take(now);
  context_.admission.lag().review(backlog);
  if (std::max(backlog, lateness(now)) > backplane::kPingInterval) {
    excuse_taps(backplane::kPingInterval, now);
  }
  if (settings.is_removed()) {
    context_.sessions.end_all_in_use();
  }
  context_.uplink.review(now);
  stats.outage = context_.uplink.outage();
  context_.admission.review(settings, now);
  review_seats(now);
  stats.load = context_.admission.load(settings);
  context_.group.review(now);
  count_taps(now);
  const auto refusal = context_.admission.check_tunnel(settings);
  const bool accepting =
      settings.fleet().handoffs && (context_.admission.is_accepting(settings) ||
                                    (refusal && context_.sessions.could_lift(*refusal)));
  context_.port.ping_due(context_.admission.rank(settings), accepting, now);
  context_.wardens.report_due(now);
  ping_at_ = now + backplane::kPingInterval;
  catch_up_at_ = now;
}

void Shard::catch_up(Instant now) {
  catch_up_at_ = kNever;
  for (auto& [id, tap] : context_.group.taps()) {
    context_.group.review_absence(tap, now);
    tell_news(tap, now);
    if (catch_ups_[id].advance(context_.group, tap, flows_, now)) {
      catch_up_at_ = now + kCatchUpInterval;
    }
  }
}

}  // namespace refract::relay
