// The client's flows, and what their fates say about the network.

#include "client/client.hpp"

#include "wire/absence.hpp"
#include "wire/error.hpp"

namespace refract::client {
namespace {

constexpr Duration kOnItsWay = 100ms;
constexpr Duration kLastWords = 2s;
// For this long a new tunnel is in haste, since its first streams have waited already.
constexpr Duration kHaste = 1400ms;
// However often its relays are in doubt, the client asks for no more tunnels than this allows.
constexpr Duration kSeekAgain = 400ms;
constexpr size_t kMostSilencedReaders = 128;
// The first tunnel is sought unasked, so that the user learns at once whether there is a station.
constexpr Duration kFirstSeek = 10s;
// This many flows in a row are not taken over before the state says so.
constexpr unsigned kSetbacksToReport = 4;

// Whether the relay's latest word, which came on `flow`, was spoken after it seemed dead. On a
// crowded link its last words arrive long after its successors' first.
bool shows_life(const Flow& flow, const Session& session) {
  const Instant heard = session.last_heard();
  return flow.started() >= session.doubted ||
         (heard - kOnItsWay > session.doubted && heard - kLastWords > session.deposed);
}

}  // namespace

Client::Client(config::Bundle bundle, Options options, Host& host, crypto::Random& random,
               Instant now)
    : options_(std::move(options)),
      host_(host),
      random_(random),
      next_plan_(now),
      next_seek_(now),
      seek_until_(now + kFirstSeek) {
  adopt(std::move(bundle));
}

// Changes nothing if it throws.
void Client::adopt(config::Bundle bundle) {
  auto station = std::make_shared<const Station>(Station{
      bundle.station_key, bundle.tag_public, bundle.relay_public, tls::load_persona(bundle.persona),
      tls::TrustStore(bundle.roots.empty() ? options_.system_roots : bundle.roots)});
  Decoys decoys;
  for (const config::Bundle::Decoy& listing : bundle.decoys) {
    const auto known = std::ranges::find(decoys_, listing, &Decoy::listing);
    if (!listing.addresses.empty()) {
      decoys.push_back(known != decoys_.end() ? *known
                                              : std::make_shared<Decoy>(listing, random_.fork()));
    }
  }
  if (decoys.empty()) {
    throw Error("the bundle lists no decoy");
  }
  // Even one try would show, since no real browser gives up at the key exchange.
  std::erase_if(decoys, [](const auto& decoy) {
    return decoy->profile().picks_ml_kem && !tls::has_ml_kem();
  });
  if (decoys.empty()) {
    throw Error("every decoy in the bundle uses ML-KEM, which needs OpenSSL 3.5 or later");
  }
  station_ = std::move(station);
  decoys_ = std::move(decoys);
  bundle_ = std::move(bundle);
}

const Decoy* Client::use_profile(ByteView stored) {
  try {
    auto profile = std::make_shared<const cover::Profile>(cover::Profile::parse(stored));
    const auto decoy = std::ranges::find(decoys_, profile->host, &Decoy::name);
    if (decoy == decoys_.end()) {
      return nullptr;
    }
    (*decoy)->set_profile(std::move(profile));
    return decoy->get();
  } catch (const Error&) {
    return nullptr;
  }
}

template <typename Action>
void Client::with_flow(SocketId socket, Instant now, Action action) {
  const auto found = flows_.find(socket);
  if (found == flows_.end()) {
    return;
  }
  Flow& flow = *found->second;
  const uint64_t sent = flow.sent();
  const Instant heard = flow.session() ? flow.session()->last_heard() : kNever;
  action(flow);
  link_.up.carried(flow.sent() - sent, now);
  if (const std::shared_ptr<Session> session = flow.session(); session && !session->lost) {
    if (session->last_heard() > heard && shows_life(flow, *session)) {
      session->doubted = kNever;
      if (const auto accuser = std::exchange(session->accuser, nullptr);
          accuser && accuser.get() != &flow.decoy()) {
        accuser->raised_false_alarm(now);
      }
    }
    collect_events(*session);
    while (const auto message = session->tunnel->poll_message()) {
      handle_message(*session, *message, now);
    }
    if (session->tunnel->broken()) {
      lose(*session);
    }
    place_waiting(now);
  }
  if (flow.ended()) {
    flows_.erase(socket);
  } else {
    next_flow_timer_ = std::min(next_flow_timer_, flow.next_timer());
  }
  replan_by(now + 10ms);
}

void Client::handle_connected(SocketId socket, Instant now) {
  with_flow(socket, now, [&](Flow& flow) { flow.handle_connected(now); });
}

size_t Client::read_size(SocketId socket) const {
  const auto found = flows_.find(socket);
  return found == flows_.end() ? 0 : found->second->read_size();
}

std::optional<Instant> Client::busy_until(SocketId socket) const {
  const auto found = flows_.find(socket);
  return found == flows_.end() ? std::nullopt : found->second->busy_until();
}

void Client::handle_data(SocketId socket, ByteView bytes, Instant now) {
  link_.down.carried(bytes.size(), now);
  with_flow(socket, now, [&](Flow& flow) { flow.handle_data(bytes, now); });
}

void Client::handle_drained(SocketId socket, Instant now) {
  with_flow(socket, now, [&](Flow& flow) { flow.handle_drained(now); });
}

void Client::handle_closed(SocketId socket, Instant now) {
  with_flow(socket, now, [&](Flow& flow) { flow.handle_closed(now); });
}

void Client::handle_network_change(Instant now) {
  for (const auto& decoy : decoys_) {
    decoy->forget_network();
  }
  setbacks_ = 0;
  next_seek_ = now;
  replan_by(now);
}

void Client::handle_timer(Instant now) {
  std::vector<SocketId> due;
  next_flow_timer_ = kNever;
  for (const auto& [socket, flow] : flows_) {
    if (const Instant next = flow->next_timer(); next <= now) {
      due.push_back(socket);
    } else {
      next_flow_timer_ = std::min(next_flow_timer_, next);
    }
  }
  for (const SocketId socket : due) {
    with_flow(socket, now, [&](Flow& flow) { flow.handle_timer(now); });
  }
  if (next_plan_ <= now) {
    plan(now);
  }
}

void Client::handle_proof(Flow& flow, SilencedReader reader, Instant now) {
  if (status_ != Status::kConnected && status_ != Status::kConnecting) {
    // The network or the station was away, so the other decoys' failures say nothing about them.
    std::ranges::for_each(decoys_, &Decoy::forget_network);
  }
  flow.decoy().succeeded();
  if (silenced_.size() == kMostSilencedReaders) {
    silenced_.pop_front();
  }
  silenced_.push_back(std::move(reader));
  setbacks_ = 0;
  decoy_answered_ = outdated_certificate_ = false;
  set_status(Status::kConnected);
  replan_by(now);
}

void Client::handle_setback(Flow& flow, Flow::Setback setback, Instant now) {
  replan_by(now);
  if (setback == Flow::Setback::kUnreachable) {
    flow.decoy().unreachable(flow.address(), flow.started(), now);
    if (flow.decoy().rests_until() <= now) {
      next_seek_ = now;
      return;
    }
  } else if (setback != Flow::Setback::kNotTakenOver) {
    flow.decoy().broke_down(flow.started(), now);
  } else {
    // A relay that is gone shows as decoys that used to work and no longer do.
    const auto& session = flow.session();
    if (session && flow.decoy().has_worked()) {
      session->refusals.add(1, now);
      session->flooded |= !flow.used_token();
      if (session->last_heard() < flow.started() + kOnItsWay) {
        if (session->doubted == kNever) {
          session->accuser = flow.decoy().shared_from_this();
        }
        doubt(*session, now);
      }
    }
    // A tunnel's flow leads only to its own relay, whose death is no fault of the decoy's.
    if (!session || session->doubted == kNever || !flow.decoy().has_worked()) {
      flow.decoy().failed(flow.started(), now);
    }
  }
  decoy_answered_ |= setback == Flow::Setback::kNotTakenOver;
  outdated_certificate_ |= setback == Flow::Setback::kOutdatedCertificate;
  const bool relay_speaks = std::ranges::any_of(flows_, [&](const auto& other) {
    return other.second->proved() && other.second->useful(now);
  });
  if (relay_speaks || ++setbacks_ < kSetbacksToReport) {
    return;
  }
  const WallTime wall = host_.wall_time();
  const bool clock = (outdated_certificate_ && !decoy_answered_) ||
                     wall + crypto::kTagLife < bundle_.issued || wall > bundle_.expires;
  set_status(clock             ? Status::kClockWrong
             : decoy_answered_ ? Status::kNoStation
                               : Status::kNoNetwork);
}

void Client::handle_greeting(Flow& flow, std::shared_ptr<Session> session, Instant now) {
  // Another relay answers only if the flow's tap takes the tunnel's own for gone. If that was heard
  // lately, it has lost that one tap and no more.
  if (const auto& asked = flow.session()) {
    asked->forgotten |=
        asked->home() == session->home() || now - asked->last_heard() > kLongestAbsence;
  }
  next_seek_ = std::min(next_seek_, now + kSeekAgain);
  pardon_decoys();
  session->tunnel->trust_until(now + kHaste);
  if (std::ranges::any_of(sessions_, &Session::seems_dead)) {
    session->hurries_until = now + kHaste;
  }
  sessions_.push_back(std::move(session));
  replan_by(now);
}

// Successors take all of a relay's flows at once, though a quiet one may show it much later.
void Client::handle_filler(Flow& flow, Instant now) {
  if (Session& session = *flow.session(); flow.started() >= session.deposed) {
    session.deposed = now;
    doubt(session, now);
  }
}

void Client::set_status(Status status) {
  if (std::exchange(status_, status) != status) {
    host_.status_changed(status);
  }
}

}  // namespace refract::client
