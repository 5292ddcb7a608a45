#include "crowd/waits.hpp"

#include <nlohmann/json.hpp>

namespace refract::crowd {

nlohmann::json Waits::to_json() const {
  constexpr auto kNames =
      std::to_array({"tunnel", "link", "turn", "handoff", "room_down", "room_up", "flight"});
  nlohmann::json seconds;
  for (size_t i = 0; i < times_.size(); ++i) {
    seconds[kNames.at(i)] = times_[i] / 1.0s;
  }
  return seconds;
}

Wait wait_of(const Proxy& proxy, std::optional<bool> relay_has_bytes) {
  const auto session = proxy.core_.sessions_.current();
  if (!session) {
    return Wait::kTunnel;
  }
  if (session->seat.is_small()) {
    return Wait::kTurn;
  }
  if (relay_has_bytes.value_or(session->tunnel->awaited() > 0)) {
    const auto is_new = [](const auto& each) { return each.second->undecided(); };
    return std::ranges::any_of(proxy.core_.flows_.flows_, is_new) ? Wait::kHandoff
                                                                  : Wait::kRoomDown;
  }
  return session->tunnel->unsent() > 0 ? Wait::kRoomUp : Wait::kFlight;
}

}  // namespace refract::crowd
