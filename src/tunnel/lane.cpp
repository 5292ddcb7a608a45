#include "tunnel/lane.hpp"

#include "tls/record.hpp"
#include "tunnel/filler.hpp"

namespace refract::tunnel {
namespace {

// Added to the kind of the first record that a lane seals.
constexpr uint8_t kFirst = 0x80;

// Both directions share a key.
uint64_t nonce(Role sender, uint64_t offset) { return offset << 1 | static_cast<uint8_t>(sender); }

// Between the byte that stands in for TLS's inner content type and the AEAD tag.
MutableBytes content_of(MutableBytes record) {
  return record.subspan(tls::kHeaderSize + 1,
                        record.size() - tls::kHeaderSize - tls::kRecordOverhead);
}

}  // namespace

Lane::Lane(Role role, const Secret& tag_secret)
    : role_(role), tag_secret_(tag_secret), id_(flow_id(tag_secret)) {}

bool Lane::attach(std::shared_ptr<Tunnel> tunnel) {
  detach();
  flow_ = tunnel->add_flow(id_);
  if (flow_ == nullptr) {
    return false;
  }
  tunnel_cipher_.emplace(crypto::derive(tunnel->secret(), "flow key", {tag_secret_}));
  tunnel_ = std::move(tunnel);
  return true;
}

void Lane::detach() {
  if (tunnel_) {
    // One that no relay took over must not pass for a flow that a censor broke at its first record.
    flow_->stalled |=
        role_ == Role::kClient && opened_until_ == 0 && flow_->progressed == Instant{};
    std::exchange(tunnel_, nullptr)->remove_flow(*std::exchange(flow_, nullptr));
  }
}

void Lane::detach_unread() {
  if (tunnel_) {
    tunnel_->note_unread(*flow_);
  }
  detach();
}

void Lane::greet(const Greeting& greeting, bool has_small_seat) {
  greets_small_seat_ = has_small_seat;
  greeting_ = greeting;
  greeting_bytes_ = greeting.encode();
}

void Lane::delivered(uint64_t offset, Instant at) {
  if (!tunnel_) {
    return;
  }
  tunnel_->reached(*flow_, offset, at);
  if (offset >= awaited_end_) {
    awaited_end_ = offset < packed_until_ ? packed_until_ : UINT64_MAX;
    tunnel_->note_heard_by_peer(at);
  }
}

void Lane::seal(uint64_t offset, MutableBytes record, Instant now) {
  if (succeeded_) {
    return write_filler(filler_key(tag_secret_), kClientsFiller + offset, record);
  }
  const MutableBytes content = content_of(record);
  if (role_ == Role::kRelay && !greeting_bytes_.empty()) {
    const auto said = greeting_bytes_.begin() +
                      static_cast<ptrdiff_t>(std::min(content.size(), greeting_bytes_.size()));
    const auto rest = std::copy(greeting_bytes_.begin(), said, content.begin());
    std::fill(rest, content.end(), 0);
    if (rest != content.end()) {
      *rest = greets_small_seat_ ? 1 : 0;
    }
    greeting_bytes_.erase(greeting_bytes_.begin(), said);
    protect(Content::kGreeting, offset, record);
    return;
  }
  if (tunnel_) {
    packed_until_ = offset + record.size();
    awaited_end_ = std::min(awaited_end_, packed_until_);
    tunnel_->pack(*flow_, packed_until_, content, now);
  } else {
    std::ranges::fill(content, 0);
    say_detached(content);
  }
  protect(Content::kFrames, offset, record);
}

// A flow's own last ack. It claims no byte: records that were opened since have not been read.
void Lane::say_detached(MutableBytes content) const {
  const Frame last{.type = Frame::Type::kLastAck, .id = id_};
  if (role_ == Role::kRelay && tunnel_cipher_ && content.size() >= last.header_size()) {
    SpanWriter out(content);
    last.write(out);
  }
}

// A last ack that comes by another flow would not do: it may overtake records that hold frames.
bool Lane::says_detached(ByteView frames) const {
  Reader in(frames);
  const auto first = Frame::read(in);
  return first && first->type == Frame::Type::kLastAck && first->id == id_;
}

void Lane::seal_alert(uint64_t offset, MutableBytes record, tls::Alert alert) {
  if (succeeded_) {
    return write_filler(filler_key(tag_secret_), kClientsFiller + offset, record, alert);
  }
  std::ranges::fill(content_of(record), static_cast<uint8_t>(alert));
  protect(Content::kAlert, offset, record);
}

void Lane::protect(Content content, uint64_t offset, MutableBytes record) {
  const MutableBytes body = record.subspan(tls::kHeaderSize);
  tls::RecordHeader{.length = static_cast<uint16_t>(body.size())}.write(record);
  body[0] = static_cast<uint8_t>(content) | (std::exchange(sealed_any_, true) ? 0 : kFirst);
  const auto seal_with = [&](const auto& cipher) {
    cipher.seal(nonce(role_, offset), record.first(tls::kHeaderSize),
                body.first(body.size() - crypto::Aead::kTagSize), body);
  };
  // An alert must open even at a peer that has not heard the whole greeting.
  if (content == Content::kFrames && tunnel_cipher_) {
    seal_with(*tunnel_cipher_);
  } else {
    seal_with(greeting_cipher());
  }
}

std::optional<Lane::Opened> Lane::open(uint64_t offset, ByteView record, Instant now) {
  if (record.size() < tls::kHeaderSize + tls::kRecordOverhead ||
      record.size() > tls::kHeaderSize + tls::kMaxRecordBody) {
    return std::nullopt;
  }
  if (succeeded_) {
    return open_filler(offset, record);
  }
  ByteArray<tls::kMaxRecordBody> buffer;
  const ByteView body = record.subspan(tls::kHeaderSize);
  const MutableBytes plain = MutableBytes(buffer).first(body.size() - crypto::Aead::kTagSize);
  const auto opens_with = [&](const auto& cipher) {
    return cipher.open(nonce(peer_of(role_), offset), record.first(tls::kHeaderSize), body, plain);
  };
  // A tap could compute the greeting key, so frames count only under the tunnel's.
  const bool trusted = tunnel_cipher_ && opens_with(*tunnel_cipher_);
  if (!trusted && !opens_with(greeting_cipher())) {
    return open_filler(offset, record);
  }
  // On a route that leaves the taps, the decoy's tickets can take the place of the relay's first
  // records. An ack would cover those too, so the flow must carry nothing.
  if (opened_until_ == 0 && (plain[0] & kFirst) == 0) {
    detach();
  }
  const uint64_t end = offset + record.size();
  const bool fresh = std::exchange(opened_until_, std::max(opened_until_, end)) < end;
  const auto content = static_cast<Content>(plain[0] & ~kFirst);
  Opened opened;
  if (content == Content::kAlert && plain.size() > 1) {
    opened.alert = static_cast<tls::Alert>(plain[1]);
  } else if (content == Content::kGreeting && fresh) {
    opened.kind = hear_greeting(plain.subspan(1));
  } else if (content == Content::kFrames && fresh && trusted) {
    if (tunnel_) {
      tunnel_->unpack(*flow_, end, plain.subspan(1), now);
    }
    if (!tunnel_ || says_detached(plain.subspan(1))) {
      detach();
      opened.kind = Opened::Kind::kDetached;
    }
  }
  return opened;
}

// The decoy receives these bytes too, so even the length must look random.
uint16_t Lane::length_mask(uint64_t end) const {
  return Reader(crypto::derive(tag_secret_, "early length", {Writer().u64(end).view()})).u16();
}

// The nonce is that of the record's last byte, at which no record starts.
void Lane::seal_early(uint64_t end, MutableBytes body, Instant now) {
  if (!tunnel_ || body.size() <= kEarlyOverhead) {
    return;
  }
  const MutableBytes frames = body.first(body.size() - kEarlyOverhead);
  tunnel_->pack(*flow_, end, frames, now);
  tunnel_cipher_->seal(nonce(role_, end - 1), {}, frames, body.first(body.size() - 2));
  SpanWriter(body.last(2)).u16(frames.size() ^ length_mask(end));
}

void Lane::open_early(uint64_t end, ByteView http, Instant now) {
  if (!tunnel_ || http.size() <= kEarlyOverhead || end <= opened_until_) {
    return;
  }
  const size_t size = Reader(http.last(2)).u16() ^ length_mask(end);
  if (size + kEarlyOverhead > http.size()) {
    return;
  }
  Bytes frames(size);
  const ByteView sealed = http.last(size + kEarlyOverhead).first(size + crypto::Aead::kTagSize);
  if (tunnel_cipher_->open(nonce(peer_of(role_), end - 1), {}, sealed, frames)) {
    opened_until_ = end;
    tunnel_->unpack(*flow_, end, frames, now);
  }
}

std::optional<Lane::Opened> Lane::open_filler(uint64_t offset, ByteView record) {
  const Filler filler =
      role_ == Role::kClient ? read_filler(filler_key(tag_secret_), offset, record) : Filler::kNone;
  if (filler == Filler::kNone) {
    return std::nullopt;
  }
  succeeded_ = true;
  detach();
  Opened opened{Opened::Kind::kFiller};
  if (filler == Filler::kCloseNotify) {
    opened.alert = tls::Alert::kCloseNotify;
  } else if (filler == Filler::kFatalAlert) {
    opened.alert = tls::Alert::kInternalError;
  }
  return opened;
}

Lane::Opened::Kind Lane::hear_greeting(ByteView part) {
  if (role_ == Role::kRelay || greeting_) {
    return Opened::Kind::kFrames;
  }
  // If the flow was meant to join a tunnel, the relay does not know that tunnel.
  detach_unread();
  tunnel_cipher_.reset();
  const size_t lacking = Greeting::kSize - greeting_bytes_.size();
  append(greeting_bytes_, part.first(std::min(part.size(), lacking)));
  greets_small_seat_ = part.size() > lacking && (part[lacking] & 1) != 0;
  greeting_ = Greeting::parse(greeting_bytes_);
  return greeting_ ? Opened::Kind::kGreeting : Opened::Kind::kFrames;
}

// The key depends on the tag alone, and a relay that has restarted cannot know a replayed tag.
crypto::Siv Lane::greeting_cipher() const {
  static_assert(crypto::Siv::kTagSize == crypto::Aead::kTagSize);
  return crypto::Siv(crypto::derive(tag_secret_, "greeting key"));
}

}  // namespace refract::tunnel
