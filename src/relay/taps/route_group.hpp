#pragma once

// Which taps a flow needs, and whether they are there.
//
// A route may move a flow to any tap that can carry its client: the client's route group. So a
// flow is claimed only while all of those answer (rule 1). Groups can overlap, so one object holds
// every listed tap, and each question names a client.
//
// Others report what has happened, and this class alone decides what follows for a tap's
// Membership.

#include <absl/container/inlined_vector.h>

#include <map>
#include <memory>
#include <ranges>
#include <span>

#include "config/fleet.hpp"
#include "relay/taps/tap.hpp"
#include "wire/backplane/warden.hpp"

namespace refract::relay {

// What a shard has learned of a tap, for the flows whose gate it is. In the order of telling.
enum class GateNews : uint8_t {
  kGone,  // It has started empty or left the fleet, and will never answer an open claim.
  kLinkDown,
  kBack,
  kAway,  // Membership::is_away
  // This one is for all flows, and is repeated while it holds: routes are coming back to the tap's
  // link, and it cannot be told of the flows that it has missed.
  kTakenBack,
};

class RouteGroup {
 public:
  struct Member {
    config::Tap listed;
    uint32_t roster_part = 0;
    size_t region = 0;
    // The group sets it.
    Tap* tap = nullptr;

    static std::vector<Member> of(std::span<const config::Tap> taps);
  };

  // By tap's id: 1 if the shard vouches for it. A shard that finds this after a restart is like one
  // that has been cut off from the warden meanwhile, since it records a doubt before it reports it.
  using KeptWord = std::array<uint8_t, size_t{UINT16_MAX} + 1>;

  // Taps that stay keep their state and their place in memory.
  void set_members(std::vector<Member> members);
  // One that is authentic and fresh.
  void note_pong(Tap& tap, const backplane::Pong& pong, Instant now);
  // Call after set_members().
  void set_wardens(const config::Fleet& fleet);
  // Takes up what an earlier run has left there. Call before any briefing.
  void keep_word_in(std::shared_ptr<KeptWord> kept);
  // One that is authentic, fresh, and the latest.
  void note_briefing(uint16_t warden, const backplane::Briefing& briefing, Instant now);
  // The tap has acknowledged all of the shard's flows.
  static void note_caught_up(Tap& tap) { tap.caught_up_ = tap.mark_; }
  // The shard's own absence must not pass for a tap's silence (rules 1 and B).
  void note_start(Instant now) { running_since_ = now; }
  void note_pause(Duration span, Instant now);
  // Call every kPingInterval.
  void review(Instant now);
  // Call at least as often, and then tell the tap's flows the news.
  void review_absence(Tap& tap, Instant now) const;
  // Each is returned once.
  static absl::InlinedVector<GateNews, 4> take_news(Tap& tap);

  // In the fleet file's order.
  [[nodiscard]] std::span<const Member> members() const { return members_; }
  [[nodiscard]] std::map<uint16_t, Tap>& taps() { return taps_; }
  [[nodiscard]] Tap* find(uint16_t id) const { return id < by_id_.size() ? by_id_[id] : nullptr; }
  // Rises whenever the taps that the shard counts on, or their clients, change. A watch that began
  // in an earlier epoch may have missed a tap.
  [[nodiscard]] uint32_t epoch() const { return epoch_; }
  // When the shard started, or last woke from a pause.
  [[nodiscard]] Instant running_since() const { return running_since_; }

  // Every tap that the client's packets can cross, new ones included.
  [[nodiscard]] auto carrying(const IpAddress& client) const {
    return select([client](const Member& member) { return member.listed.carries(client); });
  }
  // The taps that must know of a flow. `gate` is 0 until the flow has one.
  [[nodiscard]] auto needed_for(const IpAddress& client, uint16_t gate) const {
    return select([client, gate](const Member& member) {
      return member.listed.id == gate || counts_on(member, client);
    });
  }
  // Whether a watch can be answered for every link that the client's flows can cross.
  [[nodiscard]] bool may_claim(const IpAddress& client, Instant now) const;
  // The tap does not answer in time, and its warden is to be asked in its place.
  [[nodiscard]] static bool has_stand_in(const Tap& tap, Instant now);
  // A silent tap may have missed the client's flows, and its warden no longer says that its link is
  // closed. The carrier may be about to take it back.
  [[nodiscard]] bool has_lost_stand_in(const IpAddress& client, Instant now) const;
  // For Ping::vouched_through. A warden stands in only once most relays doubt the tap, so half of
  // them can vouch for it when the warden is gone. `is_whole` says that no flow of an earlier run
  // of this shard can still be alive.
  bool vouches_for(const Tap& tap, bool is_whole);
  // One that is not listed, and so is null, counts as silent.
  [[nodiscard]] bool is_silent(const Tap* tap, Instant now) const {
    return tap == nullptr || (!tap->is_live(now) && !has_just_woken(now));
  }
  // It is late or silent, and has been for long enough to tell the operator.
  [[nodiscard]] static bool stays_late(const Tap& tap, Instant now);

 private:
  template <typename Test>
  [[nodiscard]] auto select(Test test) const
      -> std::ranges::transform_view<std::ranges::filter_view<std::span<const Member>, Test>,
                                     Tap * Member::*> {
    return members() | std::views::filter(test) | std::views::transform(&Member::tap);
  }
  static bool counts_on(const Member& member, const IpAddress& client) {
    return member.listed.carries(client) && !member.tap->is_new();
  }
  [[nodiscard]] bool has_just_woken(Instant now) const {
    return now < running_since_ + backplane::kSilence;
  }
  static void add_news(Tap& tap, GateNews news);
  void review_roster();
  void keep_word(uint16_t tap, bool vouches);

  std::map<uint16_t, Tap> taps_;
  // Every packet looks its tap up.
  std::vector<Tap*> by_id_;
  std::vector<Member> members_;
  // Over all regions.
  uint32_t roster_ = 0;
  uint32_t epoch_ = 0;
  Instant running_since_;
  std::shared_ptr<KeptWord> kept_word_;
};

}  // namespace refract::relay
