#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "tls/protocol.hpp"
#include "tls/trust_store.hpp"
#include "wire/bytes.hpp"

namespace refract::tls {

// How a real client program behaves on the wire, as `refractctl persona capture` saw it.
struct Persona {
  std::string name;

  // The body of a hello without a ticket, with all that differs between connections zeroed.
  Bytes hello;
  // In the header of the first hello's record.
  uint16_t hello_record_version = 0x0301;
  bool shuffles_extensions = false;
  // Whether a hello of 256 to 511 bytes is padded to 512 (RFC 7685).
  bool pads_hello = false;
  // The payload lengths that a GREASE encrypted_client_hello draws from.
  std::vector<uint16_t> ech_lengths;

  // What it sends on meeting a certificate that it cannot trace to a root, that is out of date, or
  // that names another host. Nothing means that it finishes the handshake and then closes.
  std::optional<Alert> unknown_issuer_alert;
  std::optional<Alert> outdated_alert;
  std::optional<Alert> wrong_name_alert;
  // Whether an alert between the ServerHello and its own Finished is encrypted.
  bool encrypts_early_alerts = false;
  // Whether close_notify comes before its FIN.
  bool sends_close_notify = false;

  // The most that it takes from its socket at once. Zero: a record's header, and then its body.
  uint16_t read_buffer = 0;
  // After so many full records of an upload it waits until its socket is writable. Zero: never.
  uint16_t upload_records = 0;

  // The HTTP/2 frames between the connection preface and the first request. Visits bring their own,
  // with header fields and gaps, so these only tell whether a profile is of the same program.
  Bytes http2_settings;

  // Sets the two habits above to those of the TLS library that made the hello. A server cannot see
  // them directly.
  void infer_socket_habits();

  // Or else it is taken to be built on OpenSSL.
  [[nodiscard]] bool is_boringssl() const;
  [[nodiscard]] bool is_browser() const { return read_buffer > 0; }
  // Nothing if it goes on with the handshake.
  [[nodiscard]] std::optional<Alert> alert_for(ChainVerdict verdict) const;

  // Throws Error, naming the cause.
  static Persona from_json(std::string_view text);
  [[nodiscard]] std::string to_json() const;
  [[nodiscard]] bool is_curl() const { return name == "libcurl" || name == "curl"; }

  bool operator==(const Persona&) const = default;
};

// "chromium" or "libcurl"; null for any other name.
const Persona* builtin_persona(std::string_view name);

// A built-in persona by its name, or any persona from its JSON. Throws Error, naming the cause.
Persona load_persona(std::string_view name_or_json);

}  // namespace refract::tls
