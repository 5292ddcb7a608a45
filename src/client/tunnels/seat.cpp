#include "client/tunnels/seat.hpp"

namespace refract::client {
namespace {

using Size = tunnel::Seat::Size;

// The most that a small seat buys room for at once: a TLS handshake's flight.
constexpr uint64_t kShortMessage = 6000;
// Every flow brings about so many bytes of control messages, which must not cause the next.
constexpr uint64_t kTickets = 1000;
// A line waits for room this long at most, each way.
constexpr Duration kLineWait = 1800ms;
// A small seat earns a byte of cover in this time, but a line waits no longer than kLongestPause.
constexpr Duration kByte = 50us;
constexpr Duration kLongestPause = 2s;
// In a turn a page takes a little longer, and far fewer flows. See journal/decisions/seats.md.
constexpr float kTurnPatience = 3;
constexpr float kTurnSurcharge = 3;
// A page takes so many steps while it waits, so a longer line costs its relay no more. But servers
// give up a handshake that stands still.
constexpr int kStepsInLine = 3;
constexpr Duration kLongestStepPause = 12s;
// A crowded relay is better served by one visit that carries a handshake than by five light ones.
constexpr float kFlowSurcharge = 120e3;
// A turn that is overdue is asked about no more often.
constexpr Duration kAskAgain = 10s;
constexpr Duration kBeforeRelief = 15s;
// Then neither a heavy visit nor a decoy's rest puts the next try off for longer.
constexpr Duration kLongestReliefPause = 20s;

bool is_doubtful(const Decoy& decoy, Instant now) {
  return decoy.rests_until() > now || decoy.only_failed();
}

}  // namespace

void Seat::hear(tunnel::Seat told, Instant now) {
  told_ = told;
  heard_ = now;
  small_since_ = is_small() ? std::min(small_since_, now) : kNever;
  backlog_since_ = is_small() ? backlog_since_ : kNever;
  asked_ = kNever;
}

void Seat::review(tunnel::Tunnel& tunnel, bool has_new_streams, bool has_only_pages, Instant now) {
  // A wait for credit is no break.
  const bool has_backlog = tunnel.unsent() > 0 || tunnel.buffered() >= tunnel::Seat::kBulk;
  backlog_since_ = has_backlog ? std::min(backlog_since_, now) : kNever;
  const Duration good_for =
      has_only_pages && told_.away > 0s ? told_.away : std::max(told_.wait, kAskAgain);
  const bool is_due =
      told_.size == Size::kInLine ? now >= heard_ + good_for : told_.size == Size::kSmall;
  if (is_due && asked_ == kNever &&
      (has_new_streams || (has_only_pages && told_.away > 0s) || tunnel.streams_aside() > 0 ||
       tunnel.unsent() + tunnel.awaited_by_streams() > kShortMessage)) {
    asked_ = tunnel.send_message(tunnel::MessageType::kWantTurn, {}) ? now : kNever;
  }
}

void Seat::price(Demand& demand) const {
  if (told_.size == Size::kTurn) {
    demand.patience *= kTurnPatience;
    demand.surcharge += kTurnSurcharge;
  }
}

bool Seat::holds(const tunnel::Tunnel& tunnel, tunnel::StreamId id) const {
  return is_small() &&
         std::max<uint64_t>(tunnel.unacknowledged(id), tunnel.awaited(id)) >= tunnel::Seat::kBulk;
}

bool Seat::owes_relief(Instant now) const {
  // A visit that stayed plain has cost the relay next to nothing.
  const auto decoy = relief_.decoy.lock();
  const bool was_taken = decoy && decoy->standing().last_takeover >= relief_.at;
  const auto bytes = was_taken ? static_cast<int64_t>(decoy->deck().mean_wire_bytes()) : 0;
  return backlog_since_ < now - kBeforeRelief &&
         now >= relief_.at + std::clamp(bytes * kByte, kLongestPause, kLongestReliefPause);
}

Need Seat::relief(const tunnel::Tunnel& tunnel, const Forecast& supply, Decoys decoys,
                  Instant now) const {
  // A crowded relay's refusals put decoys to rest too, so one of those is tried now and then.
  const bool may_try = now - tried_doubtful_ >= kLongestReliefPause;
  std::erase_if(decoys, [&](const auto& each) {
    return is_doubtful(*each, now) && (!may_try || each->is_down());
  });
  const float lack = static_cast<float>(tunnel.unsent_with_aside()) - total(supply.up);
  return {goal::Room{.up = lack, .within = kLongestReliefPause, .flow_surcharge = kFlowSurcharge},
          std::move(decoys)};
}

void Seat::note_relief(const std::optional<Pick>& pick, Instant now) {
  relief_ = {pick ? pick->decoy : nullptr, now};
  tried_doubtful_ = pick && is_doubtful(*pick->decoy, now) ? now : tried_doubtful_;
}

Duration Seat::pause_after(float bytes) const {
  const Duration earned_in = static_cast<int64_t>(bytes) * kByte;
  return is_small() ? std::clamp(earned_in, tunnel::Seat::kFlowGap, kLongestPause) : 0s;
}

goal::Room Seat::short_messages(const tunnel::Tunnel& tunnel, const Forecast& supply, Errand errand,
                                Instant last_flow, Instant now) const {
  const bool may_step = errand == Errand::kPagesHandshake &&
                        now >= last_flow + std::min(told_.wait / kStepsInLine, kLongestStepPause);
  if (told_.size == Size::kInLine && errand != Errand::kMessage && !may_step) {
    return {};
  }
  const auto lack = [](uint64_t backlog, const Series& room) {
    return static_cast<float>(std::min(backlog, kShortMessage)) - total(room, kLineWait);
  };
  // The request for a turn, and the news of it, wait behind other control messages.
  const bool is_unheard = told_.size == Size::kSmall && asked_ != kNever &&
                          (asked_ > last_flow || asked_ < now - kLineWait);
  const uint64_t up = is_unheard ? tunnel.unacknowledged(tunnel::kControlStream) : 0;
  const uint64_t down = std::max(tunnel.awaited(tunnel::kControlStream), kTickets) - kTickets;
  return {lack(tunnel.unsent() + up, supply.up),
          lack(tunnel.awaited_by_streams() + down, supply.down), kLineWait, kFlowSurcharge};
}

}  // namespace refract::client
