#include "relay/speaking/will.hpp"

namespace refract::relay {
namespace {

constexpr uint8_t kVersion = 1;

}  // namespace

void Will::write(Writer& writer) const {
  writer.u8(kVersion).u32(profile).u64(seed).bytes(filler_key);
  legacy.write(writer);
  writer.u32(round_trip.count()).u32(jitter.count());
  writer.u32(client_script_at).u32(handoff_at).u8(decoy_records);
  writer.u64(began.time_since_epoch().count());
}

std::optional<Will> Will::read(Reader& reader) {
  if (reader.u8() != kVersion) {
    return std::nullopt;
  }
  Will will{.profile = reader.u32(), .seed = reader.u64(), .filler_key = reader.array<16>()};
  const auto legacy = tcp::Legacy::read(reader);
  will.round_trip = std::chrono::microseconds(reader.u32());
  will.jitter = std::chrono::microseconds(reader.u32());
  will.client_script_at = reader.u32();
  will.handoff_at = reader.u32();
  will.decoy_records = reader.u8();
  will.began = Instant(Duration(reader.u64()));
  if (!legacy || !reader.done()) {
    return std::nullopt;
  }
  will.legacy = *legacy;
  return will;
}

backplane::Will Will::seal(const crypto::Envelope& envelope, const FlowId& flow,
                           crypto::Random& random) const {
  Writer plain;
  write(plain);
  backplane::Will sealed{.size = static_cast<uint16_t>(plain.size() + crypto::Envelope::kOverhead)};
  envelope.seal(plain.view(), backplane::bytes_of(flow), random,
                MutableBytes(sealed.bytes).first(sealed.size));
  return sealed;
}

std::optional<Will> Will::open(const backplane::Will& sealed, const crypto::Envelope& envelope,
                               const FlowId& flow) {
  if (sealed.view().size() < crypto::Envelope::kOverhead) {
    return std::nullopt;
  }
  Bytes plain(sealed.view().size() - crypto::Envelope::kOverhead);
  Reader reader(plain);
  return envelope.open(sealed.view(), backplane::bytes_of(flow), plain) ? read(reader)
                                                                        : std::nullopt;
}

}  // namespace refract::relay
