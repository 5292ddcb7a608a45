#pragma once

#include "tcp/kernel_clock.hpp"
#include "wire/queue.hpp"

namespace refract::tcp {

// Linux's queue `fq`, which paces in the socket's place. The socket hands it a few bursts ahead of
// their time, with their headers made, and is woken when one has left.
class FairQueue {
 public:
  explicit FairQueue(const KernelClock& clock) : clock_(clock) {}

  void add(Micros leaves, int64_t memory) {
    waiting_.push_back({leaves, memory});
    memory_ += memory;
  }

  // What the bursts take that have yet to leave.
  int64_t memory() {
    while (!waiting_.empty() && waiting_.front().leaves <= clock_.micros()) {
      memory_ -= waiting_.pop_front().memory;
    }
    return memory_;
  }

  // Meaningful while memory() is not zero.
  [[nodiscard]] Micros next_departure() const { return waiting_.front().leaves; }

 private:
  struct Waiting {
    Micros leaves;
    int64_t memory;
  };

  const KernelClock& clock_;
  Queue<Waiting> waiting_;
  int64_t memory_ = 0;
};

}  // namespace refract::tcp
