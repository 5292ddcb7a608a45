#include "config/bundle.hpp"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>
#include <zlib.h>

#include "config/bundle_body.hpp"
#include "config/bundle_text.hpp"
#include "config/invitation.hpp"

namespace refract::config {
namespace {

constexpr uint8_t kVersion = 1;
constexpr size_t kMaxBody = 16 << 20;

// Most of a bundle is profiles, which are packed already.
size_t most_body(size_t packed) { return std::min(kMaxBody, (256 << 10) + 16 * packed); }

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

size_t bundle_size(ByteView start) {
  constexpr size_t kLengthAt = 37, kOverhead = 45 + sizeof(crypto::Signature);
  Reader in(start);
  in.bytes(kLengthAt);
  return kOverhead + in.u32();
}

Bundle open_bundle(std::string_view text) {
  if (!looks_like_bundle(text)) {
    throw BundleError(Flaw::kNoBundle, "this is not a bundle: a bundle starts with \"{}\"",
                      kScheme);
  }
  if (text.size() > kMaxMailedBundle) {
    throw BundleError(Flaw::kTooLong, "this is not a bundle: it is larger than {} MB",
                      kMaxBundleText >> 20);
  }
  const std::string line = cleaned(text);
  if (line.starts_with(kLinkScheme)) {
    return open_invitation(std::string_view(line).substr(kLinkScheme.size()));
  }
  const Bytes bytes = from_base32(line.substr(kScheme.size()), "bundle");
  Reader in(bytes);
  if (const uint8_t version = in.u8(); in.ok() && version != kVersion) {
    throw BundleError(
        Flaw::kUnknownFormat,
        "the bundle has format {}, and this program reads format {}: it was altered, or "
        "needs a newer program",
        version, kVersion);
  }
  const auto publisher = in.array<32>();
  uLongf size = in.u32();
  const uint32_t length = in.u32();
  // The copy tells an altered length from a cut-off text.
  if (const uint32_t copy = in.u32(); in.ok() && copy != length) {
    throw BundleError(Flaw::kAltered, "the bundle was altered: its length is damaged");
  }
  const ByteView packed = in.bytes(length);
  const ByteView message = ByteView(bytes).first(bytes.size() - in.remaining());
  const auto signature = in.array<64>();
  if (!in.ok()) {
    throw BundleError(Flaw::kCutOff, "the bundle is cut off: copy it again, to its very end");
  }
  if (!crypto::verify(publisher, message, signature)) {
    throw BundleError(Flaw::kAltered, "the bundle was altered: its signature does not match");
  }
  if (!in.empty()) {
    throw BundleError(Flaw::kAltered,
                      "the bundle has other text after its end: copy the bundle alone");
  }
  if (size > most_body(packed.size())) {
    throw BundleError(
        Flaw::kTooLong,
        "the bundle is signed but unpacks to more than any real one; ask its publisher for a new "
        "one");
  }
  Bytes body(size);
  if (uncompress(body.data(), &size, packed.data(), packed.size()) != Z_OK) {
    throw BundleError(Flaw::kUnknownFormat,
                      "the bundle is signed but does not unpack; ask its publisher for a new one");
  }
  Bundle bundle = read_body(ByteView(body).first(size));
  bundle.publisher = publisher;
  return bundle;
}

void check_successor(const Bundle& pinned, const Bundle& offered) {
  if (offered.publisher != pinned.publisher) {
    throw BundleError(Flaw::kOtherPublisher,
                      "the {} is from another publisher ({}) than the one trusted here ({})",
                      offered.noun(), fingerprint(offered.publisher),
                      fingerprint(pinned.publisher));
  }
  if (offered.serial < pinned.serial) {
    throw BundleError(Flaw::kOutdated,
                      "the {} is outdated: it is from {}, and a newer one, from {}, is stored here",
                      offered.noun(), day(offered.issued), day(pinned.issued));
  }
}

void check_fresh(const Bundle& bundle, WallTime now) {
  if (now > bundle.expires) {
    throw BundleError(
        Flaw::kExpired,
        "the {} is outdated: it expired on {}. Get a new one, or, if today is not {}, "
        "set this computer's clock",
        bundle.noun(), day(bundle.expires), day(now));
  }
}

std::string fingerprint(const crypto::Key& publisher) {
  const std::string hex = to_hex(ByteView(crypto::hash(publisher)).first(16));
  return absl::StrJoin(absl::StrSplit(hex, absl::ByLength(4)), "-");
}

}  // namespace refract::config
