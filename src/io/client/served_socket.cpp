#include "io/client/served_socket.hpp"

#include "io/system/clock.hpp"
#include "io/system/os.hpp"

namespace refract::io {
namespace {

// A socket that is not being read is asked this often whether its other side has gone.
constexpr Duration kLookInterval = 1s;
constexpr Duration kFinLookInterval = 20ms;

}  // namespace

void ServedSocket::await(ProgramSocket& connection, const Wants& wants) {
  const bool reads =
      wants.input && (connection.readable() || (!connection.ended() && !connection.broken()));
  connection.keep_alive(reads);
  if (reads) {
    await(connection, asio::socket_base::wait_read, awaiting_input_);
  } else {
    connection.rescue_if_closed(now());
    wake_by(now() + kLookInterval);
  }
  if (connection.awaits_sign_of_life()) {
    wake_by(now() + kLookInterval);
  } else if (!connection.broken() && (wants.room || connection.has_queue())) {
    await(connection, asio::socket_base::wait_write, awaiting_room_);
  }
  if (connection.holds_fin() && !connection.awaits_sign_of_life()) {
    wake_by(now() + kFinLookInterval);
  }
  wake_by(std::min(wants.look, connection.next_count()));
}

void ServedSocket::await(ProgramSocket& connection, asio::socket_base::wait_type what,
                         bool& waiting) {
  if (std::exchange(waiting, true)) {
    return;
  }
  socket_.async_wait(what,
                     [self = shared_from_this(), &connection, &waiting](std::error_code error) {
                       waiting = false;
                       if (self->socket_.is_open()) {
                         // On Windows a wait is a read of no bytes, which may take the only news of
                         // a reset.
                         connection.note_events(error ? os::kError : 0);
                         self->handle_news();
                       }
                     });
}

void ServedSocket::wake_by(Instant deadline) {
  if (deadline >= armed_) {
    return;
  }
  armed_ = deadline;
  timer_.expires_at(deadline);
  timer_.async_wait([self = shared_from_this()](std::error_code cancelled) {
    if (!cancelled && self->socket_.is_open()) {
      self->armed_ = kNever;
      self->handle_news();
    }
  });
}

void ServedSocket::hang_up() {
  close();
  timer_.cancel();
}

void ServedSocket::close() {
  if (std::error_code ignored; socket_.is_open()) {
    os::end_despite_copies(static_cast<int>(socket_.native_handle()));
    socket_.close(ignored);
  }
}

}  // namespace refract::io
