#pragma once

#include "relay/context.hpp"
#include "tunnel/stream_end.hpp"

namespace refract::relay {

// Lasts while the user of a tunnel with streams is out of touch. Once the tunnel has delivered what
// it can, it joins the shard's absentees.
class Absence {
 public:
  static constexpr Duration kReviewInterval = tunnel::StreamEnd::kPatience;

  Absence(Context& context, uint64_t tunnel, Instant now);
  Absence(const Absence&) = delete;
  Absence& operator=(const Absence&) = delete;
  ~Absence();

  // `undelivered` is what the tunnel still holds for its destinations.
  void review(size_t undelivered, Instant now);

 private:
  Absentees& absentees_;
  Counted counted_;
  Absentees::Rank rank_;
  size_t undelivered_ = 0;
  Instant moved_{};
};

}  // namespace refract::relay
