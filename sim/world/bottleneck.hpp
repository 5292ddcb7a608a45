#pragma once

#include <array>
#include <deque>

#include "sim/world/timeline.hpp"

namespace refract::sim {

// One direction of a link that carries so many bits a second. What is urgent goes first, and each
// class drops what would have to wait behind kBuffer of its own.
class Bottleneck {
 public:
  static constexpr Duration kBuffer = 100ms;

  Bottleneck(Timeline& timeline, unsigned megabits) : timeline_(timeline), megabits_(megabits) {}

  // False if it is dropped.
  bool carry(size_t bytes, bool is_urgent, Timeline::Action onward) {
    Class& own = classes_[is_urgent ? 0 : 1];
    if (own.backlog > kBuffer) {
      return false;
    }
    const Duration takes = Duration(8us) * static_cast<int64_t>(bytes) / megabits_;
    own.backlog += takes;
    own.waiting.emplace_back(takes, std::move(onward));
    if (!is_busy_) {
      serve();
    }
    return true;
  }

 private:
  struct Class {
    std::deque<std::pair<Duration, Timeline::Action>> waiting;
    Duration backlog{};
  };

  void serve() {
    Class& next = classes_[classes_[0].waiting.empty() ? 1 : 0];
    is_busy_ = !next.waiting.empty();
    if (is_busy_) {
      auto [takes, onward] = std::move(next.waiting.front());
      next.waiting.pop_front();
      next.backlog -= takes;
      timeline_.after(takes, [this] { serve(); });
      onward();
    }
  }

  Timeline& timeline_;
  unsigned megabits_;
  std::array<Class, 2> classes_;
  bool is_busy_ = false;
};

}  // namespace refract::sim
