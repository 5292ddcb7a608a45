#pragma once

#include <atomic>
#include <barrier>
#include <mutex>
#include <thread>

#include "sim/world/timeline.hpp"
#include "wire/bytes.hpp"

namespace refract::design_load {

// A piece of the world with a virtual time of its own. Nothing that parts send each other arrives
// within the round in which it was sent, so a round's parts can run side by side, and the run is
// the same with any number of threads.
class Part {
 public:
  enum class Wire : uint8_t { kBackplane, kUsersSide, kDecoysSide };
  struct Letter {
    Instant time;
    size_t sender = 0;
    Wire wire{};
    Bytes bytes;
  };

  virtual ~Part() = default;

  // From any thread.
  void post(Letter letter);
  // Between rounds.
  void collect_post() { arrived_.swap(posted_); }
  void run_until(Instant end);

 protected:
  // Called at the start of a round, ahead of the letter's time.
  virtual void expect(Letter letter) = 0;
  [[nodiscard]] Instant now() const { return timeline_.now(); }

  sim::Timeline timeline_;

 private:
  std::mutex mutex_;
  std::vector<Letter> posted_;
  std::vector<Letter> arrived_;
};

class Threads {
 public:
  explicit Threads(unsigned count);
  ~Threads();

  // One round. The busiest parts should come first. Throws what any of them threw.
  void run(std::span<Part* const> parts, Instant until);

 private:
  void help();

  std::span<Part* const> parts_;
  Instant until_;
  std::atomic<size_t> next_ = 0;
  std::once_flag first_error_;
  std::exception_ptr error_;
  bool is_over_ = false;
  std::barrier<> barrier_;
  std::vector<std::jthread> helpers_;
};

}  // namespace refract::design_load
