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
//
// A program that looks a name up again must reach what the name means now, while a call that has
// kept its address stays with its server. So once a name's address has been used, a later lookup
// gets a new one. Each has its own spelling in capitals and small letters, and a relay keeps each
// spelling with its own server.
class Names {
 public:
  static constexpr size_t kMost = 65536;
  // For how long a program may take an answer to be current.
  static constexpr Duration kTimeToLive = 1s;
  // A dial finds another server by itself if its own is dead, so there is less haste.
  static constexpr Duration kLifeWithStreams = 1min;
  static constexpr uint32_t kReservedAtOnce = 512;
  // Stores the `first` of the next run, and returns whether that is safely done.
  using Reserve = std::function<bool(uint32_t)>;

  Names(uint32_t first, Reserve reserve)
      : next_(first), reserved_(first), reserve_(std::move(reserve)) {}

  void pass_time(Instant now);
  // Nothing if no address can be spared. Beyond kMost, the name longest unused is forgotten.
  std::optional<IpAddress> assign(const std::string& name);
  std::optional<IpAddress> address_of(const std::string& name);
  std::optional<std::string> name_at(const IpAddress& address);
  // For these two, the address must have a name.
  std::string spelling_for_stream(const IpAddress& address) {
    return spelling(address, kLifeWithStreams);
  }
  std::string spelling_for_datagram(const IpAddress& address) {
    return spelling(address, kTimeToLive);
  }

 private:
  static constexpr uint32_t kFirstRationed = kEndOfNames - (1 << 25);
  static constexpr Duration kRationTime = 1s, kMostSaved = kRationTime * kMost;

  struct Entry {
    std::string name;
    IpAddress address;
    Instant given;
    // How many addresses the name has had before.
    uint32_t renewals = 0;
    Instant renewal_due = kNever;
  };
  using Place = std::list<Entry>::iterator;

  std::optional<IpAddress> add(const std::string& name, uint32_t renewals);
  std::string spelling(const IpAddress& address, Duration life);
  const Entry& use(Place place);

  uint32_t next_;
  uint32_t reserved_;
  Reserve reserve_;
  // Each rationed address uses up kRationTime of this.
  Duration saved_ = kMostSaved;
  std::optional<Instant> saved_until_;
  // The one that was used last comes last.
  std::list<Entry> entries_;
  // Each name's newest.
  std::map<std::string_view, Place> by_name_;
  std::map<IpAddress, Place> by_address_;
};

}  // namespace refract::device
