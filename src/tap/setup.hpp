#pragma once

// Fills a tap's shared memory from the fleet file.

#include <memory>

#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "crypto/random.hpp"
#include "tap/path/native_host.hpp"
#include "tap/record.hpp"

namespace refract::tap {

// The number of buckets in each table, of packets in the archive, and of shards' queues.
struct Geometry {
  uint32_t flow_buckets = 0;
  uint32_t handshake_buckets = 0;
  uint32_t archive_size = 0;
  uint32_t queues = 0;

  static Geometry for_flows(unsigned max_flows);
};

// For memory that is all zeros: the tap starts empty, under a new boot number.
void start_empty(Shared& shared, const config::Tap& self, Geometry geometry, crypto::Random& random,
                 Instant now);
// For each start of the daemon, once the data path is on its ports.
void note_attached(Shared& shared, Instant now);

// For a tap that starts empty and has run before, ahead of its first apply_fleet().
void recall(Shared& shared, const Record& record);

// Safe while packets flow. Throws Error if the fleet has more peers than a tap has room for.
void apply_fleet(const Tables& tables, const config::Fleet& fleet, const config::Tap& self,
                 const config::NodeKeys& keys);

// Whether this is the first shard of a relay that runs more of them than are listed.
bool has_unlisted_shards(Shared& shared, const Peer& shard);
// Lists those. Call it often, with what apply_fleet() last had, and never during that.
void list_running_shards(Shared& shared, const config::Fleet& fleet, const config::Tap& self);

// A tap that was added to the fleet counts from when it has been heard.
void review_roster(Shared& shared);

// A tap's memory on the heap.
class HeapTables {
 public:
  explicit HeapTables(Geometry geometry);

  [[nodiscard]] const Tables& get() const { return tables_; }

 private:
  std::unique_ptr<Shared> shared_ = std::make_unique<Shared>();
  std::vector<Bucket> flow_buckets_;
  std::vector<Entry> flows_;
  std::vector<Bucket> handshake_buckets_;
  std::vector<Handshake> handshakes_;
  std::vector<Archived> archive_;
  std::vector<FlightPacket> flight_ring_;
  std::vector<Queue> queues_;
  std::vector<Notes> notes_;
  std::vector<Shelf> shelves_;
  // Left unwritten, since a fleet uses few of its 8 MB.
  std::unique_ptr<std::byte[]> pair_keys_ =
      std::make_unique_for_overwrite<std::byte[]>(kPairKeys * sizeof(backplane::PairKey));
  Tables tables_;
};

}  // namespace refract::tap
