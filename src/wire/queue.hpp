#pragma once

#include <vector>

#include "wire/footprint.hpp"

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

  void push_back(T item) {
    if (items_.size() == items_.capacity() && first_ >= size()) {
      items_.erase(items_.begin(), begin());
      first_ = 0;
    }
    items_.push_back(std::move(item));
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
  void note(Footprint& footprint) const {
    if (size() * sizeof(T) <= 192) {
      footprint.add(items_.data() + first_, (size() + 1) * sizeof(T));
    } else {
      footprint.add(&front(), 2 * sizeof(T));
      footprint.add(&back(), 2 * sizeof(T));
    }
  }

  // Also gives the memory back.
  void clear() { *this = {}; }

 private:
  std::vector<T> items_;
  size_t first_ = 0;
};

}  // namespace refract
