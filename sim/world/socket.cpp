#include "sim/world/socket.hpp"

#include <utility>

namespace refract::sim {
namespace {

using tcp::kAck;
using tcp::kFin;
using tcp::kRst;
using tcp::kSyn;

constexpr int64_t kPayload = 1400;
constexpr int64_t kFlight = 32 * kPayload;
constexpr uint16_t kWindow = 2048;
constexpr uint8_t kWindowScale = 7;
constexpr Duration kFirstTimeout = 350ms;
constexpr unsigned kMostTimeouts = 7;
// Linux's TIME-WAIT, and its patience for the peer's FIN.
constexpr Duration kLinger = 60s;

}  // namespace

Socket::Socket(Timeline& timeline, const Endpoint& local, const Endpoint& remote, tcp::Seq isn,
               Output output)
    : timeline_(timeline),
      local_(local),
      remote_(remote),
      output_(std::move(output)),
      alarm_(timeline, [this] { handle_timeout(); }),
      isn_(isn),
      ip_id_(static_cast<uint16_t>(isn.value)) {}

void Socket::connect() {
  sent_ = send_from(0);
  restart_timer();
}

void Socket::write(ByteView bytes) {
  if (!gone_ && !closed_) {
    append(out_, bytes);
    send_new();
  }
}

void Socket::close() {
  notified_ = true;
  if (acknowledged_ == 0) {
    vanish();
  } else if (!gone_ && !std::exchange(closed_, true)) {
    send_new();
  }
}

void Socket::reset() {
  notified_ = true;
  if (!gone_ && received_ > 0) {
    sent_reset_ = true;
    send(kRst | kAck, sent_);
  }
  vanish();
}

void Socket::forget_delivered_bytes() {
  if (arrived_.size() == 1) {
    in_from_ += std::ssize(in_);
    in_ = Bytes();
  }
  if (acknowledged_ >= data_end()) {
    out_from_ = data_end();
    out_ = Bytes();
  }
}

void Socket::handle(const tcp::Segment& segment) {
  if (received_ == 0) {
    return handle_syn(segment);
  }
  const int64_t at = segment.seq - peer_isn_;
  if (segment.has(kRst) && at == received_) {
    return vanish();
  }
  // A bare acknowledgement that is behind gets an answer, as old bytes do.
  const int64_t least = segment.end() == segment.seq ? received_ : 0;
  const bool in_window = at >= least && at < received_ + (kWindow << kWindowScale);
  if (segment.has(kRst | kSyn) || !in_window || segment.ack - isn_ > sent_) {
    // RFC 5961: a challenge, unless it is a reset from nowhere.
    if (segment.has(kSyn) && acknowledged_ == 0) {
      send_from(0);
    } else if (!segment.has(kRst) || (in_window && at > received_)) {
      send(kAck, sent_);
    }
    return;
  }
  if (segment.timestamps && at <= received_) {
    peer_timestamp_ = segment.timestamps->value;
  }
  if (closed_ && !over() && at + std::ssize(segment.payload) > received_ &&
      !segment.payload.empty()) {
    return reset();
  }
  store(at, segment.payload);
  if (segment.has(kFin)) {
    fin_at_ = at + std::ssize(segment.payload);
  }
  handle_ack(segment);
  if (segment.end() != segment.seq && !gone_) {
    deliver();
  }
  if (!over() && heard_fin() && closed_ && acknowledged_ == end()) {
    over_at_ = timeline_.now();
    restart_timer();
  }
}

void Socket::handle_syn(const tcp::Segment& segment) {
  if (segment.has(kAck) && segment.ack != isn_ + 1) {
    if (const auto refusal = refusal_of(segment)) {
      output_(*refusal);
    }
  } else if (segment.has(kRst) && segment.has(kAck)) {
    vanish();
  } else if (segment.has(kSyn)) {
    peer_isn_ = segment.seq;
    peer_timestamp_ = segment.timestamps.value_or(tcp::Timestamps()).value;
    received_ = 1;
    arrived_[0] = 1;
    if (segment.has(kAck)) {
      send(kAck, 1);
      handle_ack(segment);
    } else {
      connect();
    }
  }
}

void Socket::handle_ack(const tcp::Segment& segment) {
  const int64_t ack = segment.ack - isn_;
  if (ack > acknowledged_) {
    const bool first = std::exchange(acknowledged_, ack) == 0;
    timeouts_ = duplicates_ = 0;
    if (ack < recovering_to_) {
      send_from(ack);
    }
    restart_timer();
    send_new();
    if (first) {
      on.connected();
    }
  } else if (ack == acknowledged_ && ack < sent_ && segment.sack.count > 0 && ++duplicates_ == 2) {
    recovering_to_ = sent_;
    send_from(ack);
  }
}

void Socket::store(int64_t at, ByteView payload) {
  if (payload.empty() || at < 1 || at + std::ssize(payload) <= in_from_) {
    return;
  }
  payload = payload.subspan(std::max<int64_t>(in_from_ - at, 0));
  at = std::max(at, in_from_);
  int64_t from = at;
  int64_t to = at + std::ssize(payload);
  in_.resize(std::max<size_t>(in_.size(), to - in_from_));
  for (auto known = arrived_.begin(); known != arrived_.end();) {
    const auto [start, stop] = *known;
    if (start > to || stop < from) {
      ++known;
      continue;
    }
    for (int64_t i = std::max(start, at); i < std::min(stop, at + std::ssize(payload)); ++i) {
      contradicted_ |= in_[i - in_from_] != payload[i - at];
    }
    from = std::min(from, start);
    to = std::max(to, stop);
    known = arrived_.erase(known);
  }
  arrived_[from] = to;
  std::ranges::copy(payload, in_.begin() + (at - in_from_));
}

void Socket::deliver() {
  const int64_t before = received_;
  const int64_t whole = arrived_.begin()->second;
  received_ = whole == fin_at_ ? whole + 1 : whole;
  send(kAck, sent_);
  if (whole > before && !notified_) {
    on.data(ByteView(in_).subspan(before - in_from_, whole - before));
  }
  if (heard_fin()) {
    notify_end();
  }
}

void Socket::send_new() {
  const bool was_idle = sent_ == acknowledged_;
  while (acknowledged_ > 0 && sent_ < end() && sent_ - acknowledged_ < kFlight) {
    sent_ = send_from(sent_);
  }
  if (was_idle) {
    restart_timer();
  }
}

int64_t Socket::send_from(int64_t at) {
  if (at == 0) {
    send(received_ == 0 ? kSyn : kSyn | kAck, 0);
    return 1;
  }
  if (at == data_end()) {
    send(kFin | kAck, at);
    return at + 1;
  }
  const int64_t size =
      std::min(kPayload, (at < sent_ ? std::min(sent_, data_end()) : data_end()) - at);
  send(at + size == data_end() ? kAck | tcp::kPsh : kAck, at,
       ByteView(out_).subspan(at - out_from_, size));
  return at + size;
}

void Socket::send(uint8_t flags, int64_t at, ByteView payload) {
  tcp::Segment segment{{.seq = isn_ + at,
                        .ack = received_ == 0 ? tcp::Seq() : peer_isn_ + received_,
                        .flags = flags,
                        .window = kWindow,
                        .ip_id = ip_id_++},
                       local_,
                       remote_,
                       payload};
  const auto ticks = static_cast<uint32_t>(timeline_.now().time_since_epoch() / 1ms);
  segment.timestamps = {ticks + local_.port, peer_timestamp_};
  segment.flow_label = local_.address.is_v4() ? 0 : 1 + (isn_.value + paths_ * 7919) % 0xfffff;
  if (segment.has(kSyn)) {
    segment.window = 64240;
    segment.mss = local_.address.is_v4() ? 1460 : 1440;
    segment.window_scale = kWindowScale;
    segment.sack_permitted = true;
  }
  for (auto range = arrived_.rbegin();
       payload.empty() && range != arrived_.rend() && range->first > 0 && segment.sack.count < 3;
       ++range) {
    segment.sack.blocks[segment.sack.count++] = {peer_isn_ + range->first,
                                                 peer_isn_ + range->second};
  }
  output_(segment);
}

void Socket::handle_timeout() {
  if (acknowledged_ == sent_ || ++timeouts_ > kMostTimeouts) {
    return vanish();
  }
  recovering_to_ = sent_;
  ++paths_;
  send_from(acknowledged_);
  restart_timer();
}

void Socket::restart_timer() {
  const Instant now = timeline_.now();
  if (!gone_) {
    alarm_.set(acknowledged_ < sent_ ? now + kFirstTimeout * (1 << timeouts_)
               : closed_             ? now + kLinger
                                     : kNever);
  }
}

void Socket::notify_end() {
  if (!std::exchange(notified_, true)) {
    on.ended();
  }
}

void Socket::vanish() {
  gone_ = true;
  over_at_ = std::min(over_at_, timeline_.now());
  alarm_.set(kNever);
  notify_end();
}

std::optional<tcp::Segment> refusal_of(const tcp::Segment& segment) {
  if (segment.has(kRst)) {
    return std::nullopt;
  }
  const tcp::Header header = segment.has(kAck)
                                 ? tcp::Header{.seq = segment.ack, .flags = kRst}
                                 : tcp::Header{.ack = segment.end(), .flags = kRst | kAck};
  return tcp::Segment{header, segment.destination, segment.source};
}

}  // namespace refract::sim
