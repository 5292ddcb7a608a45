#include "config/invitation.hpp"

#include "config/bundle_text.hpp"

// Anyone can sign, so the input is tried as a message, as a link's bytes, and as what a signature
// covers.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  const ByteView input(data, size);
  const std::string scheme(config::kLinkScheme);
  for (const std::string& text :
       {scheme + std::string(32, 'a') + std::string(as_text(input)),
        scheme + config::to_base32(input), config::sign_packed_invitation(input, crypto::Key{1})}) {
    try {
      const config::Bundle opened = config::open_bundle(config::bundle_within(text).value_or(text));
      config::check_fresh(opened, WallTime(1'800'000'000s));
    } catch (const config::BundleError&) {
      continue;
    }
  }
  return 0;
}
