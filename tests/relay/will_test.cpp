#include "relay/speaking/will.hpp"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace refract::relay {
namespace {

Will will_from(crypto::Random& random) {
  return {.profile = static_cast<uint32_t>(random.u64()),
          .seed = random.u64(),
          .filler_key = random.bytes<16>(),
          .legacy = {.terms = {.client_mss = 1460, .decoy_mss = 1460, .ttl = 64}},
          .round_trip = std::chrono::microseconds(random.below(1'000'000)),
          .jitter = std::chrono::microseconds(random.below(1000)),
          .client_script_at = static_cast<uint32_t>(random.below(65536)),
          .handoff_at = static_cast<uint32_t>(random.below(65536)),
          .decoy_records = static_cast<uint8_t>(random.u64()),
          .began = Instant(Duration(random.below(INT64_MAX)))};
}

RC_GTEST_PROP(Will, OpensAsItWasSealedAndNotOnceAltered, (uint64_t seed, uint16_t bit)) {
  crypto::Random random(seed);
  const crypto::Envelope envelope(random.key());
  const Will will = will_from(random);
  backplane::Will sealed = will.seal(envelope, {}, random);
  RC_ASSERT(Will::open(sealed, envelope, {}) == will);
  sealed.bytes.at(bit / 8 % sealed.size) ^= 1 << bit % 8;
  RC_ASSERT(!Will::open(sealed, envelope, {}));
}

RC_GTEST_PROP(Will, OfAnotherVersionOrLengthIsRefused, (uint64_t seed)) {
  crypto::Random random(seed);
  Writer writer;
  will_from(random).write(writer);
  Bytes bytes = writer.take();
  Reader cut(ByteView(bytes).first(random.below(bytes.size())));
  RC_ASSERT(!Will::read(cut));
  ++bytes[0];
  Reader newer(bytes);
  RC_ASSERT(!Will::read(newer));
}

}  // namespace
}  // namespace refract::relay
