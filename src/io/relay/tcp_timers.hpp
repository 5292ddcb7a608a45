#pragma once

#include <linux/tcp.h>

#include "wire/time.hpp"

namespace refract::io {

tcp_info read_tcp_info(int socket);

// Steers Linux's timers for one connection, so that it outlasts `patience` of silence, goes on soon
// afterwards, and waits for a shut window without limit. Three timers can end a connection:
//
// - Keep-alives, while the kernel holds nothing to send. Their number is set once.
// - Retransmissions. TCP_USER_TIMEOUT limits those, but also a shut window, so it is set only while
//   an answer is overdue.
// - Probes, for bytes that have not left the host. The kernel gives up after `tcp_retries2`, whose
//   default lasts 924 s. But unanswered keep-alives count too, so no byte may be written behind
//   one. And the last probe leaves after 805 s, so the bytes are pushed anew every second.
//
// See journal/decisions/a-socket-through-an-outage.md.
class TcpTimers {
 public:
  // The socket sends keep-alives already, after `quiet`.
  TcpTimers(int socket, std::chrono::seconds quiet, Duration patience);

  // Call it before each use of the socket, and at next_review().
  void review(Instant now);
  [[nodiscard]] Instant next_review() const;

  // Whether bytes or a FIN may be given to the kernel. If not, that may change at next_review().
  bool may_send();
  // Whether the other side has been heard just now. If not, it is asked.
  bool is_answering();
  // Since when either has waited for an answer, or kNever.
  [[nodiscard]] Instant asked() const { return asked_; }
  // Other connections work, which is as good as an answer just now.
  void excuse();
  // From now on, a keep-alive leaves after so much quiet.
  void set_quiet(std::chrono::seconds quiet);

 private:
  void read_state();
  void ask();
  void press(bool is_pressing);
  void set_option(int name, int64_t value) const;

  int socket_;
  Duration patience_;
  std::chrono::seconds quiet_;
  Instant now_ = kNever;
  // As of `reviewed_`: when the other side was last heard, and whether a keep-alive is unanswered.
  Instant reviewed_ = kNever;
  Instant heard_{};
  Instant excused_{};
  bool is_probing_ = false;
  // The kernel may hold bytes or a FIN.
  bool is_sending_ = false;
  // Since when something has waited for an answer.
  Instant asked_ = kNever;
  // An answer is overdue, and the kernel tries every few seconds to get one.
  bool is_pressing_ = false;
};

}  // namespace refract::io
