#pragma once

#include <functional>

#include "census/counter.hpp"
#include "census/tallier.hpp"
#include "io/tap/maps.hpp"

struct ring_buffer;

namespace refract::io {

// Hands a counter the kernel's copies of handshakes, for as long as it lives.
class CensusFeed {
 public:
  // From the data path that is pinned in that folder, whether or not its daemon runs.
  CensusFeed(census::Counter& counter, const Path& pin_folder);
  // The same for a tallier, which gets all that listed decoys send.
  CensusFeed(census::Tallier& tallier, const Path& pin_folder);
  // From all the frames on these interfaces.
  CensusFeed(census::Counter& counter, std::span<const std::string> mirrors);
  CensusFeed(const CensusFeed&) = delete;
  ~CensusFeed();

  // Counts the copies that are waiting. False if it has fallen so far behind that some may be lost.
  bool read();

  // The data path has been detached, or feeds a later census.
  [[nodiscard]] bool is_cut_off() const;

 private:
  using Count = std::function<void(ByteView, uint32_t, census::Counter::Time)>;

  explicit CensusFeed(Count count);
  void attach(const Path& pin_folder, bool reads_records);
  static int take(void* self, void* data, size_t size);

  Count count_;
  Descriptor ring_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> reader_;
  census::Counter::Time booted_;
  // Bytes in this read.
  size_t taken_ = 0;

  Path pin_folder_;
  // Holds a lock on that folder, which ends with the process. It is not of the daemon's kind.
  Descriptor presence_;
  std::optional<Maps> maps_;
  uint32_t ring_id_ = 0;

  std::vector<Descriptor> sockets_;
};

// Frees the ring of a census that was killed, since that holds clients' addresses and hellos.
void end_abandoned_census(const Maps& maps, const Descriptor& pin_folder);

}  // namespace refract::io
