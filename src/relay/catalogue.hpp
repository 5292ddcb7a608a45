#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <memory>

#include "config/catalogue.hpp"
#include "config/fleet.hpp"
#include "cover/dealer.hpp"
#include "cover/pool_index.hpp"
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
    std::vector<cover::Share> shares;
  };
  struct Batch {
    cover::PoolIndex::Batch listed;
    Bytes stored;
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
    std::shared_ptr<cover::Dealer> dealer;
    // The ids of its listed profile, and of the shares of that and of its pool.
    std::vector<uint32_t> current;
    bool is_in_bundle = false;
  };

  explicit Catalogue(cover::Dealer::Place place = {}) : place_(place) {}

  // Plays a profile, its starter and its shares, and its samples if the bundle has its site. One
  // that `earlier` has too is shared with that, so a reload pays only for what changed. Throws
  // Error if it does not parse.
  std::shared_ptr<const Script> add_profile(Bytes stored, const Catalogue* earlier = nullptr);
  // In the order of the fleet file, whose first decoys are in the bundle.
  void add_decoy(const config::Decoy& decoy, Bytes stored_profile,
                 const Catalogue* earlier = nullptr);
  // Newest first, once all decoys have been added. A batch can be recorded again, so a bad one is
  // left out. Returns what was wrong with each such.
  std::vector<std::string> add_pool(std::string_view name, const std::vector<Batch>& pool,
                                    const Catalogue* earlier = nullptr);

  [[nodiscard]] std::span<const Decoy> decoys() const { return decoys_; }
  // Each is null if there is none.
  [[nodiscard]] const Decoy* at(const Endpoint& endpoint) const;
  [[nodiscard]] const Decoy* named(std::string_view name) const;
  [[nodiscard]] std::shared_ptr<const cover::Profile> profile(uint32_t id) const;
  [[nodiscard]] bool is_sample(uint32_t id) const { return samples_.contains(id); }
  // When a batch was last added to any pool, or closed.
  [[nodiscard]] WallTime last_round() const { return last_round_; }
  // An earlier profile is played with the congestion control that its site has now.
  [[nodiscard]] tcp::Habits habits_for(const cover::Profile& profile) const;

  // The listings that follow a place on a ring of the decoys outside the bundle. A client keeps its
  // place, so listing one site more changes at most one entry of its part.
  [[nodiscard]] Bytes part(uint64_t place) const;

 private:
  std::shared_ptr<cover::Dealer::Batch> load(const Batch& given, const Catalogue* earlier);
  bool plays(const std::shared_ptr<const cover::Share>& share);
  void play_samples(const Script& script, const Catalogue* earlier);

  cover::Dealer::Place place_;
  WallTime last_round_;
  std::vector<Decoy> decoys_;
  absl::flat_hash_map<Endpoint, size_t> by_address_;
  absl::flat_hash_map<std::string, size_t> by_name_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<const cover::Profile>> profiles_;
  absl::flat_hash_map<ByteArray<32>, std::shared_ptr<const Script>> scripts_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<const cover::Share>> shares_;
  absl::flat_hash_map<ByteArray<32>, std::shared_ptr<cover::Dealer::Batch>> batches_;
  absl::flat_hash_map<uint32_t, std::shared_ptr<const cover::Profile>> samples_;
  absl::flat_hash_map<const Script*, std::shared_ptr<const std::vector<cover::Profile>>> sampled_;
  config::BundleRoom bundle_;
  absl::btree_map<uint64_t, config::Listing> ring_;
};

}  // namespace refract::relay
