#include "tcp/follower.hpp"

#include "tcp/legacy.hpp"

namespace refract::tcp {
namespace {

// Whether none of one end's segments is dated before its own cause: before that end had sent what
// the other had already acknowledged in the bytes that this segment acknowledges.
bool is_causal(std::span<const Sighting> own, std::span<const Sighting> other) {
  // Up to the first gap.
  Seq sent = own.front().end();
  for (const Sighting& seen : own.subspan(1)) {
    // A repeat may acknowledge more than the copy that arrived.
    std::optional<Seq> known;
    for (const Sighting& heard : other) {
      if (heard.length > 0 && heard.header.seq < seen.header.ack &&
          seen.header.ack <= heard.end()) {
        known = std::min(known.value_or(heard.header.ack), heard.header.ack);
      }
    }
    if (known && *known > sent) {
      return false;
    }
    const std::span so_far(own.data(), &seen + 1);
    const auto goes_on = [&](const Sighting& each) {
      return each.header.seq <= sent && sent < each.end();
    };
    for (auto next = so_far.begin();
         (next = std::ranges::find_if(so_far, goes_on)) != so_far.end();) {
      sent = next->end();
    }
  }
  return true;
}

}  // namespace

void Trace::add(const Segment& segment, Instant at) {
  auto& seen = segment.source == client ? from_client : from_decoy;
  const Sighting sighting{segment, static_cast<uint32_t>(segment.payload.size()), at};
  // The SYN stays first whatever the clocks say.
  const auto first = seen.begin() + (seen.empty() ? 0 : 1);
  const auto place = std::ranges::upper_bound(first, seen.end(), at, {}, &Sighting::at);
  // A route through two taps shows a segment twice, with at most its TTL changed.
  const bool copy = std::any_of(place - std::min<ptrdiff_t>(place - first, 8), seen.end(),
                                [&](const Sighting& other) {
                                  Header same = other.header;
                                  same.ttl = segment.ttl;
                                  return same == sighting.header && other.length == sighting.length;
                                });
  if (!copy) {
    seen.insert(place, sighting);
  }
}

bool Trace::may_expire(const Sighting& clients) const {
  // Outlasts any way to a decoy. A firewall that makes the SYN gives it more than the data has.
  constexpr uint8_t kAmpleTtl = 32;
  return clients.length > 0 &&
         clients.header.ttl < std::min(from_client.front().header.ttl, kAmpleTtl);
}

Follower::Follower(const Segment& syn, Instant syn_at, const Segment& syn_ack, Instant syn_ack_at)
    : trace_{syn.source, syn.destination},
      spoiled_(syn_ack.source != syn.destination || syn_ack.ack != syn.seq + 1) {
  constexpr size_t kUsual = 8;
  trace_.from_client.reserve(kUsual);
  trace_.from_decoy.reserve(kUsual);
  trace_.from_client.push_back({syn, 0, syn_at});
  trace_.from_decoy.push_back({syn_ack, 0, syn_ack_at});
}

void Follower::handle_segment(const Segment& segment, Instant at) {
  const bool from_client = segment.source == trace_.client;
  const auto& seen = from_client ? trace_.from_client : trace_.from_decoy;
  const int64_t offset = segment.seq - seen.front().header.seq - 1;
  if (segment.has(kSyn) && offset == -1) {
    return;
  }
  if (seen.size() >= kMaxSegments || offset < 0 ||
      offset + std::ssize(segment.payload) > kMaxBytes) {
    spoiled_ = true;
    return;
  }
  trace_.add(segment, at);
  if (segment.has(kSyn | kRst) || !segment.has(kAck)) {
    spoiled_ = true;
    return;
  }
  // A claim may already be on its way, and then these bytes will be acknowledged.
  spoiled_ |= segment.has(kFin | kUrg);
  Stream& stream = from_client ? client_ : decoy_;
  stream.reassembler.add(offset, segment.payload,
                         [&](ByteView bytes) { append(stream.bytes, bytes); });
}

void Follower::handle_packet_too_big(const PacketTooBig& report) {
  const auto is_past = [&](const Sighting& seen) {
    return seen.header.has(kAck) && seen.header.ack > report.seq;
  };
  const auto mss = report.mss(trace_.client.address.is_v4());
  if (mss && report.seq >= trace_.from_decoy.front().end() && report.seq <= decoy_sent() &&
      std::ranges::none_of(trace_.from_client, is_past)) {
    limit_mss(*mss);
  }
}

// Only a write's last segment has PSH, so those before it are full. One that is cut anew when it is
// sent again shows an error that crossed no tap.
std::optional<Follower::ShownMss> Follower::shown_mss() const {
  const int64_t window = int64_t{trace_.from_client.at(trace_.from_client.size() > 1).header.window}
                         << Terms::offered(trace_).client_scale;
  ShownMss shown;
  for (auto seen = trace_.from_decoy.begin(); seen != trace_.from_decoy.end(); ++seen) {
    // No segment is larger than half the client's window, which may yet grow.
    if (seen->length == 0 || seen->header.has(kPsh) || seen->end() >= decoy_sent() ||
        seen->length >= window / 2) {
      continue;
    }
    const uint16_t mss = mss_filled_by(seen->header, seen->length);
    const bool has_shrunk = std::any_of(trace_.from_decoy.begin(), seen, [&](const Sighting& old) {
      return old.header.seq == seen->header.seq && old.length > seen->length;
    });
    shown = {std::max(shown.first, mss), has_shrunk ? mss : std::max(shown.last, mss)};
  }
  return shown.first == 0 ? std::nullopt : std::optional(shown);
}

void Trace::add_jitter(Distance& distance, uint64_t seed) {
  crypto::Random random(seed);
  Instant latest = Instant::min();
  for (Sighting& seen : from_client) {
    // The rest of its flight may come after the takeover, so it meets the queue that those will.
    const bool is_ours_to_answer = seen.at > from_decoy.back().at;
    seen.queued = is_ours_to_answer ? distance.wait_up_at(seen.at, random) : distance.met_up;
    seen.at = latest = std::max(latest, seen.at + seen.queued + distance.draw_jitter(random));
  }
}

// A SYN-ACK with CWR agrees on accurate ECN, which no stock server offers.
bool Follower::knows_terms() const {
  return (trace_.from_decoy.front().header.flags & ~kEce) == (kSyn | kAck);
}

bool Follower::is_orderly() const { return !spoiled_ && client_is_sound(); }

bool Follower::can_take_over() const {
  const Seq sent = decoy_sent();
  const Seq received = trace_.from_client.front().header.seq + 1 + client_.bytes.size();
  // The client will never send again what the decoy has acknowledged.
  const auto is_followed = [&](const Sighting& decoys) {
    return decoys.end() <= sent && decoys.header.ack <= received;
  };
  // A Replica that played them in such an order would drop bytes that the decoy took.
  return knows_terms() && is_orderly() && std::ranges::all_of(trace_.from_decoy, is_followed) &&
         is_causal(trace_.from_client, trace_.from_decoy) &&
         is_causal(trace_.from_decoy, trace_.from_client);
}

// The decoy drops data with an impossible acknowledgement or an old timestamp, and may never get
// data with a short life. A relay that took it would answer where the decoy keeps silent.
bool Follower::client_is_sound() const {
  const Header& syn = trace_.from_client.front().header;
  const Seq first = trace_.from_decoy.front().header.seq + 1;
  Seq next = syn.seq + 1;
  uint32_t newest = syn.timestamps.value_or(Timestamps{}).value;
  for (const Sighting& seen : std::span(trace_.from_client).subspan(1)) {
    const Header& header = seen.header;
    const uint32_t stamp = header.timestamps ? header.timestamps->value : newest;
    const bool stale = static_cast<int32_t>(newest - stamp) > 1;
    if (trace_.may_expire(seen) || header.ack < first || header.ack > decoy_sent() ||
        (stale && seen.end() > next)) {
      return false;
    }
    if (header.seq <= next && !stale) {
      newest = stamp;
      next = std::max(next, seen.end());
    }
  }
  return true;
}

}  // namespace refract::tcp
