#pragma once

#include <cmath>

#include "client/planning/forecast.hpp"

namespace refract::client {

// A sum in which each term fades.
class Fading {
 public:
  explicit Fading(Duration life) : life_(life) {}

  void add(float amount, Instant now) {
    sum_ = at(now) + amount;
    updated_ = now;
  }
  [[nodiscard]] float at(Instant now) const {
    return sum_ * std::exp(-ratio(now - updated_, life_));
  }

 private:
  Duration life_;
  float sum_ = 0;
  Instant updated_{};
};

}  // namespace refract::client
