#pragma once

#include <map>
#include <string>

namespace refract::io {

// What a network card and its driver can do, read at one moment.
struct Card {
  struct Offload {
    bool on = false;
    bool fixed = true;
  };

  std::string name;
  std::string driver;
  size_t mtu = 0;
  size_t largest_mtu = 0;
  // Of IPv4: every port that is up has one of IPv6.
  bool has_address = false;
  // By the kernel's names, which `ethtool -K` takes too.
  std::map<std::string, Offload, std::less<>> offloads;
  // The driver's own switches, as in `ethtool --show-priv-flags`.
  std::map<std::string, bool, std::less<>> private_flags;
  // For sending. 0 if the driver does not tell.
  size_t queues = 0;

  // Throws Error if there is no such interface.
  static Card of(const std::string& name);

  [[nodiscard]] Offload offload(std::string_view which) const {
    const auto found = offloads.find(which);
    return found == offloads.end() ? Offload{} : found->second;
  }
};

void turn_off(const std::string& interface, std::string_view offload);
void set_private_flag(const std::string& interface, std::string_view flag);

}  // namespace refract::io
