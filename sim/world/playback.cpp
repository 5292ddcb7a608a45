#include "sim/world/playback.hpp"

#include <fmt/format.h>

#include "sim/world/backplane.hpp"
#include "sim/world/faults.hpp"
#include "sim/world/network.hpp"

namespace refract::sim {

bool Playback::lets_arrive(unsigned tap, Side from, ByteView packet) {
  if (!is_waiting()) {
    return true;
  }
  const tcp::Segment segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore).value();
  const char* kind = segment.has(tcp::kSyn)    ? "SYN"
                     : segment.has(tcp::kRst)  ? "RST"
                     : segment.has(tcp::kFin)  ? "FIN"
                     : segment.payload.empty() ? "ACK"
                                               : "data";
  return take_step(
      world_.judge.find(segment, from == Side::kClient),
      fmt::format("{}'s {} at tap{}", from == Side::kClient ? "client" : "decoy", kind, tap), {});
}

bool Playback::lets_arrive(ByteView datagram) {
  if (!is_waiting()) {
    return true;
  }
  const unsigned taps = world_.scenario.taps;
  return std::ranges::all_of(messages_in(datagram), [&](const backplane::Message& message) {
    const backplane::Header& header = message.header;
    const unsigned last = std::max(header.from.node, header.to.node);
    return take_step(subject_of(world_.judge, message),
                     fmt::format("{} from {} at {}", name_of(header.kind),
                                 name_of_node(header.from.node), name_of_node(header.to.node)),
                     last > taps ? std::optional(last - 1 - taps) : std::nullopt);
  });
}

bool Playback::goes_on() const {
  return subject_ != nullptr && (world_.now() <= last_act_ || world_.faults->goes_on());
}

std::string Playback::name_of_node(uint16_t id) const {
  const unsigned taps = world_.scenario.taps;
  return id > taps ? fmt::format("relay{}", id - 1 - taps) : fmt::format("tap{}", id - 1);
}

bool Playback::take_step(Connection* connection, std::string name, std::optional<unsigned> relay) {
  if (!is_waiting() || connection == nullptr || !connection->tagged) {
    return true;
  }
  const Script& script = *world_.scenario.script;
  std::vector<Step>& steps = world_.report.steps;
  steps.push_back({connection->number, world_.now(), std::move(name), relay});
  if (script.acts.empty() || steps.size() <= script.step) {
    return true;
  }
  subject_ = connection;
  world_.trace("SCRIPT begins before " + steps.back().name);
  bool arrives = true;
  for (const Script::Act& act : script.acts) {
    last_act_ = std::max(last_act_, world_.now() + act.after);
    if (act.after == 0s) {
      arrives &= play(act);
    } else {
      world_.timeline.after(act.after, [this, &act] { play(act); });
    }
  }
  return arrives;
}

bool Playback::play(const Script::Act& act) {
  if (const auto* strike = std::get_if<Strike>(&act.what)) {
    world_.faults->strike(*strike, *subject_);
  } else if (const auto* route = std::get_if<Route>(&act.what)) {
    world_.trace("SCRIPT moves the routes");
    world_.network->reroute_all(*route);
  } else {
    world_.judge.lost(*subject_);
    return false;
  }
  return true;
}

}  // namespace refract::sim
