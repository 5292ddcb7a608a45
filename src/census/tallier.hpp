#pragma once

#include <absl/container/flat_hash_map.h>

#include "census/tally.hpp"
#include "tcp/reassembler.hpp"
#include "wire/flow.hpp"
#include "wire/time.hpp"

namespace refract::census {

// Takes a tally from the frames that decoys send, in bounded memory. It holds a connection only
// while that is open, and under a hash. One counts once its server has closed it, with no byte
// missed. So a refracted flow never does: its decoy is reset.
class Tallier {
 public:
  using Time = std::chrono::sys_time<Duration>;

  static constexpr size_t kMostOpen = 50'000;
  // Different sizes, over all servers. With so many the tally is complete.
  static constexpr size_t kMostSizes = 4'000'000;
  // The sizes of fewer connections could show what one person has read.
  static constexpr uint64_t kLeastReported = 100;

  // `start` is what was kept of an Ethernet frame of `size` bytes.
  void count(ByteView start, uint32_t size, Time at);

  [[nodiscard]] Tally tally() const;
  [[nodiscard]] size_t open() const { return open_.size(); }

 private:
  struct Connection {
    // False if these bytes are not TLS.
    bool read(ByteView bytes);

    uint32_t first_seq = 0;
    tcp::Reassembler stream{0};
    // The bytes that have come out of order since the stream was last whole.
    size_t held = 0;
    std::optional<int64_t> end;
    // The next record's header so far, and before it the rest of the last one.
    Bytes header;
    size_t skip = 0;
    std::vector<uint16_t> sizes;
    Time heard;
  };
  using Open = absl::flat_hash_map<size_t, Connection>;

  void forget(Open::iterator which);
  void forget_silent(Time now);
  void add(const IpAddress& address, std::span<const uint16_t> sizes);

  Open open_;
  // By all of them.
  size_t held_ = 0;
  Time swept_;
  Tally tally_;
  size_t sizes_ = 0;
};

}  // namespace refract::census
