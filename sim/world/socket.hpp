#pragma once

#include <map>

#include "sim/world/timeline.hpp"
#include "tcp/segment.hpp"

namespace refract::sim {

// The kernel's TCP on a client or a decoy, as far as a handoff can tell: options, selective
// acknowledgements, timeouts with back-off, exact resets and TIME-WAIT. Its window is fixed.
class Socket {
 public:
  struct Callbacks {
    std::function<void()> connected = [] {};
    std::function<void(ByteView)> data = [](ByteView) {};
    // A FIN, a reset or a timeout. Called once at most, and not after close().
    std::function<void()> ended = [] {};
  };
  using Output = std::function<void(const tcp::Segment&)>;

  Socket(Timeline& timeline, const Endpoint& local, const Endpoint& remote, tcp::Seq isn,
         Output output);

  void connect();
  void handle(const tcp::Segment& segment);
  void write(ByteView bytes);
  // Sends FIN. Data that arrives later draws a reset.
  void close();
  void reset();
  // Saves their memory, but contradicted() no longer covers them.
  void forget_delivered_bytes();

  // It has finished, and at most waits out TIME-WAIT.
  [[nodiscard]] bool over() const { return over_at_ != kNever; }
  [[nodiscard]] Instant over_at() const { return over_at_; }
  // It no longer answers.
  [[nodiscard]] bool gone() const { return gone_; }
  [[nodiscard]] bool heard_fin() const { return fin_at_ != 0 && received_ > fin_at_; }
  [[nodiscard]] bool sent_reset() const { return sent_reset_; }
  // Two segments gave different bytes for one sequence number.
  [[nodiscard]] bool contradicted() const { return contradicted_; }

  Callbacks on;

 private:
  // Positions count from each side's SYN, which is 0.
  [[nodiscard]] int64_t data_end() const { return out_from_ + std::ssize(out_); }
  [[nodiscard]] int64_t end() const { return data_end() + (closed_ ? 1 : 0); }

  void handle_syn(const tcp::Segment& segment);
  void handle_ack(const tcp::Segment& segment);
  void store(int64_t at, ByteView payload);
  void deliver();
  void send_new();
  // Returns the position after the segment.
  int64_t send_from(int64_t at);
  void send(uint8_t flags, int64_t at, ByteView payload = {});
  void handle_timeout();
  void restart_timer();
  void notify_end();
  void vanish();

  Timeline& timeline_;
  Endpoint local_;
  Endpoint remote_;
  Output output_;
  Alarm alarm_;
  tcp::Seq isn_;
  tcp::Seq peer_isn_;
  uint32_t peer_timestamp_ = 0;
  uint16_t ip_id_;

  Bytes out_;
  int64_t out_from_ = 1;
  int64_t acknowledged_ = 0;
  int64_t sent_ = 0;
  int64_t recovering_to_ = 0;
  unsigned duplicates_ = 0;
  unsigned timeouts_ = 0;
  // Linux takes a new flow label at each timeout.
  unsigned paths_ = 0;

  Bytes in_;
  int64_t in_from_ = 0;
  // What has arrived, as start and end.
  std::map<int64_t, int64_t> arrived_;
  int64_t received_ = 0;
  int64_t fin_at_ = 0;

  Instant over_at_ = kNever;
  bool closed_ = false;
  bool notified_ = false;
  bool gone_ = false;
  bool sent_reset_ = false;
  bool contradicted_ = false;
};

// What a kernel answers to a segment for which it has no socket.
std::optional<tcp::Segment> refusal_of(const tcp::Segment& segment);

}  // namespace refract::sim
