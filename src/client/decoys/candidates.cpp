#include "client/decoys/candidates.hpp"

#include "cover/summary.hpp"
#include "tls/persona.hpp"
#include "wire/error.hpp"

namespace refract::client {
namespace {

// The nearest of so many is nearly as near as the nearest of all, and each try costs a visit.
constexpr size_t kAuditions = 4;
// One that worked and then failed may have met a fault that is over by now.
constexpr Duration kSecondChance = 10min;
constexpr size_t kHopelessPlace = 64;
// Where a third of the decoys work, one of so many does for 99 users in 100.
constexpr size_t kSpares = 12;
constexpr uint8_t kStoredVersion = 1;
constexpr uint8_t kBest = 1;
constexpr uint8_t kWithdrawn = 2;

Kind kind_of(uint64_t up, uint64_t down, Duration duration, uint64_t requests) {
  constexpr uint64_t kSlight = 5000;
  constexpr uint64_t kLight = 50'000;
  constexpr uint64_t kLargeFile = 200'000;
  constexpr uint64_t kHeavy = 300'000;
  constexpr uint64_t kHugeVisit = 2'000'000;
  constexpr uint64_t kSmallExchange = 12'000;
  constexpr uint64_t kBody = 1100;
  constexpr uint64_t kManyRequests = 6;
  constexpr Duration kQuick = 350ms;
  if (up + down < kLight && duration > 5s) {
    return Kind::kTrickle;
  }
  const bool has_bodies = up > requests * kBody;
  const bool many = requests >= kManyRequests;
  if (many && up + down < requests * kSmallExchange && duration < requests * kQuick) {
    return has_bodies ? Kind::kCalls : Kind::kFetches;
  }
  if (has_bodies) {
    return up > down ? Kind::kUploads : Kind::kPosts;
  }
  if (up + down < kSlight) {
    return Kind::kSlight;
  }
  if (down <= kLight) {
    return 5 * up > down ? Kind::kRequests : Kind::kSmallPages;
  }
  if (down > kHugeVisit && duration < 1min) {
    return Kind::kLargeFiles;
  }
  if (!many) {
    return down > kLargeFile ? Kind::kDownloads : Kind::kSmallDownloads;
  }
  if (duration < 500ms) {
    return Kind::kBursts;
  }
  return down > kHeavy ? Kind::kPages : Kind::kLightPages;
}

Kind kind_of(ByteView starter) {
  constexpr uint32_t kDraws = 24;
  const cover::Summary mean = cover::summarise(cover::Profile::parse(starter), kDraws);
  return kind_of(mean.bytes.client, mean.bytes.server, mean.duration, mean.requests);
}

// One that has worked gets a second try before any that is new.
auto unlikeliness(const Candidate& each) {
  return std::tuple(each.round_trip ? each.failures / 2 : each.failures, !each.is_best,
                    each.round_trip.value_or(Duration::max()), each.is_excused, each.turn);
}

// Keeps a few of each family of the `known` endpoints that it lacks.
void withdraw_endpoints(Candidate& each, const std::vector<Endpoint>& known) {
  for (const Endpoint& endpoint : known) {
    const size_t of_family =
        std::ranges::count(each.withdrawn_endpoints, endpoint.address.is_v4(),
                           [](const Endpoint& kept) { return kept.address.is_v4(); });
    if (of_family < config::kMaxListedAddresses / 2 &&
        std::ranges::count(each.endpoints(), endpoint) == 0) {
      each.withdrawn_endpoints.push_back(endpoint);
    }
  }
}

// No run of wrong lists may push out the endpoint that has served. After a restart that is taken to
// be the oldest, since all are forgotten once a listed one serves.
void keep_served_endpoint(Candidate& each, const Candidate& known) {
  if (!known.served_at && (!known.round_trip || known.withdrawn_endpoints.empty())) {
    return;
  }
  const Endpoint served = known.served_at ? *known.served_at : known.withdrawn_endpoints.back();
  std::vector<Endpoint>& kept = each.withdrawn_endpoints;
  const auto oldest = std::find_if(kept.rbegin(), kept.rend(), [&](const Endpoint& other) {
    return other.address.is_v4() == served.address.is_v4();
  });
  if (oldest != kept.rend() && std::ranges::count(each.endpoints(), served) == 0) {
    *oldest = served;
    std::iter_swap(oldest, kept.rbegin());
  }
}

// What the bundle does not say of where it is. A listing has one port, so this may take several.
std::vector<config::Listing> stored_listings(const Candidate& each) {
  const std::string& name = each.listing.name;
  // With no id, the next run's catalogue shows again that the starter is outdated.
  const uint32_t profile = each.is_outdated ? 0 : each.profile;
  std::vector<config::Listing> listings;
  for (const auto& [address, port] : each.withdrawn_endpoints) {
    if (listings.empty() || listings.back().port != port) {
      listings.push_back({name, port, {}, profile});
    }
    listings.back().addresses.push_back(address);
  }
  if (!each.in_bundle) {
    listings.insert(listings.begin(),
                    {name, each.listing.port, config::few_of(each.listing.addresses), profile});
  }
  return listings;
}

void write_record(Writer& out, const Candidate& each, ByteView listing, ByteView starter) {
  out.prefixed(1, as_bytes(each.listing.name))
      .u16(each.round_trip.value_or(0ms) / 1ms)
      .u8(std::min<size_t>(each.failures - each.provisional.size(), 255))
      .u8(static_cast<uint8_t>(each.kind))
      .u8((each.is_best ? kBest : 0) | (each.is_withdrawn ? kWithdrawn : 0))
      .prefixed(2, listing)
      .prefixed(3, starter);
}

// Null if none is `eligible`.
Candidate* least(auto& all, auto eligible, auto rank) {
  Candidate* best = nullptr;
  for (auto& [name, each] : all) {
    if (!each.is_member && eligible(each) && (best == nullptr || rank(each) < rank(*best))) {
      best = &each;
    }
  }
  return best;
}

// A later version of a program has another hello, and the same visits.
bool are_other_programs(const tls::Persona& one, const tls::Persona& other) {
  return one.is_browser() != other.is_browser() || one.http2_settings != other.http2_settings;
}

}  // namespace

Kind kind_of(const config::Listing& listing) {
  return kind_of(listing.up, listing.down, 1ms * listing.milliseconds, listing.turns);
}

void Candidates::set_bundled(const config::Bundle& bundle) {
  std::vector<Candidate> fresh;
  for (const config::Bundle::Decoy& decoy : bundle.decoys) {
    if (!decoy.addresses.empty()) {
      const auto known = all_.find(decoy.name);
      const bool same = known != all_.end() && known->second.listing == decoy;
      fresh.push_back({decoy, same ? known->second.kind : kind_of(decoy.profile), true});
    }
  }
  if (fresh.empty() && bundle.opt_outs.empty()) {
    throw Error("the bundle lists no decoy");
  }
  auto persona =
      bundle.persona.empty() ? std::nullopt : std::optional(tls::load_persona(bundle.persona));
  is_persona_played_ = persona && std::ranges::all_of(fresh, [&](const Candidate& each) {
                         return cover::suits(cover::Profile::parse(each.listing.profile), *persona);
                       });
  const bool is_other_program = persona_ && persona && are_other_programs(*persona_, *persona);
  persona_ = std::move(persona);
  replace(std::move(fresh), true);
  // No mark of an opt-out matches what an invitation holds, so its sites are not kept.
  std::erase_if(all_, [&](const auto& entry) {
    return entry.second.is_withdrawn && invited_.contains(entry.first);
  });
  invited_.clear();
  if (bundle.is_invitation) {
    std::ranges::transform(bundle.decoys, std::inserter(invited_, invited_.end()),
                           &config::Bundle::Decoy::name);
  }
  if (is_other_program) {
    forget_other_starters();
  }
  opt_outs_ = bundle.opt_outs;
  forget_opted_out();
}

void Candidates::set_listed(const std::vector<config::Listing>& listings) {
  std::vector<Candidate> fresh;
  for (const config::Listing& listing : listings) {
    const auto known = all_.find(listing.name);
    if (!listing.addresses.empty() && (known == all_.end() || !known->second.in_bundle)) {
      Candidate& each =
          fresh.emplace_back(Candidate{{listing.name, listing.addresses, listing.port},
                                       kind_of(listing),
                                       false,
                                       listing.profile});
      if (known != all_.end()) {
        each.listing.profile = known->second.listing.profile;
        each.is_outdated = known->second.is_outdated || known->second.profile != listing.profile;
      }
    }
  }
  replace(std::move(fresh), false);
}

void Candidates::replace(std::vector<Candidate> fresh, bool in_bundle) {
  auto old = std::exchange(all_, {});
  for (Candidate& each : fresh) {
    each.turn = random_.u64();
    if (const auto known = old.find(each.listing.name); known != old.end()) {
      each.round_trip = known->second.round_trip;
      each.is_best = known->second.is_best;
      each.served_at = known->second.served_at;
      if (known->second.in_bundle || known->second.is_worth_keeping()) {
        withdraw_endpoints(each, known->second.endpoints());
        keep_served_endpoint(each, known->second);
      }
      // Other addresses are another chance.
      if (known->second.endpoints() == each.endpoints()) {
        each.failures = known->second.failures;
        each.provisional = known->second.provisional;
        each.failed = known->second.failed;
        each.was_blocked = known->second.was_blocked;
        each.is_excused = known->second.is_excused;
      }
    }
    all_.try_emplace(each.listing.name, each);
  }
  for (auto& [name, each] : old) {
    if (each.in_bundle != in_bundle) {
      all_.try_emplace(name, std::move(each));
    } else if (each.in_bundle || each.is_worth_keeping()) {
      each.in_bundle = each.is_member = false;
      each.is_withdrawn = true;
      all_.try_emplace(name, std::move(each));
    }
  }
}

void Candidates::set_starter(Candidate& candidate, ByteView starter) {
  if (!candidate.listing.profile.empty()) {
    candidate.kind = kind_of(starter);
  }
  candidate.listing.profile = to_bytes(starter);
  candidate.is_outdated = candidate.is_member = false;
  forget_opted_out();
}

// One program's visits must not follow another's hello, even if they are the only way in.
std::optional<const tls::Persona*> Candidates::persona_for(const cover::Profile& visits) const {
  if (!persona_ || !is_persona_played_ || cover::suits(visits, *persona_)) {
    return nullptr;
  }
  for (const char* name : {"chromium", "libcurl"}) {
    if (const tls::Persona* own = tls::builtin_persona(name); cover::suits(visits, *own)) {
      return own;
    }
  }
  return std::nullopt;
}

// The catalogue's stay if they can keep their own hello: they may be the only way to newer ones.
void Candidates::forget_other_starters() {
  std::erase_if(all_, [](const auto& entry) { return entry.second.is_withdrawn; });
  for (auto& [name, each] : all_) {
    if (!each.in_bundle && !is_persona_played_) {
      each.listing.profile.clear();
      each.is_member = false;
    }
  }
}

// A decoy is known to have opted out only by its starter.
void Candidates::forget_opted_out() {
  std::erase_if(all_, [&](const auto& entry) {
    const Candidate& each = entry.second;
    return !each.in_bundle &&
           std::ranges::count(opt_outs_, config::opt_out_of(each.listing.profile)) > 0;
  });
}

bool Candidates::any_withdrawn() const {
  return std::ranges::any_of(all_, [](const auto& entry) {
    return entry.second.is_withdrawn || !entry.second.withdrawn_endpoints.empty();
  });
}

void Candidates::forget_withdrawn() {
  std::erase_if(all_, [](const auto& entry) { return entry.second.is_withdrawn; });
  for (auto& [name, each] : all_) {
    if (!std::exchange(each.withdrawn_endpoints, {}).empty()) {
      each.is_member = false;
    }
  }
}

Candidate* Candidates::likeliest(Kind kind) {
  return least(
      all_,
      [&](const Candidate& each) { return each.kind == kind && !each.listing.profile.empty(); },
      unlikeliness);
}

std::vector<Candidate*> Candidates::likeliest_without_starter(Kind kind, size_t most) {
  std::vector<Candidate*> found;
  for (auto& [name, each] : all_) {
    if (each.kind == kind && each.listing.profile.empty()) {
      found.push_back(&each);
    }
  }
  std::ranges::sort(found, {}, [](const Candidate* each) { return unlikeliness(*each); });
  found.resize(std::min(found.size(), most));
  return found;
}

std::vector<Candidate*> Candidates::missing_spares() {
  const size_t held =
      std::ranges::count_if(all_, [](const auto& entry) { return entry.second.is_spare(); });
  const size_t lacking = kSpares - std::min(held, kSpares);
  std::multimap<size_t, Candidate*> by_rank;
  for (size_t kind = 0; kind < kKinds && lacking > 0; ++kind) {
    size_t rank = 0;
    for (Candidate* each : likeliest_without_starter(static_cast<Kind>(kind), lacking)) {
      if (each->failures == 0 && !each->is_withdrawn) {
        by_rank.emplace(rank++, each);
      }
    }
  }
  std::vector<Candidate*> missing;
  for (auto next = by_rank.begin(); next != by_rank.end() && missing.size() < lacking; ++next) {
    missing.push_back(next->second);
  }
  return missing;
}

// Those that the bundle does not name come first: the censor knows fewer of them, and users spread
// out.
Candidate* Candidates::challenger(Kind kind, Duration round_trip, Instant now) {
  const size_t working = std::ranges::count_if(all_, [&](const auto& entry) {
    return entry.second.kind == kind && entry.second.round_trip;
  });
  return least(
      all_,
      [&](const Candidate& each) {
        return each.kind == kind && (each.round_trip ? is_nearer(*each.round_trip, round_trip) &&
                                                           each.failed < now - kSecondChance
                                                     : each.failures == 0 && working < kAuditions);
      },
      [](const Candidate& each) {
        return std::tuple(!each.round_trip, each.in_bundle, each.turn);
      });
}

float Candidates::hope() const {
  // It begins at four in five, and a few failures outweigh that.
  float worked = 1;
  float tried = 1.25F;
  for (const auto& [name, each] : all_) {
    worked += each.round_trip ? 1 : 0;
    tried += each.untried() ? 0 : 1;
  }
  return worked / tried;
}

uint64_t Candidates::place() {
  size_t failed = 0;
  for (const auto& [name, each] : all_) {
    if (!each.in_bundle && each.round_trip) {
      return place_;
    }
    failed += !each.in_bundle && each.failures > 0 ? 1 : 0;
  }
  if (failed >= kHopelessPlace) {
    place_ = random_.u64();
    // Members stay until the new part comes, since the working set still looks them up.
    std::erase_if(
        all_, [](const auto& entry) { return !entry.second.in_bundle && !entry.second.is_member; });
  }
  return place_;
}

Bytes Candidates::store() const {
  Writer out;
  out.u8(kStoredVersion).u64(place_);
  for (const auto& [name, each] : all_) {
    if (each.untried() && !each.is_spare() && !each.is_withdrawn &&
        each.withdrawn_endpoints.empty()) {
      continue;
    }
    const std::vector<config::Listing> listings = stored_listings(each);
    if (listings.empty()) {
      write_record(out, each, {}, {});
    }
    ByteView starter = each.is_spare() || (!each.in_bundle && each.is_worth_keeping())
                           ? each.listing.profile
                           : ByteView();
    for (const config::Listing& listing : listings) {
      write_record(out, each, config::write_listings({&listing, 1}), std::exchange(starter, {}));
    }
  }
  return out.take();
}

void Candidates::restore(ByteView stored) {
  Reader in(stored);
  const uint8_t version = in.u8();
  const uint64_t place = in.u64();
  if (!in.ok() || version != kStoredVersion) {
    return;
  }
  place_ = place;
  while (!in.empty()) {
    const std::string name(as_text(in.prefixed(1)));
    const Duration round_trip = 1ms * in.u16();
    const unsigned failures = in.u8();
    const uint8_t kind = in.u8();
    const uint8_t flags = in.u8();
    const auto listings = config::read_listings(in.prefixed(2));
    const ByteView starter = in.prefixed(3);
    if (!in.ok() || kind >= kKinds) {
      break;
    }
    const auto listing = listings && listings->size() == 1 ? listings->front() : config::Listing();
    if (!listing.addresses.empty()) {
      all_.try_emplace(name, Candidate{{name, listing.addresses, listing.port, to_bytes(starter)},
                                       static_cast<Kind>(kind),
                                       false,
                                       listing.profile});
    }
    if (const auto found = all_.find(name); found != all_.end()) {
      found->second.round_trip = round_trip > 0ms ? std::optional(round_trip) : std::nullopt;
      found->second.failures = failures;
      found->second.is_best = (flags & kBest) != 0;
      found->second.is_withdrawn = (flags & kWithdrawn) != 0 && !found->second.in_bundle;
      withdraw_endpoints(found->second, endpoints_of({name, listing.addresses, listing.port}, {}));
    }
  }
  forget_opted_out();
}

}  // namespace refract::client
