#include "client/tunnels/control_requests.hpp"

#include "client/decoys/refresh.hpp"
#include "wire/error.hpp"

namespace refract::client {
namespace {

using tunnel::MessageType;

constexpr Duration kRefreshInterval = 1h;
constexpr size_t kFewTokens = 16;
constexpr size_t kMostTokens = 256;
constexpr size_t kMostSilencedReaders = 128;
constexpr size_t kMostShareIds = 64;
// No more than a few flows' tickets.
constexpr uint64_t kCalmRequests = 4000;

// Where visits bring little, fetching a share would otherwise wear out the one before.
bool affords_share(const Session& session, Instant now) {
  constexpr uint64_t kBytesPerShareByte = 20;
  constexpr uint64_t kFreeBytesPerSecond = 16;
  return session.requests.share_bytes <=
         session.tunnel->counters().user_bytes / kBytesPerShareByte +
             (now - session.times().greeted) / 1s * kFreeBytesPerSecond;
}

Bytes shares_held(Decoy& decoy) {
  std::vector<uint32_t> ids = decoy.hand().ids();
  ids.resize(std::min(ids.size(), kMostShareIds));
  Writer body;
  body.u8(ids.size());
  for (const uint32_t id : ids) {
    body.u32(id);
  }
  return body.bytes(as_bytes(decoy.name())).take();
}

void check_shares(Session& session, const std::shared_ptr<Decoy>& decoy) {
  if (session.requests.profiles_asked.insert(decoy).second) {
    session.tunnel->send_message(MessageType::kCheckShares, shares_held(*decoy));
  }
}

}  // namespace

ControlRequests::ControlRequests(config::Bundle bundle, Host& host, WorkingSet& decoys,
                                 Flows& flows)
    : host_(host), decoys_(decoys), flows_(flows) {
  adopt(std::move(bundle));
}

// A resumed session shows no chain, so the last may have been seen under an earlier bundle.
std::optional<bool> ControlRequests::is_proved(const std::string& decoy,
                                               const tls::TrustStore& roots) {
  if (const auto verdict = station_->roots.agrees_with(roots, decoy, host_.wall_time())) {
    witnesses_[decoy] = station_;
    return verdict;
  }
  const auto earlier = witnesses_.find(decoy);
  return earlier == witnesses_.end()
             ? std::nullopt
             : earlier->second->roots.agrees_with(roots, decoy, host_.wall_time());
}

// A user who took such roots could reach no relay, and so no bundle that puts them right. A decoy
// that leads to no relay is no help, and counts only if nothing is known of one that does.
bool ControlRequests::locks_out(const tls::TrustStore& roots, const config::Bundle& bundle) {
  std::set<std::optional<bool>> verdicts;
  for (const std::string& name : decoys_.ways_under(bundle)) {
    verdicts.insert(is_proved(name, roots));
  }
  if (!verdicts.contains(false)) {
    for (const config::Bundle::Decoy& decoy : bundle.decoys) {
      verdicts.insert(is_proved(decoy.name, roots));
    }
  }
  return verdicts.contains(false) && !verdicts.contains(true);
}

// Changes nothing if it throws.
void ControlRequests::adopt(config::Bundle bundle) {
  auto station = std::make_shared<const Station>(Station{
      bundle.station_key, bundle.tag_public, bundle.relay_public, tls::load_persona(bundle.persona),
      tls::TrustStore(bundle.roots.empty() ? host_.system_roots() : bundle.roots)});
  if (station_ && locks_out(station->roots, bundle)) {
    throw Error("its root certificates prove none of the decoys in use");
  }
  decoys_.adopt(bundle);
  station_ = std::move(station);
  flows_.set_station(station_);
  bundle_ = std::move(bundle);
}

void ControlRequests::expect_tickets(SilencedReader reader) {
  if (silenced_.size() == kMostSilencedReaders) {
    silenced_.pop_front();
  }
  silenced_.push_back(std::move(reader));
}

void ControlRequests::ask(Session& session, Instant now) {
  tunnel::Tunnel& tunnel = *session.tunnel;
  const bool refreshes = now >= session.requests.next_refresh &&
                         (session.requests.answered || !session.requests.tokens_asked);
  if (refreshes) {
    session.requests.profiles_asked.clear();
  }
  // An invitation has one visit of a site, which would be played over and over to fetch the bundle.
  for (const auto& decoy : bundle_.is_invitation ? decoys_.served() : Decoys()) {
    check_shares(session, decoy);
  }
  if (refreshes) {
    session.requests.next_refresh = now + kRefreshInterval;
    tunnel.send_message(MessageType::kPlaces, Writer().u32(session.requests.places).view());
    tunnel.send_message(MessageType::kWantBundle,
                        Writer().u64(bundle_.serial).bytes(bundle_part_.mark().encode()).view());
  }
  // Relays answer in order, and always give tokens. So those show that no bundle is still to come.
  if ((session.tokens.size() < kFewTokens || !session.requests.answered) &&
      !std::exchange(session.requests.tokens_asked, true)) {
    tunnel.send_message(MessageType::kWantTokens, {});
  }
  if (refreshes) {
    // A move drops the listings, and the new part of a small catalogue may be the same again.
    const uint64_t place = decoys_.place();
    if (std::exchange(catalogue_place_, place) != place) {
      catalogue_digest_ = kUnknownPart;
    }
    tunnel.send_message(MessageType::kWantCatalogue,
                        Writer().u64(place).u64(catalogue_digest_).view());
  }
  for (const auto& decoy : decoys_.settled()) {
    check_shares(session, decoy);
  }
  while (const auto name = decoys_.poll_wanted_starter()) {
    tunnel.send_message(MessageType::kWantStarter, as_bytes(*name));
  }
}

void ControlRequests::stock_up(Session& session, Instant now) {
  if (session.tunnel->counters().user_bytes > 0 && !session.seat.is_small() &&
      session.tunnel->awaited(tunnel::kControlStream) < kCalmRequests) {
    decoys_.want_spares(now);
  }
  if (!affords_share(session, now)) {
    return;
  }
  for (const auto& decoy : decoys_.decoys()) {
    if (session.requests.profiles_asked.contains(decoy) && decoy->hand().poll_worn()) {
      session.tunnel->send_message(MessageType::kWantShare, as_bytes(decoy->name()));
    }
  }
}

void ControlRequests::handle_message(Session& session, const tunnel::Message& message,
                                     Instant now) {
  Reader in(message.body);
  switch (message.type) {
    case MessageType::kTokens:
      while (in.remaining() >= sizeof(crypto::Token) && session.tokens.size() < kMostTokens) {
        session.tokens.push_back({in.array<16>(), in.array<32>()});
      }
      session.requests.tokens_asked = message.body.empty();
      session.requests.answered = now < session.requests.next_refresh || message.body.empty();
      break;
    case MessageType::kPlaces:
      session.tunnel->set_stream_limit(std::min<size_t>(session.requests.places, in.u32()));
      break;
    case MessageType::kProfile:
      if (const Decoy* decoy = decoys_.use_profile(message.body)) {
        host_.profile_received(decoy->listing(), message.body);
      }
      break;
    case MessageType::kShare:
      session.requests.share_bytes += message.body.size();
      take_share(in, now);
      break;
    case MessageType::kBundleRest:
      complete_bundle(session, message.body);
      break;
    case MessageType::kCatalogue:
      if (const auto listings = config::read_listings(message.body)) {
        catalogue_digest_ = config::listings_digest(message.body);
        decoys_.adopt(*listings);
      }
      break;
    case MessageType::kSilenced:
      if (const auto reader = std::ranges::find(silenced_, in.u32(), &SilencedReader::flow);
          reader != silenced_.end()) {
        reader->read(in.rest(), now);
      }
      break;
    case MessageType::kSeat:
      session.seat.hear(tunnel::Seat::parse(message.body), now);
      break;
    case MessageType::kGoAway:
      session.state.drain();
      break;
    default:
      break;
  }
}

void ControlRequests::take_share(Reader& in, Instant now) {
  const auto kind = static_cast<cover::ShareKind>(in.u8());
  const ByteView stored = in.rest();
  // A batch's share is never stored, so no later run plays its recordings again.
  if (const Decoy* decoy = decoys_.use_share(stored, kind, now);
      decoy != nullptr && kind == cover::ShareKind::kLasting) {
    host_.profile_received(decoy->listing(), stored);
  }
}

// If the whole is of no use, the fault may be in its start, so all is asked for again.
void ControlRequests::complete_bundle(Session& session, ByteView rest) {
  Reader in(rest);
  const auto from = tunnel::BundleMark::read(in);
  if (!in.ok()) {
    return;
  }
  const bool is_whole = from.offset == 0;
  if (is_whole) {
    bundle_part_.take();
  }
  if ((bundle_part_.add(from, in.rest()) && refresh_bundle(as_text(bundle_part_.take()))) ||
      !is_whole) {
    session.requests.next_refresh = {};
    session.requests.answered &= is_whole;
  }
}

bool ControlRequests::refresh_bundle(std::string_view text) {
  try {
    config::Bundle offered = config::open_bundle(text);
    config::check_successor(bundle_, offered);
    config::check_fresh(offered, host_.wall_time());
    if (offered.serial == bundle_.serial) {
      return false;
    }
    adopt(no_worse_than(bundle_, std::move(offered)));
  } catch (const Error& error) {
    // A relay has no say over the publisher's word: the bundle in use stays.
    host_.bundle_refused(error.what());
    return false;
  }
  host_.bundle_refreshed(text);
  return true;
}

}  // namespace refract::client
