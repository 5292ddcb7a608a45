#pragma once

// The 64 bytes of a ClientHello, random and then session id, that only a station can tell from
// noise. docs/reference/formats.md has the layout.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "crypto/key.hpp"
#include "crypto/random.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::crypto {

// Where a tunnel lives. Relay 0 means that the tap chooses.
struct Home {
  uint16_t relay = 0;
  uint8_t shard = 0;

  bool operator==(const Home&) const = default;
};

// How far a tag's or token's time may lie from the tap's. A replay gains nothing, so this can
// forgive a clock that is a day off.
inline constexpr std::chrono::hours kTagLife{26};

struct Tag {
  Key random{};
  Key session_id{};
  // Shared with the station. It hides the offer and seals the greeting.
  Key secret{};
  // The private key of reveal(random). Zero in a tag made from a token.
  Key ephemeral{};
};

Tag make_tag(const Key& station_public, const IpAddress& decoy, Home home, WallTime now,
             Random& random);

// A relay's one-time substitute for a public-key tag.
struct Token {
  ByteArray<16> block{};
  Key secret{};

  bool operator==(const Token&) const = default;
};

// Only for a flow that joins a tunnel, since it has no point for a key exchange.
Tag make_tag(const Token& token, const IpAddress& decoy);

// A hello as the tap copied it.
struct Candidate {
  Key random{};
  Key session_id{};
  IpAddress decoy;
};

struct Verdict {
  enum class Kind : uint8_t { kUntagged, kStale, kTag, kToken };

  Kind kind = Kind::kUntagged;
  Key secret{};
  Home home;
  // Of a tag: its station key's place in the checker's list.
  uint8_t key = 0;

  [[nodiscard]] bool tagged() const { return kind == Kind::kTag || kind == Kind::kToken; }
};

// Relays issue tokens and taps check them, under a key derived from the backplane's. Use one from
// one thread at a time.
class TokenMint {
 public:
  explicit TokenMint(const Key& backplane_key);
  TokenMint(TokenMint&&) noexcept;
  TokenMint& operator=(TokenMint&&) noexcept;
  ~TokenMint();

  Token issue(Home home, WallTime now, Random& random) const;
  // One AES block for a hello without a token.
  [[nodiscard]] Verdict check(const Candidate& hello, WallTime now) const;

 private:
  class Cipher;

  Key key_;
  std::unique_ptr<Cipher> cipher_;
};

// Checks public-key tags against each live station key. Any thread may call it.
class TagChecker {
 public:
  // The batch that costs least per check. Any size works, and 8 costs as much as 1.
  static constexpr size_t kBatch = 32;

  explicit TagChecker(std::vector<Key> station_keys) : keys_(std::move(station_keys)) {}

  // Gives one verdict for each hello.
  void check(std::span<const Candidate> hellos, WallTime now, std::span<Verdict> verdicts) const;

 private:
  std::vector<Key> keys_;
};

}  // namespace refract::crypto
