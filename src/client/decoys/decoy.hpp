#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>

#include "client/decoys/addresses.hpp"
#include "client/decoys/deck.hpp"
#include "client/health/assessment.hpp"
#include "client/health/ban_watch.hpp"
#include "config/bundle.hpp"
#include "cover/pace.hpp"
#include "tls/persona.hpp"
#include "tls/ticket.hpp"
#include "tunnel/horizon.hpp"

namespace refract::client {

// One decoy as this client knows it: the visits that it owes, its tickets, and whether flows to it
// are taken over from this network.
class Decoy {
 public:
  // Throws Error if the starter profile is bad. Flows to one that is not `likely` to work are not
  // counted on until one has. It is dialled at `withdrawn` too, after what is listed.
  Decoy(DecoyId id, config::Bundle::Decoy listing, crypto::Random random, bool likely = true,
        std::span<const Endpoint> withdrawn = {});

  [[nodiscard]] DecoyId id() const { return id_; }
  [[nodiscard]] const config::Bundle::Decoy& listing() const { return listing_; }
  [[nodiscard]] const std::string& name() const { return listing_.name; }
  [[nodiscard]] Endpoint endpoint() const { return addresses_.current(); }
  [[nodiscard]] const std::vector<Endpoint>& endpoints() const { return endpoints_; }
  Addresses& addresses() { return addresses_; }
  [[nodiscard]] const cover::Profile& profile() const { return deck_->hand().lasting(); }
  // In place of all that it holds.
  void set_profile(std::shared_ptr<const cover::Profile> profile);
  cover::Hand& hand() { return deck_->hand(); }
  void take_share(std::shared_ptr<const cover::Profile> share, cover::ShareKind kind, Instant now);
  // Gives up the visits that relays may no longer play by then.
  void expire_shares(Instant at);

  [[nodiscard]] const Deck& deck() const { return *deck_; }
  Card play(size_t stratum) { return deck_->play(stratum); }
  // For a relay that may not know the stored profile.
  Card starter_card();

  void keep(tls::Ticket ticket);
  std::optional<tls::Ticket> take_ticket(Instant now);

  void measured(Duration round_trip);
  // A hello was answered in this time. That shows up a first sample which held repeated SYNs: a
  // decoy that seemed so far would not be chosen, and so never be measured again.
  void answered_within(Duration time);
  [[nodiscard]] Duration round_trip() const { return round_trip_.value_or(likely_round_trip()); }

  // The record that brings the server's bytes of a visit to `end` has come.
  void reached(uint64_t end);
  // It has not, on a flow that began at `started`.
  void broke(uint64_t end, Instant started, Instant now);
  // Only a visit shows that a horizon is wrong, and one that leaves no room draws no visit. So it
  // is lifted after a while, until the next break. Flows that were under way together may have died
  // of one cause, such as a NAT that forgot them, so only later ones make that while longer.
  // After a minute without a flow it also forgets a round trip that had grown long, and which of
  // its addresses had failed.
  void expire_verdicts(Instant now);
  [[nodiscard]] uint64_t horizon() const { return horizon_.limit(); }

  // The most bytes a second that one flow to it brings. It is infinite unless it is throttled.
  void set_rate(float rate, Instant until);
  [[nodiscard]] float rate() const { return rate_; }
  [[nodiscard]] Instant rate_holds_until() const { return rate_holds_until_; }

  // As the latest assessment has it.
  void set_standing(const Standing& standing);
  [[nodiscard]] const Standing& standing() const { return standing_; }

  // It has been taken over, and nothing has counted against it since.
  [[nodiscard]] bool works() const { return worked_ && !standing_.has_failed(); }
  [[nodiscard]] bool is_down() const { return standing_.failed_handshakes > 0; }
  [[nodiscard]] bool has_worked() const { return worked_; }
  [[nodiscard]] bool is_counted_on() const { return worked_ || (likely_ && !only_failed()); }
  [[nodiscard]] bool only_failed() const { return !worked_ && standing_.has_failed(); }
  [[nodiscard]] Instant rests_until() const { return standing_.rests_until; }

  // Whose visits it holds, if not the bundle's persona's.
  const tls::Persona* persona = nullptr;
  // The number of the last flow to it, among all the client's flows.
  uint64_t last_flow = 0;
  Instant last_started = Instant::min();
  // When a relay's record last came by it.
  Instant last_heard = Instant::min();
  // When it last answered a tunnel's flow itself.
  Instant last_plain = Instant::min();
  BanWatch bans;
  // Apart for each decoy, since their keys and certificates take different work.
  cover::OwnTimes own_times;

 private:
  static constexpr Duration kGuessedRoundTrip = 90ms;

  [[nodiscard]] Card::Path path() const { return {round_trip(), horizon(), rate_}; }
  [[nodiscard]] Duration likely_round_trip() const {
    return least_round_trip_.value_or(kGuessedRoundTrip);
  }
  void change_horizon(absl::FunctionRef<void()> change);

  DecoyId id_;
  config::Bundle::Decoy listing_;
  std::shared_ptr<const cover::Profile> starter_;
  crypto::Random random_;
  std::optional<Deck> deck_;
  std::deque<tls::Ticket> tickets_;
  std::optional<Duration> round_trip_;
  std::optional<Duration> least_round_trip_;
  tunnel::Horizon horizon_;
  // Rounds of flows that broke together, since one got past a break, and when the last was noticed.
  unsigned break_rounds_ = 0;
  Instant last_round_ = Instant::min();
  float rate_ = INFINITY;
  Instant rate_holds_until_ = kNever;

  std::vector<Endpoint> endpoints_;
  Addresses addresses_;
  bool likely_;
  bool worked_ = false;
  Standing standing_;
};

using Decoys = std::vector<std::shared_ptr<Decoy>>;

}  // namespace refract::client
