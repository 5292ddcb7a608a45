#pragma once

#include "tap/path/native_host.hpp"
#include "wire/backplane/sink.hpp"

namespace refract::tap {

// Sends the daemon's datagrams, on the same channels that the data path uses.
class Courier {
 public:
  Courier(const Tables& tables, backplane::Sink& sink)
      : shared_(*tables.shared), keys_(tables.pair_keys), sink_(sink) {}

  [[nodiscard]] const backplane::PairKey& key_of(const Peer& peer) const {
    return keys_[peer.id.node];
  }

  void send(Peer& to, backplane::Kind kind, Instant time, ByteView body, ByteView more = {}) {
    send(to, backplane::Header{.kind = kind, .time = time}, body, more);
  }

  void send(Peer& to, backplane::Header header, ByteView body, ByteView more = {}) {
    header.to = to.id;
    const MutableBytes datagram =
        sink_.datagram(to.endpoint(), backplane::kHeaderSize + body.size() + more.size());
    SpanWriter(datagram.subspan(backplane::kHeaderSize)).bytes(body).bytes(more);
    seal_datagram(shared_.self, key_of(to), to.channel, header, datagram);
  }

  template <typename Body>
  void send(Peer& to, const Body& body, Instant time, ByteView more = {}) {
    send(to, Body::kKind, time, backplane::bytes_of(body), more);
  }

 private:
  const Shared& shared_;
  std::span<const backplane::PairKey> keys_;
  backplane::Sink& sink_;
};

}  // namespace refract::tap
