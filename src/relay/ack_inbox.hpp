#pragma once

#include <cstring>

#include "wire/bytes.hpp"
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
    const Bytes held = std::move(held_);
    for (ByteView rest = held; !rest.empty();) {
      Entry entry;
      std::memcpy(&entry, rest.data(), sizeof entry);
      take(rest.subspan(sizeof entry, entry.size), entry.at);
      rest = rest.subspan(sizeof entry + entry.size);
    }
  }

  [[nodiscard]] ByteView memory() const { return held_; }

 private:
  struct Entry {
    Instant at;
    size_t size = 0;
  };

  Bytes held_;
};

}  // namespace refract::relay
