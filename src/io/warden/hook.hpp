#pragma once

#include "io/station/descriptor.hpp"
#include "io/system/files.hpp"
#include "warden/warden.hpp"

namespace refract::io {

// A warden's connection to the carrier's hook, a Unix socket. It connects again whenever it fails.
class Hook {
 public:
  // Throws Error if the path is too long for a socket.
  explicit Hook(Path socket);

  // Gives the warden what the hook has said, or that it has hung up, and sends the next order.
  // It never waits.
  void exchange(warden::Warden& warden, Instant now);

  // Negative while there is no connection.
  [[nodiscard]] int fd() const { return socket_.get(); }
  // Why the last connection failed, until the hook has answered again.
  [[nodiscard]] const std::string& failure() const { return failure_; }

 private:
  void connect();
  std::optional<warden::LinkStatus> receive();

  Path path_;
  Descriptor socket_;
  std::string received_;
  // Of the order that is under way, or kNever.
  Instant deadline_ = kNever;
  Instant connect_at_ = Instant::min();
  std::string failure_ = "it has yet to answer";
};

}  // namespace refract::io
