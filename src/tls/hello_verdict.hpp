#pragma once

#include "tls/hello.hpp"

namespace refract::tls {

// Anyone on the path can forge a ServerHello or a retry. Which flaw a library notices first, and
// what it then says, tells it from others. So each library has its own judge, which
// tests/tls/forge_hellos.py compares with the real program.

// A ServerHello whose fields have been cut apart, and not judged.
struct RawHello : ServerHello {
  explicit RawHello(ByteView body);

  // A server that speaks TLS 1.3 ends its random so when it picks less (RFC 8446 section 4.1.3).
  [[nodiscard]] bool marks_downgrade() const;

  uint8_t compression = 0;
  bool has_extension_list = false;
  // Its fields fill it, and its extensions their list. That may name a type twice.
  bool is_whole = false;
  bool extensions_are_whole = true;
};

struct HelloSetting {
  const Hello& ours;
  const std::optional<Ticket>& ticket;
  // That of an earlier retry.
  std::optional<uint16_t> retry_suite;
  // No further handshake bytes have come.
  bool ends_record = true;

  [[nodiscard]] bool sent(ExtensionType type) const;
  [[nodiscard]] bool offered(uint16_t suite, uint16_t version) const;
  [[nodiscard]] bool offered(ByteView protocol) const;
  [[nodiscard]] bool may_resume_with(uint16_t suite) const;
};

struct HelloVerdict {
  enum class Kind : uint8_t { kTls13, kRetry, kOlder };

  // Checks that both libraries make alike.
  std::optional<Alert> take_ticket_index(ByteView body, Alert if_unknown);
  std::optional<Alert> take_retry_group(ByteView body, const Hello& ours);

  RawHello hello;
  Kind kind = Kind::kTls13;
  // What the key exchange gave, for kTls13.
  Bytes secret{};
  // Set if the hello is refused.
  std::optional<Alert> alert{};
  uint16_t alert_record_version = kTls12;
  bool changes_cipher_first = false;
};

HelloVerdict judge_as_boringssl(ByteView body, const HelloSetting& setting);
HelloVerdict judge_as_openssl(ByteView body, const HelloSetting& setting);

// The whole of an extension's body, as one number, or as one list with a length of `size` bytes.
std::optional<uint16_t> sole_u16(ByteView body);
std::optional<ByteView> sole_list(ByteView body, size_t size);
std::optional<ByteView> sole_protocol(ByteView body);

inline std::optional<Alert> unless(bool is_right, Alert alert) {
  return is_right ? std::nullopt : std::optional(alert);
}

}  // namespace refract::tls
