#include "io/client/saver.hpp"

#include <spdlog/spdlog.h>

#include <asio/post.hpp>

namespace refract::io {
namespace {

bool works(const std::function<void()>& write, spdlog::level::level_enum level) {
  try {
    write();
    return true;
  } catch (const std::exception& error) {
    spdlog::log(level, "{}. It will be tried again", error.what());
    return false;
  }
}

}  // namespace

Saver::~Saver() {
  retry();
  disk_.join();
}

void Saver::save(std::string name, std::function<void()> write) {
  asio::post(disk_, [this, name = std::move(name), write = std::move(write)] {
    const bool was_owed = owed_.erase(name) > 0;
    if (!works(write, was_owed ? spdlog::level::debug : spdlog::level::warn)) {
      owed_.emplace(name, write);
    }
  });
}

void Saver::retry() {
  asio::post(disk_, [this] {
    std::erase_if(owed_, [](const auto& owed) { return works(owed.second, spdlog::level::debug); });
  });
}

}  // namespace refract::io
