#include "tcp/socket.hpp"

#include "wire/frame.hpp"

namespace refract::tcp {
namespace {

constexpr Duration kLinger = 60s;  // in FIN-WAIT-2 after close(), and in TIME-WAIT
constexpr int kMaxKeepaliveProbes = 9;

int stamp_size(const Terms& terms) { return terms.timestamps ? 12 : 0; }

}  // namespace

Socket::Socket(const KernelClock& clock, const Habits& habits, const Origin& origin,
               crypto::Random& random)
    : clock_(clock),
      random_(random),
      terms_(origin.terms),
      ipv4_(origin.ipv4),
      polls_(habits.polls),
      kernel_(habits.kernel),
      decoy_base_(origin.decoy_base),
      client_base_(origin.client_base),
      sender_(clock, habits, *this, terms_.mss() - stamp_size(terms_), terms_.sack),
      receiver_(
          clock, habits, sender_.round_trip(), *this, random,
          {clock, habits, terms_, bare_header_size(ipv4_) + stamp_size(terms_), origin.own_window},
          terms_.sack),
      ip_id_(static_cast<uint16_t>(random.u64())),
      last_stamp_(clock.stamp()),
      client_stamp_(origin.client_stamp),
      keepalive_(clock.to_ticks(habits.keepalive)),
      last_heard_(clock.ticks()),
      keepalive_deadline_(keepalive_ == 0 ? kNever : clock.timer(keepalive_)) {
  if (terms_.probes_mtu) {
    sender_.probe_mtu(static_cast<int32_t>(bare_header_size(ipv4_)) + stamp_size(terms_));
  }
  sender_.establish(origin.round_trip, origin.client_window, origin.after_loss);
}

bool Socket::adopt(const Sighting& from_decoy) {
  const Header& header = from_decoy.header;
  // The path may have reordered the decoy's packets.
  if (!std::exchange(has_adopted_, true) || !frame::is_overtaken(header.ip_id, ip_id_ - 1)) {
    ip_id_ = header.ip_id + 1;
    last_stamp_ = header.timestamps ? header.timestamps->value : last_stamp_;
    terms_.flow_label = header.flow_label;
  }
  if (from_decoy.length > 0) {
    const int64_t start = own_offset(header.seq);
    // A timeout that is played again here would draw another label than the decoy's did.
    const uint32_t label = terms_.flow_label;
    sender_.adopt({start, start + from_decoy.length}, header.has(kPsh));
    terms_.flow_label = label;
  } else {
    sender_.note_transmission();
  }
  if (header.has(kCwr)) {
    sender_.take_reduction_notice();
  }
  const int64_t acked = client_offset(header.ack);
  const bool predicted = receiver_.adopt(acked, header.window, from_decoy.length > 0);
  ack_held_back_ &= acked < receiver_.received();
  return predicted;
}

void Socket::speak(Output& output) {
  output_ = &output;
  if (ack_held_back_) {
    send_ack();
  }
}

void Socket::read() {
  if (is_open()) {
    if (polls_ && receiver_.has_unread()) {
      sender_.poll();
    }
    receiver_.read();
  }
}

size_t Socket::sack_count() const {
  const size_t most = terms_.timestamps ? 3 : 4;
  return terms_.sack ? std::min(receiver_.out_of_order().block_count(), most) : 0;
}

int Socket::sack_option_size() const {
  return sack_count() == 0 ? 0 : 4 + 8 * static_cast<int>(sack_count());
}

// The client may have shrunk its window below what we have sent.
int64_t Socket::acceptable_offset() const {
  const int64_t excess = sender_.sent() - sender_.window_end();
  return excess < int64_t{1} << terms_.client_scale ? sender_.sent() : sender_.window_end();
}

Header Socket::plain_header(int64_t offset, uint8_t flags) const {
  Header header{.seq = own_seq(offset),
                .ack = next_from_client(),
                .flags = flags,
                .ttl = terms_.ttl,
                .traffic_class = terms_.traffic_class,
                .dont_fragment = terms_.dont_fragment,
                .flow_label = terms_.flow_label};
  if (terms_.timestamps) {
    // Our estimate of the decoy's clock may lag a little, but must never be seen to go back.
    const Seq stamp{clock_.stamp(sender_.stamp_offset())};
    header.timestamps = {std::max(stamp, Seq{last_stamp_}).value, client_stamp_};
  }
  return header;
}

void Socket::transmit(Range bytes, uint8_t flags, int32_t mss, int segments, uint8_t ecn_bits) {
  if (output_ == nullptr) {
    ack_held_back_ = true;
    return;
  }
  Outgoing outgoing{plain_header(bytes.start, flags), bytes, mss};
  Header& header = outgoing.header;
  header.flags |= receiver_.echoes_congestion() ? kEce : 0;
  header.traffic_class |= ecn_bits;
  header.window = receiver_.advertise();
  header.ip_id = ipv4_ ? std::exchange(ip_id_, ip_id_ + segments) : 0;
  header.sack.count = sack_count();
  for (size_t i = 0; i < header.sack.count; ++i) {
    const Range block = receiver_.out_of_order().block(i);
    header.sack.blocks.at(i) = {client_seq(block.start), client_seq(block.end)};
  }
  receiver_.note_sent(bytes.size() > 0);
  sender_.note_transmission();
  output_->send(outgoing);
}

void Socket::send_ack() {
  const int64_t offset = acceptable_offset();
  transmit({offset, offset}, kAck, 0, 1);
}

// RFC 3168 section 6.1: only new data may be marked by routers, or tell of a reduced window.
void Socket::send_burst(const Burst& burst, bool fresh) {
  const bool markable = terms_.ecn && fresh;
  const bool reduced = markable && sender_.take_reduction_notice();
  const bool push = burst.push || burst.segments > 1;
  const uint8_t flags = kAck | (push ? kPsh : 0) | (burst.fin ? kFin : 0) | (reduced ? kCwr : 0);
  transmit({burst.start, burst.start + burst.length()}, flags, burst.mss, burst.segments,
           markable ? kEcnCapable : 0);
}

void Socket::send_probe() { transmit({sender_.acked() - 1, sender_.acked() - 1}, kAck, 0, 1); }

// With no socket behind it, the IP ID is zero.
void Socket::send_stub_ack() {
  Header header = plain_header(sender_.sent(), kAck);
  header.window = receiver_.window().field(receiver_.window().remaining(receiver_.received()));
  output_->send({header});
}

// RFC 9293 section 3.10.7.1
void Socket::send_reset_for(const Sighting& segment) {
  if (segment.header.has(kRst) || output_ == nullptr) {
    return;
  }
  const bool acks = segment.header.has(kAck);
  Header header = plain_header(0, acks ? kRst : kRst | kAck);
  header.seq = acks ? segment.header.ack : Seq{};
  header.ack = acks ? Seq{} : segment.end();
  header.timestamps.reset();
  output_->send({header});
}

void Socket::change_path() {
  if (terms_.flow_label != 0) {
    terms_.flow_label = 1 + random_.below(0xfffff);
  }
}

void Socket::give_up() { end(Ending::kTimedOut, State::kClosed); }

void Socket::enter(State state) {
  state_ = state;
  const bool waits = state == State::kStubFinWait2 || state == State::kTimeWait ||
                     (state == State::kFinWait2 && closed_by_server_);
  state_deadline_ = waits ? clock_.timer(clock_.to_ticks(kLinger)) : kNever;
  if (!is_open()) {
    sender_.stop();
  }
  // With no socket to remember one, IPv6 takes the flow label from the addresses and ports.
  if (state == State::kClosed) {
    change_path();
  }
}

void Socket::end(Ending ending, State state) {
  ending_ = ending_.value_or(ending);
  enter(state);
}

void Socket::shutdown() {
  if (can_write()) {
    enter(state_ == State::kEstablished ? State::kFinWait1 : State::kLastAck);
    sender_.write_fin();
  }
}

void Socket::close() {
  if (!is_open()) {
    return;
  }
  closed_by_server_ = true;
  sender_.orphan();
  shutdown();
  if (state_ == State::kFinWait2) {
    enter(State::kStubFinWait2);
  }
}

void Socket::abort(Ending ending) {
  if (state_ == State::kStubFinWait2) {
    give_up();
  }
  if (!is_open()) {
    return;
  }
  // Once both ends have sent FIN, Linux drops the socket without a word.
  if (state_ != State::kClosing && state_ != State::kLastAck) {
    const int64_t offset = acceptable_offset();
    transmit({offset, offset}, kRst | kAck, 0, 1);
  }
  end(ending, State::kClosed);
}

void Socket::fall_back_to(uint16_t mss) { sender_.fall_back_to(mss - stamp_size(terms_)); }

void Socket::handle_packet_too_big(const PacketTooBig& report) {
  const int64_t offset = own_offset(report.seq);
  const auto mss = report.mss(ipv4_);
  if (is_open() && offset >= sender_.acked() && offset <= sender_.sent() && mss) {
    terms_.dont_fragment &= report.mtu >= PacketTooBig::kLeastIpv4;
    sender_.lower_mss(*mss - stamp_size(terms_));
  }
}

Instant Socket::next_timer() const {
  if (!is_open()) {
    return state_deadline_;
  }
  return std::min(
      {sender_.next_timer(), receiver_.next_timer(), keepalive_deadline_, state_deadline_});
}

void Socket::handle_timer() {
  const Instant now = clock_.now();
  if (state_deadline_ <= now) {
    end(Ending::kTimedOut, State::kClosed);
  } else if (receiver_.next_timer() <= now) {
    receiver_.handle_timer();
  } else if (sender_.next_timer() <= now) {
    sender_.handle_timer();
  } else {
    handle_keepalive_timer();
  }
}

void Socket::handle_keepalive_timer() {
  const Ticks silence = clock_.ticks() - last_heard_;
  const bool early = sender_.is_idle() && silence < keepalive_;
  keepalive_deadline_ = clock_.timer(early ? keepalive_ - silence : keepalive_);
  if (early || !sender_.is_idle()) {
    return;
  }
  if (keepalive_probes_++ < kMaxKeepaliveProbes) {
    send_probe();
  } else {
    abort(Ending::kTimedOut);
  }
}

}  // namespace refract::tcp
