#pragma once

#include <vector>

#include "wire/prefetch.hpp"

namespace refract {

// A contiguous first-in, first-out list. Unlike std::deque it costs nothing while unused, which
// matters with several in each of 80,000 flows. Any change may move the elements.
template <typename T>
class Queue {
 public:
  [[nodiscard]] bool empty() const { return first_ == items_.size(); }
  [[nodiscard]] size_t size() const { return items_.size() - first_; }

  T& operator[](size_t index) { return items_[first_ + index]; }
  const T& operator[](size_t index) const { return items_[first_ + index]; }
  T& front() { return items_[first_]; }
  [[nodiscard]] const T& front() const { return items_[first_]; }
  T& back() { return items_.back(); }
  [[nodiscard]] const T& back() const { return items_.back(); }
  auto begin() { return items_.begin() + first_; }
  [[nodiscard]] auto begin() const { return items_.begin() + first_; }
  auto end() { return items_.end(); }
  [[nodiscard]] auto end() const { return items_.end(); }

  [[gnu::always_inline]] void push_back(T item) {
    if (items_.size() == items_.capacity()) {
      make_room();
    }
    items_.push_back(std::move(item));
    if constexpr (sizeof(T) >= kCacheLine / 2) {
      refract::prefetch<sizeof(T)>(items_.data() + items_.size(), 2 * sizeof(T));
    }
  }
  void insert(size_t index, T item) { items_.insert(begin() + index, std::move(item)); }
  void erase(size_t index) { items_.erase(begin() + index); }

  T pop_front() {
    T item = std::move(items_[first_++]);
    if (empty()) {
      items_.clear();
      first_ = 0;
    }
    return item;
  }

  // The next to be popped, and the place of the next to be pushed.
  void prefetch() const {
    constexpr size_t kEach = std::min(3 * sizeof(T), 3 * kCacheLine);
    // The processor would walk the page tables for a null each time.
    if (items_.data() != nullptr) {
      refract::prefetch<kEach>(items_.data() + first_);
      refract::prefetch<kEach + kCacheLine / 2>(items_.data() + items_.size(),
                                                -ptrdiff_t{kCacheLine} / 2);
    }
  }
  void prefetch(size_t index) const { prefetch_object(items_.data() + first_ + index); }

  // Also gives the memory back.
  void clear() { *this = {}; }

 private:
  // New memory is cold, so it grows in few steps.
  [[gnu::noinline]] void make_room() {
    constexpr size_t kFirst = std::max<size_t>(2 * kCacheLine / sizeof(T), 4);
    constexpr size_t kSmall = 1024 / sizeof(T);
    if (first_ > 0 && first_ >= size()) {
      items_.erase(items_.begin(), begin());
      first_ = 0;
    } else {
      items_.reserve(std::max(kFirst, items_.size() * (items_.size() <= kSmall ? 4 : 2)));
    }
  }

  std::vector<T> items_;
  size_t first_ = 0;
};

}  // namespace refract
