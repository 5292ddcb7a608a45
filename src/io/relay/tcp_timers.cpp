#include "io/relay/tcp_timers.hpp"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

namespace refract::io {
namespace {

// TCP_RTO_MAX_MS, from Linux 6.15 on. An older kernel keeps its usual pause.
constexpr int kLongestPauseOption = 44;
constexpr Duration kUsualPause = 2min, kPressingPause = 5s;
constexpr std::chrono::seconds kBetweenKeepAlives{10};
// No keep-alive can be had sooner.
constexpr Duration kJustNow = 1s;
constexpr Duration kSoonestReview = 5ms, kReviewInterval = 1s;

}  // namespace

tcp_info read_tcp_info(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

TcpTimers::TcpTimers(int socket, std::chrono::seconds quiet, Duration patience)
    : socket_(socket), patience_(patience), quiet_(quiet) {
  set_option(TCP_KEEPCNT, patience / kBetweenKeepAlives);
}

void TcpTimers::review(Instant now) {
  now_ = now;
  if (reviewed_ == kNever) {
    reviewed_ = heard_ = now;
  } else if (now >= std::min(next_review(), reviewed_ + kReviewInterval)) {
    read_state();
  }
}

Instant TcpTimers::next_review() const {
  if (asked_ != kNever) {
    return std::max(reviewed_, asked_) +
           std::clamp((reviewed_ - asked_) / 2, kSoonestReview, kReviewInterval);
  }
  return is_sending_ ? reviewed_ + kReviewInterval : kNever;
}

bool TcpTimers::may_send() {
  if (is_probing_) {
    ask();
  }
  is_sending_ |= !is_probing_;
  return !is_probing_;
}

bool TcpTimers::is_answering() {
  if (asked_ == kNever) {
    read_state();
    if (now_ - heard_ >= kJustNow) {
      ask();
    }
  }
  return asked_ == kNever;
}

void TcpTimers::excuse() {
  excused_ = now_;
  read_state();
}

void TcpTimers::set_quiet(std::chrono::seconds quiet) {
  if (std::exchange(quiet_, quiet) != quiet && !is_pressing_) {
    set_option(TCP_KEEPIDLE, quiet / 1s);
  }
}

void TcpTimers::read_state() {
  const tcp_info info = read_tcp_info(socket_);
  reviewed_ = now_;
  heard_ =
      std::max(excused_, now_ - std::min(info.tcpi_last_ack_recv, info.tcpi_last_data_recv) * 1ms);
  is_sending_ = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0;
  // Data that acknowledges nothing new leaves the count as it is.
  is_probing_ = !is_sending_ && info.tcpi_probes > 0 && now_ - heard_ >= kJustNow / 2;
  if (heard_ > asked_ - kJustNow / 2) {
    asked_ = kNever;
  }
  const bool is_repeating =
      info.tcpi_unacked > 0 && info.tcpi_retransmits > 0 && info.tcpi_snd_wnd > 0;
  // A short pause would use up the probes.
  press(is_sending_ ? is_repeating : asked_ != kNever);
  if (is_sending_ && info.tcpi_unacked == 0 && info.tcpi_snd_wnd > 0) {
    set_option(TCP_NODELAY, 1);
  }
}

void TcpTimers::ask() {
  asked_ = std::min(asked_, now_);
  if (!is_sending_) {
    press(true);
  }
}

// A keep-alive that is overdue by the new time leaves at once.
void TcpTimers::press(bool is_pressing) {
  if (std::exchange(is_pressing_, is_pressing) != is_pressing) {
    set_option(TCP_USER_TIMEOUT, is_pressing ? patience_ / 1ms : 0);
    set_option(kLongestPauseOption, (is_pressing ? kPressingPause : kUsualPause) / 1ms);
    set_option(TCP_KEEPINTVL, is_pressing ? kPressingPause / 1s : kBetweenKeepAlives / 1s);
    set_option(TCP_KEEPIDLE, is_pressing ? kJustNow / 1s : quiet_ / 1s);
  }
}

void TcpTimers::set_option(int name, int64_t value) const {
  const auto narrow = static_cast<int>(value);
  setsockopt(socket_, IPPROTO_TCP, name, &narrow, sizeof narrow);
}

}  // namespace refract::io
