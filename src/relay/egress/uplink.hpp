#pragma once

#include <list>

#include "relay/egress/dialer.hpp"
#include "relay/settings.hpp"
#include "relay/stats.hpp"

namespace refract::relay {

// Tells a destination that is down from a relay that is cut off, which look the same to a dial.
//
// The way out works if anything has answered since the dial began. If nothing has, the shard
// connects to a few listed decoys, and only their silence makes it dead. Users choose their
// destinations but not the decoys, so dead destinations do not make a sound relay seem dead. The
// resolver is judged likewise, by the decoys' names.
//
// The decoys may also have banned the relay. Bytes that still arrive on open streams excuse their
// silence, until dials to several destinations have failed too: a firewall or a full NAT lets old
// connections go on, and admits no new one.
//
// Quiet raises the same question while streams are open. Their own destinations are asked first,
// with keep-alives, so a sound relay seldom troubles a decoy, and a ban resets no stream.
class Uplink {
 public:
  enum class Verdict : uint8_t { kWorks, kUnknown, kDead };

  // An open stream or association. It must not outlive the Uplink.
  class Dependant {
   public:
    // `wake` is called every few seconds while the way out is in doubt.
    Dependant(Uplink& uplink, std::function<void(Instant)> wake, Instant now);
    Dependant(const Dependant&) = delete;
    Dependant& operator=(const Dependant&) = delete;
    ~Dependant() { uplink_.dependants_.erase(place_); }

    // Its destination was heard from then.
    void note_life(Instant at);
    void note_failed_lookup(Instant now);
    // On the resolver, if it has failed this one, whose peers are all silent. It is dead only if it
    // stays silent while the way out works.
    Verdict judge_resolver(Instant now);
    // Whether it has been woken since the last call.
    bool take_doubt() { return std::exchange(is_doubted_, false); }
    // The way out is dead for it, and has been for longer than a user should wait.
    [[nodiscard]] bool is_lost(Instant now) const;

   private:
    friend Uplink;

    Uplink& uplink_;
    std::function<void(Instant)> wake_;
    std::list<Dependant*>::iterator place_;
    Instant heard_at_;
    Instant woken_at_;
    Instant lookup_failed_at_ = Instant::min();
    Instant only_names_fail_since_ = kNever;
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
  Verdict judge_way_out(Instant now);

  // Call it many times a second. What another shard has found, this one checks at once, or a user
  // who was sent away could try them all in turn.
  void review(Instant now);

  // Whether a tunnel that needs the dead resolver may find a better one elsewhere. Taps choose such
  // a relay last, so one that has only just come here will not.
  [[nodiscard]] bool should_move(Instant tunnel_began, Instant now) const;

  [[nodiscard]] Outage outage() const;
  [[nodiscard]] bool takes_new_users(Instant now) const;

 private:
  // The evidence on connections or on names. While that is bad, rounds of probes follow each other.
  class Check final : private Timed, private Socket::Listener, private Lookup::Listener {
   public:
    enum class Of : uint8_t { kConnections, kNames };

    Check(Of subject, const std::shared_ptr<const Settings>& settings, Egress& egress,
          Timers& timers);

    void note_answer(Instant now);
    // Whether it has worked since then. It starts a round if that is unknown.
    Verdict judge(Instant since, Instant now);
    // Starts a round, unless one has begun since then. Its silence alone is no verdict.
    void try_once(Instant since, Instant now);
    void note_silence_of(size_t destination);
    // Whether only the decoys may be silent, given when bytes last came.
    [[nodiscard]] bool may_be_banned(Instant bytes_at) const;
    [[nodiscard]] bool is_dead() const { return dead_since_ != kNever; }
    [[nodiscard]] Instant dead_since() const { return dead_since_; }
    [[nodiscard]] Instant answered_at() const { return answered_at_; }
    [[nodiscard]] bool takes_new_users(Instant now) const;

   private:
    void handle_timer(Instant now) override;
    void handle_socket(Instant now) override;
    void handle_addresses(std::span<const IpAddress> addresses, Instant now) override;
    void handle_no_answer(Instant /*now*/) override {}
    void start_round(Instant now);
    void end_round();

    Of subject_;
    const std::shared_ptr<const Settings>& settings_;
    Egress& egress_;
    Instant answered_at_ = Instant::min();
    Instant round_began_ = Instant::min();
    bool is_in_round_ = false;
    // Only the operator awaits this round.
    bool is_trial_ = false;
    Instant dead_since_ = kNever;
    // The first few that were dialed in vain since the last answer.
    std::vector<size_t> silent_destinations_;
    // Decoys and their addresses take turns.
    size_t turn_ = 0;
    std::vector<std::unique_ptr<Socket>> sockets_;
    std::vector<std::unique_ptr<Lookup>> lookups_;
  };

  [[nodiscard]] Instant heard_at() const { return std::max(bytes_at_, connections_.answered_at()); }
  void review_dependants(Instant now);

  const std::shared_ptr<const Settings>& settings_;
  Egress& egress_;
  Check connections_;
  Check names_;
  // When an open stream's destination was last heard, on any shard.
  Instant bytes_at_ = Instant::min();
  // In the order in which they were last woken.
  std::list<Dependant*> dependants_;
};

}  // namespace refract::relay
