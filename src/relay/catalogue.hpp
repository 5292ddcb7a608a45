#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>

#include "config/catalogue.hpp"
#include "config/fleet.hpp"
#include "cover/summary.hpp"

namespace refract::relay {

// A relay's decoys and their profiles. No lookup takes longer for there being thousands.
class Catalogue {
 public:
  // A stored profile, and all that follows from it.
  struct Script {
    explicit Script(Bytes bytes);

    Bytes stored;
    cover::Profile whole;
    Bytes stored_starter;
    cover::Profile starter;
    cover::Summary summary;
  };
  // Counted by all shards, and kept over reloads.
  struct Use {
    std::atomic<uint64_t> followed = 0;
    std::atomic<uint64_t> won = 0;
  };
  struct Decoy {
    config::Decoy listed;
    std::shared_ptr<const Script> script;
    std::shared_ptr<Use> use;
  };

  // Plays a profile and its starter. One that `earlier` has too is shared with that, so a reload
  // pays only for what changed. Throws Error if it does not parse.
  std::shared_ptr<const Script> add_profile(Bytes stored, const Catalogue* earlier = nullptr);
  // In the order of the fleet file, whose first decoys are in the bundle.
  void add_decoy(const config::Decoy& decoy, Bytes stored_profile,
                 const Catalogue* earlier = nullptr);

  [[nodiscard]] std::span<const Decoy> decoys() const { return decoys_; }
  // Each is null if there is none.
  [[nodiscard]] const Decoy* at(const Endpoint& endpoint) const;
  [[nodiscard]] const Decoy* named(std::string_view name) const;
  [[nodiscard]] std::shared_ptr<const cover::Profile> profile(uint32_t id) const;
  // An earlier profile is played with the congestion control that its site has now.
  [[nodiscard]] tcp::Habits habits_for(const cover::Profile& profile) const;

  // The listings that follow a place on a ring of the decoys outside the bundle. A client keeps its
  // place, so listing one site more changes at most one entry of its part.
  [[nodiscard]] Bytes part(uint64_t place) const;

 private:
  std::vector<Decoy> decoys_;
  absl::flat_hash_map<Endpoint, size_t> by_address_;
  absl::flat_hash_map<std::string, size_t> by_name_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<const cover::Profile>> profiles_;
  absl::flat_hash_map<ByteArray<32>, std::shared_ptr<const Script>> scripts_;
  absl::btree_map<uint64_t, config::Listing> ring_;
};

}  // namespace refract::relay
