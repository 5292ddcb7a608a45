#include "tls/ml_kem.hpp"

#include <gtest/gtest.h>
#include <openssl/sha.h>

#include <fstream>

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
    const Bytes public_key = MlKem::public_key(hex(seed));
    ByteArray<32> digest;
    SHA256(public_key.data(), public_key.size(), digest.data());
    EXPECT_EQ(to_hex(digest), key);
    EXPECT_EQ(to_hex(MlKem::decapsulate(hex(seed), hex(ciphertext))), secret);
  }
  EXPECT_EQ(count, 4);
}

}  // namespace
}  // namespace refract::tls
