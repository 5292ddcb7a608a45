#pragma once

#include <bitset>
#include <variant>

#include "relay/handoff/offer_finder.hpp"
#include "relay/speaking/will.hpp"
#include "relay/taps/notices.hpp"

namespace refract::relay {

// All that a won claim hands to the flow's new voice.
struct Takeover {
  tcp::Follower follower;
  crypto::Key tag_secret;
  FoundOffer found;
  // How many records of the visit the decoy has sent.
  size_t preamble = 0;
  tcp::Distance distance;
  std::shared_ptr<const cover::Profile> profile;
  // The tunnel that the flow joins, or else the key that a new one starts from.
  std::shared_ptr<Session> session;
  crypto::Key station_key;
  uint64_t jitter_seed = 0;
  std::shared_ptr<Calibration> calibration;
  // Of the new tunnel.
  Place place{};
  // By how much the trace may understate a trip to the decoy.
  Duration dated_late{};
};

// A tagged flow until its claim has won: follows it, finds its offer and says when to claim.
class Handoff {
 public:
  struct Wait {
    // What it waits for may come with no message about this flow, so it must be asked again then.
    Instant until = kNever;
  };
  using Decision = std::variant<Wait, Outcome, backplane::Claim>;

  Handoff(Context& context, const backplane::Tagged& tagged, const crypto::Key& tag_secret,
          const Tap& up_tap, bool is_spare);
  Handoff(const Handoff&) = delete;
  ~Handoff();

  // A tap's first answer to the watch, given at `at`.
  // A watch was answered at some time between these two.
  void note_watched(Instant earliest, Instant latest);
  void handle_watch_reply(const backplane::WatchReply& reply, const Tap& tap, Instant at);
  // A copy of a packet, once following().
  void handle_copy(const backplane::Message& message, Instant at);
  // One of the client's packets is dated this much later than its tap said: see Tap::passed_at().
  // That is safe for its answer, but makes a trip to the decoy seem shorter.
  void note_dated_late(Duration late) { dated_late_ = std::max(dated_late_, late); }
  // The gate has passed at least this many of the decoy's packets.
  void handle_count(uint32_t passed) { passed_ = std::max(passed_, passed); }
  // One of the decoy's packets has crossed another tap than the gate.
  void handle_stray() { has_strayed_ = true; }
  // After kOfferTimeout: says whether the handshake is merely slow, and will be waited for.
  bool wait_longer();

  // Whether to claim now, to give up, or neither. Not to be asked while a claim is open.
  Decision decide(const Notices& notices, Instant now);
  // After a Wait: the Watch::detour_from that the gate should be sent now, if any.
  std::optional<uint16_t> next_detour();
  // Why the flow is given up if time runs out now.
  [[nodiscard]] Outcome excuse() const;
  // After the claim that decide() last returned has won.
  Takeover take() &&;

  [[nodiscard]] bool following() const { return follower_.has_value(); }
  [[nodiscard]] bool has_offer() const { return found_.has_value(); }
  [[nodiscard]] uint16_t gate() const { return route_.gate; }
  // When the offer passed the up tap.
  [[nodiscard]] Instant offered_at() const;

 private:
  void follow(const backplane::Passed& syn_ack, const Tap& gate);
  std::optional<Outcome> measure(const Tap& gate);
  std::optional<Outcome> admit(Instant now);
  Outcome end_race(Outcome outcome);
  void choose_reception();
  [[nodiscard]] Decision wait() const;
  [[nodiscard]] bool is_under_way() const;
  [[nodiscard]] Instant finished_at() const;
  [[nodiscard]] bool is_outpaced() const;
  [[nodiscard]] bool decoy_has_answered() const;
  [[nodiscard]] backplane::Claim make_claim(const FlowId& flow);

  Context& context_;
  crypto::Key tag_secret_;
  bool from_token_;
  bool is_spare_;
  IpAddress client_;
  backplane::Passed syn_;
  Duration hello_wait_;
  Route route_;
  std::optional<Outcome> failure_;
  // Under which the watch was sent.
  uint32_t group_epoch_ = context_.group.epoch();
  uint32_t clock_steps_ = context_.port.clock_steps();
  // When the first and the last tap took the watch.
  Instant first_watched_at_ = kNever;
  Instant watched_at_ = Instant::min();
  Instant gate_watched_at_;

  std::optional<tcp::Follower> follower_;
  uint8_t syn_ack_copies_ = 0;
  uint64_t gate_boot_ = 0;
  Duration gate_clock_ahead_{};
  Duration dated_late_{};
  tcp::Distance distance_;
  std::shared_ptr<Calibration> calibration_;
  uint64_t jitter_seed_ = context_.random.u64();
  uint32_t passed_ = 0;
  bool has_strayed_ = false;
  bool is_watch_timed_ = false;
  size_t detour_from_ = 0;
  std::optional<Counted> slow_;
  std::bitset<tcp::Follower::kMaxSegments> copies_;

  OfferFinder finder_;
  std::optional<FoundOffer> found_;
  std::optional<size_t> preamble_;
  std::shared_ptr<const cover::Profile> profile_;
  std::shared_ptr<Catalogue::Use> use_;
  bool is_counted_ = false;
  std::shared_ptr<Session> session_;
  crypto::Key station_key_{};
  Place place_{};
  std::optional<Counted> promised_tunnel_;
};

}  // namespace refract::relay
