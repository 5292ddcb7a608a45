#pragma once

// What a successor sends in place of a dead relay's records. A filler record depends only on its
// key, offset, length and content, so any number of successors write the same bytes.

#include "tls/protocol.hpp"
#include "tunnel/keys.hpp"

namespace refract::tunnel {

// A half-sent record can be completed only if at least this many bytes of it are unsent.
inline constexpr size_t kFillerMarkSize = 8;

// Added to the offsets of a client's records, which are filler too once it has seen a successor's.
inline constexpr uint64_t kClientsFiller = uint64_t{1} << 63;

// Writes a whole record, header included. To complete a half-sent record, send the unsent part of
// this one. An alert needs a record of at least 24 bytes.
void write_filler(const FillerKey& key, uint64_t offset, MutableBytes record,
                  std::optional<tls::Alert> alert = std::nullopt);

enum class Filler : uint8_t {
  kNone,
  kWhole,
  // A dead relay's beginning with a successor's end.
  kCompleted,
  kCloseNotify,
  kFatalAlert,
};

Filler read_filler(const FillerKey& key, uint64_t offset, ByteView record);

}  // namespace refract::tunnel
