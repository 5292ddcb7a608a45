#include "config/bundle.hpp"

#include "config/bundle_text.hpp"
#include "wire/error.hpp"

// Anyone can sign, so the input is tried both as text and as what a signature covers.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  const ByteView input(data, size);
  try {
    config::bundle_within("refract:" + std::string(32, 'a') + std::string(as_text(input)));
    const bool as_body = size % 2 == 0;
    const config::Bundle bundle =
        config::open_bundle(as_body ? config::sign_body(input, crypto::Key{1})
                                    : "refract:" + std::string(as_text(input)));
    config::check_fresh(bundle, WallTime(1'800'000'000s));
    return 0;
  } catch (const Error&) {
    return 0;
  }
}
