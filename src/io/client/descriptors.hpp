#pragma once

#include <functional>
#include <memory>

namespace refract::io {

// The descriptors that programs may make the client use. The rest are kept for the flows.
class Descriptors : public std::enable_shared_from_this<Descriptors> {
 public:
  // Stands for one, until it is destroyed.
  using Permit = std::shared_ptr<void>;

  // `available` is called when one comes back after the last was taken.
  Descriptors(size_t count, std::function<void()> available)
      : free_(count), available_(std::move(available)) {}

  // Null if none is free.
  Permit take() {
    if (free_ == 0) {
      return nullptr;
    }
    --free_;
    return {this, [weak = weak_from_this()](void* /*pool*/) {
              if (const auto self = weak.lock(); self && self->free_++ == 0) {
                self->available_();
              }
            }};
  }

 private:
  size_t free_;
  std::function<void()> available_;
};

}  // namespace refract::io
