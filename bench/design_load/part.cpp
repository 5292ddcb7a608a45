#include "design_load/part.hpp"

#include <algorithm>

namespace refract::design_load {

void Part::post(Letter letter) {
  const std::scoped_lock lock(mutex_);
  posted_.push_back(std::move(letter));
}

void Part::run_until(Instant end) {
  std::ranges::stable_sort(arrived_, {},
                           [](const Letter& each) { return std::pair(each.time, each.sender); });
  for (Letter& letter : arrived_) {
    expect(std::move(letter));
  }
  arrived_.clear();
  timeline_.run_until(end);
}

Threads::Threads(unsigned count) : barrier_(count) {
  while (helpers_.size() + 1 < count) {
    helpers_.emplace_back([this] {
      for (barrier_.arrive_and_wait(); !is_over_; barrier_.arrive_and_wait()) {
        help();
      }
    });
  }
}

Threads::~Threads() {
  is_over_ = true;
  barrier_.arrive_and_wait();
}

void Threads::run(std::span<Part* const> parts, Instant until) {
  std::ranges::for_each(parts, &Part::collect_post);
  parts_ = parts;
  until_ = until;
  next_ = 0;
  barrier_.arrive_and_wait();
  help();
  if (error_) {
    std::rethrow_exception(error_);
  }
}

void Threads::help() {
  try {
    for (size_t index = next_++; index < parts_.size(); index = next_++) {
      parts_[index]->run_until(until_);
    }
  } catch (...) {
    std::call_once(first_error_, [this] { error_ = std::current_exception(); });
  }
  barrier_.arrive_and_wait();
}

}  // namespace refract::design_load
