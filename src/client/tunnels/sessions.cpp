#include "client/tunnels/sessions.hpp"

#include "client/planning/need.hpp"
#include "wire/absence.hpp"

namespace refract::client {
namespace {

constexpr Duration kOnItsWay = 100ms;
constexpr Duration kLastWords = 2s;
// For this long a new tunnel is in haste, since its first streams have waited already.
constexpr Duration kHaste = 1400ms;
// Relays keep a tunnel without flows for longer than this.
constexpr Duration kLongestIdle = 120s;
// A user with streams will soon open more, so another tunnel is sought before any waits for it.
constexpr Duration kSeekInDoubt = 2s;
constexpr size_t kMostUntold = 4;

// Whether the relay's latest word, which came on `flow`, was spoken after it seemed dead. On a
// crowded link its last words arrive long after its successors' first.
bool shows_life(const Flow& flow, const Session& session) {
  const Instant heard = session.last_heard();
  return flow.started() >= session.doubted ||
         (heard - kOnItsWay > session.doubted && heard - kLastWords > session.deposed);
}

// Giving a tunnel up loses bytes that its relay has acknowledged. Unless a relay says that it is
// gone, a crash cannot be told from a fault on the way, and only time decides.
bool given_up(const Session& session, Instant now) {
  if (session.tunnel->settled()) {
    return session.doubted < now - kLongestStall || session.last_heard() < now - kLongestIdle;
  }
  const Instant since = std::min(session.silent_since(), session.unsettled_since);
  return since < now - (session.tunnel->has_confirmed_stream() ? kHorizon : kLongestStall);
}

void note_progress(Session& session, Instant now) {
  const tunnel::Tunnel& tunnel = *session.tunnel;
  const uint64_t sent = tunnel.counters().sent + tunnel.counters().resent;
  const bool moved = std::exchange(session.sent_before, sent) != sent;
  session.unsettled_since =
      moved || tunnel.settled() || !session.streams.empty() || !tunnel.has_more_to_tell()
          ? kNever
          : std::min(session.unsettled_since, now);
  session.mute_since = moved || tunnel.unsent() == 0 || session.seems_dead()
                           ? kNever
                           : std::min(session.mute_since, now);
}

}  // namespace

std::shared_ptr<Session> Sessions::current() const {
  const auto found = std::ranges::find_if(sessions_, &Session::takes_streams);
  return found == sessions_.end() ? nullptr : *found;
}

bool Sessions::wants_another(Instant now) const {
  return now < seek_until_ || streams_.any_unanswered();
}

void Sessions::handle_greeting(const Flow& flow, std::shared_ptr<Session> session, Instant now) {
  // Another relay answers only if the flow's tap takes the tunnel's own for gone. If that was heard
  // lately, it has lost that one tap and no more.
  if (const auto& asked = flow.session();
      asked && (asked->home() == session->home() || now - asked->last_heard() > kLongestAbsence)) {
    // A tap can make a greeting too, so for now it only raises a doubt.
    doubt(*asked, now);
    session->replaces = asked;
  }
  session->demand = DemandModel(history_);
  if (std::ranges::any_of(sessions_, &Session::seems_dead)) {
    session->hurries_until = now + kHaste;
  }
  sessions_.push_back(std::move(session));
}

void Sessions::handle_word(const Flow& flow, Instant now) {
  if (Session& session = *flow.session(); shows_life(flow, session)) {
    if (std::exchange(session.refused_into_doubt, false)) {
      // The word may come long after the refusals have ended.
      decoys_.record(FalseAlarm{std::min(now, session.doubted + kLastWords)});
    }
    session.doubted = kNever;
  }
}

// Successors take all of a relay's flows at once, though a quiet one may show it much later.
void Sessions::handle_filler(const Flow& flow, Instant now) {
  if (Session& session = *flow.session(); flow.started() >= session.deposed) {
    session.deposed = now;
    sitting_.leave(session);
    doubt(session, now);
  }
}

// A relay that is gone shows as decoys that used to work and no longer do.
void Sessions::handle_refusal(const Flow& flow, Instant now) {
  Session& session = *flow.session();
  session.flooded |= !flow.used_token();
  if (session.last_heard() < flow.started() + kOnItsWay) {
    session.refused_into_doubt |= session.doubted == kNever;
    doubt(session, now);
  }
}

// Its first probe and the search for another tunnel start at once, and either may find a relay.
void Sessions::doubt(Session& session, Instant now) {
  if (session.doubted == kNever && !session.lost) {
    session.doubted = now;
    on_doubt_(session);
    if (!session.streams.empty()) {
      seek_until_ = now + kSeekInDoubt;
    }
  }
}

void Sessions::review(Instant now) {
  for (const auto& session : sessions_) {
    if (session->first_asked <= session->last_heard()) {
      session->first_asked = session->last_started;
    }
    if (session->is_in_outage(now)) {
      doubt(*session, now);
    }
    if (session->avoided_until || (session->draining && !session->tunnel->worn())) {
      sitting_.leave(*session);
    }
    if (session->avoided_until && (current() || now >= *session->avoided_until)) {
      session->draining |= current() != nullptr;
      session->avoided_until.reset();
    }
  }
  const auto preferred = current();
  if (preferred) {
    seek_until_ = now;
    sitting_.note_use(*preferred, now);
  }
  for (const auto& session : sessions_) {
    if (session->seems_dead() && preferred && now - preferred->last_heard() < kLongestSilence) {
      streams_.ask_elsewhere(*session, now);
    }
    note_progress(*session, now);
    // A doubted tunnel stays until there is another, since a full fleet would give us none.
    const bool unused =
        session != preferred && session->tunnel->settled() && (preferred || session->draining);
    if (unused || session->is_gone || given_up(*session, now)) {
      lose(*session);
    }
  }
  drop_lost(now);
  const auto may_soon_answer = [&](const auto& session) {
    return session->seems_dead() && !session->is_in_outage(now);
  };
  if (!preferred && std::ranges::any_of(sessions_, may_soon_answer)) {
    streams_.prolong_waiting();
  }
}

void Sessions::drop_lost(Instant now) {
  for (const auto& session : sessions_) {
    if (session->lost) {
      session->lost_at = now;
      untold_.insert(untold_.begin(), session);
    }
  }
  std::erase_if(sessions_, [](const auto& session) { return session->lost; });
  std::erase_if(untold_, [&](const auto& session) {
    return !session->tunnel->owes_farewell() || session->tunnel->broken() || session->is_gone ||
           now - std::min(session->last_heard(), session->lost_at) > kLongestOutage;
  });
  untold_.resize(std::min(untold_.size(), kMostUntold));
}

void Sessions::lose(Session& session) {
  if (!std::exchange(session.lost, true)) {
    streams_.handle_loss(session);
  }
}

}  // namespace refract::client
