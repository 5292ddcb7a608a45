#include "config/bundle.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <zlib.h>

#include "config/bundle_text.hpp"
#include "wire/error.hpp"

namespace refract::config {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kMaxBody = 16 << 20;
constexpr size_t kMaxDecoys = 4096;

// Most of a bundle is profiles, which are packed already.
size_t most_body(size_t packed) { return std::min(kMaxBody, (256 << 10) + 16 * packed); }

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
    throw Error("the bundle is signed but malformed; ask its publisher for a new one");
  }
  if (!bundle.decoys.empty() && bundle.decoys.back().name.empty()) {
    for (Reader marks(bundle.decoys.back().profile); marks.remaining() >= sizeof(OptOut);) {
      bundle.opt_outs.push_back(marks.array<sizeof(OptOut)>());
    }
    bundle.decoys.pop_back();
  }
  return bundle;
}

std::string day(WallTime time) {
  return fmt::format("{:%Y-%m-%d}", fmt::gmtime(time.time_since_epoch().count()));
}

}  // namespace

OptOut opt_out_of(ByteView starter) {
  OptOut mark;
  crypto::derive_bytes(mark, crypto::hash(starter), "opted out");
  return mark;
}

std::string sign_bundle(const Bundle& bundle, const crypto::Key& signing_key) {
  return sign_body(write_body(bundle), signing_key);
}

std::string sign_body(ByteView body, const crypto::Key& signing_key) {
  uLongf size = compressBound(body.size());
  Bytes packed(size);
  compress2(packed.data(), &size, body.data(), body.size(), Z_BEST_COMPRESSION);

  Writer out;
  out.u8(kVersion).bytes(crypto::verifying_key(signing_key)).u32(body.size());
  out.u32(size).prefixed(4, ByteView(packed).first(size));
  out.bytes(crypto::sign(signing_key, out.view()));
  std::string text = std::string(kScheme) + to_base32(out.view());
  if (body.size() > most_body(size) || text.size() > kMaxBundleText) {
    throw Error(
        "the bundle would be larger than {} MB, packed or not; give the first decoys smaller "
        "profiles",
        kMaxBundleText >> 20);
  }
  return text;
}

bool looks_like_bundle(std::string_view text) {
  return cleaned(text.substr(0, 256)).starts_with(kScheme);
}

Bundle open_bundle(std::string_view text) {
  if (!looks_like_bundle(text)) {
    throw Error("this is not a bundle: a bundle starts with \"{}\"", kScheme);
  }
  if (text.size() > kMaxMailedBundle) {
    throw Error("this is not a bundle: it is larger than {} MB", kMaxBundleText >> 20);
  }
  const Bytes bytes = from_base32(cleaned(text).substr(kScheme.size()));
  Reader in(bytes);
  if (const uint8_t version = in.u8(); in.ok() && version != kVersion) {
    throw Error(
        "the bundle has format {}, and this program reads format {}: it was altered, or "
        "needs a newer program",
        version, kVersion);
  }
  const auto publisher = in.array<32>();
  uLongf size = in.u32();
  const uint32_t length = in.u32();
  // The copy tells an altered length from a cut-off text.
  if (const uint32_t copy = in.u32(); in.ok() && copy != length) {
    throw Error("the bundle was altered: its length is damaged");
  }
  const ByteView packed = in.bytes(length);
  const ByteView message = ByteView(bytes).first(bytes.size() - in.remaining());
  const auto signature = in.array<64>();
  if (!in.ok()) {
    throw Error("the bundle is cut off: copy it again, to its very end");
  }
  if (!crypto::verify(publisher, message, signature)) {
    throw Error("the bundle was altered: its signature does not match");
  }
  if (!in.empty()) {
    throw Error("the bundle has other text after its end: copy the bundle alone");
  }
  if (size > most_body(packed.size())) {
    throw Error(
        "the bundle is signed but unpacks to more than any real one; ask its publisher for a new "
        "one");
  }
  Bytes body(size);
  if (uncompress(body.data(), &size, packed.data(), packed.size()) != Z_OK) {
    throw Error("the bundle is signed but does not unpack; ask its publisher for a new one");
  }
  Bundle bundle = read_body(ByteView(body).first(size));
  bundle.publisher = publisher;
  return bundle;
}

void check_successor(const Bundle& pinned, const Bundle& offered) {
  if (offered.publisher != pinned.publisher) {
    throw Error("the bundle is from another publisher ({}) than the one trusted here ({})",
                fingerprint(offered.publisher), fingerprint(pinned.publisher));
  }
  if (offered.serial < pinned.serial) {
    throw Error("the bundle is outdated: it is from {}, and a newer one, from {}, is stored here",
                day(offered.issued), day(pinned.issued));
  }
}

void check_fresh(const Bundle& bundle, WallTime now) {
  if (now > bundle.expires) {
    throw Error(
        "the bundle is outdated: it expired on {}. Get a new one, or, if today is not {}, "
        "set this computer's clock",
        day(bundle.expires), day(now));
  }
}

std::string fingerprint(const crypto::Key& publisher) {
  const std::string hex = to_hex(ByteView(crypto::hash(publisher)).first(16));
  return absl::StrJoin(absl::StrSplit(hex, absl::ByLength(4)), "-");
}

}  // namespace refract::config
