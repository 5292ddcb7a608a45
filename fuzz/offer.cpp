#include "crypto/offer.hpp"

#include <cstdlib>

// The input is the keystream and the bytes around a true offer, which must always be found.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  const crypto::Key key{1};
  Bytes record(data, data + size);
  if (size < crypto::kOfferChars || crypto::find_offer(record, key)) {
    return 0;
  }
  crypto::Random random(size);
  const crypto::Offer offer{.seed = random.u64()};
  Bytes text(offer.characters());
  spell_offer(offer, key, record, text, random);
  std::ranges::transform(text, record, record.begin(), std::bit_xor<uint8_t>());
  const auto found = crypto::find_offer(record, key);
  // A chosen keystream can leave it with no spelling.
  if (text.front() != 0 && (!found || found->offer != offer)) {
    std::abort();
  }
  return 0;
}
