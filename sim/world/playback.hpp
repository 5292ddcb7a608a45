#pragma once

#include "sim/world/world.hpp"
#include "wire/frame.hpp"

namespace refract::sim {

// Lists the steps of a run with a script, and plays the script's acts at the one that it names.
class Playback {
 public:
  explicit Playback(World& world) : world_(world) {}

  // Called just before each arrival. False if the script loses it.
  bool lets_arrive(unsigned tap, Side from, ByteView packet);
  bool lets_arrive(ByteView datagram);
  // A fault of the script lasts, or is still to come.
  [[nodiscard]] bool goes_on() const;

 private:
  [[nodiscard]] bool is_waiting() const { return world_.scenario.script && subject_ == nullptr; }
  [[nodiscard]] std::string name_of_node(uint16_t id) const;
  bool take_step(Connection* connection, std::string name, std::optional<unsigned> relay);
  // False for a loss.
  bool play(const Script::Act& act);

  World& world_;
  // The flow of the step at which the acts began.
  Connection* subject_ = nullptr;
  Instant last_act_;
};

}  // namespace refract::sim
