#include "relay/speaking/recall.hpp"

namespace refract::relay {
namespace {

// Beyond the gate's round trip.
constexpr Duration kPatience = 2ms;
// While the gate can be heard.
constexpr Duration kLongestSearch = 2s;

}  // namespace

void send_recall(Port& port, Tap& tap, const FlowKey& key, tcp::Seq seq, uint32_t from,
                 Instant now) {
  Bytes blank = tcp::to_packet({{.seq = seq}, key.decoy, key.client});
  blank.resize(backplane::kMaxPacket);
  port.send(tap, backplane::Kind::kRecall, from, blank, now);
}

tcp::Recalled Recall::fetch(int64_t offset, MutableBytes bytes, Instant now) {
  for (auto piece = pieces_.upper_bound(offset); !bytes.empty() && piece != pieces_.end();
       piece = pieces_.upper_bound(offset)) {
    const auto& [end, payload] = *piece;
    if (end - offset > std::ssize(payload)) {
      break;
    }
    const size_t count = std::min<size_t>(end - offset, bytes.size());
    std::copy_n(payload.end() - (end - offset), count, bytes.begin());
    bytes = bytes.subspan(count);
    offset += static_cast<int64_t>(count);
  }
  if (bytes.empty()) {
    return tcp::Recalled::kHeld;
  }
  if (!search_ || search_->offset != offset) {
    search_ = {.offset = offset, .give_up_at = now + kLongestSearch, .repeat_at = now};
  }
  // An abort would not reach the client either, which would then wait in silence.
  if (const Tap* gate = context_.port.find(notices_.gate());
      gate != nullptr && (!gate->has_link() || context_.group.is_silent(gate, now))) {
    search_->give_up_at = now + kLongestSearch;
    return tcp::Recalled::kAwaited;
  }
  if (search_->give_up_at <= now) {
    return tcp::Recalled::kLost;
  }
  if (search_->repeat_at <= now) {
    ask(now);
  }
  return tcp::Recalled::kAwaited;
}

void Recall::handle_reply(const backplane::Message& reply, Instant now) {
  // The checksum also guards against a copy that was overwritten as the gate read it.
  const auto segment = tcp::parse_segment(reply.body);
  if (!segment || !search_) {
    return;
  }
  const int64_t before = seq_of(search_->offset) - segment->seq;
  if (before >= 0 && before < std::ssize(segment->payload)) {
    const int64_t end = search_->offset - before + std::ssize(segment->payload);
    pieces_.erase(pieces_.upper_bound(search_->offset), pieces_.upper_bound(end));
    pieces_[end] = to_bytes(segment->payload);
    search_.reset();
  } else if (before == 0 && reply.header.number == 0) {
    search_->give_up_at = now;
  } else if (before == 0 && reply.header.number != search_->rest) {
    search_->rest = reply.header.number;
    ask(now);
  }
}

void Recall::ask(Instant now) {
  if (Tap* gate = context_.port.find(notices_.gate())) {
    send_recall(context_.port, *gate, notices_.flow().key, seq_of(search_->offset), search_->rest,
                now);
    search_->repeat_at = now + gate->round_trip + kPatience;
  }
}

}  // namespace refract::relay
