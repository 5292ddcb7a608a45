#pragma once

#include "tcp/connection.hpp"
#include "tcp/socket.hpp"
#include "wire/block.hpp"

namespace refract::tcp {

// Headers that wait out the decoy's distance, and the bytes that they get as they leave.
class Outbox final : public Socket::Output {
 public:
  Outbox(const Endpoint& client, const Endpoint& decoy, const KernelClock& clock,
         const Sender& sender, Distance distance, Host& host, crypto::Random& random);

  // The stream starts with what the decoy sent, which may have to be sent again.
  void start(ByteView sent_by_decoy);
  // Or where a dead relay stopped. `sent` counts its FIN.
  void inherit(int64_t sent, bool fin_sent);
  void announce(size_t length);
  void send(const Outgoing& outgoing) override;

  // Builds each packet that is due. False if one needs a dead relay's bytes that are lost: then
  // a reset has left in place of all that waited.
  [[nodiscard]] bool flush(Instant now);
  [[nodiscard]] Instant next_timer() const { return std::max(due(), leave_at_); }
  // When the first waiting packet should leave, or should have.
  [[nodiscard]] Instant due() const { return waiting_.empty() ? kNever : due_; }

  [[nodiscard]] int64_t filled() const { return filled_; }
  [[nodiscard]] int64_t announced() const { return announced_; }
  void note(Footprint& footprint) const {
    waiting_.note(footprint);
    writes_.note(footprint);
    unfilled_.note(footprint);
  }
  // Frees all memory, once nothing waits and nothing will be sent again.
  void trim();

 private:
  struct Waiting {
    Outgoing outgoing;
    Instant sent;
    // Nothing after this in the line needs an earlier byte.
    int64_t acked;
  };
  struct Write : Range {
    Block bytes;
  };

  void draw_due();
  void keep_labels_apart(Instant now, Duration late);
  void restamp(Waiting& waiting, Duration late);
  // Fetches the part of the first waiting segment that a dead relay had sent.
  Recalled recall();
  // True when the burst's last segment has gone.
  bool emit_segment(Outgoing& outgoing);
  void emit_reset(Outgoing first);
  void fill_up_to(int64_t offset);
  void copy(Range range, MutableBytes to) const;
  void release();

  const KernelClock& clock_;
  const Sender& sender_;
  Distance distance_;
  Host& host_;
  crypto::Random& random_;
  Segment segment_;

  Queue<Waiting> waiting_;
  Instant due_{Duration::min()};       // of the first waiting segment
  Instant leave_at_{Duration::min()};  // no sooner, whatever is due
  std::optional<Seq> last_stamp_;
  Queue<Write> writes_;
  Queue<uint32_t> unfilled_;
  // The bytes before this were a dead relay's.
  int64_t inherited_ = 0;
  // Past the last byte or FIN that has left.
  int64_t emitted_ = 0;
  Bytes recalled_;
  int64_t filled_ = 0;
  int64_t announced_ = 0;
};

}  // namespace refract::tcp
