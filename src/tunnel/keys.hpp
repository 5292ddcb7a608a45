#pragma once

#include <optional>

#include "tunnel/types.hpp"

namespace refract::crypto {
class Random;
}

namespace refract::tunnel {

using FillerKey = ByteArray<16>;
using CurveKey = ByteArray<32>;

// What the relay says on the first flow of a tunnel.
struct Greeting {
  static constexpr uint8_t kVersion = 2;
  static constexpr size_t kSize = 45;

  // Goes into the offer of the tunnel's later flows. Never 0.
  uint64_t tunnel = 0;
  // Goes into their tags.
  uint16_t relay = 0;
  uint16_t shard = 0;
  CurveKey ephemeral{};

  [[nodiscard]] Bytes encode() const;
  static std::optional<Greeting> parse(ByteView bytes);

  bool operator==(const Greeting&) const = default;
};

struct Welcome {
  Greeting greeting;
  Secret secret{};
};

// The relay's half of the key exchange. It fills in `greeting.ephemeral`. Nothing if the tag's
// point has low order.
std::optional<Welcome> welcome(Greeting greeting, const Secret& tag_secret,
                               const CurveKey& tag_point, const CurveKey& static_private,
                               crypto::Random& random);

// The client's half, with the private key of the tag's point.
std::optional<Secret> accept_welcome(const Greeting& greeting, const Secret& tag_secret,
                                     const CurveKey& tag_private, const CurveKey& static_public);

FlowId flow_id(const Secret& tag_secret);
FillerKey filler_key(const Secret& tag_secret);

}  // namespace refract::tunnel
