// How a Flow moves from one state to the next, and how long each may last.

#include "relay/flow.hpp"
#include "relay/speaking/owner.hpp"
#include "relay/speaking/successor.hpp"
#include "wire/invariant.hpp"

namespace refract::relay {
namespace {

using Remains = backplane::Release::Remains;

// For a tap that pings, but has no room for the flow.
constexpr Duration kLongestAsking = 2 * backplane::kSilence;
constexpr Duration kLastAckLease = static_cast<int>(Remains::kLastAck) * 10s;

}  // namespace

void Flow::decide(Instant now) {
  if (is<Asking>() && notices_.settled(now) && !must_keep_asking()) {
    resume(now);
  }
  auto* following = std::get_if<Following>(&state_);
  if (following == nullptr) {
    return;
  }
  const Handoff::Decision decision = following->handoff->decide(notices_, now);
  if (const auto* claim = std::get_if<backplane::Claim>(&decision)) {
    if (context_.group.has_lost_stand_in(notices_.flow().key.client.address, now)) {
      return give_up(Outcome::kTapSilent, now);
    }
    // No full segment of ours would reach the client.
    if (context_.port.find(notices_.gate())->full_segments.has_failed()) {
      return give_up(Outcome::kNoGate, now);
    }
    state_ = Claiming{std::move(*following), now + backplane::kOwnLease};
    notices_.claim(*claim, handoff()->offered_at() + backplane::kStaleGrant, now);
  } else if (const auto* outcome = std::get_if<Outcome>(&decision)) {
    give_up(*outcome, now);
  } else {
    following->wait = std::get<Handoff::Wait>(decision);
    if (const auto from = following->handoff->next_detour()) {
      notices_.ask_for_detour(*from, now);
    }
  }
}

void Flow::follow_again() {
  if (auto* claiming = std::get_if<Claiming>(&state_)) {
    notices_.close_claim();
    state_ = Following(std::move(claiming->following));
  }
}

void Flow::win(backplane::ClaimReply reply, Instant at, Instant now) {
  Handoff* handoff = this->handoff();
  if (handoff != nullptr) {
    reply.will = notices_.claim()->will;
  }
  notices_.own(reply, now);
  won_at_ = now;
  if (handoff != nullptr && now - handoff->offered_at() <= backplane::kGateSilence) {
    context_.stats.count(Outcome::kWon);
    context_.stats.claim_time.add(at - handoff->offered_at());
    state_ = Speaking{take_over(context_, notices_, std::move(*handoff).take(), now)};
  } else {
    // A first owner that is seconds late would send all that is due in one instant. So it succeeds
    // itself.
    const Estate estate = handoff == nullptr ? std::get<Adopting>(state_).estate : Estate{};
    state_ =
        Asking{std::make_unique<backplane::ClaimReply>(reply), now, now + kLongestAsking, estate};
  }
  replay_held(now);
}

void Flow::resume(Instant now) {
  const Asking& asking = std::get<Asking>(state_);
  Tap* gate = context_.port.find(notices_.gate());
  if (asking.estate.is_over) {
    // Rule B. To speak now might follow a reset.
    context_.stats.count(Outcome::kGateSilent);
    release(now);
  } else if (auto voice = gate ? succeed(context_, notices_, *asking.won, *gate, now) : nullptr) {
    context_.stats.count(Outcome::kSucceeded);
    state_ = Speaking{std::move(voice)};
  } else {
    context_.stats.count(Outcome::kNoWill);
    release(now);
  }
  replay_held(now);
}

void Flow::give_up(Outcome outcome, Instant now) {
  invariant(notices_.epoch() == 0, "a flow that was won never becomes plain");
  context_.stats.count(outcome);
  release(now);
  replay_held(now);
}

// Our TCP has ended the connection.
void Flow::close(Instant now) {
  const Remains remains = voice()->remains_of_client();
  notices_.note_client_end(voice()->client_end().value_or(tcp::Seq{}).value);
  state_ = TimeWait{.voice = std::move(std::get<Speaking>(state_).voice),
                    .deadline = now + backplane::kTimeWait,
                    .leased_until = now + kLastAckLease,
                    .is_unsure = remains == Remains::kSocket};
  free_room();
  notices_.release(true, remains, now);
}

// The flow lasts as long as its socket's TIME-WAIT. Each late segment starts that again, and the
// taps must then keep their entries for longer. False if it is over.
bool Flow::prolong(TimeWait& wait, Instant now) {
  // A kernel's timer of a minute may run this late.
  constexpr Duration kSlack = 5s;
  const Instant end = wait.voice->time_wait_end();
  // After a client's last try only a censor keeps it up, which must not fill the table so.
  const bool has_room =
      context_.stats.entries < context_.settings->share(context_.settings->self().max_flows);
  if (end > wait.leased_until + kSlack &&
      (has_room || now < wait.voice->closed_at() + backplane::kLongestBackoff)) {
    notices_.release(true, Remains::kLastAck, now);
    wait.leased_until = now + kLastAckLease;
  }
  wait.deadline = std::min({now + backplane::kTimeWait, end, wait.leased_until});
  return wait.deadline > now;
}

// Rule A: from here on the client gets only answers, and not from this flow. We may be the last to
// know that the claim had won, so the taps are told. One that knows a later epoch keeps that.
void Flow::release(Instant now) {
  const bool was_won = notices_.epoch() != 0;
  state_ = Released{.remember_until = was_won ? kNever : now,
                    .deadline = was_won ? notices_.surely_over(now) : now + backplane::kWatchLease};
  free_room();
  notices_.release(false, Remains::kSocket, now);
}

void Flow::free_room() {
  live_.reset();
  on_decoy_.reset();
  spare_.set(0);
  inherited_.set(0);
}

// A successor does not vouch for the first claim, which may have been its own.
void Flow::disown(Instant now) {
  if (is<Claiming>()) {
    notices_.disown(now);
  }
  forget();
}

// Without a word to the taps: the flow is, or may be, another relay's.
void Flow::forget() {
  state_ = Forgotten{};
  notices_.close_claim();
}

void Flow::expire(Instant now) {
  if (auto* following = std::get_if<Following>(&state_)) {
    following->deadline = notices_.born() + backplane::kLongestHandshake;
    if (following->keeps_answer) {
      give_up(Outcome::kDecoyAnswered, now);
    } else if (!following->handoff->wait_longer()) {
      give_up(following->handoff->excuse(), now);
    }
  } else if (auto* asking = std::get_if<Asking>(&state_)) {
    // A pause of our own does not count, but no run of them outlasts the taps' entries.
    asking->deadline = (must_keep_asking() ? now : context_.group.running_since()) + kLongestAsking;
    if (asking->began + backplane::kOwnLease <= now) {
      must_keep_asking() ? forget() : release(now);
    } else if (asking->deadline <= now) {
      resume(now);
    }
  } else if (is<Speaking>()) {
    close(now);
  } else if (auto* time_wait = std::get_if<TimeWait>(&state_)) {
    if (!prolong(*time_wait, now)) {
      state_ = Released{.remember_until = time_wait->is_unsure ? kNever : now,
                        .deadline = notices_.surely_over(now - backplane::kTimeWait)};
    }
  } else {
    // An open claim is never released, so the decoy stays silenced if it has won.
    if (is<Claiming, Adopting>()) {
      context_.stats.count(Outcome::kGateSilent);
    }
    forget();
  }
}

// A tap that is cut off must hear of the release when it is back, or its entry would eat a new
// connection on the same ports (rule 9).
Instant Flow::deadline(Instant now) const {
  return std::visit(
      [&]<typename State>(const State& state) -> Instant {
        if constexpr (std::is_same_v<State, Forgotten>) {
          return now;
        } else if constexpr (std::is_same_v<State, Speaking>) {
          return state.voice->closed_at();
        } else if constexpr (std::is_same_v<State, Released>) {
          const bool all_know = notices_.settled(now) && !notices_.owed();
          return std::min(state.deadline, all_know ? state.remember_until : kNever);
        } else {
          return state.deadline;
        }
      },
      state_);
}

void Flow::schedule(Instant now) {
  invariant(is<Claiming, Adopting>() == (notices_.claim() != nullptr),
            "a claim is open in just these states");
  invariant(voice() == nullptr || notices_.epoch() != 0, "only an owner speaks");
  take_acks(now);
  Voice* voice = this->voice();
  ack_leeway_ = is<Speaking>() ? voice->ack_leeway() : 0ns;
  notices_at_ = notices_.next_timer();
  const auto* following = std::get_if<Following>(&state_);
  const Instant due = std::min(deadline(now), following ? following->wait.until : kNever);
  const Instant own = std::min(std::max(due, now), notices_at_);
  wake_at(voice == nullptr ? own : std::min(own, voice->next_timer()));
}

}  // namespace refract::relay
