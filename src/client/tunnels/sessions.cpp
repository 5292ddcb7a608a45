#include "client/tunnels/sessions.hpp"

#include "client/planning/need.hpp"
#include "wire/absence.hpp"

namespace refract::client {
namespace {

using Sign = SessionState::Sign;

constexpr Duration kOnItsWay = 100ms;
constexpr Duration kLastWords = 2s;
// A user with streams will soon open more, so another tunnel is sought before any waits for it.
constexpr Duration kSeekInDoubt = 2s;
constexpr size_t kMostUntold = 4;

// Whether the relay's latest word, which came on `flow`, was spoken after it seemed dead. On a
// crowded link its last words arrive long after its successors' first.
bool shows_life(const Flow& flow, const Session& session) {
  const Instant heard = session.last_heard();
  return flow.started() >= session.state.doubted_since() ||
         (heard - kOnItsWay > session.state.doubted_since() &&
          heard - kLastWords > session.times().deposed);
}

}  // namespace

std::shared_ptr<Session> Sessions::current() const {
  const auto found = std::ranges::find_if(sessions_, &Session::takes_streams);
  return found == sessions_.end() ? nullptr : *found;
}

bool Sessions::wants_another(Instant now) const {
  const auto is_awaited = [&](const auto& session) {
    return !session->state.is_draining() && session->may_be_only_crowded(now);
  };
  return (now < seek_until_ || streams_.any_unanswered()) &&
         std::ranges::none_of(sessions_, is_awaited);
}

void Sessions::handle_greeting(const Flow& flow, std::shared_ptr<Session> session, Instant now) {
  // Another relay answers only if the flow's tap takes the tunnel's own for gone. If that was heard
  // lately, it has lost that one tap and no more.
  if (const auto& asked = flow.session();
      asked && (asked->home() == session->home() || now - asked->last_heard() > kLongestAbsence)) {
    // A tap can make a greeting too, so for now it only raises a doubt.
    doubt(*asked, Sign::kOther, now);
    session->replace(asked);
  }
  session->demand = DemandModel(history_);
  if (std::ranges::any_of(sessions_, &Session::seems_dead)) {
    session->note_haste(now);
  }
  sessions_.push_back(std::move(session));
}

void Sessions::handle_word(const Flow& flow, Instant now) {
  if (Session& session = *flow.session(); shows_life(flow, session)) {
    const Instant doubted = session.state.doubted_since();
    if (session.state.clear_doubt()) {
      // The word may come long after the refusals have ended.
      decoys_.record(FalseAlarm{std::min(now, doubted + kLastWords)});
    }
  }
}

void Sessions::handle_filler(const Flow& flow, Instant now) {
  if (Session& session = *flow.session(); session.note_filler(flow.started(), now)) {
    sitting_.leave(session);
    doubt(session, Sign::kOther, now);
  }
}

// A relay that is gone shows as decoys that used to work and no longer do.
void Sessions::handle_refusal(const Flow& flow, Instant now) {
  Session& session = *flow.session();
  note_passed_tag(flow);
  if (session.last_heard() < flow.started() + kOnItsWay) {
    doubt(session, Sign::kRefusedFlow, now);
  }
}

// Its first probe and the search for another tunnel start at once, and either may find a relay.
void Sessions::doubt(Session& session, Sign sign, Instant now) {
  if (session.state.doubt(sign, now)) {
    on_doubt_(session);
    if (!session.streams.empty()) {
      seek_until_ = now + kSeekInDoubt;
    }
  }
}

void Sessions::review(Instant now) {
  for (const auto& session : sessions_) {
    session->note_progress(now);
    if (session->is_in_outage(now)) {
      doubt(*session, Sign::kOther, now);
    }
    if (session->state.is_avoided() || (session->state.is_draining() && !session->tunnel->worn())) {
      sitting_.leave(*session);
    }
    session->state.review_avoidance(current() != nullptr, now);
  }
  const auto preferred = current();
  if (preferred) {
    seek_until_ = now;
    sitting_.note_use(*preferred, now);
  }
  for (const auto& session : sessions_) {
    if (session->seems_dead() && preferred && now - preferred->last_heard() < kLongestSilence) {
      // If its own relay has answered anew, the next probe gets through or learns of a restart.
      const bool is_another = session->home() != preferred->home();
      streams_.ask_elsewhere(*session, is_another, now);
      // Sites have seen the other relay by now, and one flow that gets through is no cure.
      if (is_another && preferred->tunnel->has_confirmed_stream()) {
        session->state.drain();
      }
    }
    // A doubted tunnel stays until there is another, since a full fleet would give us none.
    const bool unused = session != preferred && session->tunnel->settled() &&
                        (preferred || session->state.is_draining());
    if (unused || session->state.is_gone() || session->has_timed_out(now)) {
      lose(*session, now);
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
    if (session->state.is_lost()) {
      untold_.insert(untold_.begin(), session);
    }
  }
  std::erase_if(sessions_, [](const auto& session) { return session->state.is_lost(); });
  std::erase_if(untold_, [&](const auto& session) {
    return !session->tunnel->owes_farewell() || session->tunnel->broken() ||
           session->state.is_gone() ||
           now - std::min(session->last_heard(), session->state.lost_at()) > kLongestOutage;
  });
  untold_.resize(std::min(untold_.size(), kMostUntold));
}

void Sessions::lose(Session& session, Instant now) {
  if (session.state.lose(now)) {
    streams_.handle_loss(session);
  }
}

}  // namespace refract::client
