#include "rehearsal/tls_server/persona.hpp"

#include "tls/messages.hpp"

namespace refract::sim {

const tls::Persona& persona() {
  static const tls::Persona kPersona = [] {
    tls::Persona changed = *tls::builtin_persona("chromium");
    const ByteView schemes = *tls::ClientHello::parse(changed.hello)
                                  ->extensions.find(tls::ExtensionType::kSignatureAlgorithms);
    const size_t last = schemes.data() - changed.hello.data() + schemes.size() - 2;
    store_number(MutableBytes(changed.hello).subspan(last, 2), 0x0807);
    return changed;
  }();
  return kPersona;
}

}  // namespace refract::sim
