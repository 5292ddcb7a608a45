#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "client/fading.hpp"
#include "tunnel/types.hpp"

namespace refract::client {

// Limits how many of a tunnel's streams have been dialled and have yet to get their first bytes
// through. A server waits only some seconds for those, counted from the relay's dial. So further
// streams wait in the client, where no server's clock runs.
class HelloWindow {
 public:
  void dialled(tunnel::StreamId id) { owing_.push_back(id); }
  void review(absl::FunctionRef<bool(tunnel::StreamId)> owes, Instant now) {
    passed_.add(static_cast<float>(std::erase_if(owing_, std::not_fn(owes))), now);
  }
  [[nodiscard]] bool is_full(Instant now) const {
    return static_cast<float>(owing_.size()) >= kLeast + passed_.at(now);
  }

 private:
  // A page opens fewer at once. Their hellos take under 3 s where only cookies carry them.
  static constexpr float kLeast = 48;

  std::vector<tunnel::StreamId> owing_;
  // So the window grows by as many as get through in this time.
  Fading passed_{2s};
};

}  // namespace refract::client
