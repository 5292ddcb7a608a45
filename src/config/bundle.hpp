#pragma once

// What a user is given. The censor has it too, so it holds nothing secret.

#include <string>
#include <string_view>
#include <vector>

#include "crypto/key.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::config {

inline constexpr size_t kMaxBundleText = 4 << 20;
// With the line breaks and quotes that it may have gained.
inline constexpr size_t kMaxMailedBundle = 2 * kMaxBundleText;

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

  bool operator==(const Bundle&) const = default;
};

// One line of text. It ignores bundle.publisher.
std::string sign_bundle(const Bundle& bundle, const crypto::Key& signing_key);
// The same for a body that is already encoded.
std::string sign_body(ByteView body, const crypto::Key& signing_key);

// Whether `text` is meant as a bundle rather than as a file's name.
bool looks_like_bundle(std::string_view text);

// Checks the signature against the key inside. Throws Error, saying whether the text is no bundle,
// is cut off, was altered, or needs a newer program.
Bundle open_bundle(std::string_view text);

// Throws Error if `offered` has another publisher than `pinned`, or is older.
void check_successor(const Bundle& pinned, const Bundle& offered);

// Throws Error if it has expired, naming the clock as the other possible cause.
void check_fresh(const Bundle& bundle, WallTime now);

// For people to compare: "1f2e-3d4c-...".
std::string fingerprint(const crypto::Key& publisher);

}  // namespace refract::config
