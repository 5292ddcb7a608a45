#pragma once

#include "relay/context.hpp"
#include "tunnel/stream_end.hpp"

namespace refract::relay {

// Lasts while the user of a tunnel with streams is out of touch. While the tunnel holds no byte for
// a destination, it is among the shard's absentees.
class Absence {
 public:
  static constexpr Duration kReviewInterval = tunnel::StreamEnd::kPatience;

  Absence(Context& context, uint64_t tunnel, Instant now);
  Absence(const Absence&) = delete;
  Absence& operator=(const Absence&) = delete;
  ~Absence();

  void review(size_t undelivered);
  // What the tunnel held for its destinations at the last review.
  [[nodiscard]] size_t undelivered() const { return undelivered_; }

 private:
  Absentees& absentees_;
  Counted counted_;
  Absentees::Rank rank_;
  size_t undelivered_ = 0;
};

}  // namespace refract::relay
