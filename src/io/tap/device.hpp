#pragma once

#include <net/if.h>
#include <sys/ioctl.h>

#include <array>
#include <atomic>
#include <optional>
#include <string>

#include "config/fleet.hpp"
#include "io/station/descriptor.hpp"
#include "tap/path/shared.hpp"
#include "tap/record.hpp"

namespace refract::io {

// The network interface that it follows, or else the one that has the given name at the moment.
// What asks the interface throws Error if there is none, but for find().
class Device {
 public:
  explicit Device(std::string name);

  // It stays with that interface under any name, for as long as that exists. 0 is none.
  void follow(uint32_t index) { followed_ = index; }

  [[nodiscard]] const std::string& given_name() const { return name_; }
  [[nodiscard]] std::string name() const { return followed().value_or(named()).ifr_name; }
  // Its index, or 0. An interface that is made anew gets another.
  [[nodiscard]] uint32_t find() const;
  [[nodiscard]] uint32_t index() const { return ask(SIOCGIFINDEX).ifr_ifindex; }
  [[nodiscard]] size_t mtu() const { return ask(SIOCGIFMTU).ifr_mtu; }
  [[nodiscard]] bool is_up() const { return (ask(SIOCGIFFLAGS).ifr_flags & IFF_UP) != 0; }
  [[nodiscard]] bool has_carrier() const {
    return (ask(SIOCGIFFLAGS).ifr_flags & IFF_RUNNING) != 0;
  }
  [[nodiscard]] bool takes_every_frame() const {
    return (ask(SIOCGIFFLAGS).ifr_flags & IFF_PROMISC) != 0;
  }

  [[nodiscard]] std::string ethernet_address() const;

  // Frames that the card or its driver has lost, in either direction.
  [[nodiscard]] uint64_t drops() const;

  void set_up(bool up) const { set_flag(IFF_UP, up); }
  void take_every_frame() const { set_flag(IFF_PROMISC, true); }
  void set_mtu(size_t mtu) const;

 private:
  [[nodiscard]] ifreq named() const;
  // With its present name, and its index.
  [[nodiscard]] std::optional<ifreq> followed() const;
  [[nodiscard]] ifreq ask(unsigned long request) const;
  void set_flag(int flag, bool on) const;

  std::string name_;
  std::atomic<uint32_t> followed_ = 0;
  Descriptor socket_;
};

// In the order of tap::Interface.
using Devices = std::array<Device, tap::kInterfaceCount>;
Devices devices_of(const config::Tap& tap);
tap::Record::Sides sides_of(const config::Tap& tap, const Devices& devices);

}  // namespace refract::io
