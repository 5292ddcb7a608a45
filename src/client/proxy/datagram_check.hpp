#pragma once

#include "tunnel/datagrams.hpp"

namespace refract::client {

enum class DatagramRefusal : uint8_t {
  // It would open a QUIC connection, which would cost what a call does and be slower than TCP.
  kQuic,
  kTooLong,
};

// Why the client does not carry a datagram, if it does not. No association is needed to ask, so a
// program can be told at once.
inline std::optional<DatagramRefusal> check_datagram(ByteView payload) {
  // Versions 1 and 2, and the last draft in wide use. The port says nothing: TURN uses 443 too.
  constexpr std::array<uint32_t, 3> kQuicVersions{1, 0x6b3343cf, 0xff00001d};
  constexpr uint8_t kLongHeader = 0xc0;
  constexpr size_t kLeastInitial = 1200;
  Reader in(payload);
  if (payload.size() >= kLeastInitial && in.u8() >= kLongHeader &&
      std::ranges::count(kQuicVersions, in.u32()) > 0) {
    return DatagramRefusal::kQuic;
  }
  if (payload.size() > tunnel::kLongestDatagram) {
    return DatagramRefusal::kTooLong;
  }
  return std::nullopt;
}

}  // namespace refract::client
