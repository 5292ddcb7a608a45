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

void Saver::save(std::string name, std::function<void()> write) {
  asio::post(disk_, [this, name = std::move(name), write = std::move(write)] {
    const bool was_owed = owed_.erase(name) > 0;
    if (!works(write, !was_owed)) {
      owed_.emplace(name, write);
    }
  });
}

void Saver::retry() {
  asio::post(disk_, [this] {
    std::erase_if(owed_, [](const auto& owed) { return works(owed.second, false); });
  });
}

}  // namespace refract::io
