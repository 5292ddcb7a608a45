#include "client/tunnels/session_state.hpp"

namespace refract::client {

bool SessionState::doubt(Sign sign, Instant now) {
  if (!std::holds_alternative<Live>(relay_)) {
    return false;
  }
  relay_ = Doubted{now, sign};
  return true;
}

bool SessionState::clear_doubt() {
  const auto* doubted = std::get_if<Doubted>(&relay_);
  if (doubted == nullptr) {
    return false;
  }
  const Sign sign = doubted->sign;
  relay_ = Live{};
  return sign == Sign::kRefusedFlow;
}

void SessionState::hear_gone() {
  if (auto* lost = std::get_if<Lost>(&relay_)) {
    lost->is_gone = true;
  } else {
    relay_ = Gone{doubted_since()};
  }
}

bool SessionState::lose(Instant now) {
  if (is_lost()) {
    return false;
  }
  relay_ = Lost{now, doubted_since(), is_gone()};
  return true;
}

void SessionState::avoid(Instant until) {
  if (!is_draining()) {
    use_ = Avoided{until};
  }
}

void SessionState::review_avoidance(bool has_other, Instant now) {
  const auto* avoided = std::get_if<Avoided>(&use_);
  if (avoided != nullptr && has_other) {
    use_ = Draining{};
  } else if (avoided != nullptr && now >= avoided->until) {
    use_ = Open{};
  }
}

Instant SessionState::doubted_since() const {
  if (const auto* doubted = std::get_if<Doubted>(&relay_)) {
    return doubted->since;
  }
  if (const auto* gone = std::get_if<Gone>(&relay_)) {
    return gone->doubted_since;
  }
  return is_lost() ? std::get<Lost>(relay_).doubted_since : kNever;
}

bool SessionState::is_gone() const {
  return std::holds_alternative<Gone>(relay_) || (is_lost() && std::get<Lost>(relay_).is_gone);
}

}  // namespace refract::client
