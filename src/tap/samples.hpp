#pragma once

#include <map>
#include <unordered_map>

#include "tap/queue_gauge.hpp"

namespace refract::tap {

// Sets how many untagged flows the data path samples: all that a fixed number of copies allows.
class SampleBudget {
 public:
  static constexpr Duration kPeriod = 100ms;
  static constexpr int32_t kCopies = 2000;

  explicit SampleBudget(Sampling& sampling) : sampling_(sampling) {}

  void renew(Instant now);

 private:
  Sampling& sampling_;
  Instant renew_at_ = Instant::min();
};

// Times the decoys' reactions on the sampled flows that pass here both ways, and tells the relays,
// which follow them. It knows a flow only by a keyed hash, and sends nothing but sorted delays.
// Every sampled flow also feeds the gauge of queues.
class Samples {
 public:
  Samples(Shared& shared, Courier& courier) : shared_(shared), courier_(courier) {}

  void handle_copy(const HelloCopy& copy);

 private:
  struct Flow {
    tcp::ReactionTimer timer;
    Instant ends;
  };
  struct Batch {
    std::vector<tcp::Reaction> reactions;
    Instant began;
  };

  std::optional<tcp::Reaction> time(uint64_t name, bool from_client, const tcp::Sighting& seen);
  void add(const Endpoint& decoy, tcp::Reaction reaction, Instant at);
  void send(const Endpoint& decoy, Batch& batch, Instant now);
  void sweep(Instant now);

  Shared& shared_;
  Courier& courier_;
  QueueGauge queues_{shared_, courier_};
  uint32_t round_ = 0;
  std::unordered_map<uint64_t, Flow> flows_;
  std::map<Endpoint, Batch> batches_;
  Instant sweep_at_ = Instant::min();
  size_t next_shard_ = 0;
};

}  // namespace refract::tap
