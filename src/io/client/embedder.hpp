#pragma once

// How a client reaches the program that it runs in: its log, its status, and the protection of its
// sockets. Each of a client's threads knows its Embedder, so code on them needs no handle.

#include <fmt/format.h>

#include <asio/thread_pool.hpp>
#include <atomic>
#include <functional>
#include <mutex>

#include "io/client/private_socket.hpp"
#include "io/system/os.hpp"

namespace refract::io {

enum class LogLevel : uint8_t { kInfo, kWarning };

class Embedder : public std::enable_shared_from_this<Embedder> {
 public:
  using Log = std::function<void(LogLevel, const std::string&)>;
  using Protect = std::function<bool(int socket)>;

  // Makes an Embedder this thread's, until it is destroyed.
  class Scope {
   public:
    explicit Scope(Embedder& embedder);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    Embedder* before_;
  };

  // Either may be empty.
  Embedder(Log log, Protect protect);

  // Null on a thread that is no client's.
  static std::shared_ptr<Embedder> current();
  // The first thing that a client's new thread does. It then gets none of the program's signals.
  static void adopt_thread(const std::shared_ptr<Embedder>& embedder);

  // Runs a callback on a thread of its own, in order, since its time would show in that of flows.
  void tell(std::function<void()> callback);
  void log(LogLevel level, std::string line);
  bool protect(int socket);
  // No further callback begins, and a socket that needs protection is refused.
  void mute() { is_muted_ = true; }
  // Waits for what has been told. The program hears no more, though a lookup may still be running.
  void close();

 private:
  Log log_;
  std::mutex mutex_;
  Protect protect_;
  std::atomic<size_t> lines_waiting_ = 0;
  std::atomic<bool> is_muted_ = false;
  asio::thread_pool callbacks_{1};
};

void log_line(LogLevel level, std::string line);

template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  log_line(LogLevel::kInfo, fmt::format(format, std::forward<Args>(args)...));
}

template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  log_line(LogLevel::kWarning, fmt::format(format, std::forward<Args>(args)...));
}

// Opens a socket that is to reach the network. If it fails, do not connect: Asio would open
// another, with no protection.
template <typename AnySocket>
[[nodiscard]] bool open_outward(AnySocket& socket,
                                const typename AnySocket::protocol_type& protocol) {
  try {
    open_private(socket, protocol);
  } catch (const std::system_error&) {
    return false;
  }
  const int handle = static_cast<int>(socket.native_handle());
  std::error_code error;
  if (const auto embedder = Embedder::current(); embedder && !embedder->protect(handle)) {
    socket.close(error);
  }
  return socket.is_open();
}

}  // namespace refract::io
