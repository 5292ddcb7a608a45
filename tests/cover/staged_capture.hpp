#pragma once

#include <fmt/format.h>

#include "cover/learn/learner.hpp"
#include "crypto/random.hpp"
#include "tcp/segment.hpp"
#include "tls/record.hpp"

namespace refract::cover {

// Stages TLS 1.3 connections packet by packet, and captures them at both ends of a path.
class StagedCapture {
 public:
  static constexpr Duration kOneWay = 20ms;
  static constexpr const char* kHost = "decoy.example";

  // Ends as the client sends its Finished. It stands still for `stall` before each of its flights.
  void connect(std::string_view protocol = "http/1.1", std::string_view host = kHost,
               Duration stall = {}) {
    ++ends_.client.port;
    next_ = {};
    heard_ = {};
    ciphers_ = {};
    const crypto::Key random = random_.key();
    segment(Side::kClient, tcp::kSyn, {});
    wait(kOneWay).segment(Side::kServer, tcp::kSyn, {});
    wait(kOneWay + late_first_ack).segment(Side::kClient, 0, {});
    wait(1ms + stall)
        .message(Side::kClient, tls::HandshakeType::kClientHello, client_hello(random, host));
    wait(kOneWay).message(Side::kServer, tls::HandshakeType::kServerHello, server_hello());
    rekey(random, "HANDSHAKE_TRAFFIC_SECRET");
    message(Side::kServer, tls::HandshakeType::kEncryptedExtensions, alpn(protocol));
    message(Side::kServer, tls::HandshakeType::kFinished, Bytes(32));
    wait(kOneWay + 2ms + stall).message(Side::kClient, tls::HandshakeType::kFinished, Bytes(32));
    rekey(random, "TRAFFIC_SECRET_0");
  }

  StagedCapture& wait(Duration time) {
    now_ += time;
    return *this;
  }

  StagedCapture& send(Side side, std::string_view content,
                      tls::ContentType type = tls::ContentType::kApplicationData) {
    Bytes record;
    ciphers_[side]->seal(type, as_bytes(content), record);
    return segment(side, tcp::kPsh, record);
  }

  // As if the client's answers to it had been lost.
  void repeat_syn_ack() {
    const auto sent = std::exchange(next_.server, {});
    segment(Side::kServer, tcp::kSyn, {});
    next_.server = sent;
  }

  void acknowledge(Side side) { segment(side, 0, {}); }

  // The client closes, and then resets because bytes of the server's come after that.
  void cross_close() {
    segment(Side::kClient, tcp::kFin, {}).wait(1ms).segment(Side::kClient, tcp::kRst, {}).wait(1s);
  }

  // The client closes, and the server follows.
  void close() {
    segment(Side::kClient, tcp::kFin, {})
        .wait(kOneWay)
        .segment(Side::kServer, tcp::kFin, {})
        .wait(1s);
  }

  // What a capture at `end` would give.
  [[nodiscard]] Dissector::Result dissect(Side end, const KeyLog& keys) const {
    Dissector dissector(kHost, keys);
    for (const auto& [at, packet] : packets_[end]) {
      dissector.add(packet, at);
    }
    return dissector.finish();
  }

  [[nodiscard]] Learner::Result learn(std::initializer_list<Side> ends = {Side::kClient,
                                                                          Side::kServer}) const {
    KeyLog keys;
    keys.add(key_log);
    Learner learner(kHost);
    for (const Side end : ends) {
      learner.add(dissect(end, keys));
    }
    return std::move(learner).finish();
  }

  std::string key_log;
  Duration late_first_ack{};

 private:
  static Bytes client_hello(const crypto::Key& random, std::string_view host) {
    Writer out;
    out.u16(tls::kTls12).bytes(random).u8(0).u16(2).u16(0x1301).u8(1).u8(0);
    out.u16(host.size() + 9).u16(0).u16(host.size() + 5).u16(host.size() + 3).u8(0);
    return out.prefixed(2, as_bytes(host)).take();
  }

  static Bytes server_hello() {
    Writer out;
    out.u16(tls::kTls12).bytes(Bytes(32)).u8(0).u16(0x1301).u8(0);
    return out.u16(6).u16(43).u16(2).u16(tls::kTls13).take();
  }

  static Bytes alpn(std::string_view protocol) {
    Writer out;
    out.u16(protocol.size() + 7).u16(16).u16(protocol.size() + 3).u16(protocol.size() + 1);
    return out.prefixed(1, as_bytes(protocol)).take();
  }

  void rekey(const crypto::Key& random, std::string_view label) {
    for (const Side side : kSides) {
      const crypto::Key secret = random_.key();
      ciphers_[side].emplace(tls::traffic_keys(tls::CipherSuite::kAes128Gcm, secret));
      key_log += fmt::format("{}_{} {} {}\n", side == Side::kClient ? "CLIENT" : "SERVER", label,
                             to_hex(random), to_hex(secret));
    }
  }

  void message(Side side, tls::HandshakeType type, ByteView body) {
    const Bytes whole = Writer().u8(static_cast<uint8_t>(type)).prefixed(3, body).take();
    if (ciphers_[side]) {
      send(side, as_text(whole), tls::ContentType::kHandshake);
    } else {
      segment(side, tcp::kPsh, Writer().u8(22).u16(tls::kTls12).prefixed(2, whole).view());
    }
  }

  StagedCapture& segment(Side side, uint8_t flags, ByteView payload) {
    tcp::Segment made{.source = ends_[side], .destination = ends_[other(side)], .payload = payload};
    const auto heard = heard_[side].upper_bound(now_);
    made.seq = next_[side];
    made.flags = flags;
    if (heard != heard_[side].begin()) {
      made.ack = std::prev(heard)->second;
      made.flags |= tcp::kAck;
    }
    next_[side] = heard_[other(side)][now_ + kOneWay] = made.end();
    packets_[side].emplace(now_, tcp::to_packet(made));
    packets_[other(side)].emplace(now_ + kOneWay, tcp::to_packet(made));
    return *this;
  }

  crypto::Random random_{1};
  Instant now_{1h};
  PerSide<Endpoint> ends_{*Endpoint::parse("192.0.2.1:40000"), *Endpoint::parse("192.0.2.2:443")};
  PerSide<tcp::Seq> next_;
  // How far each side has received, from when on.
  PerSide<std::map<Instant, tcp::Seq>> heard_;
  PerSide<std::optional<tls::RecordCipher>> ciphers_;
  PerSide<std::multimap<Instant, Bytes>> packets_;
};

}  // namespace refract::cover
