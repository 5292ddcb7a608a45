#pragma once

#include <absl/functional/function_ref.h>

#include "io/system/tcp_stream.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::io {

// The proxy's socket to a program, or to a direct site. What the proxy makes up itself has no place
// in the tunnel to wait in, so it waits here, ahead of all else.
class ProgramSocket final : public TcpStream {
 public:
  using TcpStream::break_off;
  using TcpStream::TcpStream;

  // Behind the device, the program's socket has other addresses than this one sees.
  void set_other_end(const Endpoint& local, const Endpoint& remote) {
    other_end_ = {local, remote};
  }

  // For one whose probes may be lost though its other side is well: a direct site's cross the
  // network, and the device's pass through this process, which may be paused.
  void outlast_outages();

  // Asks the kernel for news, and sends what waits.
  void refresh();
  // Has the kernel find out if the other side has vanished. `is_read` unless its bytes must wait.
  void keep_alive(bool is_read);
  // For one that is not being read. Linux gives a closed socket up after five minutes of a shut
  // window, so this has the kernel move its bytes over to ours: all if it is seen to have closed,
  // and a few now and then if it cannot be seen.
  void rescue_if_closed(Instant at);
  void queue(ByteView bytes);
  // Writes as much of a stream as there is room for.
  void drain(absl::FunctionRef<ByteView()> peek, absl::FunctionRef<void(size_t)> consume);
  [[nodiscard]] bool has_queue() const { return !queue_.empty(); }
  // Nothing is sent behind unanswered probes. Linux would count those against bytes that find no
  // route, and give up within seconds. Only a new try can notice the answer.
  [[nodiscard]] bool awaits_sign_of_life() const { return awaits_sign_of_life_; }
  // Its FIN waits for something that only refresh() can notice.
  [[nodiscard]] bool holds_fin() const { return finishing_ && !has_queue() && !broken(); }
  // When refresh() is next to ask whether its bytes have arrived.
  [[nodiscard]] Instant next_count() const { return next_count_; }
  // How long a reset must wait, so as not to destroy the last of them. Meanwhile the other side's
  // writes succeed and are lost, so it waits no longer than it must.
  [[nodiscard]] Duration time_to_read() const;

  [[nodiscard]] size_t undelivered() const override {
    return queue_.size() + TcpStream::undelivered();
  }
  [[nodiscard]] Insight insight() const override;
  size_t write(ByteView data) override { return has_queue() ? 0 : send(data); }
  void finish() override;
  void close() override;

 private:
  bool may_send();
  size_t send(ByteView data);
  void flush();

  Bytes queue_;
  std::optional<std::pair<Endpoint, Endpoint>> other_end_;
  bool finishing_ = false;
  bool closing_ = false;
  bool awaits_sign_of_life_ = false;
  Instant next_probe_count_{};
  std::chrono::seconds quiet_ = kQuietBeforeProbes;
  Instant next_rescue_{};
  // If backlog() is still the same by then, a little more is let in.
  Instant next_sip_ = kNever;
  size_t backlog_ = 0;
  Instant last_count_{};
  Instant next_count_ = kNever;
};

}  // namespace refract::io
