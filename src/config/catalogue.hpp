#pragma once

// The decoys that a bundle has no room for. A relay tells each client of a part of them.

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "wire/address.hpp"

namespace refract::config {

// A bundle holds the fleet's first decoys. If a tenth work for a user, 99 in 100 find one there.
inline constexpr size_t kMaxStarters = 48;
inline constexpr size_t kMaxListings = 256;
inline constexpr size_t kMaxListedAddresses = 8;

// Says which decoys a bundle holds: those of the first that it has room for. The publisher and the
// relays both ask about the fleet's decoys in their order, so that relays list just the others.
class BundleRoom {
 public:
  [[nodiscard]] bool is_closed() const { return asked_ >= kMaxStarters; }
  bool takes(ByteView starter);

 private:
  size_t asked_ = 0;
  size_t bytes_ = 0;
};

// Enough to choose a decoy by, and to ask for its profile.
struct Listing {
  std::string name;
  uint16_t port = 443;
  std::vector<IpAddress> addresses;
  // The id of the whole profile.
  uint32_t profile = 0;
  // The means of a visit: its bytes, its length, and the client's requests.
  uint32_t up = 0;
  uint32_t down = 0;
  uint32_t milliseconds = 0;
  uint32_t turns = 0;

  bool operator==(const Listing&) const = default;
};

// As many as a listing holds. A site with many addresses keeps some of each family.
std::vector<IpAddress> few_of(const std::vector<IpAddress>& addresses);

Bytes write_listings(std::span<const Listing> listings);
// Nothing if they are malformed, or pass the limits above.
std::optional<std::vector<Listing>> read_listings(ByteView body);
// Never 0, which stands for no listings at all.
uint64_t listings_digest(ByteView body);

}  // namespace refract::config
