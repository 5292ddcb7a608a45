#pragma once

#include <mutex>
#include <utility>

namespace refract::io {

// A value that one thread sets and others read.
template <typename T>
class Posted {
 public:
  void set(T value) {
    const std::scoped_lock lock(mutex_);
    value_ = std::move(value);
  }
  T get() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }
  T take() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(value_, {});
  }

 private:
  mutable std::mutex mutex_;
  T value_{};
};

}  // namespace refract::io
