#pragma once

#include <cstdint>

#include "wire/bytes.hpp"

namespace refract::tunnel {

// An end ignores a type that it does not know.
enum class MessageType : uint8_t {
  // From the client. The body is empty.
  kWantTokens = 1,
  // From the relay: tokens, one after another.
  kTokens = 2,
  // From the client: a count in 1 byte, the ids (4 each) of the profiles that it plays, and their
  // decoy's name. Unless all are current, the relay answers with a lasting share, as kProfile.
  kCheckShares = 3,
  // From the relay: a profile in its stored format.
  kProfile = 4,
  // From the client: the serial number of its bundle, in 8 bytes, and a BundleMark for the part
  // that it has of a newer one. The answer is kBundleRest.
  kWantBundle = 5,
  // From the relay: a FlowId in 4 bytes, then the decoy's own TLS records that the gate silenced,
  // whole and in order from the handoff point.
  kSilenced = 7,
  // From the relay, empty: it is draining, so new streams belong in a new tunnel.
  kGoAway = 8,
  // From the client: its place in the catalogue, and the digest of the part that it has, in 8 bytes
  // each. The relay answers with kCatalogue if that part has changed.
  kWantCatalogue = 9,
  // From the relay: listings, which replace the last.
  kCatalogue = 10,
  // From the client: a decoy's name. The relay answers with its starter, as kProfile.
  kWantStarter = 11,
  // Client. The ids (4 each) of all streams that it has set aside. The tunnel handles it itself.
  kSetAside = 12,
  // From the relay: a Seat's size in 1 byte, and its wait in seconds in 2.
  kSeat = 13,
  // From the client, empty: it wants a large seat. The relay answers with kSeat.
  kWantTurn = 14,
  // The most streams that its sender allows, in 4 bytes. The client says it first, and the relay
  // answers, and says it again if it changes.
  kPlaces = 15,
  // From the relay: a BundleMark, and the rest of a newer signed bundle from there.
  kBundleRest = 16,
  // From the client: how many more streams have found the tunnel full, and how many wait in all, in
  // 4 bytes each. A stalled upload gives way for each.
  kWantPlaces = 17,
  // From the client: a decoy's name. The relay answers with kShare if it has shares of that.
  kWantShare = 24,
  // From the relay: a cover::ShareKind in 1 byte, and a share in its stored format.
  kShare = 25,
};

// A place in a signed bundle's text.
struct BundleMark {
  static BundleMark read(Reader& in) { return {in.u64(), in.u32()}; }
  [[nodiscard]] Bytes encode() const { return Writer().u64(digest).u32(offset).take(); }
  // Where one who has come this far goes on in a text with that digest and size.
  [[nodiscard]] BundleMark within(uint64_t other, size_t size) const {
    return {other, digest == other && offset <= size ? offset : 0};
  }

  uint64_t digest = 0;
  uint32_t offset = 0;
};

// Messages arrive once and in order.
struct Message {
  MessageType type{};
  Bytes body;

  bool operator==(const Message&) const = default;
};

}  // namespace refract::tunnel
