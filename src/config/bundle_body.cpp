#include "config/bundle_body.hpp"

namespace refract::config {
namespace {

constexpr size_t kMaxDecoys = 4096;

}  // namespace

Bytes write_body(const Bundle& bundle) {
  Writer out;
  out.u64(bundle.serial)
      .u64(bundle.issued.time_since_epoch().count())
      .u64(bundle.expires.time_since_epoch().count())
      .u8(bundle.station_key)
      .bytes(bundle.tag_public)
      .bytes(bundle.relay_public)
      .prefixed(4, as_bytes(bundle.persona))
      .prefixed(4, as_bytes(bundle.roots));
  for (const Bundle::Decoy& decoy : bundle.decoys) {
    out.prefixed(1, as_bytes(decoy.name)).u16(decoy.port).u16(decoy.addresses.size());
    for (const IpAddress& address : decoy.addresses) {
      out.bytes(address.bytes);
    }
    out.prefixed(4, decoy.profile);
  }
  // As a decoy with no name and no address, which every reader of this version passes over.
  if (!bundle.opt_outs.empty()) {
    out.u8(0).u16(0).u16(0).u32(bundle.opt_outs.size() * sizeof(OptOut));
    std::ranges::for_each(bundle.opt_outs, [&](const OptOut& each) { out.bytes(each); });
  }
  return out.take();
}

Bundle read_body(ByteView body) {
  Reader in(body);
  // 36 bits of seconds reach the year 4147, and keep arithmetic on them in range.
  const auto time = [&] {
    return WallTime(std::chrono::seconds(std::min<uint64_t>(in.u64(), 1ULL << 36)));
  };
  Bundle bundle{.serial = in.u64(),
                .issued = time(),
                .expires = time(),
                .station_key = in.u8(),
                .tag_public = in.array<32>(),
                .relay_public = in.array<32>(),
                .persona = std::string(as_text(in.prefixed(4))),
                .roots = std::string(as_text(in.prefixed(4)))};
  while (!in.empty() && bundle.decoys.size() < kMaxDecoys) {
    Bundle::Decoy& decoy = bundle.decoys.emplace_back();
    decoy.name = as_text(in.prefixed(1));
    decoy.port = in.u16();
    for (size_t count = in.u16(); count > 0 && in.ok(); --count) {
      decoy.addresses.push_back({in.array<16>()});
    }
    decoy.profile = to_bytes(in.prefixed(4));
  }
  if (!in.done()) {
    throw BundleError(Flaw::kUnknownFormat,
                      "the bundle is signed but malformed; ask its publisher for a new one");
  }
  if (!bundle.decoys.empty() && bundle.decoys.back().name.empty()) {
    for (Reader marks(bundle.decoys.back().profile); marks.remaining() >= sizeof(OptOut);) {
      bundle.opt_outs.push_back(marks.array<sizeof(OptOut)>());
    }
    bundle.decoys.pop_back();
  }
  return bundle;
}

}  // namespace refract::config
