#pragma once

#include <functional>
#include <list>
#include <map>

#include "device/addresses.hpp"
#include "wire/time.hpp"

namespace refract::device {

// Gives each host name an address that stands for it, so that the relay can be told the name.
//
// Addresses are counted out, and none is given twice, even over a restart. So one that a program
// has kept means its own name or nothing. Only the count is stored, never a name.
// The last quarter is rationed, so that a page which invents names needs a year to use it up.
class Names {
 public:
  static constexpr size_t kMost = 65536;
  static constexpr uint32_t kReservedAtOnce = 1024;
  // Stores the `first` of the next run, and returns whether that is safely done.
  using Reserve = std::function<bool(uint32_t)>;

  Names(uint32_t first, Reserve reserve)
      : next_(first), reserved_(first), reserve_(std::move(reserve)) {}

  void pass_time(Instant now);
  // Nothing if no address can be spared. Beyond kMost, the name longest unused is forgotten.
  std::optional<IpAddress> assign(const std::string& name);
  std::optional<IpAddress> address_of(const std::string& name);
  std::optional<std::string> name_at(const IpAddress& address);

 private:
  static constexpr uint32_t kFirstRationed = kEndOfNames - (1 << 25);
  static constexpr Duration kRationTime = 1s, kMostSaved = kRationTime * kMost;

  struct Entry {
    std::string name;
    IpAddress address;
  };
  using Place = std::list<Entry>::iterator;

  const Entry& use(Place place);

  uint32_t next_;
  uint32_t reserved_;
  Reserve reserve_;
  // Each rationed address uses up kRationTime of this.
  Duration saved_ = kMostSaved;
  std::optional<Instant> saved_until_;
  // The one that was used last comes last.
  std::list<Entry> entries_;
  std::map<std::string_view, Place> by_name_;
  std::map<IpAddress, Place> by_address_;
};

}  // namespace refract::device
