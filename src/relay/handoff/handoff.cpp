#include "relay/handoff/handoff.hpp"

#include "cover/reception.hpp"
#include "relay/speaking/stragglers.hpp"
#include "relay/tunnels/session.hpp"
#include "tcp/proxy.hpp"

namespace refract::relay {
namespace {

// Room for two tickets and HTTP/2's SETTINGS.
constexpr uint16_t kSilencedBytes = 1024;
// A tool may send a hello's first bytes well ahead. No whole one is this short.
constexpr size_t kLeastHello = 76;
// While the gate is overdue, which it is for less than backplane::kSilence.
constexpr Duration kLookAgain = 500us;

// The tricks of tools that confuse a censor. The decoy may not get the bytes that we get.
bool has_odd_segments(const tcp::Trace& trace) {
  return std::ranges::any_of(trace.from_client, [&](const tcp::Sighting& seen) {
    return seen.header.has(tcp::kUrg) || trace.may_expire(seen);
  });
}

// A fragment other than the first names no flow, so a tap could not be sure to silence it.
bool may_fragment(const tcp::Trace& trace) {
  return std::ranges::any_of(trace.from_decoy, [](const tcp::Sighting& seen) {
    return seen.length > 0 && !seen.header.dont_fragment;
  });
}

}  // namespace

Handoff::Handoff(Context& context, const backplane::Tagged& tagged, const crypto::Key& tag_secret,
                 const Tap& up_tap, bool is_spare)
    : context_(context),
      tag_secret_(tag_secret),
      from_token_(tagged.from_token != 0),
      is_spare_(is_spare),
      client_(tagged.flow.key.client.address),
      syn_(tagged.syn),
      hello_wait_(tagged.hello_wait_us * 1us),
      route_{.decoy = tagged.flow.key.decoy.address, .up_tap = up_tap.id},
      finder_(tag_secret) {
  syn_.time = up_tap.to_local(syn_.time);
  if (const Catalogue::Decoy* decoy = context.settings->catalogue().at(tagged.flow.key.decoy)) {
    use_ = decoy->use;
  }
}

Handoff::~Handoff() {
  if (use_ && !is_counted_) {
    ++use_->followed;
  }
}

void Handoff::note_watched(Instant earliest, Instant latest) {
  first_watched_at_ = std::min(first_watched_at_, earliest);
  watched_at_ = std::max(watched_at_, latest);
}

void Handoff::handle_watch_reply(const backplane::WatchReply& reply, const Tap& tap, Instant at) {
  note_watched(at, at);
  if (reply.status == backplane::Status::kOutdated) {
    failure_ = Outcome::kFleetDiffers;
  } else if (reply.status != backplane::Status::kOk) {
    failure_ = Outcome::kWatchRefused;
  } else if (reply.is_gate != 0 && route_.gate == 0) {
    gate_watched_at_ = at;
    follow(reply.syn_ack, tap);
    context_.paths[{route_.decoy, tap.id}].update(reply.roughness, reply.bursts);
  } else if (reply.is_gate != 0 && route_.gate != tap.id) {
    failure_ = Outcome::kManyGates;  // rule 2
  } else if (reply.is_gate == 0 && route_.gate == tap.id) {
    // It was wiped, and other taps hold the decoy's packets back until the flow is released.
    failure_ = Outcome::kNoGate;
  }
}

void Handoff::follow(const backplane::Passed& syn_ack, const Tap& gate) {
  route_.gate = gate.id;
  gate_boot_ = gate.channel.boot;
  gate_clock_ahead_ = gate.clock_ahead;
  const Instant syn_ack_at = gate.to_local(syn_ack.time);
  syn_ack_copies_ = syn_ack.copies;
  const auto first = tcp::parse_segment(syn_.view());
  const auto second = tcp::parse_segment(syn_ack.view());
  if (!first || !second) {
    failure_ = Outcome::kUnfollowable;
    return;
  }
  follower_.emplace(*first, syn_.time, *second, syn_ack_at);
  follower_->set_hello_wait(hello_wait_);
}

// A flow answers by its route's distance, as far as that agrees with what the flow itself has
// shown.
std::optional<Outcome> Handoff::measure(const Tap& gate) {
  const tcp::Trace& trace = follower_->trace();
  if (tcp::is_proxied(trace)) {
    return Outcome::kSynProxy;
  }
  std::optional<FirstTrips> trips = FirstTrips::of(trace);
  if (trips) {
    trips->hello += dated_late_;
  }
  // Karn's rule: with a retransmission, nobody knows which SYN was answered.
  if (trips && syn_.copies <= 1 && syn_ack_copies_ <= 1 && trips->allow(trips->syn)) {
    context_.distances.add(route_, *trips);
  } else if (trips && trips->is_hello_prompt && trips->allow(trips->hello)) {
    // The SYN met a queue or was repeated, as every SYN is of a user who is over a second away.
    context_.distances.add(route_, trips->hello);
  }
  const Catalogue::Decoy* decoy = context_.settings->catalogue().at(trace.decoy);
  calibration_ = context_.calibrations.of(decoy != nullptr ? decoy->script->whole.host : "");
  const auto of_path =
      trips ? context_.distances.of(route_, trips->quicker(), context_.departures.to_gate(gate),
                                    context_.departures.step(gate), calibration_->offset())
            : std::nullopt;
  const auto distance = of_path ? trips->fit(*of_path) : std::nullopt;
  if (!distance) {
    return Outcome::kUnknownDistance;
  }
  distance_ = context_.queues.play(route_, *trips, *distance, context_.random);
  return std::nullopt;
}

void Handoff::handle_copy(const backplane::Message& message, Instant at) {
  if (message.header.kind == backplane::Kind::kFromDecoy) {
    const uint32_t number = message.header.number;
    handle_count(number);
    if (number == 0 || number > copies_.size()) {
      failure_ = Outcome::kUnfollowable;
      return;
    }
    copies_.set(number - 1);
  }
  if (const auto segment = tcp::parse_segment(message.body)) {
    follower_->handle_segment(*segment, at);
  } else if (const auto report = tcp::parse_packet_too_big(message.body)) {
    follower_->handle_packet_too_big(*report);
  }
}

// A longer watch must hold nothing up. Strays go by the gate, whose link may have failed unseen.
bool Handoff::is_under_way() const {
  return following() && follower_->trace().from_decoy.size() > 1 && follower_->is_orderly() &&
         !finder_.has_missed() && !has_strayed_;
}

bool Handoff::wait_longer() {
  Admission& admission = context_.admission;
  if (slow_ || !is_under_way() ||
      !admission.has_room_for_slow_handshake(*context_.settings, follower_->trace().decoy)) {
    return false;
  }
  slow_.emplace(admission.slow_handshakes());
  return true;
}

Handoff::Decision Handoff::decide(const Notices& notices, Instant now) {
  if (failure_) {
    return *failure_;
  }
  if (context_.group.epoch() != group_epoch_) {
    return Outcome::kFleetDiffers;
  }
  if (context_.port.clock_steps() != clock_steps_) {
    return Outcome::kUnknownDistance;
  }
  // Rule 1. A tap that has not stored the watch would take the flow for an ordinary one.
  if (notices.settled(now) && !notices.is_known_to_all()) {
    return Outcome::kTapSilent;
  }
  if (!following()) {
    return notices.settled(now) ? Decision(Outcome::kNoGate) : Wait{};
  }
  // Other taps hold the decoy's packets back for the gate, until the flow is released.
  if (const Tap* gate = context_.port.find(route_.gate); context_.group.is_silent(gate, now) ||
                                                         !gate->has_link() ||
                                                         gate->channel.boot != gate_boot_) {
    return Outcome::kNoGate;
  }
  if (!follower_->knows_terms()) {
    return Outcome::kTcpTerms;
  }
  if (has_odd_segments(follower_->trace())) {
    return Outcome::kOddSegments;
  }
  if (may_fragment(follower_->trace())) {
    return Outcome::kMayFragment;
  }
  if (!found_) {
    found_ = finder_.search(follower_->client_bytes(), follower_->decoy_bytes());
    if (!found_) {
      if (!finder_.exhausted()) {
        return wait();
      }
      return follower_->decoy_bytes().empty() ? end_race(Outcome::kWatchLate) : Outcome::kNoOffer;
    }
    if (const auto refusal = measure(*context_.port.find(route_.gate))) {
      return *refusal;
    }
    if (is_outpaced()) {
      return end_race(Outcome::kWatchLate);
    }
    if (const auto refusal = admit(now)) {
      return *refusal;
    }
  }
  if (decoy_has_answered()) {
    return follower_->is_orderly() ? end_race(Outcome::kDecoyAnswered) : Outcome::kOddSegments;
  }
  // Rule 1. A reply that is still on its way may yet show that its tap was in time.
  if (watched_at_ >= std::min(finished_at(), first_watched_at_ + backplane::kWatchSpread)) {
    return end_race(Outcome::kWatchLate);
  }
  if (!notices.settled(now) || copies_.count() < passed_ || !follower_->can_take_over()) {
    return wait();
  }
  // If the gate has died, an open claim holds the flow back until the taps have inquired. If it has
  // only stalled, so has the decoy's answer. Its next word or its silence tells which.
  if (context_.port.find(route_.gate)->pings.is_overdue(now)) {
    return Wait{.until = now + kLookAgain};
  }
  preamble_ = count_preamble(follower_->decoy_bytes(), found_->offer);
  if (!preamble_) {
    return wait();
  }
  context_.segment_sizes.limit(*follower_, profile_->habits, now);
  if (profile_->habits.probes_mtu) {
    follower_->expect_mtu_probing();
  }
  if (!fits_backplane(tcp::Terms::of(follower_->trace()), notices.flow())) {
    return Outcome::kTcpTerms;
  }
  choose_reception();
  return make_claim(notices.flow());
}

// The gate is asked again once the client has sent that much without an offer. So while we are in
// time, no packet goes round.
std::optional<uint16_t> Handoff::next_detour() {
  const Tap* gate = context_.port.find(route_.gate);
  const Tap* up_tap = context_.port.find(route_.up_tap);
  if (!following() || found_ || gate == nullptr || up_tap == nullptr ||
      follower_->client_bytes().size() < std::max(kLeastHello, detour_from_)) {
    return std::nullopt;
  }
  const tcp::Trace& trace = follower_->trace();
  const auto trips = FirstTrips::of(trace);
  const Duration to_decoy = trips ? trips->quicker() : trace.from_decoy.front().at - syn_.time;
  const Duration to_shard = (up_tap->round_trip + gate->round_trip) / 2;
  if (!std::exchange(is_watch_timed_, true)) {
    context_.detours.add(watched_at_ - arrival(trace, kLeastHello), to_decoy, to_shard);
  }
  const auto end = context_.detours.are_wanted(to_decoy, to_shard)
                       ? finder_.earliest_end(follower_->client_bytes(), follower_->decoy_bytes())
                       : std::nullopt;
  if (!end) {
    return std::nullopt;
  }
  detour_from_ = *end;
  return std::min<size_t>(*end, UINT16_MAX);
}

Outcome Handoff::end_race(Outcome outcome) {
  const Instant hello = arrival(follower_->trace(), kLeastHello);
  const bool met_queue =
      std::ranges::any_of(context_.group.needed_for(client_, route_.gate),
                          [&](const Tap* tap) { return tap->queued_at() >= hello; });
  context_.admission.races().add(outcome != Outcome::kWon, std::max(watched_at_ - hello, 0ns),
                                 met_queue, watched_at_);
  return outcome;
}

Handoff::Decision Handoff::wait() const {
  return slow_ && !is_under_way() ? Decision(excuse()) : Wait{};
}

// The choice goes into the seed, and so into the will.
void Handoff::choose_reception() {
  tcp::Trace trace = follower_->trace();
  tcp::Distance distance = distance_;
  trace.add_jitter(distance, jitter_seed_);
  const auto after_finished = [&](size_t count) {
    return arrival(trace, count) - arrival(trace, found_->script_at);
  };
  uint64_t& seed = found_->offer.seed;
  seed =
      cover::choose_reception(
          *profile_, {seed},
          {after_finished(found_->script_at + 1), after_finished(found_->record_end)}, *preamble_)
          .bits;
}

Outcome Handoff::excuse() const {
  if (!following()) {
    return Outcome::kNoGate;
  }
  // An offer can only follow the decoy's flight.
  if (follower_->decoy_bytes().empty()) {
    return copies_.count() < passed_ ? Outcome::kUnfollowable : Outcome::kDecoySilent;
  }
  return found_ ? Outcome::kUnfollowable : Outcome::kNoOffer;
}

std::optional<Outcome> Handoff::admit(Instant now) {
  const Settings& settings = *context_.settings;
  const crypto::Offer& offer = found_->offer;
  const tcp::Trace& trace = follower_->trace();
  const Catalogue::Decoy* decoy = settings.catalogue().at(trace.decoy);
  profile_ = settings.catalogue().profile(offer.profile);
  if (!profile_ || decoy == nullptr) {
    return Outcome::kUnknownProfile;
  }
  // Sites may share an address, and only the offer tells them apart.
  const Catalogue::Decoy* named = settings.catalogue().named(profile_->host);
  use_ = (named != nullptr ? named : decoy)->use;
  use_->followed += std::exchange(is_counted_, true) ? 0 : 1;
  session_ = context_.sessions.find(offer.tunnel);
  if ((session_ && !session_->tunnel()->can_add_flow(tunnel::flow_id(tag_secret_))) ||
      (!from_token_ && !context_.sessions.spent_tags().spend(tag_secret_))) {
    return Outcome::kRepeatedTag;
  }
  context_.sessions.absentees().note_arrival(now);
  if (session_) {
    return session_->admit_flow(is_spare_, now);
  }
  // A token has no point to start a tunnel from.
  if (from_token_) {
    return Outcome::kUnknownTunnel;
  }
  const crypto::Key* station_key = settings.station_key(offer.station_key);
  if (station_key == nullptr) {
    return Outcome::kUnknownKey;
  }
  station_key_ = *station_key;
  Admission& admission = context_.admission;
  const bool replaces_one = offer.tunnel != 0;
  if (!replaces_one) {
    context_.sessions.make_room_for_user(admission, settings, trace.client.address, now);
  }
  const auto no_room = admission.check_tunnel(settings, replaces_one);
  place_ = !replaces_one ? Place::kHeld : no_room ? Place::kNone : Place::kAtFirstUse;
  if (const auto refusal =
          place_ == Place::kNone ? admission.check_surplus(settings, is_spare_) : no_room) {
    return refusal;
  }
  if (!replaces_one && !context_.seats.fits_opener(*profile_, {offer.seed}, now)) {
    return Outcome::kOverloaded;
  }
  if (place_ != Place::kAtFirstUse) {
    promised_tunnel_.emplace(place_ == Place::kNone ? admission.surplus_tunnels()
                                                    : admission.promised_tunnels());
  }
  return admission.charge_source(settings, trace.client.address, now);
}

// The Finished that we saw may be a second try, and the first have passed a tap that had no watch.
// That would have been one round trip after the hello.
Instant Handoff::finished_at() const {
  constexpr Duration kLeastRoundTrip = 20ms;
  const Instant hello = arrival(follower_->trace(), kLeastHello);
  return std::min(arrival(follower_->trace(), found_->finished_at + 1),
                  hello + std::max(hello - syn_.time, kLeastRoundTrip));
}

// The gate's copy of the flight makes up for a delay, but not for a decoy that is nearer to the
// taps than we are. Every answer in its name would be late.
bool Handoff::is_outpaced() const {
  const Tap* up_tap = context_.port.find(route_.up_tap);
  const Tap* gate = context_.port.find(route_.gate);
  const Duration by_us = ((up_tap != nullptr ? up_tap : gate)->round_trip + gate->round_trip) / 2;
  return !Detours::has_slack(distance_.round_trip(), by_us) &&
         std::ranges::any_of(follower_->trace().from_decoy, [&](const tcp::Sighting& seen) {
           return seen.length > 0 && seen.at < gate_watched_at_;
         });
}

// Rule 7. Any bytes that the decoy sent after it had the offer may be its answer.
bool Handoff::decoy_has_answered() const {
  const tcp::Trace& trace = follower_->trace();
  const tcp::Seq offer = trace.from_client.front().end() + found_->record_at;
  return std::ranges::any_of(trace.from_decoy, [&](const tcp::Sighting& seen) {
    return seen.length > 0 && seen.header.ack > offer;
  });
}

backplane::Claim Handoff::make_claim(const FlowId& flow) {
  using std::chrono::microseconds;
  const tunnel::FillerKey filler_key = tunnel::filler_key(tag_secret_);
  const Instant began = follower_->settle_clock(distance_, clock_seed(filler_key),
                                                arrival(follower_->trace(), found_->script_at));
  const Will will{.profile = found_->offer.profile,
                  .seed = found_->offer.seed,
                  .filler_key = filler_key,
                  .legacy = tcp::Legacy::of(*follower_),
                  .round_trip = round<microseconds>(distance_.round_trip()),
                  .jitter = round<microseconds>(distance_.jitter),
                  .client_script_at = static_cast<uint32_t>(found_->script_at),
                  .handoff_at = static_cast<uint32_t>(follower_->decoy_bytes().size()),
                  .decoy_records = static_cast<uint8_t>(*preamble_),
                  .began = began + gate_clock_ahead_};
  return {.flow = flow,
          .passed = passed_,
          .keep_bytes = kSilencedBytes,
          .will = will.seal(context_.wills(), flow, context_.random),
          .path = path_of(distance_, follower_->trace().from_decoy.back().header.ttl),
          .next_seq = (follower_->trace().from_decoy.front().end() + will.handoff_at).value};
}

Instant Handoff::offered_at() const { return arrival(follower_->trace(), found_->record_end); }

Takeover Handoff::take() && {
  end_race(Outcome::kWon);
  if (use_) {
    ++use_->won;
  }
  return {std::move(*follower_),
          tag_secret_,
          std::move(*found_),
          *preamble_,
          distance_,
          std::move(profile_),
          std::move(session_),
          station_key_,
          jitter_seed_,
          std::move(calibration_),
          place_,
          dated_late_};
}

}  // namespace refract::relay
