#include "tls/ml_kem.hpp"

#include <gtest/gtest.h>
#include <openssl/sha.h>

#include <fstream>

#include "tls/key_share.hpp"
#include "tls/support.hpp"

namespace refract::tls {
namespace {

TEST(MlKem, AgreesWithOpenssl) {
  std::ifstream vectors(REFRACT_SOURCE_DIR "/tests/tls/ml_kem_vectors.txt");
  std::string heading;
  std::getline(vectors, heading);
  size_t count = 0;
  for (std::string seed, ciphertext, key, secret; vectors >> seed >> ciphertext >> key >> secret;
       ++count) {
    const Bytes public_key = MlKem(hex(seed)).public_key();
    ByteArray<32> digest;
    SHA256(public_key.data(), public_key.size(), digest.data());
    EXPECT_EQ(to_hex(digest), key);
    EXPECT_EQ(to_hex(MlKem(hex(seed)).decapsulate(hex(ciphertext))), secret);
  }
  EXPECT_EQ(count, 4);
}

// The X25519 half is the example of RFC 7748, 6.1.
TEST(HybridExchange, PutsMlKemBeforeX25519InBothSharesAndTheSecret) {
  const std::string ours = "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a";
  const std::string sent = "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a";
  const std::string theirs = "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f";
  const std::string agreed = "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742";
  std::ifstream vectors(REFRACT_SOURCE_DIR "/tests/tls/ml_kem_vectors.txt");
  std::string heading;
  std::string seed;
  std::string ciphertext;
  std::string key;
  std::string secret;
  ASSERT_TRUE(std::getline(vectors, heading) >> seed >> ciphertext >> key >> secret);

  const auto entropy = [&](MutableBytes out) { std::ranges::copy(hex(seed + ours), out.begin()); };
  const KeyShare share = KeyShare::generate(Group::kX25519MlKem768, entropy).value();
  EXPECT_EQ(to_hex(share.public_key()), to_hex(MlKem(hex(seed)).public_key()) + sent);
  EXPECT_EQ(share.finish(hex(ciphertext + theirs)), hex(secret + agreed));
}

}  // namespace
}  // namespace refract::tls
