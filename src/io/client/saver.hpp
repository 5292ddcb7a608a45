#pragma once

#include <asio/thread_pool.hpp>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <string>

namespace refract::io {

// Writes the client's files on another thread, since a slow disk would show in the timing of flows.
// A write replaces any of its name that has not been made, so however slow the disk is, few wait.
// One that throws stays owed, and is tried again whenever another has worked.
class Saver {
 public:
  Saver();
  // Makes a last try at what is owed.
  ~Saver();

  // It takes the turn of the one that it replaces.
  void save(const std::string& name, std::function<void()> write);
  // It is made after all that are waiting.
  void save_last(const std::string& name, std::function<void()> write);
  void retry();

 private:
  struct Waiting {
    std::string name;
    std::function<void()> write;
  };

  void write_next();

  std::mutex mutex_;
  std::list<Waiting> waiting_;
  // Only the pool's thread touches it.
  std::map<std::string, std::function<void()>> owed_;
  asio::thread_pool disk_{1};
};

}  // namespace refract::io
