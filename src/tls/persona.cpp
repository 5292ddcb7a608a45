#include "tls/persona.hpp"

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>
#include <utility>

#include "crypto/random.hpp"
#include "tls/builtin_personas.hpp"
#include "tls/key_share.hpp"
#include "tls/messages.hpp"
#include "wire/error.hpp"

namespace refract::tls {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kVersion = 1;
// With a ticket and a cookie, a hello must still fit one record.
constexpr size_t kMaxHello = 3072;
constexpr size_t kMaxEchLength = 512;
constexpr size_t kMaxText = 1 << 16;

template <typename T>
T field(const Json& json, const char* name) {
  try {
    return json.at(name).get<T>();
  } catch (const Json::exception&) {
    throw Error("the persona's \"{}\" is missing or of the wrong type", name);
  }
}

void read_optional(const Json& json, const char* name, uint16_t& value) {
  const int64_t number = json.contains(name) ? field<int64_t>(json, name) : value;
  if (!std::in_range<uint16_t>(number)) {
    throw Error("the persona's \"{}\" is not between 0 and {}", name, UINT16_MAX);
  }
  value = number;
}

Bytes hex_field(const Json& json, const char* name) {
  auto bytes = from_hex(field<std::string>(json, name));
  if (!bytes) {
    throw Error("the persona's \"{}\" is not hexadecimal", name);
  }
  return std::move(*bytes);
}

std::optional<Alert> alert_field(const Json& json, const char* name) {
  return field<Json>(json, name).is_null() ? std::nullopt : std::optional(field<Alert>(json, name));
}

Json alert_json(std::optional<Alert> alert) { return alert ? Json(*alert) : Json(); }

void check_key_shares(const ClientHello& hello) {
  crypto::Random random(0);
  size_t count = 0;
  for (const auto& [group, key] : hello.key_shares()) {
    if (is_grease(static_cast<uint16_t>(group))) {
      continue;
    }
    const auto ours = KeyShare::generate(group, [&](MutableBytes out) { random.fill(out); });
    if (!ours || ours->public_key().size() != key.size()) {
      throw Error("the persona has a key share of group {:#06x}, which this program cannot make",
                  static_cast<uint16_t>(group));
    }
    ++count;
  }
  if (count == 0) {
    throw Error("the persona's hello has no key share");
  }
}

void check_hello(const Persona& persona) {
  const auto hello = ClientHello::parse(persona.hello);
  if (!hello || persona.hello.size() > kMaxHello) {
    throw Error("the persona's hello is malformed or over {} bytes", kMaxHello);
  }
  if (std::ranges::count(hello->values(ExtensionType::kSupportedVersions), kTls13) == 0) {
    throw Error("the persona does not offer TLS 1.3");
  }
  if (hello->session_id.size() != 32) {
    throw Error("the persona's hello has no 32-byte session id, so a tag does not fit");
  }
  if (!hello->extensions.find(ExtensionType::kServerName)) {
    throw Error("the persona's hello names no server");
  }
  if (hello->offers_resumption() || hello->extensions.find(ExtensionType::kEarlyData) ||
      hello->extensions.find(ExtensionType::kCookie)) {
    throw Error("the persona's hello is not the first of a new session");
  }
  if (hello->extensions.find(ExtensionType::kEncryptedClientHello) &&
      (persona.ech_lengths.empty() || std::ranges::max(persona.ech_lengths) > kMaxEchLength)) {
    throw Error("the persona's \"ech_lengths\" must list lengths of at most {}", kMaxEchLength);
  }
  check_key_shares(*hello);
}

}  // namespace

std::optional<Alert> Persona::alert_for(ChainVerdict verdict) const {
  switch (verdict) {
    case ChainVerdict::kValid:
      return std::nullopt;
    case ChainVerdict::kMalformed:
      return Alert::kDecodeError;
    case ChainVerdict::kOutdated:
      return outdated_alert;
    case ChainVerdict::kWrongName:
      return wrong_name_alert;
    default:
      return unknown_issuer_alert;
  }
}

// It is asked for each record, so it reads no further than it must.
bool Persona::is_boringssl() const {
  constexpr size_t kVersionAndRandom = 2 + 32;
  Reader in(hello);
  in.bytes(kVersionAndRandom);
  in.prefixed(1);
  for (Reader suites(in.prefixed(2)); suites.remaining() >= 2;) {
    if (is_grease(suites.u16())) {
      return true;
    }
  }
  return false;
}

void Persona::infer_socket_habits() {
  constexpr uint16_t kChromiumRead = 17 << 10;
  constexpr uint16_t kRecordsInLibcurlBuffer = 4;
  const bool boringssl = is_boringssl();
  read_buffer = boringssl ? kChromiumRead : 0;
  upload_records = boringssl ? 0 : kRecordsInLibcurlBuffer;
}

Persona Persona::from_json(std::string_view text) {
  const auto shallow = [](int depth, Json::parse_event_t, Json&) { return depth < 8; };
  const Json json = text.size() <= kMaxText ? Json::parse(text, shallow, false) : Json();
  if (!json.is_object()) {
    throw Error("the persona is not a JSON object of at most {} bytes", kMaxText);
  }
  if (const auto version = field<int64_t>(json, "version"); version != kVersion) {
    throw Error("the persona has version {}, and this program reads version {}", version, kVersion);
  }
  Persona persona{
      .name = field<std::string>(json, "name"),
      .hello = hex_field(json, "hello"),
      .hello_record_version = field<uint16_t>(json, "hello_record_version"),
      .shuffles_extensions = field<bool>(json, "shuffles_extensions"),
      .pads_hello = field<bool>(json, "pads_hello"),
      .ech_lengths = field<std::vector<uint16_t>>(json, "ech_lengths"),
      .unknown_issuer_alert = alert_field(json, "unknown_issuer_alert"),
      .outdated_alert = alert_field(json, "outdated_alert"),
      .wrong_name_alert = alert_field(json, "wrong_name_alert"),
      .encrypts_early_alerts = field<bool>(json, "encrypts_early_alerts"),
      .sends_close_notify = field<bool>(json, "sends_close_notify"),
      .http2_settings = hex_field(json, "http2_settings"),
  };
  check_hello(persona);
  persona.infer_socket_habits();
  read_optional(json, "read_buffer", persona.read_buffer);
  read_optional(json, "upload_records", persona.upload_records);
  return persona;
}

std::string Persona::to_json() const {
  const Json json{
      {"version", kVersion},
      {"name", name},
      {"hello", to_hex(hello)},
      {"hello_record_version", hello_record_version},
      {"shuffles_extensions", shuffles_extensions},
      {"pads_hello", pads_hello},
      {"ech_lengths", ech_lengths},
      {"unknown_issuer_alert", alert_json(unknown_issuer_alert)},
      {"outdated_alert", alert_json(outdated_alert)},
      {"wrong_name_alert", alert_json(wrong_name_alert)},
      {"encrypts_early_alerts", encrypts_early_alerts},
      {"sends_close_notify", sends_close_notify},
      {"read_buffer", read_buffer},
      {"upload_records", upload_records},
      {"http2_settings", to_hex(http2_settings)},
  };
  // One field a line.
  std::string text;
  for (const auto& item : json.items()) {
    text += fmt::format("{}\n  \"{}\": {}", text.empty() ? '{' : ',', item.key(),
                        item.value().dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  return text + "\n}\n";
}

const Persona* builtin_persona(std::string_view name) {
  // Never destroyed, since a client may run while its program exits.
  static const auto& kPersonas =
      *new std::array{Persona::from_json(kChromiumJson), Persona::from_json(kLibcurlJson)};
  const auto* found =
      std::ranges::find(kPersonas, absl::AsciiStrToLower(std::string(name)), &Persona::name);
  return found == kPersonas.end() ? nullptr : found;
}

Persona load_persona(std::string_view name_or_json) {
  const std::string text(absl::StripAsciiWhitespace(std::string(name_or_json)));
  if (text.starts_with('{')) {
    return Persona::from_json(text);
  }
  if (const Persona* persona = builtin_persona(text)) {
    return *persona;
  }
  throw Error("there is no persona \"{:.40}\": the built-in ones are chromium and libcurl", text);
}

}  // namespace refract::tls
