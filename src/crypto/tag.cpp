#include "crypto/tag.hpp"

#include "crypto/cipher_context.hpp"
#include "crypto/elligator.hpp"
#include "crypto/ladder.hpp"

namespace refract::crypto {
namespace {

using Block = ByteArray<16>;

// The first 16 bytes of a tag's session id, or of a token, before encryption.
struct Note {
  // It rises whenever clients and relays could no longer understand each other. An unknown tag
  // leaves its flow plain and costs no relay anything, whereas a takeover could end in an alert.
  static constexpr uint16_t kVersion = 3;

  Home home;
  WallTime time;

  Block write(Random& random) const {
    Block block = random.bytes<16>();
    SpanWriter(block)
        .u16(kVersion)
        .u16(home.relay)
        .u8(home.shard)
        .u32(std::chrono::floor<std::chrono::minutes>(time).time_since_epoch().count());
    return block;
  }

  static std::optional<Note> read(const Block& block) {
    Reader in(block);
    if (in.u16() != kVersion) {
      return std::nullopt;
    }
    return Note{{in.u16(), in.u8()}, WallTime(std::chrono::minutes(in.u32()))};
  }

  [[nodiscard]] Verdict verdict(Verdict::Kind kind, const Key& secret, WallTime now) const {
    if (std::chrono::abs(now - time) > kTagLife) {
      return {Verdict::Kind::kStale};
    }
    return {kind, secret, home};
  }
};

// What one hash gives of a tag's key exchange.
class TagKeys {
 public:
  TagKeys(const Key& shared, const Key& representative, const IpAddress& decoy) {
    ByteArray<48> both;
    derive_bytes(both, shared, "tag", {representative, decoy.bytes});
    Reader in(both);
    secret_ = in.array<32>();
    pad_ = in.array<16>();
  }

  // Encrypts or decrypts.
  [[nodiscard]] Block masked(ByteView note) const {
    Block block;
    std::ranges::transform(note, pad_, block.begin(), std::bit_xor<uint8_t>());
    return block;
  }

  [[nodiscard]] Key session_id(const Block& note) const {
    Key id;
    std::ranges::copy(masked(note), id.begin());
    derive_bytes(MutableBytes(id).last(16), secret_, "note", {note});
    return id;
  }

  [[nodiscard]] const Key& secret() const { return secret_; }

 private:
  Key secret_;
  Block pad_;
};

Verdict check_note(const Candidate& hello, const Key& shared, WallTime now) {
  // The point has low order, so everyone knows its secret.
  if (same_bytes(shared, Key{})) {
    return {};
  }
  const TagKeys keys(shared, hello.random, hello.decoy);
  const Block block = keys.masked(ByteView(hello.session_id).first(16));
  const std::optional<Note> note = Note::read(block);
  if (!note || !same_bytes(keys.session_id(block), hello.session_id)) {
    return {};
  }
  return note->verdict(Verdict::Kind::kTag, keys.secret(), now);
}

}  // namespace

Tag make_tag(const Key& station_public, const IpAddress& decoy, Home home, WallTime now,
             Random& random) {
  const HiddenKey hidden = make_hidden_key(random);
  const std::optional<Key> shared = agree(hidden.private_key, station_public);
  if (!shared) {
    throw Error("the station's public key is not valid");
  }
  const TagKeys keys(*shared, hidden.representative, decoy);
  return {hidden.representative, keys.session_id(Note{home, now}.write(random)), keys.secret(),
          hidden.private_key};
}

Tag make_tag(const Token& token, const IpAddress& decoy) {
  ByteArray<64> bytes;
  std::ranges::copy(token.block, bytes.begin());
  derive_bytes(MutableBytes(bytes).last(48), token.secret, "token", {decoy.bytes});
  Reader in(bytes);
  return {in.array<32>(), in.array<32>(), token.secret};
}

class TokenMint::Cipher {
 public:
  explicit Cipher(const Key& key)
      : encrypt_(make_cipher(EVP_aes_128_ecb(), key.data(), true)),
        decrypt_(make_cipher(EVP_aes_128_ecb(), key.data(), false)) {}

  [[nodiscard]] Block encrypt(const Block& block) const { return run(encrypt_, block); }
  [[nodiscard]] Block decrypt(const Block& block) const { return run(decrypt_, block); }

 private:
  static Block run(const CipherContext& context, const Block& in) {
    Block out{};
    EVP_Cipher(context.get(), out.data(), in.data(), in.size());
    return out;
  }

  CipherContext encrypt_;
  CipherContext decrypt_;
};

TokenMint::TokenMint(const Key& backplane_key)
    : key_(derive(backplane_key, "token secrets")),
      cipher_(std::make_unique<Cipher>(derive(backplane_key, "token blocks"))) {}
TokenMint::TokenMint(TokenMint&&) noexcept = default;
TokenMint& TokenMint::operator=(TokenMint&&) noexcept = default;
TokenMint::~TokenMint() = default;

Token TokenMint::issue(Home home, WallTime now, Random& random) const {
  const Block block = cipher_->encrypt(Note{home, now}.write(random));
  return {block, derive(key_, "secret", {block})};
}

Verdict TokenMint::check(const Candidate& hello, WallTime now) const {
  const auto block = Reader(hello.random).array<16>();
  const std::optional<Note> note = Note::read(cipher_->decrypt(block));
  if (!note) {
    return {};
  }
  const Tag expected = make_tag(Token{block, derive(key_, "secret", {block})}, hello.decoy);
  if (!same_bytes(expected.session_id, hello.session_id) || expected.random != hello.random) {
    return {};
  }
  return note->verdict(Verdict::Kind::kToken, expected.secret, now);
}

void TagChecker::check(std::span<const Candidate> hellos, WallTime now,
                       std::span<Verdict> verdicts) const {
  static_assert(kBatch == PointBatch::kCapacity);
  for (size_t first = 0; first < hellos.size(); first += kBatch) {
    const size_t size = std::min(kBatch, hellos.size() - first);
    std::array<Key, kBatch> values;
    std::ranges::transform(hellos.subspan(first, size), values.begin(), &Candidate::random);
    const PointBatch points = PointBatch::of_representatives(std::span(values).first(size));
    std::ranges::fill(verdicts.subspan(first, size), Verdict{});
    for (const Key& key : keys_) {
      points.agree(key, values);
      for (size_t i = first; i < first + size; ++i) {
        if (verdicts[i].kind == Verdict::Kind::kUntagged) {
          verdicts[i] = check_note(hellos[i], values[i - first], now);
          verdicts[i].key = static_cast<uint8_t>(&key - keys_.data());
        }
      }
    }
  }
}

}  // namespace refract::crypto
