#pragma once

#include "client/decoys/candidates.hpp"
#include "client/decoys/decoy.hpp"

namespace refract::client {

// Chooses the few decoys that the client plays visits to: of each kind, the nearest that works from
// this network. Only these members have their profiles in memory.
//
// The only way to learn whether a decoy works, and how near it is, is to visit it. A kind with no
// working member has a few on trial. One that has a member has a challenger, which now and then
// takes a visit in its place.
class WorkingSet {
 public:
  explicit WorkingSet(crypto::Random& random) : random_(random), candidates_(random) {}

  // As in Candidates.
  void adopt(const config::Bundle& bundle);
  void adopt(const std::vector<config::Listing>& listed);
  void restore(ByteView stored);
  // For what was stored under a `former` bundle: as if that run had gone on to adopt `present`.
  void restore(ByteView stored, const config::Bundle& former, const config::Bundle& present);
  // What is to be stored, if that has changed.
  std::optional<Bytes> poll_learned();
  uint64_t place() { return candidates_.place(); }

  // A starter, a lasting share or a whole profile. Returns the member, if it was no starter and is
  // in use now.
  const Decoy* use_profile(ByteView stored, std::shared_ptr<const cover::Profile> profile = {});
  // Returns the member that took it, if any.
  const Decoy* use_share(ByteView stored, cover::ShareKind kind, Instant now);
  // The name of a decoy whose starter is to be fetched.
  std::optional<std::string> poll_wanted_starter();
  // Adds those of a few decoys that are not needed yet. Once they are, no tunnel may be left.
  void want_spares(Instant now);
  // Members that are worth a share.
  [[nodiscard]] Decoys settled() const;

  // Admits and drops members by how their flows have fared.
  void review(Instant now);
  // Those that visits are chosen from. Empty after a review only if the last has opted out.
  [[nodiscard]] const Decoys& decoys() const { return offered_; }
  // The decoy that gets a visit which was meant for `chosen`.
  std::shared_ptr<Decoy> stand_in(const std::shared_ptr<Decoy>& chosen);
  // Of the nearest that works.
  [[nodiscard]] Duration round_trip() const;
  // Those of decoys() that have worked, in this run or an earlier one.
  [[nodiscard]] Decoys served() const;
  // The names of those that work now, and that `next` would not withdraw.
  [[nodiscard]] std::vector<std::string> ways_under(const config::Bundle& next) const;
  // After so many tries for a tunnel in vain, the next are half as frequent. It takes more to miss
  // a station if no way to it is known.
  [[nodiscard]] unsigned tries_at_each_pace() const;
  // It has worked, and has not done badly where another does well. So if it fails, the station is
  // more likely the cause.
  [[nodiscard]] bool is_dependable(const Decoy& decoy) const;
  [[nodiscard]] float hope() const { return candidates_.hope(); }
  // Some that could be tried at once have not been.
  [[nodiscard]] bool is_searching() const;
  // No decoy with room downward has worked, and some have not been tried.
  [[nodiscard]] bool seeks_carrier() const;

  // Each adds to the log, and assesses it anew. The first fills in what the outcome says of
  // `decoy`.
  void record(Decoy& decoy, FlowOutcome outcome);
  void record(const OutcomeLog::Entry& entry);
  [[nodiscard]] const Assessment& assessment() const { return assessment_; }
  // Others are tried by that address family first.
  void met_station(const IpAddress& address);
  // On another network, or after a sleep, every decoy's route may have changed.
  void search_anew();

 private:
  struct Group {
    // The first is the best, if any has worked.
    Decoys members;
    // Members that have been dropped for failing since one worked, and when the next may come.
    unsigned failures = 0;
    Instant next_admission = Instant::min();
    size_t visits_since_challenge = 0;

    void resume_trials();
  };

  // A station that lists only a few decoys has none to spare.
  [[nodiscard]] bool keeps_all() const { return candidates_.by_name().size() <= 9; }
  Group& group_of(Kind kind) { return groups_[static_cast<size_t>(kind)]; }
  Candidate& candidate_of(const Decoy& member) { return candidates_.by_name().at(member.name()); }
  [[nodiscard]] bool is_proven(const Decoy& member) const;
  [[nodiscard]] bool is_sound(const Group& group, Instant now) const;
  [[nodiscard]] bool has_untried(Kind kind) const;
  [[nodiscard]] bool knows_station() const;
  [[nodiscard]] bool has_run_out() const;
  void begin_next_round(Instant now);
  void reassess();
  void settle(Candidate& candidate);
  void note_round_trips();
  void forget_withdrawn();
  void drop_unlisted();
  void drop_failing(Kind kind, Instant now);
  void keep_nearest(Group& group);
  void fill(Kind kind, Instant now);
  void ask_for_starter(Candidate& candidate, Instant now);
  bool admit(Candidate& candidate, Instant now);
  void drop(Group& group, const std::shared_ptr<Decoy>& member);

  crypto::Random& random_;
  Candidates candidates_;
  std::array<Group, kKinds> groups_;
  Decoys offered_;
  std::vector<std::string> wanted_;
  Instant next_spares_{};
  std::optional<IpAddress> station_met_at_;
  OutcomeLog log_;
  Assessment assessment_;
  DecoyId next_id_ = 1;
  bool learned_ = false;
};

}  // namespace refract::client
