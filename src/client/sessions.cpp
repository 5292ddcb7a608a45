// Tunnels: which one takes new streams, when one is given up, and what relays say.

#include "client/client.hpp"
#include "wire/error.hpp"

namespace refract::client {
namespace {

using tunnel::MessageType;

constexpr Duration kLongestMute = 8s;
// Relays keep a tunnel without flows for longer than this.
constexpr Duration kLongestIdle = 120s;
// A user with streams will soon open more, so another tunnel is sought before any waits for it.
constexpr Duration kSeekInDoubt = 2s;
constexpr Duration kRefreshInterval = 1h;
constexpr size_t kFewTokens = 16;
constexpr size_t kMostTokens = 256;

// Giving a tunnel up loses bytes that its relay has acknowledged. Unless another relay says that it
// is gone, a dead relay cannot be told from a fault on the way, and only time decides.
bool given_up(const Session& session, Instant now) {
  const Instant stalled = session.streams.empty() ? session.doubted : session.last_heard();
  return stalled < now - kLongestStall || session.last_heard() < now - kLongestIdle;
}

}  // namespace

std::shared_ptr<Session> Client::current() const {
  const auto found = std::ranges::find_if(sessions_, &Session::takes_streams);
  return found == sessions_.end() ? nullptr : *found;
}

// Its first probe and the search for another tunnel start at once, and either may find a relay.
void Client::doubt(Session& session, Instant now) {
  if (session.doubted == kNever && !session.lost) {
    session.doubted = now;
    session.last_started = {};
    session.tunnel->trust_until(now);
    if (!session.streams.empty()) {
      seek_until_ = now + kSeekInDoubt;
    }
    pardon_decoys();
    replan_by(now);
  }
}

// Decoys that used to work have more likely failed for want of a relay than by their own fault.
void Client::pardon_decoys() {
  for (const auto& decoy : decoys_) {
    if (decoy->has_worked()) {
      decoy->pardon();
    }
  }
}

// The decoys that work may have no room upward, while the others rest after a fault that is over.
void Client::wake_decoys_if_mute(Session& session, Instant now) {
  const tunnel::Tunnel& tunnel = *session.tunnel;
  const uint64_t sent = tunnel.counters().sent + tunnel.counters().resent;
  if (std::exchange(session.sent_before, sent) != sent || tunnel.unsent() == 0 ||
      session.seems_dead()) {
    session.mute_since = kNever;
  } else if (session.mute_since == kNever) {
    session.mute_since = now;
  } else if (now - session.mute_since > kLongestMute) {
    session.mute_since = now;
    std::ranges::for_each(decoys_, &Decoy::forget_failures);
  }
}

void Client::review_sessions(Instant now) {
  const auto preferred = current();
  if (preferred && sessions_.size() > 1 && now - preferred->last_heard() < kLongestSilence) {
    move_unsent(preferred, now);
  }
  for (const auto& session : sessions_) {
    wake_decoys_if_mute(*session, now);
    // A doubted tunnel stays until there is another, since a full fleet would give us none.
    const bool unused =
        session != preferred && session->tunnel->settled() && (preferred || session->draining);
    if (unused || session->forgotten || given_up(*session, now)) {
      lose(*session);
    }
  }
  std::erase_if(sessions_, &Session::lost);
}

void Client::lose(Session& session) {
  if (!std::exchange(session.lost, true)) {
    for (const auto& [within, id] : session.streams) {
      fail(id, tunnel::Ending::kTunnelLost);
    }
  }
}

void Client::ask_relay(Session& session, Instant now) {
  tunnel::Tunnel& tunnel = *session.tunnel;
  if (session.tokens.size() < kFewTokens && !std::exchange(session.tokens_asked, true)) {
    tunnel.send_message(MessageType::kWantTokens, {});
  }
  if (now >= session.next_refresh) {
    session.next_refresh = now + kRefreshInterval;
    tunnel.send_message(MessageType::kWantBundle, Writer().u64(bundle_.serial).view());
    for (const auto& decoy : decoys_) {
      tunnel.send_message(MessageType::kWantProfile,
                          Writer().u32(decoy->profile().id).bytes(as_bytes(decoy->name())).view());
    }
  }
}

void Client::handle_message(Session& session, const tunnel::Message& message, Instant now) {
  Reader in(message.body);
  switch (message.type) {
    case MessageType::kTokens:
      while (in.remaining() >= sizeof(crypto::Token) && session.tokens.size() < kMostTokens) {
        session.tokens.push_back({in.array<16>(), in.array<32>()});
      }
      session.tokens_asked = message.body.empty();
      break;
    case MessageType::kProfile:
      if (const Decoy* decoy = use_profile(message.body)) {
        host_.profile_received(decoy->listing(), message.body);
      }
      break;
    case MessageType::kBundle:
      refresh_bundle(as_text(message.body));
      break;
    case MessageType::kSilenced:
      if (const auto reader = std::ranges::find(silenced_, in.u32(), &SilencedReader::flow);
          reader != silenced_.end()) {
        reader->read(in.rest(), now);
      }
      break;
    case MessageType::kGoAway:
      session.draining = true;
      break;
    default:
      break;
  }
}

void Client::refresh_bundle(std::string_view text) {
  try {
    config::Bundle offered = config::open_bundle(text);
    config::check_successor(bundle_, offered);
    config::check_fresh(offered, host_.wall_time());
    if (offered.serial == bundle_.serial) {
      return;
    }
    adopt(std::move(offered));
  } catch (const Error&) {
    // A relay has no say over the publisher's word: the bundle in use stays.
    return;
  }
  host_.bundle_refreshed(text);
  for (const auto& session : sessions_) {
    session->next_refresh = {};
  }
}

}  // namespace refract::client
