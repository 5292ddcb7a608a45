#pragma once

// A site's pool is a rolling set of batches: profiles that were recorded after the listed one.
// They lie in a fixed number of files, or slots, so no disk fills. The index says which to use.
//
// A batch first waits, until the relays have it. Then it is open, and they hand out its shares.
// When newer ones have displaced it, or its site is learned anew, it is closed, and relays only
// play it. Once no client can be playing it, its slot goes to a new batch. So a successor has the
// batch of every visit under way.

#include <optional>
#include <string>
#include <vector>

#include "wire/time.hpp"

namespace refract::cover {

class PoolIndex {
 public:
  static constexpr size_t kSlots = 32;
  static constexpr size_t kMostOpen = 24;

  enum class State : uint8_t { kWaiting, kOpen, kClosed };
  struct Batch {
    size_t slot = 0;
    State state = State::kWaiting;
    // When it was closed, or else added.
    WallTime since;

    bool operator==(const Batch&) const = default;
  };

  // Relative to the fleet file.
  static std::string file_of(std::string_view host);
  static std::string file_of(std::string_view host, size_t slot);

  // Throws Error, naming the line.
  static PoolIndex parse(std::string_view text);
  [[nodiscard]] std::string text() const;

  // Newest first.
  [[nodiscard]] const std::vector<Batch>& batches() const { return batches_; }
  [[nodiscard]] bool has_waiting() const;

  // Returns the new batch's slot, or nothing if none is free.
  std::optional<size_t> add(WallTime now);
  // Every relay has the batches that wait.
  void open(WallTime now);
  void close(size_t slot, WallTime since);

 private:
  std::vector<Batch> batches_;
};

}  // namespace refract::cover
