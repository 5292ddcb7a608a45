#include "io/client/saver.hpp"

#include <asio/post.hpp>

#include "io/client/embedder.hpp"

namespace refract::io {
namespace {

bool works(const std::function<void()>& write, bool warns) {
  try {
    write();
    return true;
  } catch (const std::exception& error) {
    if (warns) {
      log_warning("{}. It will be tried again", error.what());
    }
    return false;
  }
}

}  // namespace

Saver::Saver() { asio::post(disk_, std::bind_front(Embedder::adopt_thread, Embedder::current())); }

Saver::~Saver() {
  retry();
  disk_.join();
}

void Saver::save(const std::string& name, std::function<void()> write) {
  const std::lock_guard lock(mutex_);
  if (const auto old = std::ranges::find(waiting_, name, &Waiting::name); old != waiting_.end()) {
    old->write = std::move(write);
    return;
  }
  waiting_.push_back({name, std::move(write)});
  asio::post(disk_, [this] { write_next(); });
}

void Saver::save_last(const std::string& name, std::function<void()> write) {
  {
    const std::lock_guard lock(mutex_);
    if (const auto old = std::ranges::find(waiting_, name, &Waiting::name); old != waiting_.end()) {
      waiting_.splice(waiting_.end(), waiting_, old);
    }
  }
  save(name, std::move(write));
}

void Saver::retry() {
  save("", [] {});
}

void Saver::write_next() {
  std::unique_lock lock(mutex_);
  const Waiting next = std::move(waiting_.front());
  waiting_.pop_front();
  lock.unlock();
  const bool was_owed = owed_.erase(next.name) > 0;
  if (works(next.write, !was_owed)) {
    std::erase_if(owed_, [](const auto& owed) { return works(owed.second, false); });
  } else {
    owed_.emplace(next.name, next.write);
  }
}

}  // namespace refract::io
