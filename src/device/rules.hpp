#pragma once

#include <set>

#include "wire/address.hpp"

namespace refract::device {

// Where a program has asked. The client cannot see which page a request is for. If one entrance led
// both ways, a page in the tunnel could embed a direct site, and so learn its visitor's address.
enum class Entrance : uint8_t {
  // The proxy, or the device.
  kMain,
  kForDirectSites,
};

// Which sites are reached directly, outside the tunnel. A name is judged only by rules for names,
// and an address only by prefixes: to look a name up first would show it to the censor.
class DirectRules {
 public:
  // A name, which covers all below it, or an address or a prefix. Throws Error.
  void add(std::string_view rule);
  // One on each line. A # begins a comment.
  void add_lines(std::string_view text);

  [[nodiscard]] size_t size() const { return names_.size() + prefixes_.size(); }
  // `host` is a name, or an address as text.
  [[nodiscard]] bool covers(std::string_view host) const;
  [[nodiscard]] bool admits(Entrance entrance, std::string_view host) const {
    return covers(host) == (entrance == Entrance::kForDirectSites);
  }
  // Whether a covered host may be dialled there. The local network's DNS gave the address, so a
  // local one needs a rule of its own.
  [[nodiscard]] bool may_lead_to(const IpAddress& address) const;

 private:
  [[nodiscard]] bool has_prefix_for(const IpAddress& address) const;

  std::set<std::string, std::less<>> names_;
  std::set<Prefix> prefixes_;
  std::set<uint8_t> lengths_;
};

// In lower case, and without a last dot. Nothing if it is no host's name, or could be an address.
std::optional<std::string> plain_name(std::string_view text);

}  // namespace refract::device
