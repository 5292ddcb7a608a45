#pragma once

#include "cover/draw.hpp"
#include "relay/rig.hpp"
#include "tunnel/cookie_frames.hpp"

namespace refract::relay {

// A tagged connection between a client and the decoy, told to a Rig step by step as the taps would.
// Tap 1 sees the way out, and tap 2 the way back.
class Conversation {
 public:
  static constexpr uint16_t kUpTap = 1;
  static constexpr uint16_t kGate = 2;
  static constexpr Duration kDecoyTrip = 10ms;

  // Each number is another client, three times as far from the taps as the decoy.
  explicit Conversation(Rig& rig, uint32_t number = 0, Duration decoy_trip = kDecoyTrip)
      : random_(number),
        flow{{{IpAddress::from_bytes(Writer().u32(0xc6120000 + number / 2).view()),
               static_cast<uint16_t>(40'000 + number % 2)},
              {address("198.18.4.1"), 443}},
             1000},
        rig_(rig),
        trip_(decoy_trip) {
    for (size_t record = 0; record < offer.peepholes.size(); ++record) {
      decoy_cipher.keystream(record, MutableBytes(offer.peepholes).subspan(record, 1));
    }
  }

  // Up to the tag's verdict.
  void hello() {
    using enum backplane::Tagged::Home;
    backplane::Tagged tagged{.flow = flow,
                             .syn = passed(packet(kClient, tcp::kSyn, {})),
                             .home = offer.tunnel == 0 ? kNone
                                     : home_is_gone    ? kGone
                                                       : kHere};
    rig_.wait(trip_ + syn_lag);
    syn_ack_ = passed(packet(kDecoy, tcp::kSyn | tcp::kAck, {}));
    tagged.syn.copies = syn_copies;
    rig_.wait(3 * trip_ + uplink_queue);
    crypto::Envelope(key_of(kUpTap).envelopes)
        .seal(tag.secret, backplane::bytes_of(flow), random_, tagged.secret);
    Writer body;
    body.bytes(backplane::bytes_of(tagged));
    body.bytes(packet(kClient, tcp::kAck, hello_record(tls::HandshakeType::kClientHello)));
    rig_.queued_for += tagged_lag;
    rig_.send(kUpTap, backplane::Kind::kTagged, body.view());
    rig_.queued_for -= tagged_lag;
  }

  void answer_watch(uint16_t tap, bool is_gate) {
    rig_.send(tap,
              backplane::WatchReply{
                  .flow = flow, .is_gate = is_gate, .roughness = roughness, .syn_ack = syn_ack_});
  }

  // The decoy's flight, and the client's Finished.
  void handshake() {
    flight();
    rig_.wait(3 * trip_ + uplink_queue);
    finished();
  }

  void flight() { flight_after(trip_); }

  void flight_after(Duration wait) {
    rig_.wait(wait);
    if (acknowledges_hello) {
      from_decoy({});
    }
    Bytes flight = hello_record(tls::HandshakeType::kServerHello);
    append(flight, opaque_record(800));
    from_decoy(ByteView(flight).first(full_segment > 0 ? full_segment : flight.size()));
    if (full_segment > 0) {
      from_decoy(ByteView(flight).subspan(full_segment));
    }
  }

  // The flight's first segment is lost until the decoy cuts it shorter.
  void flight_through_black_hole(Duration lost_for, size_t shorter) {
    rig_.wait(trip_);
    Bytes flight = hello_record(tls::HandshakeType::kServerHello);
    append(flight, opaque_record(mss));
    const auto before = std::pair(next_, bytes_);
    from_decoy(ByteView(flight).first(mss));
    std::tie(next_, bytes_) = before;
    rig_.wait(lost_for);
    from_decoy(ByteView(flight).first(shorter));
    from_decoy(ByteView(flight).subspan(shorter));
    rig_.wait(3 * trip_);
  }

  void finished() { from_client(opaque_record(53)); }

  // The first request, with the offer in it, and any frames of `lane`.
  Bytes request(tunnel::Lane* lane = nullptr) {
    crypto::Hasher earlier;
    earlier.add(bytes_[kClient]);
    Bytes keystream(crypto::kOfferChars);
    client_cipher.keystream(0, keystream);
    Bytes text(visit.steps.client.front().size - cover::kRecordFrame, 'A');
    spell_offer(offer, crypto::offer_key(tag.secret, kServerRandom, earlier), keystream, text,
                random_);
    if (lane != nullptr) {
      seal_cookie(
          *lane, bytes_[kClient].size() + text.size() + cover::kRecordFrame,
          MutableBytes(text).subspan(offer.characters(), offer.frame_groups * tunnel::kGroupChars),
          rig_.now);
    }
    return seal(client_cipher, tls::ContentType::kApplicationData, text);
  }

  // Everything up to the claim.
  void offer_in_time(tunnel::Lane* lane = nullptr) {
    hello();
    for (const uint16_t tap : {1, 2, 3}) {
      answer_watch(tap, tap == kGate);
    }
    handshake();
    from_client(request(lane));
  }

  void answer_claim(backplane::Status status) {
    rig_.send(kGate, backplane::ClaimReply{
                         .flow = flow, .status = status, .epoch = 1, .passed = decoy_packets});
  }

  void acknowledge(backplane::Kind reply, uint16_t epoch) { acknowledge(rig_, reply, epoch); }
  void acknowledge(Rig& rig, backplane::Kind reply, uint16_t epoch) {
    for (const uint16_t tap : {1, 2, 3}) {
      rig.send(tap, backplane::OwnReply{{.flow = flow, .epoch = epoch}}, reply);
    }
  }

  void from_client(ByteView bytes, uint8_t flags = tcp::kAck,
                   backplane::Kind kind = backplane::Kind::kFromClient, uint32_t number = 0) {
    rig_.send(kUpTap, kind, packet(kClient, flags, bytes), number);
  }
  Bytes client_packet(uint8_t flags, ByteView bytes = {}) { return packet(kClient, flags, bytes); }
  Bytes decoy_packet(ByteView bytes) { return packet(kDecoy, tcp::kAck, bytes); }
  void from_decoy(ByteView bytes) {
    rig_.send(kGate, backplane::Kind::kFromDecoy, decoy_packet(bytes), ++decoy_packets);
  }

  // The client takes what a relay has emitted. Returns the packets.
  std::vector<Bytes> hear(Rig& rig) { return hear(rig.take(backplane::Kind::kEmit)); }
  std::vector<Bytes> hear(const std::vector<Rig::Sent>& emitted) {
    std::vector<Bytes> packets;
    for (const Rig::Sent& sent : emitted) {
      const tcp::Segment segment = tcp::parse_segment(sent.body).value();
      if (segment.seq == next_[kDecoy]) {
        append(bytes_[kDecoy], segment.payload);
        next_[kDecoy] = segment.end();
      }
      packets.push_back(sent.body);
    }
    return packets;
  }
  backplane::Passed& syn_ack() { return syn_ack_; }
  [[nodiscard]] ByteView heard() const { return bytes_[kDecoy]; }

  backplane::Passed passed(ByteView packet) const {
    backplane::Passed kept{.time = rig_.now, .copies = 1};
    kept.size = packet.size() - tcp::parse_segment(packet)->payload.size();
    std::ranges::copy(packet.first(kept.size), kept.bytes.begin());
    return kept;
  }

  static Bytes seal(tls::RecordCipher& cipher, tls::ContentType type, ByteView content) {
    Bytes record;
    cipher.seal(type, content, record);
    return record;
  }

 private:
  enum End : uint8_t { kClient, kDecoy };
  static constexpr crypto::Key kServerRandom{5};

  Bytes packet(End from, uint8_t flags, ByteView payload) {
    tcp::Segment segment{
        {.seq = next_[from], .ack = next_[1 - from], .flags = flags, .window = 60'000},
        from == kClient ? flow.key.client : flow.key.decoy,
        from == kClient ? flow.key.decoy : flow.key.client,
        payload};
    segment.timestamps = timestamps;
    segment.dont_fragment = from == kClient ? client_sets_df : decoy_sets_df;
    if (segment.has(tcp::kSyn)) {
      segment.mss = mss;
      segment.sack_permitted = true;
      segment.timestamps = from == kClient ? syn_timestamps : std::nullopt;
    }
    next_[from] = segment.end();
    append(bytes_[from], payload);
    return tcp::to_packet(segment);
  }

  [[nodiscard]] Bytes hello_record(tls::HandshakeType type) const {
    const bool ours = type == tls::HandshakeType::kClientHello;
    Writer record;
    record.u8(22).u16(tls::kTls12).nested(2, [&] {
      record.u8(static_cast<uint8_t>(type)).nested(3, [&] {
        record.u16(tls::kTls12)
            .bytes(ours ? tag.random : kServerRandom)
            .prefixed(1, tag.session_id);
        record.u16(0x1301).u8(0).u16(6).u16(43).u16(2).u16(tls::kTls13);
      });
    });
    return record.take();
  }

  static Bytes opaque_record(size_t size) {
    return Writer().u8(23).u16(tls::kTls12).prefixed(2, Bytes(size)).take();
  }

  crypto::Random random_;

 public:
  FlowId flow;
  const crypto::Tag tag = crypto::make_tag(crypto::public_key({}), {}, {}, {}, random_);
  static inline const cover::Profile profile = cover::Profile::parse(Rig::stored_profile());
  crypto::Offer offer{.key = {1}, .handshake_records = 1, .station_key = 1, .profile = profile.id};
  static inline const cover::Visit visit = cover::draw(profile, {});
  tls::RecordCipher client_cipher{{.key = offer.key}};
  tls::RecordCipher decoy_cipher{{.key = {2}}};
  // Of the tunnel that the offer names.
  bool home_is_gone = false;
  uint32_t decoy_packets = 0;
  backplane::Roughness roughness;
  // How much longer the SYN's round trip is than the hello's.
  Duration syn_lag{};
  // How long the hello and the Finished each wait on their way to the tap.
  Duration uplink_queue{};
  uint8_t syn_copies = 1;
  // With a bare ACK, ahead of its flight.
  bool acknowledges_hello = false;
  // What both SYNs offer.
  uint16_t mss = 1460;
  // Unless this is 0, the decoy's flight is cut in two behind so many bytes.
  uint16_t full_segment = 0;
  std::optional<tcp::Timestamps> syn_timestamps;
  // The hello's way from the tap to the relay.
  Duration tagged_lag{};
  // Of every later packet, either way.
  std::optional<tcp::Timestamps> timestamps;
  bool client_sets_df = true;
  bool decoy_sets_df = true;

 private:
  Rig& rig_;
  Duration trip_;
  std::array<tcp::Seq, 2> next_{{{flow.client_isn}, {UINT32_MAX - 2000}}};
  std::array<Bytes, 2> bytes_;
  backplane::Passed syn_ack_;
};

}  // namespace refract::relay
