#pragma once

#include "client/tunnels/session.hpp"

namespace refract::client {

// Whether between them they carry a request and its answer, at a price that a user can pay.
bool can_load_a_page(const Decoys& decoys);

// Finds out when the decoys that work from this network have too little room, in either direction.
//
// Their profiles alone do not decide that, since a chat needs no more than a trickle. Nor does a
// backlog alone, which any fault makes. It takes a backlog that has stood while only decoys with
// little room were heard, and it ends as soon as a better one is.
class Shortage {
 public:
  enum class Degree : uint8_t {
    kNone,
    // Pages are slow, or some of their streams are refused.
    kSlow,
    // No page can load, and trying would cost hundreds of megabytes.
    kHopeless,
  };

  // In a hopeless state a relay is asked for a newer bundle this often, while programs ask.
  static constexpr Duration kRecheck = 10min;

  // `session` is the tunnel that takes new streams, or null.
  void review(const Session* session, const Decoys& decoys, Instant now);
  // On another network, or with none, it has to be found out anew.
  void lift();
  [[nodiscard]] Degree degree() const { return std::max(ways_[0].degree, ways_[1].degree); }
  [[nodiscard]] bool is_hopeless() const { return degree() == Degree::kHopeless; }
  // The same, unless it has long gone untried, and trials have not yet had their time.
  [[nodiscard]] bool is_surely_hopeless(Instant now) const {
    return is_hopeless() && now >= in_doubt_until_;
  }
  // How much of that tunnel's streams' backlog downward is worth its room. What will be reset
  // unless a trial succeeds is not.
  [[nodiscard]] uint64_t worth_awaiting(const tunnel::Tunnel& tunnel, Instant now) const;
  // That stream has a backlog in a direction that is hopeless.
  [[nodiscard]] bool starves(const tunnel::Tunnel& tunnel, tunnel::StreamId id) const;

  // Only a visit shows that a better decoy works again, and is worth its bytes only to a user who
  // wants something.
  void handle_demand(Instant now);
  [[nodiscard]] bool is_in_demand(Instant now) const;
  // That lasts longer for a newer bundle, none of whose bytes has to be fetched again.
  [[nodiscard]] bool is_bundle_in_demand(Instant now) const;
  // kNever if no such visit is due.
  [[nodiscard]] Instant next_trial(Instant now) const;
  // Those of `decoys` that would help if they worked. It counts as a trial.
  Decoys begin_trial(Decoys decoys, Instant now);
  // The last may only have dialled the wrong one of its decoy's addresses.
  void repeat_trial() { tried_ = {}; }

 private:
  struct Way {
    cover::Side sender{};
    Degree degree = Degree::kNone;
    Instant degree_since{};
    // Since then there has been a backlog, and no word from a decoy that helps.
    Instant starved_since = kNever;
    // What that tunnel had carried by then.
    uint64_t tunnel = 0;
    uint64_t carried_before = 0;
    // A decoy with room has been heard, so a fault that will pass is the likelier cause.
    bool had_room = false;

    [[nodiscard]] bool is_helped_by(const Decoy& decoy) const;
    void note_relief(const Decoys& decoys, Instant since);
    void note_backlog(const Session* session, const Decoys& decoys, Instant now);
    [[nodiscard]] Degree judge(const Session& session, const Decoys& decoys, Instant now) const;
  };

  std::array<Way, 2> ways_{{{cover::Side::kClient}, {cover::Side::kServer}}};
  Instant reviewed_{};
  Instant demanded_{};
  Instant tried_{};
  Instant in_doubt_until_{};
};

}  // namespace refract::client
