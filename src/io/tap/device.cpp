#include "io/tap/device.hpp"

#include <ifaddrs.h>
#include <linux/if_link.h>
#include <sys/socket.h>

#include <memory>

namespace refract::io {

Device::Device(std::string name)
    : name_(std::move(name)),
      socket_(checked(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "open a socket")) {}

ifreq Device::named() const {
  ifreq request{};
  name_.copy(request.ifr_name, IFNAMSIZ - 1);
  return request;
}

std::optional<ifreq> Device::followed() const {
  ifreq answer{};
  answer.ifr_ifindex = static_cast<int>(followed_);
  return ioctl(socket_.get(), SIOCGIFNAME, &answer) == 0 ? std::optional(answer) : std::nullopt;
}

ifreq Device::ask(unsigned long request) const {
  ifreq answer = followed().value_or(named());
  checked(ioctl(socket_.get(), request, &answer), "find the interface " + name_);
  return answer;
}

uint32_t Device::find() const {
  if (const auto interface = followed()) {
    return interface->ifr_ifindex;
  }
  ifreq answer = named();
  return ioctl(socket_.get(), SIOCGIFINDEX, &answer) == 0 ? answer.ifr_ifindex : 0;
}

uint64_t Device::drops() const {
  const std::string own = name();
  ifaddrs* first = nullptr;
  checked(getifaddrs(&first), "list the interfaces");
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> all(first, freeifaddrs);
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    if (each->ifa_data != nullptr && each->ifa_name == own) {
      const auto& counts = *static_cast<const rtnl_link_stats*>(each->ifa_data);
      return uint64_t{counts.rx_dropped} + counts.rx_errors + counts.rx_missed_errors +
             counts.tx_dropped + counts.tx_errors;
    }
  }
  return 0;
}

std::string Device::ethernet_address() const {
  const ifreq answer = ask(SIOCGIFHWADDR);
  return to_hex({reinterpret_cast<const uint8_t*>(answer.ifr_hwaddr.sa_data), IFHWADDRLEN});
}

void Device::set_flag(int flag, bool on) const {
  ifreq request = ask(SIOCGIFFLAGS);
  request.ifr_flags = static_cast<short>(on ? request.ifr_flags | flag : request.ifr_flags & ~flag);
  checked(ioctl(socket_.get(), SIOCSIFFLAGS, &request), "change the state of " + name_);
}

void Device::set_mtu(size_t mtu) const {
  ifreq request = ask(SIOCGIFMTU);
  request.ifr_mtu = static_cast<int>(mtu);
  checked(ioctl(socket_.get(), SIOCSIFMTU, &request), "set the MTU of " + name_);
}

Devices devices_of(const config::Tap& tap) {
  return {Device(tap.client_interface), Device(tap.decoy_interface),
          Device(tap.backplane_interface)};
}

tap::Record::Sides sides_of(const config::Tap& tap, const Devices& devices) {
  return {{{tap.client_interface, devices[0].ethernet_address()},
           {tap.decoy_interface, devices[1].ethernet_address()}}};
}

}  // namespace refract::io
