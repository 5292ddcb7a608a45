#pragma once

#include <functional>
#include <list>
#include <map>

#include "device/addresses.hpp"

namespace refract::device {

// Gives each host name an address that stands for it, so that the relay can be told the name.
//
// Addresses are counted out, and none is given twice, even over a restart. So one that a program
// has kept means its own name or nothing. Only the count is stored, never a name.
class Names {
 public:
  static constexpr size_t kMost = 65536;
  static constexpr uint32_t kReservedAtOnce = 1024;
  // Stores the `first` of the next run, and returns whether that is safely done.
  using Reserve = std::function<bool(uint32_t)>;

  Names(uint32_t first, Reserve reserve)
      : next_(first), reserved_(first), reserve_(std::move(reserve)) {}

  // Nothing if no address can be reserved. Beyond kMost, the name longest unused is forgotten.
  std::optional<IpAddress> assign(const std::string& name);
  std::optional<IpAddress> address_of(const std::string& name);
  std::optional<std::string> name_at(const IpAddress& address);

 private:
  struct Entry {
    std::string name;
    IpAddress address;
  };
  using Place = std::list<Entry>::iterator;

  const Entry& use(Place place);

  uint32_t next_;
  uint32_t reserved_;
  Reserve reserve_;
  // The one that was used last comes last.
  std::list<Entry> entries_;
  std::map<std::string_view, Place> by_name_;
  std::map<IpAddress, Place> by_address_;
};

}  // namespace refract::device
