#pragma once

#include "crypto/random.hpp"
#include "tcp/ending.hpp"
#include "tcp/receiver.hpp"
#include "tcp/sender.hpp"

namespace refract::tcp {

// Headers for one or more segments, and which bytes of the stream they carry.
struct Outgoing {
  Header header;  // of the first segment, but with the last one's PSH and FIN
  Range bytes;
  int32_t mss = 0;
};

// Where a Socket starts.
struct Origin {
  Terms terms;
  bool ipv4 = true;
  // The sequence numbers of each end's offset 0.
  Seq decoy_base;
  Seq client_base;
  int64_t own_window = 0;
  int64_t client_window = 0;
  uint32_t client_stamp = 0;
  Micros round_trip = 0;
  bool after_loss = false;
};

// The decoy's socket as its kernel would keep it: the state machine of RFC 9293 around a Sender
// and a Receiver. Headers go in and headers come out. socket.cpp makes and times what is sent,
// socket_input.cpp judges what arrives, and succession.cpp starts a successor.
class Socket final : private Transmitter {
 public:
  class Output {
   public:
    virtual ~Output() = default;
    virtual void send(const Outgoing& outgoing) = 0;
  };

  // The socket comes into being at the clock's present time.
  Socket(const KernelClock& clock, const Habits& habits, const Origin& origin,
         crypto::Random& random);
  Socket(const Socket&) = delete;

  // Until speak(), the socket only listens, and takes what the decoy sent as its own.
  // adopt() is true if we would have sent the same window.
  bool adopt(const Sighting& from_decoy);
  void adopt(const LastHeaders& last);
  // With the times at which they were sent.
  void adopt(const Repeats& repeats, Instant informed_at);
  void speak(Output& output);
  // Whether it would have sent an ACK by now.
  [[nodiscard]] bool holds_back_ack() const { return ack_held_back_; }

  // A successor only guesses the client's window. The first segment to tell it also binds the
  // writes that fell due before that segment arrives.
  void foresee_window(const Header& header);
  // True if the segment's bytes were kept. The first of them has the offset client_offset(seq).
  bool handle_segment(const Sighting& segment);
  // As in Sender, but with the options.
  void fall_back_to(uint16_t mss);
  void handle_packet_too_big(const PacketTooBig& report);

  int64_t write(int64_t length) { return sender_.write(length); }
  void shutdown();
  void close();
  void abort(Ending ending = Ending::kAborted);
  // The output has sent a reset in place of bytes that it lacks.
  void end_at_hole() { end(Ending::kHole, State::kClosed); }

  // See Connection.
  void inquire(int64_t lost_from);
  [[nodiscard]] bool knows_client() const { return predecessor_sent_ == 0; }
  void adopt_fin();
  void inherit_silence(Instant since, Instant informed_at);
  void resend_by(Instant at) { sender_.resend_by(at); }

  [[nodiscard]] Instant next_timer() const;
  void handle_timer();
  // When the server next reads. This needs a timer only if it may send something.
  [[nodiscard]] Instant next_read() const { return is_open() ? receiver_.next_read() : kNever; }
  void read();

  [[nodiscard]] bool can_write() const {
    return state_ == State::kEstablished || state_ == State::kCloseWait;
  }
  // The offset of the last byte that the client marked as urgent. The server's reads skip it.
  [[nodiscard]] int64_t urgent_offset() const { return urgent_offset_; }
  [[nodiscard]] bool has_client_fin() const { return receiver_.has_fin() || stub_has_fin_; }
  // What we acknowledge.
  [[nodiscard]] Seq next_from_client() const {
    return client_seq(receiver_.received() + stub_has_fin_);
  }
  [[nodiscard]] bool is_gone() const { return state_ == State::kClosed; }
  [[nodiscard]] Instant time_wait_end() const {
    return state_ == State::kTimeWait ? state_deadline_ : Instant::min();
  }
  [[nodiscard]] std::optional<Ending> ending() const { return ending_; }
  [[nodiscard]] int64_t client_offset(Seq seq) const {
    return receiver_.received() + (seq - client_seq(receiver_.received()));
  }
  void hold_timer(Instant from, Instant to) { sender_.hold_timer(from, to); }
  [[nodiscard]] const Sender& sender() const { return sender_; }
  [[nodiscard]] const Receiver& receiver() const { return receiver_; }

 private:
  // In the last three Linux has freed the socket. It keeps a stub for the two waits.
  enum class State : uint8_t {
    kEstablished,
    kCloseWait,
    kFinWait1,
    kFinWait2,
    kClosing,
    kLastAck,
    kStubFinWait2,
    kTimeWait,
    kClosed,
  };

  [[nodiscard]] bool is_open() const { return state_ < State::kStubFinWait2; }
  [[nodiscard]] Seq own_seq(int64_t offset) const { return decoy_base_ + offset; }
  [[nodiscard]] Seq client_seq(int64_t offset) const { return client_base_ + offset; }
  [[nodiscard]] int64_t own_offset(Seq seq) const {
    return sender_.acked() + (seq - own_seq(sender_.acked()));
  }

  // socket.cpp
  void send_ack() override;
  void send_burst(const Burst& burst, bool fresh) override;
  void send_probe() override;
  [[nodiscard]] int sack_option_size() const override;
  void change_path() override;
  void give_up() override;
  [[nodiscard]] size_t sack_count() const;
  [[nodiscard]] int64_t acceptable_offset() const;
  [[nodiscard]] Header plain_header(int64_t offset, uint8_t flags) const;
  void transmit(Range bytes, uint8_t flags, int32_t mss, int segments, uint8_t ecn_bits = 0);
  void send_stub_ack();
  void send_reset_for(const Sighting& segment);
  void enter(State state);
  void end(Ending ending, State state);
  void handle_keepalive_timer();

  // socket_input.cpp
  [[nodiscard]] bool has_stale_stamp(const Header& header) const;
  [[nodiscard]] bool is_harmless_duplicate_ack(const Sighting& segment, Range range) const;
  [[nodiscard]] bool is_in_window(Range range) const;
  [[nodiscard]] bool is_exact_reset(int64_t offset) const;
  [[nodiscard]] bool shows_inheritance(const Header& header) const;
  bool may_answer(const Sighting& segment);
  void answer_unacceptable(const Sighting& segment, Range range);
  bool may_rebuke();
  void challenge();
  bool validate(const Sighting& segment, Range range);
  bool handle_ack(const Sighting& segment, Range range);
  bool follow_fin_ack(const Sighting& segment, Range range);
  bool handle_data(const Sighting& segment, Range range);
  void note_duplicate_label(const Header& header);
  void handle_fin();
  void handle_at_stub(const Sighting& segment, Range range);

  const KernelClock& clock_;
  crypto::Random& random_;
  Output* output_ = nullptr;
  Terms terms_;
  bool ipv4_;
  bool polls_;
  Kernel kernel_;
  Seq decoy_base_;
  Seq client_base_;
  Sender sender_;
  Receiver receiver_;

  State state_ = State::kEstablished;
  std::optional<Ending> ending_;
  bool closed_by_server_ = false;
  bool ack_held_back_ = false;  // while only listening
  bool stub_has_fin_ = false;
  // When the dead relay last sent, until the client's first ACK shows what it left in flight.
  Micros predecessor_sent_ = 0;
  int64_t urgent_offset_ = -1;
  uint16_t ip_id_ = 0;
  bool has_adopted_ = false;
  uint32_t last_stamp_ = 0;
  uint32_t client_stamp_;
  uint32_t client_label_ = 0;
  Ticks last_rebuke_ = 0;
  Instant state_deadline_ = kNever;

  Ticks keepalive_;
  Ticks last_heard_;
  Instant keepalive_deadline_;
  int keepalive_probes_ = 0;
  // A dead relay's last probes, answered or not, as in Repeats.
  int inherited_probes_ = 0;
  Ticks probed_at_ = 0;
  Ticks probe_pause_ = 0;

  // The last segment of the run that the card is merging.
  Sighting merging_;
};

}  // namespace refract::tcp
