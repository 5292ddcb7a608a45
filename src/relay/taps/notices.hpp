#pragma once

#include <absl/container/inlined_vector.h>

#include "relay/context.hpp"

namespace refract::relay {

// What the taps of a flow's route group must be told: to watch it, then who owns it, then to
// release it; and the gate, the claim. Each is repeated until it is acknowledged (rule 5). A silent
// tap is left alone until remind().
class Notices {
 public:
  Notices(Context& context, const FlowId& flow) : context_(context), flow_(flow) {}

  void set_born(Instant born) { born_ = born + context_.port.time_lost(); }
  [[nodiscard]] Instant born() const { return born_ - context_.port.time_lost(); }
  void set_gate(uint16_t gate) { gate_ = gate; }
  // From a gate, for a successor. 0 is no news.
  void learn_syn_timestamp(uint32_t value) { syn_timestamp_ = value != 0 ? value : syn_timestamp_; }

  void watch(const backplane::Passed& syn, Instant now);
  // Once the gate is known. It is not repeated: without a detour, the claim races as usual.
  void ask_for_detour(uint16_t from, Instant now);
  // After `in_time_until` the repeats can no longer win.
  void claim(const backplane::Claim& claim, Instant in_time_until, Instant now);
  // The gate has answered the claim, or it can no longer win.
  void close_claim() { claim_.reset(); }
  // The open claim has won.
  void own(const backplane::ClaimReply& won, Instant now);
  void note_silenced_data() { decoy_retries_ = true; }
  void note_client_end(uint32_t seq) { release_.client_end = seq; }
  void release(bool time_wait, backplane::Release::Remains of_client, Instant now);
  // Tells the taps, once, that they need not wait for us.
  void disown(Instant now);

  // Takes a tap's reply to the notice of that kind. True if it was awaited.
  bool acknowledge(backplane::Kind notice, uint16_t tap);
  // The warden that is asked in that tap's place has answered.
  void note_stand_in(uint16_t tap);
  // Tells a tap again, because it may have missed or lost the notice.
  void remind(const Tap& tap, Instant now);
  // Repeats the owner notice to a tap that doubts it, unless the flow ends first.
  void reassure(const Tap& tap, Instant now);

  void handle_timer(Instant now);
  [[nodiscard]] Instant next_timer() const { return std::min({retry_at_, review_at_, renew_at_}); }

  [[nodiscard]] const FlowId& flow() const { return flow_; }
  [[nodiscard]] backplane::Age age(Instant now) const {
    return backplane::Age::of(born(), std::max(born(), now));
  }
  // By then no end of the flow can still speak, whatever it has missed.
  [[nodiscard]] Instant surely_over(Instant now) const {
    return std::max(born() + backplane::kLongLinger, now + backplane::kOwnLease);
  }
  [[nodiscard]] backplane::DecoyPath path() const { return path_; }
  [[nodiscard]] uint16_t gate() const { return gate_; }
  // The open claim, if there is one.
  [[nodiscard]] const backplane::Claim* claim() const { return claim_.get(); }
  // At which we have owned the flow, or 0.
  [[nodiscard]] uint16_t epoch() const { return epoch_; }
  [[nodiscard]] uint32_t emit_number() const { return backplane::emit_number(flow_, epoch_); }
  [[nodiscard]] bool awaits(uint16_t tap) const;
  // The watch went to that tap's warden in its place; and has yet to be answered.
  [[nodiscard]] bool is_stood_in(uint16_t tap) const;
  [[nodiscard]] bool asks_warden_for(uint16_t tap) const;
  // Every listed tap that was sent the notice has acknowledged it.
  [[nodiscard]] bool is_known_to_all() const;
  // Every tap that is not silent has.
  [[nodiscard]] bool settled(Instant now) const;
  // The owner notice is due again within kTimeToLeave, a tap has yet to answer the last, and its
  // entry will lapse.
  [[nodiscard]] bool is_about_to_outlive_an_entry(Instant now) const;
  [[nodiscard]] bool is_renewal_due(Instant now) const { return renew_at_ <= now; }
  // A tap that may have an entry for the flow has not, silent or not.
  [[nodiscard]] bool owed() const;
  // We have won, and none of the taps besides the gate has acknowledged that. If the gate were
  // wiped, they might find the flow plain (rule C).
  [[nodiscard]] bool lacks_second_tap() const;

 private:
  struct StandIn {
    uint16_t tap = 0;
    bool has_answered = false;
  };

  [[nodiscard]] auto needed_taps() const {
    return context_.group.needed_for(flow_.key.client.address, gate_);
  }
  [[nodiscard]] bool is_out_of_reach(uint16_t tap, Instant now) const;
  bool leaves_alone(const Tap& tap, Instant now);
  void announce(backplane::Kind notice, Instant now);
  void send_notice(Tap& tap, Instant now);
  void send_claim(Instant now);
  void expect_reply(const Tap& tap, Instant now);

  Context& context_;
  FlowId flow_;
  backplane::Kind notice_{};
  absl::InlinedVector<uint16_t, 8> waiting_;
  absl::InlinedVector<StandIn, 4> stand_ins_;
  // So many at the front of `waiting_` have never answered this notice. The others did, and are
  // only asked again.
  uint16_t unanswered_ = 0;
  uint16_t gate_ = 0;
  uint16_t epoch_ = 0;
  bool has_second_tap_ = false;
  bool decoy_retries_ = false;
  uint8_t retries_ = 0;
  backplane::DecoyPath path_;
  uint32_t syn_timestamp_ = 0;
  uint32_t won_at_ = 0;
  // From the first claim to the release, the gate must hear us at every tick.
  std::optional<Counted> at_gate_;
  // On a clock that has never stood still.
  Instant born_;
  // A successor does not know when the watch began.
  Instant watched_from_ = Instant::min();
  Instant in_time_until_;
  Instant retry_at_ = kNever;
  Instant review_at_ = kNever;
  Instant renew_at_ = kNever;
  std::unique_ptr<backplane::Claim> claim_;
  backplane::Release release_;
};

}  // namespace refract::relay
