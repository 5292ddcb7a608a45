#include "relay/speaking/inheritance.hpp"

namespace refract::relay {
namespace {

constexpr Duration kLongestRoundTrip = 300ms;
constexpr int64_t kMostMissed = 4 << 20;

}  // namespace

Inheritance::Inheritance(tcp::Connection& connection, const FlowKey& key,
                         const tcp::LastHeaders& last, Instant now)
    : connection_(connection),
      key_(key),
      began_at_(now),
      inquire_at_(now + kLongestRoundTrip),
      accounted_to_(last.ack),
      received_to_(last.ack),
      echo_{last.timestamps.echo} {
  for (const tcp::SeqRange& block : last.sacked) {
    accounted_to_ = std::max(accounted_to_, block.end);
  }
  if (last.repeats && connection.timeouts() > 0) {
    back_off_ = last.repeats;
    repeat_stamp_ = last.timestamps.value;
  }
}

// A tap that the route left long ago would undo a back-off.
bool Inheritance::is_outdated(const backplane::ClientProgress& client, Instant heard_at) const {
  return back_off_ && client.known == 1 && tcp::Seq{client.ack} < back_off_->last.start &&
         heard_at + 1s < back_off_->first_at;
}

// Taps report whenever they are reassured, also of what has long since reached us.
void Inheritance::handle_report(const backplane::ClientProgress& client, Instant at,
                                bool takes_bytes, absl::FunctionRef<void()> catch_up) {
  accounted_to_ = std::max(accounted_to_, received_to_);
  if (client.known == backplane::ClientProgress::kReset) {
    // The connection judges it. A later one has come to us already.
    if (at < began_at_) {
      connection_.handle_segment(
          {{.seq = {client.seq_end}, .flags = tcp::kRst}, key_.client, key_.decoy}, at);
    }
    return;
  }
  // Some of the bytes before a gap never passed a tap, so the client must send them again.
  if (const tcp::Seq run{client.run_start};
      client.run_start != 0 && run > accounted_to_ && run < tcp::Seq{client.seq_end}) {
    accounted_to_ = run;
  }
  const int64_t missed = tcp::Seq{client.seq_end} - accounted_to_ - (client.fin != 0);
  if (client.fin != 0 && missed == -1) {
    // The dead relay acknowledged the FIN, but may not have answered it.
    connection_.adopt_fin(at);
  }
  // A tap that started empty may have seen only a retransmission. Its acknowledgement still counts.
  const int64_t size = takes_bytes ? std::max<int64_t>(missed, 0) : 0;
  const bool ends = client.fin != 0 && missed == size;
  // A tap that the route has left answers too, with an older state, and perhaps first.
  const bool acknowledges_more = !reported_ack_ || tcp::Seq{client.ack} > *reported_ack_;
  if (size > kMostMissed || (size == 0 && !ends && !acknowledges_more)) {
    return;
  }
  reported_ack_ = acknowledges_more ? tcp::Seq{client.ack} : *reported_ack_;
  inquire_at_ = kNever;
  catch_up();
  replay(client, size, ends, at);
}

// The replay of a report is no sign of life. After our first moment the timers are our own.
void Inheritance::handle_silence(Instant since, Instant now) {
  silent_since_ = std::max(silent_since_, since);
  if (now == began_at_) {
    connection_.inherit_silence(silent_since_, now);
  }
}

// The bytes themselves went to the dead relay. A successor could not read them anyway, so zeros
// stand in, and the client is spared a retransmission that the decoy would not have needed.
void Inheritance::replay(const backplane::ClientProgress& client, int64_t size, bool ends,
                         Instant at) {
  static constexpr ByteArray<16 << 10> kZeros{};
  tcp::Segment segment{{.seq = accounted_to_, .ack = *reported_ack_, .window = client.window},
                       key_.client,
                       key_.decoy};
  if (client.timestamp != 0) {
    // The tap's last segment may have been overtaken, and would then fail RFC 7323's check.
    echo_ = std::max(tcp::Seq{client.timestamp}, echo_);
    segment.timestamps = {.value = echo_.value, .echo = repeat_stamp_};
  }
  accounted_to_ += size + (ends ? 1 : 0);
  do {
    segment.payload = ByteView(kZeros).first(std::min(size, std::ssize(kZeros)));
    size -= std::ssize(segment.payload);
    segment.flags = tcp::kAck | (size == 0 && ends ? tcp::kFin : 0);
    connection_.handle_segment(segment, at);
    segment.seq = segment.end();
  } while (size > 0);
}

void Inheritance::handle_timer(Instant now, int64_t lost_from) {
  if (inquire_at_ <= now) {
    connection_.inquire(now, lost_from);
    inquire_at_ = kNever;
  }
}

}  // namespace refract::relay
