#include "io/system/tcp_stream.hpp"

#include <cerrno>

#include "io/system/os.hpp"

namespace refract::io {

TcpStream::TcpStream(int fd) : fd_(fd) {
  os::prepare_stream(fd);
  os::keep_alive(fd, kQuietBeforeProbes);
}

int TcpStream::note_events(uint32_t events) {
  const int error = (events & os::kError) != 0 && !broken_ ? os::take_error(fd_) : 0;
  if (error != 0) {
    break_off(error);
  }
  has_finished_ |= (events & os::kFinArrived) != 0 && !broken_;
  reads_to_the_last_ |= (events & (os::kFinArrived | os::kUrgent)) != 0;
  readable_ |= (events & (os::kReadable | os::kFinArrived)) != 0 && !exhausted_;
  writable_ |= (events & os::kWritable) != 0;
  return error;
}

size_t TcpStream::undelivered() const {
  if (unconfirmed_ > 0) {
    const size_t count = os::unacknowledged(fd_, unconfirmed_);
    unconfirmed_ = count - (sent_fin_ && count > 0 ? 1 : 0);
  }
  return unconfirmed_;
}

size_t TcpStream::backlog() const { return os::waiting_bytes(fd_); }

size_t TcpStream::scatter(std::span<const MutableBytes> rooms) {
  ptrdiff_t size = 0;
  for (const MutableBytes room : rooms) {
    size += std::ssize(room);
  }
  const ptrdiff_t count = os::receive(fd_, rooms);
  if (count > 0) {
    readable_ = reads_to_the_last_ || count == size;
    return count;
  }
  exhausted_ = count == 0 || errno != EAGAIN;
  if (count < 0 && exhausted_) {
    break_off(errno);
  }
  // The kernel reports a reset only once. After that its end looks like a clean one.
  has_finished_ |= exhausted_ && !broken_;
  readable_ = false;
  return 0;
}

size_t TcpStream::write(ByteView data) {
  if (!writable_ || broken_) {
    return 0;
  }
  const ptrdiff_t count = os::send(fd_, data);
  writable_ = count == std::ssize(data);
  if (count < 0 && errno != EAGAIN) {
    break_off(errno);
  }
  const size_t sent = std::max<ptrdiff_t>(count, 0);
  unconfirmed_ += sent;
  return sent;
}

void TcpStream::finish() {
  if (!broken_ && !sent_fin_) {
    sent_fin_ = os::send_fin(fd_);
    if (!sent_fin_) {
      break_off(os::take_error(fd_));
    }
  }
}

void TcpStream::close() { os::close_cleanly(fd_); }

// Linux says EPIPE for a reset that came behind a FIN.
void TcpStream::break_off(int error) {
  has_finished_ |= error == EPIPE && !broken_;
  broken_ = reads_to_the_last_ = true;
  readable_ = !exhausted_;
}

}  // namespace refract::io
