#include "io/client/embedder.hpp"

#include <asio/post.hpp>

namespace refract::io {
namespace {

// Further lines are lost, if the program takes none.
constexpr size_t kMostLinesWaiting = 4096;

thread_local Embedder* of_this_thread = nullptr;

}  // namespace

Embedder::Scope::Scope(Embedder& embedder) : before_(std::exchange(of_this_thread, &embedder)) {}
Embedder::Scope::~Scope() { of_this_thread = before_; }

Embedder::Embedder(Log log, Protect protect) : log_(std::move(log)), protect_(std::move(protect)) {
  tell(os::block_signals);
}

std::shared_ptr<Embedder> Embedder::current() {
  return of_this_thread == nullptr ? nullptr : of_this_thread->shared_from_this();
}

void Embedder::adopt_thread(const std::shared_ptr<Embedder>& embedder) {
  os::block_signals();
  thread_local std::shared_ptr<Embedder> kept;
  kept = embedder;
  of_this_thread = embedder.get();
}

void Embedder::tell(std::function<void()> callback) {
  asio::post(callbacks_, [this, callback = std::move(callback)] {
    if (!is_muted_) {
      callback();
    }
  });
}

void Embedder::log(LogLevel level, std::string line) {
  if (log_ && lines_waiting_ < kMostLinesWaiting) {
    ++lines_waiting_;
    tell([this, level, line = std::move(line)] {
      --lines_waiting_;
      log_(level, line);
    });
  }
}

bool Embedder::protect(int socket) {
  const std::lock_guard lock(mutex_);
  return !protect_ || (!is_muted_ && protect_(socket));
}

void Embedder::close() {
  callbacks_.join();
  const std::lock_guard lock(mutex_);
  protect_ = [](int) { return false; };
}

void log_line(LogLevel level, std::string line) {
  if (of_this_thread != nullptr) {
    of_this_thread->log(level, std::move(line));
  }
}

}  // namespace refract::io
