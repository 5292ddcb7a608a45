#pragma once

#include <list>

#include "relay/egress/dialer.hpp"
#include "relay/settings.hpp"
#include "relay/stats.hpp"

namespace refract::relay {

// What a shard adds to the misses in its pings, so that taps prefer a relay that lacks less.
[[nodiscard]] uint32_t handicap_of(Outage outage);

// Tells a destination that is down from a relay that is cut off, which look the same to a dial.
//
// The way out works if any connection has been accepted since the dial began. If none has, the
// shard connects to a few listed decoys, and only their failure makes it dead. Users choose their
// destinations but not the decoys, so dead destinations do not make a sound relay seem dead. While
// it works, each address family is judged likewise, and the resolver by the decoys' names.
//
// The decoys may also have banned the relay. Bytes that still arrive on open streams excuse their
// silence, until dials to several destinations have failed too: a firewall or a full NAT lets old
// connections go on, and admits no new one. With no bytes only a user can tell a ban from an
// outage. So no verdict closes a shard: taps choose it last, and it tries for whoever still comes.
//
// A refusal that the decoys' own refusals put in doubt is not judged at all. The stream is tried at
// another relay, and a user who has found none gets the error that the relay got.
//
// Quiet raises the same question while streams are open. Their own destinations are asked first,
// with keep-alives, so a sound relay seldom troubles a decoy.
class Uplink {
 public:
  enum class Verdict : uint8_t { kWorks, kUnknown, kDead };

  // An open stream or association. It must not outlive the Uplink.
  class Dependant {
   public:
    // `wake` is called every few seconds while the way out is in doubt.
    Dependant(Uplink& uplink, Way family, std::function<void(Instant)> wake, Instant now);
    Dependant(const Dependant&) = delete;
    Dependant& operator=(const Dependant&) = delete;
    ~Dependant() { uplink_.family(family_).dependants.erase(place_); }

    void set_family(Way family);
    // Its destination was heard from then, in that family.
    void note_life(Way way, Instant at);
    // Whether it has been woken since the last call.
    bool take_doubt() { return std::exchange(is_doubted_, false); }

   private:
    friend Uplink;

    Uplink& uplink_;
    Way family_;
    std::function<void(Instant)> wake_;
    std::list<Dependant*>::iterator place_;
    Instant woken_at_;
    bool is_doubted_ = false;
  };

  // All must outlive it. `settings` may be given another value.
  Uplink(const std::shared_ptr<const Settings>& settings, Egress& egress, Timers& timers);

  // Advances the dial, and returns its state, but: kDialing for a failure whose cause is being
  // sought, and kCutOff for a dial that failed or is slow while the way out is dead.
  Dialer::State advance(Dialer& dialer, Instant tunnel_began, Instant now);
  // When to call that again for a dial that goes on.
  [[nodiscard]] static Instant next_look(const Dialer& dialer, Instant now);

  // For a new association, which has no dial to show it. Ask again while it is unknown.
  Verdict judge_way_out(Instant tunnel_began, Instant now);

  // Call it many times a second. What another shard has found, this one checks at once, or a user
  // who was sent away could try them all in turn.
  void review(Instant now);

  // For a tunnel whose lookup has failed: whether the resolver is known to be dead, and the tunnel
  // may find a better one elsewhere. It has the resolver tested.
  bool should_move(Instant tunnel_began, Instant now);

  // Whether a connection in that family has been opened since then. If not, it tries the decoys.
  bool has_connected(Way way, Instant since, Instant now);

  [[nodiscard]] Outage outage() const;
  // Whether the silence of that family's destinations is the relay's own fault.
  [[nodiscard]] bool is_cut_off(Way way) const;

 private:
  // The evidence on connections or on names. While that is bad, rounds of probes follow each other.
  class Check final : private Timed, private Socket::Listener, private Lookup::Listener {
   public:
    enum class Of : uint8_t { kConnections, kNames };

    Check(Of subject, Way way, const std::shared_ptr<const Settings>& settings, Egress& egress,
          Timers& timers);

    // To what was first sent at `asked_at`.
    void note_answer(Instant asked_at, Instant now);
    void note_answer(Instant now) { note_answer(now, now); }
    void note_bytes(Instant at) { bytes_at_ = std::max(bytes_at_, at); }
    // Exchanges findings with the other shards.
    void review(Instant now);
    // Whether it has worked since then. It starts a round if that is unknown.
    Verdict judge(Instant since, Instant now) { return judge(answered_at_ >= since, now); }
    // The same, but an answer that was on its way by then does not count.
    Verdict judge_strictly(Instant since, Instant now) { return judge(asked_at_ >= since, now); }
    // Starts a round, unless one has begun since then. Its silence alone is no verdict.
    void try_once(Instant since, Instant now);
    void note_silence_of(size_t destination);
    // Whether only the decoys may be silent, given when bytes last came.
    [[nodiscard]] bool may_be_banned() const;
    [[nodiscard]] bool is_out() const { return is_dead() && !may_be_banned(); }
    // Taps choose a relay with a dead part last, so a tunnel that has come since will find no
    // better one for a while.
    [[nodiscard]] bool sends_away(Instant tunnel_began, Duration stay, Instant now) const {
      return tunnel_began < std::max(dead_since_, now - stay);
    }
    [[nodiscard]] bool has_nobody_to_ask() const { return has_nobody_to_ask_; }
    [[nodiscard]] Way way() const { return way_; }
    [[nodiscard]] bool is_dead() const { return dead_since_ != kNever; }
    [[nodiscard]] Instant answered_at() const { return answered_at_; }
    [[nodiscard]] Instant rejected_at() const { return rejected_at_; }
    [[nodiscard]] Instant bytes_at() const { return bytes_at_; }
    [[nodiscard]] Instant heard_at() const { return std::max(bytes_at_, answered_at_); }
    [[nodiscard]] bool has_carried() const { return bytes_at_ != Instant::min(); }

    // Hears in which family a decoy has accepted a connection.
    std::function<void(Way, Instant asked_at, Instant now)> on_connection;

   private:
    void handle_timer(Instant now) override;
    void handle_socket(Instant now) override;
    void handle_addresses(std::span<const IpAddress> addresses, Instant now) override;
    void handle_no_answer(Instant /*now*/) override {}
    Verdict judge(bool has_worked, Instant now);
    void start_round(Instant now);
    void end_round();
    [[nodiscard]] bool is_tested_by(const IpAddress& address) const;

    Of subject_;
    Way way_;
    const std::shared_ptr<const Settings>& settings_;
    Egress& egress_;
    Instant asked_at_ = Instant::min();
    Instant answered_at_ = Instant::min();
    // When an open stream's destination was last heard, on any shard.
    Instant bytes_at_ = Instant::min();
    // When a probe last drew a reset or an ICMP error.
    Instant rejected_at_ = Instant::min();
    Instant round_began_ = Instant::min();
    bool is_in_round_ = false;
    bool has_nobody_to_ask_ = false;
    // Only the operator awaits this round.
    bool is_trial_ = false;
    Instant dead_since_ = kNever;
    // The first few that were dialed in vain since the last answer.
    std::vector<size_t> silent_destinations_;
    // Decoys, their addresses and ours take turns.
    size_t turn_ = 0;
    std::vector<std::pair<Way, std::unique_ptr<Socket>>> sockets_;
    std::vector<std::unique_ptr<Lookup>> lookups_;
  };

  struct Family {
    Check check;
    // In the order in which they were last woken.
    std::list<Dependant*> dependants;
  };

  Family& family(Way way) { return way == Way::kIpv4 ? ipv4_ : ipv6_; }
  void note_connection(Way way, Instant asked_at, Instant now);
  static Verdict judge_dial(Check& check, const Dialer& dialer, Instant now);
  Dialer::State judge_family(Dialer& dialer, Instant tunnel_began, Instant now);
  Dialer::State move_on(Dialer::State failure, Instant now);
  void review_dependants(Family& family, Instant now);

  const std::shared_ptr<const Settings>& settings_;
  Egress& egress_;
  Check connections_;
  Check names_;
  Family ipv4_;
  Family ipv6_;
};

}  // namespace refract::relay
