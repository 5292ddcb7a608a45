#include "census/hellos.hpp"

#include "config/site_name.hpp"
#include "tls/protocol.hpp"

namespace refract::census {
namespace {

Reader after_session_id(ByteView hello) {
  constexpr size_t kHeaders = 5 + 4, kVersion = 2, kRandom = 32;
  Reader in(hello);
  in.bytes(kHeaders + kVersion + kRandom);
  in.prefixed(1);
  return in;
}

}  // namespace

std::optional<std::string> name_asked_for(ByteView client_hello) {
  Reader in = after_session_id(client_hello);
  in.prefixed(2);  // suites
  in.prefixed(1);  // compression
  in.u16();        // the length of all extensions
  while (!in.empty()) {
    const auto type = static_cast<tls::ExtensionType>(in.u16());
    Reader body(in.prefixed(2));
    if (type == tls::ExtensionType::kServerName) {
      body.bytes(3);  // the list's length, and the first name's type
      const std::string name = absl::AsciiStrToLower(std::string(as_text(body.prefixed(2))));
      return config::is_site_name(name) ? std::optional(name) : std::nullopt;
    }
  }
  return std::nullopt;
}

// Its suites serve no other version, and come before a key share that may fill the segment.
bool chooses_tls13(ByteView server_hello) { return after_session_id(server_hello).u8() == 0x13; }

}  // namespace refract::census
