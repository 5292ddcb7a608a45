#pragma once

#include <memory>

#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "relay/catalogue.hpp"
#include "relay/egress_policy.hpp"

namespace refract::relay {

// All that a relay reads from disk. Once built it does not change, so shards share it, and a
// reload replaces it whole.
class Settings {
 public:
  using Decoy = Catalogue::Decoy;

  // Throws Error if the fleet has no relay of that name.
  Settings(config::Fleet fleet, std::string_view name, config::NodeKeys keys);

  // As Catalogue's.
  void add_decoy(const config::Decoy& decoy, Bytes stored_profile,
                 const Catalogue* earlier = nullptr) {
    catalogue_.add_decoy(decoy, std::move(stored_profile), earlier);
  }
  void add_profile(ByteView stored, const Catalogue* earlier = nullptr) {
    catalogue_.add_profile(to_bytes(stored), earlier);
  }
  // The signed bundle to hand to clients that have an older one. Throws Error if it is not sound.
  void set_bundle(std::string text);

  [[nodiscard]] const config::Fleet& fleet() const { return fleet_; }
  [[nodiscard]] const Catalogue& catalogue() const { return catalogue_; }
  [[nodiscard]] const config::Relay& self() const { return self_; }
  [[nodiscard]] const crypto::Key& backplane_key() const { return keys_.backplane; }
  [[nodiscard]] const std::string& bundle() const { return bundle_; }
  [[nodiscard]] uint64_t bundle_serial() const { return bundle_serial_; }
  [[nodiscard]] EgressPolicy egress_policy() const;
  // One shard's part of a limit on the whole relay.
  [[nodiscard]] size_t share(size_t limit) const {
    return (limit + self_.shards - 1) / self_.shards;
  }

  // Each is null if there is none.
  [[nodiscard]] const crypto::Key* station_key(uint8_t id) const;
  [[nodiscard]] const Decoy* decoy_at(const Endpoint& endpoint) const {
    return catalogue_.at(endpoint);
  }
  [[nodiscard]] std::shared_ptr<const cover::Profile> profile(uint32_t id) const {
    return catalogue_.profile(id);
  }

 private:
  config::Fleet fleet_;
  config::Relay self_;
  config::NodeKeys keys_;
  Catalogue catalogue_;
  std::string bundle_;
  uint64_t bundle_serial_ = 0;
};

}  // namespace refract::relay
