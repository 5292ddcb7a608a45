#pragma once

#include <deque>
#include <memory>

#include "client/addresses.hpp"
#include "client/forecast.hpp"
#include "config/bundle.hpp"
#include "cover/draw.hpp"
#include "tls/ticket.hpp"
#include "tunnel/horizon.hpp"

namespace refract::client {

// A visit that has been drawn and not yet played.
struct Card {
  std::shared_ptr<const cover::Profile> profile;
  cover::Seed seed;
  Timeline timeline;
  // Of a flow that starts now.
  Forecast forecast;
};

// One decoy as this client knows it: the visits that it owes, its tickets, and whether flows to it
// are taken over from this network.
class Decoy : public std::enable_shared_from_this<Decoy> {
 public:
  // Throws Error if the starter profile is bad.
  Decoy(config::Bundle::Decoy listing, crypto::Random random);

  [[nodiscard]] const config::Bundle::Decoy& listing() const { return listing_; }
  [[nodiscard]] const std::string& name() const { return listing_.name; }
  [[nodiscard]] Endpoint endpoint() const { return {addresses_.current(), listing_.port}; }
  Addresses& addresses() { return addresses_; }
  [[nodiscard]] const cover::Profile& profile() const { return *profile_; }
  void set_profile(std::shared_ptr<const cover::Profile> profile);

  // Visits that are never played. Whether to use the decoy is judged on these too, so that no visit
  // can be put off for ever.
  [[nodiscard]] std::span<const Card> typical() const { return typical_; }
  // A new hand is dealt only when the last is played out, so choosing among its cards changes when
  // a visit is made and never whether.
  [[nodiscard]] std::span<const Card> hand() const { return hand_; }
  Card play(size_t index);
  // For a relay that may not know the stored profile.
  Card starter_card() { return deal(starter_); }
  [[nodiscard]] float mean_wire_bytes() const { return mean_wire_bytes_; }

  void keep(tls::Ticket ticket);
  std::optional<tls::Ticket> take_ticket(Instant now);

  void measured(Duration round_trip);
  [[nodiscard]] Duration round_trip() const { return round_trip_.value_or(kGuessedRoundTrip); }

  // Whether the record that brings the server's bytes of a visit to `end` has come when it should.
  void awaited(uint64_t end, bool came);
  [[nodiscard]] uint64_t horizon() const { return horizon_.limit(); }

  void succeeded();
  // Flows that were under way together fail for one cause, and count once.
  void failed(Instant started, Instant now);
  // The handshake failed, which no relay can be blamed for.
  void broke_down(Instant started, Instant now);
  // Its flows failed and their relay was blamed, but that relay has turned out to be alive.
  void raised_false_alarm(Instant now);
  // Its failures may have been a dead relay's. False alarms stay on its record.
  void pardon();
  // The station was at fault.
  void forget_failures();
  // After a change of network, or a sleep.
  void forget_network();

  // The last flow to be decided was taken over.
  [[nodiscard]] bool works() const { return worked_ && failures_ == 0 && breakdowns_ == 0; }
  [[nodiscard]] bool is_down() const { return breakdowns_ > 0; }
  [[nodiscard]] bool has_worked() const { return worked_; }
  [[nodiscard]] bool only_failed() const { return !worked_ && failures_ + breakdowns_ > 0; }
  [[nodiscard]] Instant rests_until() const {
    return std::max({rests_until_, shunned_until_, down_until_});
  }

  // The number of the last flow to it, among all the client's flows.
  uint64_t last_flow = 0;

 private:
  static constexpr Duration kGuessedRoundTrip = 90ms;

  Card deal(std::shared_ptr<const cover::Profile> profile);
  Card sample();
  void plan(Card& card) const;
  void plan_all();

  config::Bundle::Decoy listing_;
  std::shared_ptr<const cover::Profile> starter_;
  std::shared_ptr<const cover::Profile> profile_;
  crypto::Random random_;
  std::vector<Card> typical_;
  std::vector<Card> hand_;
  size_t played_ = 0;
  float mean_wire_bytes_ = 0;
  size_t sampled_ = 0;
  std::deque<tls::Ticket> tickets_;
  std::optional<Duration> round_trip_;
  tunnel::Horizon horizon_;

  Addresses addresses_;
  bool worked_ = false;
  unsigned failures_ = 0;
  Instant last_failure_ = Instant::min();
  Instant rests_until_ = Instant::min();
  unsigned false_alarms_ = 0;
  Instant shunned_until_ = Instant::min();
  unsigned breakdowns_ = 0;
  Instant last_breakdown_ = Instant::min();
  Instant down_until_ = Instant::min();
};

using Decoys = std::vector<std::shared_ptr<Decoy>>;

}  // namespace refract::client
