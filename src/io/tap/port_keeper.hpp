#pragma once

#include <thread>

#include "io/tap/link_state.hpp"
#include "io/tap/posted.hpp"
#include "io/tap/programs.hpp"

namespace refract::io {

// Keeps a tap's three ports as attach() left them, whatever the host does: a driver's reload makes
// a port anew, and a network configuration that is applied again undoes its settings. It has its
// own thread, since a driver may take seconds to answer.
class PortKeeper {
 public:
  // `socket` is the one that the daemon sends on.
  PortKeeper(Path folder, Devices& devices, const Maps& maps, const Programs& programs,
             const Descriptor& socket);

  [[nodiscard]] const Devices& devices() const { return devices_; }
  // The link ports that the data path is on, or 0.
  [[nodiscard]] LinkState::Indices attached() const { return {attached_[0], attached_[1]}; }
  // What it cannot put right.
  [[nodiscard]] std::optional<std::string> trouble() const { return trouble_.get(); }

 private:
  void run(const std::stop_token& stop);
  void keep_all();
  void keep(uint32_t interface);
  void note_attached(uint32_t interface, uint32_t index);

  Path folder_;
  Devices& devices_;
  const Maps& maps_;
  const Programs& programs_;
  const Descriptor& socket_;
  Descriptor changes_;
  std::array<std::string, tap::kInterfaceCount> names_;
  std::array<size_t, tap::kInterfaceCount> mtus_{};
  std::array<std::atomic<uint32_t>, tap::kInterfaceCount> attached_{};
  Posted<std::optional<std::string>> trouble_;
  std::jthread thread_;
};

}  // namespace refract::io
