#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <map>
#include <string>

namespace refract::io {

// Writes the client's files on another thread, since a slow disk would show in the timing of flows.
// A write that throws stays owed until it works, or until a later one of its name replaces it.
class Saver {
 public:
  Saver();
  // Makes a last try at what is owed.
  ~Saver();

  void save(std::string name, std::function<void()> write);
  void retry();

 private:
  // Only the pool's thread touches it.
  std::map<std::string, std::function<void()>> owed_;
  asio::thread_pool disk_{1};
};

}  // namespace refract::io
