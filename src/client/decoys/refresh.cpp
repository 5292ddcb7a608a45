#include "client/decoys/refresh.hpp"

#include <algorithm>

namespace refract::client {

config::Bundle no_worse_than(const config::Bundle& older, config::Bundle newer) {
  using Decoy = config::Bundle::Decoy;
  newer.expires = std::max(newer.expires, older.expires);
  for (const bool is_v4 : {true, false}) {
    const auto of_family = [&](const IpAddress& address) { return address.is_v4() == is_v4; };
    const auto has_family = [&](const Decoy& decoy) {
      return std::ranges::any_of(decoy.addresses, of_family);
    };
    if (std::ranges::any_of(newer.decoys, has_family)) {
      continue;
    }
    for (Decoy& decoy : newer.decoys) {
      if (const auto old = std::ranges::find(older.decoys, decoy.name, &Decoy::name);
          old != older.decoys.end()) {
        std::ranges::copy_if(old->addresses, std::back_inserter(decoy.addresses), of_family);
      }
    }
  }
  return newer;
}

}  // namespace refract::client
