#pragma once

#include <map>
#include <set>

#include "client/health/outcome_log.hpp"
#include "config/bundle.hpp"
#include "config/catalogue.hpp"
#include "cover/manner.hpp"
#include "crypto/random.hpp"

namespace refract::client {

// What a decoy's visits are good for. One decoy of a kind does as well as many.
enum class Kind : uint8_t {
  // Long and small: listening, and small talk.
  kTrickle,
  // Many quick exchanges, with bodies or without.
  kCalls,
  kFetches,
  kUploads,
  // Fewer or slower, with bodies. Never of one kind with decoys that have no room upward.
  kPosts,
  // Many requests and answers, heavy or light.
  kPages,
  kLightPages,
  kDownloads,
  // As kPages, but soon over, so that little of a visit outlasts the page it was for.
  kBursts,
  // Real sites' visits are mostly light, and one of 3 KB does another job than one of 100 KB.
  kSmallDownloads,
  kSmallPages,
  // Much of a visit is its requests: the cheapest room upward where no site takes bodies.
  kRequests,
  // Little more than a handshake: the cheapest word with the relay.
  kSlight,
  // Megabytes at once: a long download needs few of them.
  kLargeFiles,
};
inline constexpr size_t kKinds = static_cast<size_t>(Kind::kLargeFiles) + 1;

Kind kind_of(const config::Listing& listing);

// By enough to be worth another profile.
constexpr bool is_nearer(Duration one, Duration other) { return one * 10 < other * 9; }

// A listed decoy, and how it has fared from this network.
struct Candidate {
  // Its starter is empty until that has been fetched.
  config::Bundle::Decoy listing;
  Kind kind{};
  bool in_bundle = false;
  // The id of its whole profile, if the catalogue lists it.
  uint32_t profile = 0;
  // The order in which this client tries decoys that are otherwise alike.
  uint64_t turn = 0;
  // Known once it has worked.
  std::optional<Duration> round_trip;
  // How often it has been dropped for failing since then, or ever.
  unsigned failures = 0;
  // Those of them that may yet turn out to be an outage's, by the id that it had then. They are not
  // stored.
  std::vector<DecoyId> provisional;
  Instant failed = Instant::min();
  // That last time it could not be reached while others could, so the station was not at fault.
  bool was_blocked = false;
  Instant asked = Instant::min();
  bool is_member = false;
  // It is the one of its kind whose whole profile has been fetched.
  bool is_best = false;
  // It is listed no more, but may be the only way to a later list.
  bool is_withdrawn = false;
  // Likewise these, whose address or port a list has taken away.
  std::vector<Endpoint> withdrawn_endpoints;
  // Where it has last been seen to lead to a relay, in this run.
  std::optional<Endpoint> served_at;
  // Its starter is of an earlier profile than the catalogue's, and may be the only way to the new.
  bool is_outdated = false;
  // It has failed, but perhaps while the station took no flow.
  bool is_excused = false;

  [[nodiscard]] std::vector<Endpoint> endpoints() const {
    return endpoints_of(listing, withdrawn_endpoints);
  }
  [[nodiscard]] bool is_undecided() const { return !round_trip && failures == 0; }
  [[nodiscard]] bool untried() const { return is_undecided() && !is_excused; }
  [[nodiscard]] bool is_worth_keeping() const { return round_trip || is_withdrawn; }
  // It can be tried with no tunnel, though a censor has blocked all that the bundle names.
  [[nodiscard]] bool is_spare() const {
    return !in_bundle && !is_withdrawn && failures == provisional.size() &&
           !listing.profile.empty();
  }
  [[nodiscard]] bool wants_starter() const { return listing.profile.empty() || is_outdated; }
};

// All the decoys that the client has been told of: the bundle's, and its part of the catalogue.
// Each takes a few hundred bytes, and a starter if it has one.
class Candidates {
 public:
  explicit Candidates(crypto::Random& random) : random_(random), place_(random.u64()) {}

  // Each replaces the last of its sort, and keeps what is known of decoys that stay. Those that
  // do not stay are withdrawn if they have worked or were in a bundle, unless they have opted out.
  // Throws Error, and changes nothing, if a starter is bad, or if no decoy has an address and no
  // site has opted out.
  void set_bundled(const config::Bundle& bundle);
  void set_listed(const std::vector<config::Listing>& listings);
  // Decoys and endpoints.
  [[nodiscard]] bool any_withdrawn() const;
  void forget_withdrawn();
  // It is no member afterwards, and is gone if the starter shows that it has opted out.
  void set_starter(Candidate& candidate, ByteView starter);
  // Whose hello goes before these visits: null for the bundle's persona, and a built-in one if they
  // are from before or after a change of persona. Nothing if they cannot be played.
  [[nodiscard]] std::optional<const tls::Persona*> persona_for(const cover::Profile& visits) const;

  std::map<std::string, Candidate, std::less<>>& by_name() { return all_; }
  [[nodiscard]] const std::map<std::string, Candidate, std::less<>>& by_name() const {
    return all_;
  }

  // Of those of a kind that are no members, the likeliest to work. Null if there is none.
  Candidate* likeliest(Kind kind);
  std::vector<Candidate*> likeliest_without_starter(Kind kind, size_t most);
  // Those whose starters would make up the number of spares, with the kinds taking turns.
  std::vector<Candidate*> missing_spares();
  // One that may be nearer than `round_trip`. Null once enough of the kind are known to work.
  Candidate* challenger(Kind kind, Duration round_trip, Instant now);
  // The chance that one that has not been tried works.
  [[nodiscard]] float hope() const;

  // Which part of the catalogue is this client's. It moves on from one in which nothing works.
  uint64_t place();

  // docs/reference/client.md has the format. Damage is ignored, since all can be learned again.
  [[nodiscard]] Bytes store() const;
  void restore(ByteView stored);

 private:
  void replace(std::vector<Candidate> fresh, bool in_bundle);
  void forget_opted_out();
  void forget_other_starters();

  crypto::Random& random_;
  uint64_t place_;
  std::map<std::string, Candidate, std::less<>> all_;
  std::vector<config::OptOut> opt_outs_;
  // The bundle's sites, if it is an invitation.
  std::set<std::string> invited_;
  std::optional<tls::Persona> persona_;
  // Each starter of the bundle suits it. Stations of 0.5.0 did not always see to that.
  bool is_persona_played_ = false;
};

}  // namespace refract::client
