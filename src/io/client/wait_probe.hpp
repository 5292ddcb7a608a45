#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <deque>
#include <mutex>

#include "cover/profile.hpp"

namespace refract::io {

// Measures how long an ordinary thread waits for a core on this machine, as a browser's do. The
// client's own thread cannot tell, once it has asked to go first.
class WaitProbe {
 public:
  // Make it before that request, which a new thread would inherit.
  WaitProbe();

  // In microseconds over the usual wait, lately. Each call starts a few more measurements, so an
  // idle client makes none.
  cover::Quantiles read();

 private:
  void measure();

  std::atomic<bool> measuring_ = false;
  std::mutex mutex_;
  std::deque<uint32_t> latest_;
  asio::thread_pool thread_{1};
};

}  // namespace refract::io
