#pragma once

#include <chrono>

#include "tunnel/connection.hpp"

namespace refract::io {

// A socket that does not block, as one end of a stream. It remembers what the kernel last said, so
// that it never makes a call that is sure to fail.
class TcpStream : public virtual tunnel::Connection {
 public:
  // Sets the options on which a Connection relies. The descriptor stays the caller's.
  explicit TcpStream(int fd);

  // Takes the bits of os::readiness(), which are also epoll's. Returns the socket's error if they
  // bring one, and 0 otherwise.
  int note_events(uint32_t events);

  [[nodiscard]] bool readable() const override { return readable_; }
  [[nodiscard]] bool has_finished() const override { return has_finished_; }
  [[nodiscard]] bool ended() const override { return exhausted_ && has_finished_; }
  [[nodiscard]] bool broken() const override { return broken_; }
  [[nodiscard]] size_t undelivered() const override;
  [[nodiscard]] size_t backlog() const override;

  size_t read(MutableBytes room) override { return scatter({&room, 1}); }
  size_t scatter(std::span<const MutableBytes> rooms) override;
  size_t write(ByteView data) override;
  void finish() override;
  void close() override;

 protected:
  // A host that answers no probe has gone after three minutes.
  static constexpr std::chrono::seconds kQuietBeforeProbes{60};

  [[nodiscard]] int fd() const { return fd_; }
  void break_off(int error);

 private:
  int fd_;
  // Bytes that were written, and not yet seen to be acknowledged.
  mutable size_t unconfirmed_ = 0;
  bool readable_ = false;
  bool writable_ = false;
  // A read may fall short though there is more to find: the end, or bytes behind an urgent one.
  bool reads_to_the_last_ = false;
  bool has_finished_ = false;
  bool exhausted_ = false;
  bool broken_ = false;
  bool sent_fin_ = false;
};

}  // namespace refract::io
