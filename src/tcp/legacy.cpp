#include "tcp/legacy.hpp"

#include "tcp/mtu_search.hpp"

namespace refract::tcp {
namespace {

constexpr uint8_t kMaxScale = 14;  // RFC 7323 section 2.3
constexpr uint32_t kMaxFlowLabel = 0xfffff;
// Bits of one byte, as written.
constexpr uint8_t kTimestamps = 1, kNoSack = 2, kEcn = 4, kProbesMtu = 8;

}  // namespace

Terms Terms::offered(const Trace& trace) {
  const Header& syn = trace.from_client.front().header;
  const Header& syn_ack = trace.from_decoy.front().header;
  const Header& latest = trace.from_decoy.back().header;
  const auto mss = [&](const Header& header) {
    const uint16_t fallback = trace.client.address.is_v4() ? 536 : 1220;
    return header.mss.value_or(0) == 0 ? fallback : *header.mss;
  };
  const auto scale = [&](const Header& header) {
    return std::min<uint8_t>(syn_ack.window_scale ? header.window_scale.value_or(0) : 0, kMaxScale);
  };
  return {.client_mss = mss(syn),
          .decoy_mss = mss(syn_ack),
          .client_scale = scale(syn),
          .decoy_scale = scale(syn_ack),
          .timestamps = syn_ack.timestamps.has_value(),
          .sack = syn_ack.sack_permitted,
          .ecn = syn_ack.has(kEce),
          .ttl = latest.ttl,
          .traffic_class = static_cast<uint8_t>(latest.traffic_class & ~kEcnBits),
          .dont_fragment = latest.dont_fragment,
          .flow_label = latest.flow_label};
}

Terms Terms::of(const Trace& trace) {
  Terms terms = offered(trace);
  terms.client_mss = std::min(terms.client_mss, trace.most_mss);
  terms.probes_mtu = trace.probes_mtu || fallback_mss(trace);
  return terms;
}

uint16_t Terms::mss() const {
  constexpr uint16_t kLeast = 48;
  constexpr uint16_t kMost = UINT16_MAX - bare_header_size(false);
  return std::clamp(std::min(client_mss, decoy_mss), kLeast, kMost);
}

Legacy Legacy::of(const Follower& follower) {
  const Trace& trace = follower.trace();
  const Duration handshake =
      trace.from_client.size() < 2 ? 0ns : trace.from_client[1].at - trace.from_client.front().at;
  Terms terms = Terms::of(trace);
  terms.client_mss = std::min(terms.client_mss, fallback_mss(trace).value_or(UINT16_MAX));
  return {terms, trace.from_decoy.front().header.seq + 1,
          std::chrono::ceil<std::chrono::microseconds>(std::clamp<Duration>(handshake, 1us, 3s))};
}

void Legacy::write(Writer& writer) const {
  writer.u8((terms.timestamps ? kTimestamps : 0) | (terms.sack ? 0 : kNoSack) |
            (terms.ecn ? kEcn : 0) | (terms.probes_mtu ? kProbesMtu : 0));
  writer.u16(terms.client_mss).u16(terms.decoy_mss).u8(terms.client_scale).u8(terms.decoy_scale);
  writer.u8(terms.ttl).u8(terms.traffic_class).u8(terms.dont_fragment);
  writer.u24(terms.flow_label).u32(first_byte.value).u24(round_trip.count());
}

std::optional<Legacy> Legacy::read(Reader& reader) {
  const uint8_t options = reader.u8();
  const Legacy legacy{.terms = {.client_mss = reader.u16(),
                                .decoy_mss = reader.u16(),
                                .client_scale = reader.u8(),
                                .decoy_scale = reader.u8(),
                                .timestamps = (options & kTimestamps) != 0,
                                .sack = (options & kNoSack) == 0,
                                .ecn = (options & kEcn) != 0,
                                .probes_mtu = (options & kProbesMtu) != 0,
                                .ttl = reader.u8(),
                                .traffic_class = reader.u8(),
                                .dont_fragment = reader.u8() != 0,
                                .flow_label = reader.u24()},
                      .first_byte = {reader.u32()},
                      .round_trip = std::chrono::microseconds(reader.u24())};
  const Terms& terms = legacy.terms;
  if (!reader.ok() || std::max(terms.client_scale, terms.decoy_scale) > kMaxScale ||
      terms.flow_label > kMaxFlowLabel) {
    return std::nullopt;
  }
  return legacy;
}

}  // namespace refract::tcp
