#include "io/client/program_socket.hpp"

#include <poll.h>

#include <utility>

namespace refract::io {
namespace {

// A close() looks like a half-close, until the program's kernel has forgotten the connection a
// minute later and answers a probe with a reset. Meanwhile the stream costs cover.
constexpr std::chrono::seconds kQuietAfterFin{10};

}  // namespace

void ProgramSocket::refresh() {
  pollfd asked{.fd = fd(), .events = POLLIN | POLLPRI | POLLOUT | POLLRDHUP};
  poll(&asked, 1, 0);
  note_events(asked.revents);
  if (has_finished() && !std::exchange(probing_, true)) {
    probe_after(kQuietAfterFin);
  }
  flush();
}

void ProgramSocket::queue(ByteView bytes) {
  append(queue_, bytes);
  flush();
}

void ProgramSocket::finish() {
  finishing_ = true;
  flush();
}

void ProgramSocket::close() {
  closing_ = true;
  flush();
}

void ProgramSocket::flush() {
  if (has_queue()) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(TcpStream::write(queue_)));
  }
  if (!has_queue() && std::exchange(finishing_, false)) {
    TcpStream::finish();
  }
  if (!has_queue() && std::exchange(closing_, false)) {
    TcpStream::close();
  }
}

}  // namespace refract::io
