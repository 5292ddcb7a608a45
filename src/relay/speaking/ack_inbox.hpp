#pragma once

#include <cstring>
#include <utility>

#include "wire/block.hpp"
#include "wire/bytes.hpp"
#include "wire/prefetch.hpp"
#include "wire/time.hpp"

namespace refract::relay {

// A client's bare acknowledgements. Nothing that they cause can leave before the decoy's distance
// has passed, so they wait here, and the flow's state is fetched once for a whole run of them.
class AckInbox {
 public:
  // False if the packet is anything else, or too many wait. `at` is when it passed its tap.
  bool add(ByteView packet, Instant at);

  // Calls `take(packet, at)` for each, in order.
  template <typename Take>
  void drain(Take take) {
    const Block held = std::move(held_);
    for (ByteView rest(held.get(), std::exchange(used_, 0)); !rest.empty();) {
      refract::prefetch<2 * kCacheLine>(rest.data(), kAhead);
      Entry entry;
      std::memcpy(&entry, rest.data(), sizeof entry);
      take(rest.subspan(sizeof entry, entry.size), entry.at);
      rest = rest.subspan(sizeof entry + entry.size);
    }
  }

  [[nodiscard]] bool empty() const { return used_ == 0; }
  void prefetch() const { refract::prefetch<kAhead>(held_.get()); }

 private:
  static constexpr size_t kAhead = 3 * kCacheLine;

  struct Entry {
    Instant at;
    size_t size = 0;
  };

  Block held_;
  size_t used_ = 0;
};

}  // namespace refract::relay
