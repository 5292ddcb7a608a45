// When to start a flow, and for which tunnel.

#include "client/client.hpp"

namespace refract::client {
namespace {

// Flows start this far apart, so that one handshake's work never delays another's.
constexpr Duration kStagger = 3ms;
// Where flows are being broken each brings little, and the scheduler would start dozens a second.
constexpr Duration kBrokenStagger = 160ms;
constexpr Duration kBusyTick = 20ms;
constexpr Duration kIdleTick = 250ms;
// A doubted relay is tried this often at first.
constexpr Duration kProbeInterval = 400ms;
// When no station answers, every so many tries use the bundle's own visits.
constexpr unsigned kStarterEvery = 4;

// A relay that refuses flows is short of something, so each refusal doubles the time between them.
Duration stagger(const Session& session, Instant now) {
  constexpr int kMostDoublings = 9;
  const int refusals = std::min(static_cast<int>(session.refusals.at(now)), kMostDoublings);
  const Duration usual =
      session.doubted == kNever ? session.stagger : kProbeInterval + (now - session.doubted) / 8;
  return std::max(usual, kStagger * (1 << refusals));
}

}  // namespace

void Client::plan(Instant now) {
  next_plan_ = kNever;
  for (const auto& [socket, flow] : flows_) {
    if (!flow->useful(now)) {
      flow->report_break();
    }
  }
  review_sessions(now);
  place_waiting(now);
  fail_unanswered(now);
  const auto preferred = current();
  if (preferred) {
    seek_until_ = now;
  } else if (!waiting_.empty() || now < seek_until_ ||
             std::ranges::any_of(sessions_, &Session::has_movable_streams)) {
    seek(now);
    replan_by(now + kBusyTick);
  }
  for (const auto& session : sessions_) {
    serve(session, now);
  }
}

// Parallel tries would each make a tunnel of their own, so a second starts only if the first is
// slow, and they thin out for as long as none is taken over.
void Client::seek(Instant now) {
  if (now < next_seek_) {
    return;
  }
  const auto pick = choose_opener(playable(true, now));
  if (!pick) {
    return;
  }
  const auto& [decoy, index] = *pick;
  const bool starter = setbacks_ % kStarterEvery == kStarterEvery - 1;
  start(decoy, starter ? decoy->starter_card() : decoy->play(index), nullptr, now);
  const Duration pause = decoy->round_trip() * (4 << std::min(setbacks_ / 4, 3U));
  next_seek_ = now + pause + Duration(random_.below(pause.count() / 4));
}

Client::Supply Client::supply_of(const Session& session, Instant now) const {
  Supply supply;
  for (const auto& [socket, flow] : flows_) {
    if (flow->session().get() == &session && flow->useful(now) && !flow->decoy().only_failed()) {
      flow->project(now, supply.room);
      supply.steady = std::max(supply.steady, flow->steady_for(kLongestSilence, now));
      supply.speaking |= flow->proved();
    }
  }
  return supply;
}

// A tunnel is kept up until its relay knows that every stream has ended, and while it is in doubt
// with no other to take its place.
Client::Needs Client::needs_of(const Session& session, Instant now) const {
  const auto preferred = current();
  const bool awaited = preferred.get() == &session && !waiting_.empty();
  return {.room = awaited || !session.demand.quiet(*session.tunnel, now),
          .contact =
              awaited || !session.tunnel->settled() || (session.doubted != kNever && !preferred)};
}

void Client::serve(const std::shared_ptr<Session>& session, Instant now) {
  session->tunnel->expire(now);
  session->owing = session->tunnel->owes_frames() ? std::min(session->owing, now) : kNever;
  const Supply supply = supply_of(*session, now);
  if (session == current() && supply.speaking) {
    ask_relay(*session, now);
  }
  const Needs needs = needs_of(*session, now);
  replan_by(now + (needs.room ? kBusyTick : needs.contact ? kIdleTick : 10s));
  if ((!needs.room && !needs.contact) || now - session->last_started < stagger(*session, now)) {
    return;
  }
  if (const auto pick = choose(*session, needs, supply, now)) {
    start(pick->decoy, pick->decoy->play(pick->card), session, now);
    replan_by(now + kStagger);
  }
}

void Client::start(const std::shared_ptr<Decoy>& decoy, Card card, std::shared_ptr<Session> session,
                   Instant now) {
  const IpAddress address = decoy->endpoint().address;
  crypto::Tag tag;
  // A token cannot start a new tunnel. So the first flow after a silence does without, in case the
  // relay has died meanwhile, unless only tokens have been getting through.
  const bool scouts = session && !session->flooded &&
                      now - std::max(session->last_heard(), session->last_started) > kProbeInterval;
  if (session && !session->tokens.empty() && session->doubted == kNever && !scouts) {
    tag = make_tag(session->tokens.back(), address);
    session->tokens.pop_back();
  } else {
    tag = make_tag(station_->tag_public, address, session ? session->home() : crypto::Home{},
                   host_.wall_time(), random_);
  }
  if (session) {
    session->last_started = now;
    session->stagger = decoy->horizon() == UINT64_MAX ? kStagger : kBrokenStagger;
  }
  const SocketId socket = decoy->last_flow = next_socket_++;
  flows_[socket] = std::make_unique<Flow>(socket, Flow::Context{host_, random_, *this}, station_,
                                          decoy, std::move(card), std::move(session), tag, now);
  next_flow_timer_ = std::min(next_flow_timer_, flows_[socket]->next_timer());
}

}  // namespace refract::client
