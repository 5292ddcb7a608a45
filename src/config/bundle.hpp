#pragma once

// What a user is given. The censor has it too, so it holds nothing secret.

#include <string>
#include <string_view>
#include <vector>

#include "crypto/key.hpp"
#include "wire/address.hpp"
#include "wire/error.hpp"
#include "wire/time.hpp"

namespace refract::config {

inline constexpr size_t kMaxBundleText = 4 << 20;
// With the line breaks and quotes that it may have gained.
inline constexpr size_t kMaxMailedBundle = 2 * kMaxBundleText;

// Why a text is of no use, for a program that says so in the user's own language.
enum class Flaw : uint8_t {
  kNoBundle,
  kSeveral,
  kTooLong,
  kCutOff,
  kAltered,
  kUnknownFormat,
  kExpired,
  kOutdated,
  kOtherPublisher,
};

struct BundleError : Error {
  template <typename... Args>
  BundleError(Flaw cause, fmt::format_string<Args...> format, Args&&... args)
      : Error(format, std::forward<Args>(args)...), flaw(cause) {}

  Flaw flaw;
};

// Stands for a site that has opted out. It says nothing to anyone who lacks that starter.
using OptOut = ByteArray<8>;
OptOut opt_out_of(ByteView starter);

struct Bundle {
  struct Decoy {
    // The site's host name.
    std::string name;
    std::vector<IpAddress> addresses;
    uint16_t port = 443;
    // The starter visits, in cover's profile format.
    Bytes profile;

    bool operator==(const Decoy&) const = default;
  };

  // The key that signed it.
  crypto::Key publisher{};
  // Of two bundles from one publisher, the newer has the higher serial.
  uint64_t serial = 0;
  WallTime issued;
  WallTime expires;

  uint8_t station_key = 0;
  crypto::Key tag_public{};
  crypto::Key relay_public{};

  // The name of a built-in persona, or a persona's JSON (which starts with '{').
  std::string persona;
  // PEM; empty for the system's roots.
  std::string roots;
  std::vector<Decoy> decoys;
  std::vector<OptOut> opt_outs;
  // It came as a link. Its decoys have samples in place of starters, and its serial is one less
  // than that of the bundle which it stands for, so that relays send that.
  bool is_invitation = false;

  [[nodiscard]] std::string_view noun() const { return is_invitation ? "invitation" : "bundle"; }

  bool operator==(const Bundle&) const = default;
};

// One line of text. It ignores bundle.publisher.
std::string sign_bundle(const Bundle& bundle, const crypto::Key& signing_key);
// The same for a body that is already encoded.
std::string sign_body(ByteView body, const crypto::Key& signing_key);

// Whether `text` is meant as a bundle rather than as a file's name.
bool looks_like_bundle(std::string_view text);

// How many bytes the bundle has that starts with these.
size_t bundle_size(ByteView start);

// Of a bundle's text or an invitation's. Checks the signature against the key inside. Throws
// BundleError, saying whether the text is neither, is cut off, was altered, or needs a newer
// program.
Bundle open_bundle(std::string_view text);

// Throws BundleError if `offered` has another publisher than `pinned`, or is older.
void check_successor(const Bundle& pinned, const Bundle& offered);

// Throws BundleError if it has expired, naming the clock as the other possible cause.
void check_fresh(const Bundle& bundle, WallTime now);

// For people to compare: "1f2e-3d4c-...".
std::string fingerprint(const crypto::Key& publisher);

}  // namespace refract::config
