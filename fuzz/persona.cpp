// Any persona that loads must make a hello.

#include "rehearsal/tls_server/tls_server.hpp"
#include "tls/client.hpp"
#include "wire/error.hpp"

using namespace refract;

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const tls::TrustStore kRoots(
      sim::Credentials::make("decoy.example", WallTime(1000h)).root);
  const ByteView input(data, size);
  tls::Persona patched = *tls::builtin_persona("libcurl");
  for (Reader in(input); in.remaining() >= 3;) {
    const size_t at = in.u16() % patched.hello.size();
    patched.hello[at] = in.u8();
  }
  for (const std::string& text : {std::string(as_text(input)), patched.to_json()}) {
    try {
      const tls::Persona persona = tls::load_persona(text);
      crypto::Random random(1);
      tls::Client(persona, kRoots, {.server_name = "decoy.example"}, random, Instant());
    } catch (const Error&) {
      continue;
    }
  }
  return 0;
}
