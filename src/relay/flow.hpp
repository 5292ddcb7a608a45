#pragma once

#include <variant>

#include "relay/handoff/handoff.hpp"
#include "relay/speaking/ack_inbox.hpp"
#include "relay/speaking/voice.hpp"
#include "wire/prefetch.hpp"

namespace refract::relay {

// A carried packet, or a tap's report on the client, that came before its flow could use it.
struct HeldPacket {
  backplane::Header header;
  Bytes packet;
};

// Nearly every message is a client's packet on an owned flow, of which its tap has no doubt.
inline bool is_usual(const backplane::Header& header) {
  return header.kind == backplane::Kind::kDiverted && header.number == backplane::kNoDoubt;
}

// One entry of a shard's table. docs/design/handoff.md has the diagram of its states.
class alignas(kCacheLine) Flow final : private Timed {
 public:
  class Table {
   public:
    virtual ~Table() = default;
    // Destroys the flow.
    virtual void erase(const FlowKey& key, Instant now) = 0;
  };

  // What a usual message or a turn of the voice touches.
  static constexpr size_t kHotSize = 3 * kCacheLine;

  Flow(Context& context, Table& table, const FlowId& id);

  // One of these two starts it. `at` is when the tap described its entry, and `is_spare` is as in
  // Admission.
  void follow(const backplane::Tagged& tagged, const crypto::Key& tag_secret, const Tap& up_tap,
              bool is_spare, Instant now);
  void adopt(const backplane::Orphan& orphan, const Tap& gate, Instant at, Instant now);

  // Any carried packet or reply about this flow.
  void handle_message(const backplane::Message& message, Tap& tap, Instant now);
  // A tap has a closed entry on these ports. Returns whether a TCP of ours may still answer.
  bool takes_straggler(Instant now);
  // A tap finds that the client waits for an answer, or for the ports. Returns whether that has
  // ended the flow.
  bool ends_at_doubt(Instant now);
  // Does nothing once it has been claimed.
  void stay_plain(Outcome why, Instant now);
  void handle_stand_in(const Wardens::Answer& answer, Instant now);
  // The tap is back, or asks to be told of every flow.
  void remind(const Tap& tap, bool restarted, Instant now);
  void handle_news(const Tap& tap, GateNews news, Instant now);
  // Its work has thrown.
  void handle_failure(Instant now) override;

  [[nodiscard]] const FlowKey& key() const { return key_; }
  [[nodiscard]] const Notices& notices() const { return notices_; }
  // The epoch that we claim, own or have owned.
  [[nodiscard]] uint16_t epoch() const {
    return notices_.claim() != nullptr ? notices_.claim()->epoch : notices_.epoch();
  }
  [[nodiscard]] bool is_following() const { return is<Following, Claiming>(); }
  // Whether the client depends on us for this connection, or may.
  [[nodiscard]] bool is_ours() const { return is<Claiming, Adopting, Asking, Speaking>(); }

 private:
  // Nothing has been done to the connection.
  struct Following {
    std::unique_ptr<Handoff> handoff;
    Instant deadline;
    Handoff::Wait wait;
    // The decoy's answer is kept for the claim, and the deadline is when it must go back.
    bool keeps_answer = false;
  };
  // The first claim is open, and may have won.
  struct Claiming {
    Following following;
    Instant deadline;
  };
  // What a successor is offered.
  struct Estate {
    // The gate has waited too long for one, so the flow is only released.
    bool is_over = false;
    // The first relay may not know that it won, and may tell the taps so.
    bool is_unused = false;
  };
  // A successor's claim is open.
  struct Adopting {
    Instant deadline;
    Estate estate;
  };
  // A successor has won, but any tap may have closed the flow. It is mute until they have answered.
  struct Asking {
    std::unique_ptr<backplane::ClaimReply> won;
    Instant began;
    Instant deadline;
    Estate estate;
  };
  struct Speaking {
    std::unique_ptr<Voice> voice;
    // When a tap last found that the client waits for an answer.
    Instant doubted_at = Instant::min();
  };
  // Released, but our TCP still answers as TIME-WAIT or a closed port.
  struct TimeWait {
    std::unique_ptr<Voice> voice;
    Instant deadline;
    // So long the gate passes the answers of a socket in TIME-WAIT.
    Instant leased_until;
    // The client may not know of the end.
    bool is_unsure = false;
  };
  // Only the taps are still told: one that was away, or is wiped before `remember_until`.
  struct Released {
    Instant remember_until;
    // When no tap can have an entry left.
    Instant deadline;
  };
  struct Forgotten {};

  template <typename... States>
  [[nodiscard]] bool is() const {
    return (std::holds_alternative<States>(state_) || ...);
  }
  // Each is null in the states that have none.
  [[nodiscard]] Handoff* handoff() const;
  [[nodiscard]] Voice* voice() const;
  [[nodiscard]] bool is_gate_away(Instant now) const;
  [[nodiscard]] bool must_keep_asking() const;

  void handle_timer(Instant now) override;
  bool prefetch(unsigned part, Instant at) const override;
  void prefetch_voice(bool for_record, Instant now) const;
  void handle_usual(ByteView packet, Instant at, Instant now);
  void handle_packet(const backplane::Message& message, const Tap& tap, Instant now);
  void handle_copy(const backplane::Message& message, const Tap& tap, Instant at, Instant now);
  void handle_detour(const backplane::Message& message, const Tap& gate, Instant at, Instant now);
  void handle_stray(ByteView packet, const Tap& tap, Instant now);
  void handle_watch_reply(const backplane::WatchReply& reply, const Tap& tap, Instant at,
                          Instant now);
  void handle_claim_reply(const backplane::ClaimReply& reply, const Tap& gate, Instant at,
                          Instant now);
  void handle_own_reply(const backplane::Message& message, const Tap& tap, Instant now);
  void handle_reply(backplane::Kind kind, const backplane::Reply& reply, const Tap& tap,
                    Instant now);
  void handle_doubt(const Tap& tap, Instant now);
  void handle_take_back(const Tap& tap, Instant now);
  void handle_refusal(uint16_t epoch, Instant now);
  void take_acks(Instant now);
  void replay_held(Instant now);

  // The changes of state, in flow_states.cpp.
  void decide(Instant now);
  void follow_again();
  void win(backplane::ClaimReply reply, Instant at, Instant now);
  void resume(Instant now);
  void give_up(Outcome outcome, Instant now);
  void close(Instant now);
  bool prolong(TimeWait& wait, Instant now);
  void release(Instant now);
  void disown(Instant now);
  void forget();
  void free_room();
  void expire(Instant now);

  [[nodiscard]] Instant deadline(Instant now) const;
  void schedule(Instant now);

  // All that a bare acknowledgement touches comes first. The leeway is zero unless we speak.
  AckInbox acks_;
  Duration ack_leeway_{};
  FlowKey key_;
  // Then what a turn of the voice does.
  Instant notices_at_ = kNever;
  std::variant<Forgotten, Following, Claiming, Adopting, Asking, Speaking, TimeWait, Released>
      state_;

  Context& context_;
  Table& table_;
  Counted entry_;
  // While the flow is followed, claimed or spoken for.
  std::optional<Counted> live_;
  std::optional<Counted> on_decoy_;
  Counted spare_;
  Counted inherited_;
  Notices notices_;
  Instant won_at_;
  std::vector<HeldPacket> held_;
};

}  // namespace refract::relay
