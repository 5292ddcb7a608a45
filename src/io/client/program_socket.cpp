#include "io/client/program_socket.hpp"

#include <utility>

#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "wire/absence.hpp"

namespace refract::io {
namespace {

// A close() looks like a half-close, until the program's kernel has forgotten the connection a
// minute later and answers a probe with a reset. Meanwhile the stream costs cover.
constexpr std::chrono::seconds kQuietAfterFin{10};
// If a direct site's reset is lost, two probes can draw another before a minute is over.
constexpr std::chrono::seconds kQuietBeforeFin{45};
constexpr Duration kFirstCount = 250ms, kCountInterval = 1s;
constexpr Duration kRescueInterval = 900ms;
// A program that cannot be seen may have closed. Each byte that leaves restarts its kernel's clock.
constexpr Duration kSipInterval = 90s;
constexpr int kSip = 256 << 10;

}  // namespace

void ProgramSocket::outlast_outages() { os::probe_for(fd(), kLongestSilenceOfADestination); }

void ProgramSocket::refresh() {
  note_events(os::readiness(fd()));
  if (has_finished()) {
    // A reset may follow. It loses nothing if all had arrived, which Windows can only say before.
    static_cast<void>(undelivered());
  }
  if (next_count_ != kNever && now() >= next_count_) {
    last_count_ = now();
    next_count_ = undelivered() > 0 ? last_count_ + kCountInterval : kNever;
  }
  flush();
}

Duration ProgramSocket::time_to_read() const {
  return os::kTimeToRead - (next_count_ == kNever ? now() - last_count_ : 0s);
}

void ProgramSocket::keep_alive(bool is_read) {
  // A probe that is overdue goes at once, so they begin again only when all has been read.
  const bool lags = !is_read || (quiet_ == 0s && (os::readiness(fd()) & os::kReadable) != 0);
  const bool risks_bytes = os::kResetDestroysInput && lags && !ended();
  const auto quiet = risks_bytes ? 0s : has_finished() ? kQuietAfterFin : kQuietBeforeFin;
  if (std::exchange(quiet_, quiet) != quiet) {
    os::keep_alive(fd(), quiet);
  }
}

void ProgramSocket::rescue_if_closed(Instant at) {
  if (!readable() || has_finished() || broken() || at < next_rescue_) {
    return;
  }
  next_rescue_ = at + kRescueInterval;
  if (const Insight other = insight(); other.closed && other.finished && backlog() > 0) {
    os::widen_window(fd());
  } else if (other.unread || backlog() == 0 || std::exchange(backlog_, backlog()) != backlog()) {
    next_sip_ = at + kSipInterval;
  } else if (at >= next_sip_) {
    os::widen_window(fd(), static_cast<int>(backlog_) + kSip);
  }
}

tunnel::Connection::Insight ProgramSocket::insight() const {
  return other_end_ ? os::insight(other_end_->first, other_end_->second) : os::insight(fd());
}

void ProgramSocket::queue(ByteView bytes) {
  append(queue_, bytes);
  flush();
}

void ProgramSocket::drain(absl::FunctionRef<ByteView()> peek,
                          absl::FunctionRef<void(size_t)> consume) {
  for (ByteView bytes; !(bytes = peek()).empty();) {
    const size_t taken = write(bytes);
    consume(taken);
    if (taken < bytes.size()) {
      return;
    }
  }
}

void ProgramSocket::finish() {
  finishing_ = true;
  flush();
}

void ProgramSocket::close() {
  closing_ = true;
  flush();
}

bool ProgramSocket::may_send() {
  if (const Instant at = now(); at >= next_probe_count_) {
    // One may be on its way, or lost by chance.
    awaits_sign_of_life_ = !broken() && os::unanswered_probes(fd()) > 1;
    next_probe_count_ = awaits_sign_of_life_ ? at : at + 1s;
  }
  return !awaits_sign_of_life_;
}

size_t ProgramSocket::send(ByteView data) {
  const size_t sent = may_send() ? TcpStream::write(data) : 0;
  if (os::kResetDestroysInput && sent > 0) {
    next_count_ = now() + kFirstCount;
  }
  return sent;
}

void ProgramSocket::flush() {
  if (has_queue()) {
    queue_.erase(queue_.begin(), queue_.begin() + static_cast<ptrdiff_t>(send(queue_)));
  }
  if (finishing_ && !has_queue() && (!os::kFinHidesCount || undelivered() == 0) && may_send()) {
    finishing_ = false;
    TcpStream::finish();
  }
  if (!has_queue() && std::exchange(closing_, false)) {
    TcpStream::close();
  }
}

}  // namespace refract::io
