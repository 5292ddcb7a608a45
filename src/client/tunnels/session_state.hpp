#pragma once

#include <variant>

#include "wire/time.hpp"

namespace refract::client {

// Whether a tunnel's relay lives, and whether the tunnel takes new streams. Others report events,
// and only this class changes the state.
//
//   Live <-> Doubted -> Gone -> Lost      Any state may go straight to Gone or Lost.
//   Open <-> Avoided -> Draining          Open may go straight to Draining.
class SessionState {
 public:
  enum class Sign : uint8_t { kRefusedFlow, kOther };

  // The relay seems dead. False if that is no news.
  bool doubt(Sign sign, Instant now);
  // It has spoken since. True if it was a refused flow that had raised the doubt.
  bool clear_doubt();
  // A relay has said that the tunnel is gone: its own, which has restarted, or another, to which
  // taps turn only once its own is dead or has been removed.
  void hear_gone();
  // The client gives the tunnel up. False if it had already.
  bool lose(Instant now);

  // Its relay lacks something. Until then a tunnel to another is sought, to take its new streams.
  void avoid(Instant until);
  // Ends that, if another tunnel has been found or the time is up.
  void review_avoidance(bool has_other, Instant now);
  // It takes no more streams, and ends with its last.
  void drain() { use_ = Draining{}; }

  // kNever unless there is a doubt. One that stood when the tunnel ended stands for good.
  [[nodiscard]] Instant doubted_since() const;
  [[nodiscard]] bool is_doubted() const { return doubted_since() != kNever; }
  // It is in doubt only for a flow that stayed plain.
  [[nodiscard]] bool was_refused() const {
    const auto* doubted = std::get_if<Doubted>(&relay_);
    return doubted != nullptr && doubted->sign == Sign::kRefusedFlow;
  }
  [[nodiscard]] bool is_gone() const;
  [[nodiscard]] bool seems_dead() const { return is_doubted() || is_gone(); }
  [[nodiscard]] bool is_lost() const { return std::holds_alternative<Lost>(relay_); }
  // Only if it is lost.
  [[nodiscard]] Instant lost_at() const { return std::get<Lost>(relay_).at; }
  [[nodiscard]] bool is_avoided() const { return std::holds_alternative<Avoided>(use_); }
  [[nodiscard]] bool is_draining() const { return std::holds_alternative<Draining>(use_); }
  [[nodiscard]] bool takes_streams() const {
    return std::holds_alternative<Live>(relay_) && std::holds_alternative<Open>(use_);
  }

 private:
  struct Live {};
  // It may only be paused, so its streams are kept a while.
  struct Doubted {
    Instant since;
    Sign sign;
  };
  // Until the client has given it up.
  struct Gone {
    Instant doubted_since;
  };
  struct Lost {
    Instant at;
    Instant doubted_since;
    // Otherwise its relay may live, and has to be told.
    bool is_gone;
  };

  struct Open {};
  struct Avoided {
    Instant until;
  };
  struct Draining {};

  std::variant<Live, Doubted, Gone, Lost> relay_;
  std::variant<Open, Avoided, Draining> use_;
};

}  // namespace refract::client
