#include "io/library/stop_at_exit.hpp"

#include <openssl/crypto.h>
#include <unistd.h>

#include <set>

namespace refract::io {
namespace {

struct Running {
  // A forked child has copies of the clients, but not their threads.
  std::atomic<int> process = 0;
  std::mutex mutex;
  std::set<RunningClient*> clients;
};

Running& running() {
  static Running& all = *new Running;
  return all;
}

void stop_all() {
  if (running().process != getpid()) {
    return;
  }
  const std::lock_guard lock(running().mutex);
  std::ranges::for_each(running().clients, &RunningClient::begin_silent_stop);
  // In case a client is held up by a callback, such as the one that has called exit().
  const auto deadline = std::chrono::steady_clock::now() + 3 * kLongestStop;
  for (RunningClient* client : running().clients) {
    client->await_stop(deadline);
  }
}

}  // namespace

StopAtExit::StopAtExit(RunningClient& client) : client_(client) {
  static std::once_flag registered;
  std::call_once(registered, [] {
    // Exit handlers run last to first, so OpenSSL and Asio must have registered their own.
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    asio::error::get_system_category();
    asio::error::get_misc_category();
    asio::error::get_netdb_category();
    asio::error::get_addrinfo_category();
    std::atexit(stop_all);
  });
  const std::lock_guard lock(running().mutex);
  if (running().process.exchange(getpid()) != getpid()) {
    running().clients.clear();
  }
  running().clients.insert(&client);
}

StopAtExit::~StopAtExit() {
  const std::lock_guard lock(running().mutex);
  running().clients.erase(&client_);
}

}  // namespace refract::io
