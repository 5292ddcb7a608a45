#pragma once

#include <memory>

#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "relay/catalogue.hpp"
#include "relay/egress/egress_policy.hpp"
#include "relay/egress/misses.hpp"
#include "relay/egress/way.hpp"

namespace refract::relay {

// All that a relay reads from disk. Once built it does not change, so shards share it, and a
// reload replaces it whole.
class Settings {
 public:
  // Throws Error if the fleet has no relay of that name.
  Settings(config::Fleet fleet, std::string_view name, config::NodeKeys keys);

  [[nodiscard]] Catalogue& catalogue() { return catalogue_; }
  // The signed bundle to hand to clients that have an older one. Throws Error if it is not sound.
  void set_bundle(std::string text);
  // The machine has only so many bytes for users, whatever `max_megabytes` allows.
  void fit_into(size_t bytes) { memory_of_machine_ = bytes; }

  [[nodiscard]] const config::Fleet& fleet() const { return fleet_; }
  [[nodiscard]] const Catalogue& catalogue() const { return catalogue_; }
  [[nodiscard]] const config::Relay& self() const { return self_; }
  [[nodiscard]] const crypto::Key& backplane_key() const { return keys_.backplane; }
  [[nodiscard]] const config::NodeKeys& keys() const { return keys_; }
  // Of a listed tap or warden.
  [[nodiscard]] const backplane::PairKey& pair_key(uint16_t node) const {
    return pair_keys_.at(node);
  }
  [[nodiscard]] const std::shared_ptr<const std::string>& bundle() const { return bundle_; }
  [[nodiscard]] uint64_t bundle_digest() const { return bundle_digest_; }
  [[nodiscard]] uint64_t bundle_serial() const { return bundle_serial_; }
  // As in a Ping. Bundles' serials come from the operator's clock too.
  [[nodiscard]] uint32_t edition() const {
    return std::max<uint64_t>(bundle_serial_, catalogue_.last_round().time_since_epoch() / 1s);
  }
  [[nodiscard]] const EgressPolicy& egress_policy() const { return egress_policy_; }
  // In bytes, for the whole relay.
  [[nodiscard]] size_t memory_limit() const {
    return std::min(size_t{self_.max_megabytes} << 20, memory_of_machine_);
  }
  // One shard's part of a limit on the whole relay.
  [[nodiscard]] size_t share(size_t limit) const {
    return (limit + self_.shards - 1) / self_.shards;
  }

  // Null if there is none.
  [[nodiscard]] const crypto::Key* station_key(uint8_t id) const;
  // All shards add to these, and new settings start with none. The first are flows that asked for a
  // key, profile or decoy that is lacking, the second dials that are left to other relays.
  [[nodiscard]] Misses& misses() const { return misses_; }
  [[nodiscard]] Misses& moved_dials() const { return moved_dials_; }
  [[nodiscard]] WayNews& news_of(Way way) const { return news_[static_cast<size_t>(way)]; }
  // The fleet file on disk has since lost the id that the relay runs with. Taps then tell its users
  // that their streams are gone, so it must deliver no more of those.
  [[nodiscard]] std::atomic<bool>& is_removed() const { return is_removed_; }
  // When the operator last asked whether the way out works.
  [[nodiscard]] std::atomic<Instant>& last_trial() const { return last_trial_; }
  // A shard's connections and names have both worked since then.
  [[nodiscard]] std::atomic<Instant>& last_success() const { return last_success_; }

 private:
  config::Fleet fleet_;
  config::Relay self_;
  config::NodeKeys keys_;
  EgressPolicy egress_policy_;
  // Worked out here, since each would hold a shard up for 60 µs.
  std::map<uint16_t, backplane::PairKey> pair_keys_;
  Catalogue catalogue_;
  std::shared_ptr<const std::string> bundle_ = std::make_shared<const std::string>();
  size_t memory_of_machine_ = SIZE_MAX;
  uint64_t bundle_serial_ = 0;
  uint64_t bundle_digest_ = 0;
  mutable Misses misses_;
  mutable Misses moved_dials_;
  mutable std::array<WayNews, 3> news_;
  mutable std::atomic<bool> is_removed_ = false;
  mutable std::atomic<Instant> last_trial_ = Instant::min();
  mutable std::atomic<Instant> last_success_ = Instant::min();
};

}  // namespace refract::relay
