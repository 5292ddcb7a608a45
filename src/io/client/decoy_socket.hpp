#pragma once

#include <functional>

#include "io/client/loop.hpp"
#include "io/system/os.hpp"

namespace refract::io {

// A flow's TCP connection. It uses the socket as a browser does, so that the kernel's side of the
// flow looks no different.
class DecoySocket : public std::enable_shared_from_this<DecoySocket> {
 public:
  DecoySocket(asio::io_context& io, Loop& loop, client::SocketId id, const Endpoint& decoy);

  // From the one of `sources` that has the decoy's family, if any has. `connected` is told the
  // local address before the core hears of the connection.
  void connect(std::span<const IpAddress> sources, std::function<void(const IpAddress&)> connected);
  bool send(ByteView bytes);
  bool is_writable();
  void close(bool reset);
  // Part of close(). A socket that the process takes with it needs this too.
  void report_traffic();

  [[nodiscard]] const Endpoint& decoy() const { return decoy_; }
  // Nothing until it has connected.
  [[nodiscard]] const std::optional<Endpoint>& local() const { return local_; }
  [[nodiscard]] std::chrono::system_clock::time_point started() const { return started_; }

 private:
  void watch_for_sleep();
  void drop_if_slept();
  void await_data();
  void pause_reading(Instant until);
  void read();
  void await_room();

  Loop& loop_;
  client::SocketId id_;
  Socket socket_;
  asio::steady_timer pause_;
  asio::steady_timer sleep_watch_;
  Duration awake_at_;
  Endpoint decoy_;
  Instant asked_;
  // When it last learned that bytes had come.
  Instant woke_;
  std::optional<Endpoint> local_;
  std::chrono::system_clock::time_point started_ = std::chrono::system_clock::now();
  // The rest of one write.
  Bytes queued_;
  // For a system that does not count, as Windows.
  os::Traffic reckoned_;
  bool closing_ = false;
};

}  // namespace refract::io
