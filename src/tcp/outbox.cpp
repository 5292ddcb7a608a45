// Headers that wait out the decoy's distance, and the bytes that they get as they leave.

#include "tcp/checksum.hpp"
#include "tcp/connection.hpp"
#include "tcp/usual_segment.hpp"

namespace refract::tcp {
namespace {

// Far more than any window sends in one trip. Only a flood of probes gets here, and is not
// answered.
constexpr size_t kMaxWaiting = 4096;
constexpr Duration kRecallInterval = 500us;

}  // namespace

void Connection::start_with(ByteView sent_by_decoy) {
  filled_ = announced_ = std::ssize(sent_by_decoy);
  if (!sent_by_decoy.empty()) {
    writes_.push_back({{0, filled_}, make_block(sent_by_decoy.size())});
    std::ranges::copy(sent_by_decoy, writes_.back().bytes.get());
  }
}

void Connection::start_at(int64_t sent, bool fin_sent) {
  emitted_ = sent;
  inherited_ = filled_ = announced_ = sent - (fin_sent ? 1 : 0);
}

void Connection::send(const Outgoing& outgoing) {
  if (waiting_.size() < kMaxWaiting) {
    const Instant sent = socket().sender().leaves_at();
    out_of_queue_ = std::max(out_of_queue_, sent + distance_.back.wait_at(sent, random_));
    waiting_.push_back({outgoing, sent, out_of_queue_, socket().sender().acked()});
    if (waiting_.size() == 1) {
      draw_due();
      // Early, so that the answer is there when the distance has passed.
      recall();
    }
  }
}

// Each packet has its own jitter, and none overtakes another.
void Connection::draw_due() {
  due_ = std::max(
      due_, waiting_.front().out_of_queue + distance_.delay + distance_.draw_jitter_back(random_));
}

Instant Connection::all_left_by(Instant sent) const {
  return std::max(due_, std::max(sent, out_of_queue_) + distance_.delay + 2 * distance_.jitter);
}

// A client's repeat draws a new flow label. Our lateness must not bring it into one burst with the
// old, since a receiver that merges segments keeps only those of one label in order.
void Connection::keep_labels_apart(Instant now, Duration late) {
  constexpr Duration kApart = 4ms;
  if (late > kApart && waiting_.front().outgoing.header.flow_label != last_label_) {
    leave_at_ = now + kApart;
  }
}

Recalled Connection::recall() {
  if (inherited_ == 0) {
    return Recalled::kHeld;
  }
  const Outgoing& first = waiting_.front().outgoing;
  const int64_t start = first.bytes.start;
  const int64_t end = std::min({first.bytes.end, start + first.mss, inherited_});
  recalled_.resize(std::max<int64_t>(end - start, 0));
  return recalled_.empty() ? Recalled::kHeld : host_.recall(start, recalled_);
}

bool Connection::flush(Instant now) {
  while (next_departure() <= now) {
    const Recalled recalled = recall();
    if (recalled == Recalled::kAwaited) {
      leave_at_ = now + kRecallInterval;
      break;
    }
    const Duration late = now - due_;
    const auto stamps = waiting_.front().outgoing.header.timestamps;
    restamp(waiting_.front(), late);
    if (recalled == Recalled::kLost) {
      emit_reset(waiting_.front().outgoing);
      waiting_.clear();
      return false;
    }
    if (emit_segment(waiting_.front().outgoing)) {
      waiting_.pop_front();
    } else {
      waiting_.front().outgoing.header.timestamps = stamps;
    }
    if (!waiting_.empty()) {
      draw_due();
      keep_labels_apart(now, late);
    }
  }
  release();
  return true;
}

// A path stalls as often on the way to a server as on the way back, but all our lateness would
// show on the way back. So a late packet is stamped as if its cause had been held up.
void Connection::restamp(Waiting& waiting, Duration late) {
  if (auto& stamps = waiting.outgoing.header.timestamps) {
    const KernelClock& clock = replica_.clock;
    Seq stamp{stamps->value};
    if (late > 0ns) {
      stamp += Seq{clock.stamp_at(waiting.sent + late)} - Seq{clock.stamp_at(waiting.sent)};
    }
    last_stamp_ = std::max(stamp, last_stamp_.value_or(stamp));
    stamps->value = last_stamp_->value;
  }
}

bool Connection::emit_segment(Outgoing& outgoing) {
  const Range range{outgoing.bytes.start,
                    std::min(outgoing.bytes.end, outgoing.bytes.start + outgoing.mss)};
  const bool last = range.end == outgoing.bytes.end;
  Header& header = outgoing.header;
  const uint8_t flags = header.flags;
  header.flags &= last ? UINT8_MAX : ~(kPsh | kFin);
  last_label_ = header.flow_label;
  emitted_ = std::max(emitted_, range.end + (header.has(kFin) ? 1 : 0));
  if (range.size() > 0) {
    fill_up_to(range.end);
  }
  write_packet(header, range);
  if (!last) {
    prefetch_bytes();
  }

  outgoing.bytes.start = range.end;
  header.seq += range.size();
  ++header.ip_id;
  header.flags = flags & ~kCwr;
  return last;
}

void Connection::write_packet(const Header& header, Range range) {
  if (is_usual(header) && recalled_.empty()) {
    const MutableBytes packet = host_.reserve_packet(usual_header_size(ipv4_) + range.size());
    return write_usual(header, decoy_, client_, copy(range, packet.last(range.size())), packet);
  }
  Segment segment{header, decoy_, client_};
  const MutableBytes packet = host_.reserve_packet(packet_size(segment) + range.size());
  std::ranges::copy(recalled_, packet.last(range.size()).begin());
  const Range own{range.start + std::ssize(recalled_), range.end};
  copy(own, packet.last(own.size()));
  segment.payload = packet.last(range.size());
  write_headers(segment, packet);
}

// It takes the IP ID of the first segment that will never leave, and follows the last byte that
// did.
void Connection::emit_reset(Outgoing first) {
  first.header.seq += emitted_ - first.bytes.start;
  first.header.flags = kRst | kAck;
  first.bytes = {emitted_, emitted_};
  recalled_.clear();
  emit_segment(first);
}

void Connection::fill_up_to(int64_t offset) {
  while (filled_ < offset) {
    const uint32_t length = unfilled_.pop_front();
    writes_.push_back({{filled_, filled_ + length}, make_block(length)});
    filled_ += length;
    refract::prefetch<4 * kCacheLine>(writes_.back().bytes.get());
    host_.fill({writes_.back().bytes.get(), length});
  }
}

uint64_t Connection::copy(Range range, MutableBytes to) const {
  if (range.size() == 0) {
    return 0;
  }
  // New bytes lie in the last few writes, and a search would touch the cold ones before them.
  auto write = writes_.end() - 1;
  if (range.end <= write->start) {
    write = std::ranges::upper_bound(writes_, range.start, {}, &Write::end);
  }
  while (write->start > range.start) {
    --write;
  }
  uint64_t sum = 0;
  for (size_t done = 0; range.size() > 0; ++write) {
    const size_t count = std::min(range.end, write->end) - range.start;
    const uint64_t part = copy_and_sum({write->bytes.get() + (range.start - write->start), count},
                                       to.subspan(done, count).data());
    // RFC 1071 section 2: at an odd place the halves of each word are swapped.
    sum += done % 2 == 0 ? part : part << 8;
    done += count;
    range.start += static_cast<int64_t>(count);
  }
  return sum;
}

void Connection::prefetch_bytes() const {
  if (emitted_ < filled_ && !writes_.empty()) {
    refract::prefetch<12 * kCacheLine>(writes_.back().bytes.get(), emitted_ - writes_.back().start);
  }
}

void Connection::release() {
  const int64_t needed = waiting_.empty() ? socket().sender().acked() : waiting_.front().acked;
  while (!writes_.empty() && writes_.front().end <= needed) {
    writes_.pop_front();
  }
}

void Connection::trim() {
  waiting_.clear();
  writes_.clear();
  unfilled_.clear();
}

}  // namespace refract::tcp
