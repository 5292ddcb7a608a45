#pragma once

#include <deque>
#include <memory>

#include "client/addresses.hpp"
#include "client/deck.hpp"
#include "config/bundle.hpp"
#include "tls/ticket.hpp"
#include "tunnel/horizon.hpp"

namespace refract::client {

// One decoy as this client knows it: the visits that it owes, its tickets, and whether flows to it
// are taken over from this network.
class Decoy {
 public:
  // Throws Error if the starter profile is bad. Flows to one that is not `likely` to work are not
  // counted on until one has. It is dialled at `withdrawn` too, after what is listed.
  Decoy(config::Bundle::Decoy listing, crypto::Random random, bool likely = true,
        std::span<const Endpoint> withdrawn = {});

  [[nodiscard]] const config::Bundle::Decoy& listing() const { return listing_; }
  [[nodiscard]] const std::string& name() const { return listing_.name; }
  [[nodiscard]] Endpoint endpoint() const { return addresses_.current(); }
  [[nodiscard]] const std::vector<Endpoint>& endpoints() const { return endpoints_; }
  Addresses& addresses() { return addresses_; }
  [[nodiscard]] const cover::Profile& profile() const { return *profile_; }
  void set_profile(std::shared_ptr<const cover::Profile> profile);

  [[nodiscard]] const Deck& deck() const { return *deck_; }
  Card play(size_t stratum) { return deck_->play(stratum); }
  // For a relay that may not know the stored profile.
  Card starter_card();

  void keep(tls::Ticket ticket);
  std::optional<tls::Ticket> take_ticket(Instant now);

  void measured(Duration round_trip);
  [[nodiscard]] Duration round_trip() const { return round_trip_.value_or(kGuessedRoundTrip); }

  // Whether the record that brings the server's bytes of a visit to `end` has come when it should.
  void awaited(uint64_t end, bool came);
  [[nodiscard]] uint64_t horizon() const { return horizon_.limit(); }

  // Whether a flow was taken over or answered by the decoy, with no sign that its relay was away.
  void raced(bool won, Instant started, Instant now);
  // Of its latest flows. One that lies near its gate often answers before a relay can claim.
  [[nodiscard]] float win_rate() const { return win_rate_; }
  void limit_win_rate(float most) { win_rate_ = std::min(win_rate_, most); }

  void succeeded();
  // Flows that were under way together fail for one cause, and count once.
  void failed(Instant started, Instant now);
  // The handshake failed, which no relay can be blamed for.
  void broke_down(Instant started, Instant now);
  // Its failures may have been a dead relay's, or the station's.
  void pardon();
  // The user's network is back. The decoy may be tried at once, but is down until it has answered.
  void wake(Instant now);
  // After a change of network, or a sleep.
  void forget_network();

  // The last flow to be decided was taken over.
  [[nodiscard]] bool works() const { return worked_ && failures_ == 0 && breakdowns_ == 0; }
  [[nodiscard]] bool is_down() const { return breakdowns_ > 0; }
  [[nodiscard]] bool has_worked() const { return worked_; }
  [[nodiscard]] bool is_counted_on() const { return worked_ || (likely_ && !only_failed()); }
  [[nodiscard]] bool only_failed() const { return !worked_ && failures_ + breakdowns_ > 0; }
  [[nodiscard]] Instant last_failure() const { return std::max(last_failure_, last_breakdown_); }
  [[nodiscard]] Instant rests_until() const { return std::max(rests_until_, down_until_); }

  // The number of the last flow to it, among all the client's flows.
  uint64_t last_flow = 0;
  // When a relay's record last came by it.
  Instant last_heard = Instant::min();

 private:
  static constexpr Duration kGuessedRoundTrip = 90ms;

  [[nodiscard]] Card::Path path() const { return {round_trip(), horizon()}; }

  config::Bundle::Decoy listing_;
  std::shared_ptr<const cover::Profile> starter_;
  std::shared_ptr<const cover::Profile> profile_;
  crypto::Random random_;
  std::optional<Deck> deck_;
  std::deque<tls::Ticket> tickets_;
  std::optional<Duration> round_trip_;
  tunnel::Horizon horizon_;

  std::vector<Endpoint> endpoints_;
  Addresses addresses_;
  bool likely_;
  bool worked_ = false;
  float win_rate_ = 1;
  Instant last_race_ = Instant::min();
  unsigned failures_ = 0;
  Instant last_failure_ = Instant::min();
  Instant rests_until_ = Instant::min();
  unsigned breakdowns_ = 0;
  Instant last_breakdown_ = Instant::min();
  Instant down_until_ = Instant::min();
};

using Decoys = std::vector<std::shared_ptr<Decoy>>;

}  // namespace refract::client
