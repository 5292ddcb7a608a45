#include <set>

#include "tls/hello_verdict.hpp"

namespace refract::tls {
namespace {

using enum Alert;
using enum ExtensionType;

constexpr Alert kUnknownPskIdentity{115};

class Judge {
 public:
  Judge(HelloVerdict& verdict, const HelloSetting& setting)
      : verdict_(verdict), hello_(verdict.hello), setting_(setting) {}

  std::optional<Alert> run() {
    const uint16_t stated_version = hello_.version;
    if (!setting_.retry_suite) {
      if (const auto alert = choose_version()) {
        verdict_.alert_record_version = kTls10;
        return alert;
      }
      if (hello_.version < kTls13) {
        verdict_.kind = HelloVerdict::Kind::kOlder;
        return older();
      }
    }
    verdict_.changes_cipher_first = true;
    if (!is_sound() || stated_version != kTls12 || hello_.compression != 0 ||
        hello_.extensions.list.empty() ||
        !std::ranges::equal(hello_.session_id, setting_.ours.session_id())) {
      return kDecodeError;
    }
    if (setting_.retry_suite && hello_.is_retry()) {
      return kUnexpectedMessage;
    }
    if (!setting_.offered(hello_.cipher_suite, kTls13) ||
        setting_.retry_suite.value_or(hello_.cipher_suite) != hello_.cipher_suite) {
      return kIllegalParameter;
    }
    return hello_.is_retry() ? retry() : tls13();
  }

 private:
  [[nodiscard]] bool is_sound() const {
    return hello_.is_whole && hello_.session_id.size() <= kMaxSessionId;
  }
  [[nodiscard]] std::optional<ByteView> find(ExtensionType type) const {
    return hello_.extensions.find(type);
  }

  // The first flaw in the list, in which only `known` types count unless it is `closed`.
  [[nodiscard]] std::optional<Alert> scan(const std::set<ExtensionType>& known, bool closed) const {
    std::set<ExtensionType> seen;
    for (const auto& [type, body] : hello_.extensions.list) {
      if (known.contains(type) ? !seen.insert(type).second : closed) {
        return known.contains(type) ? kIllegalParameter : kUnsupportedExtension;
      }
    }
    return hello_.extensions_are_whole ? std::nullopt : std::optional(kDecodeError);
  }

  std::optional<Alert> choose_version() {
    if (!is_sound()) {
      return kDecodeError;
    }
    if (hello_.version == kTls12) {
      if (const auto alert = scan({kSupportedVersions}, false)) {
        return alert;
      }
      const auto body = find(kSupportedVersions);
      const auto version = body ? sole_u16(*body) : kTls12;
      if (!version) {
        return kDecodeError;
      }
      hello_.version = *version;
    }
    return unless(
        setting_.ours.offers(kSupportedVersions, hello_.version) && !is_grease(hello_.version),
        kProtocolVersion);
  }

  std::optional<Alert> retry() {
    constexpr size_t kEchConfirmationSize = 8;
    verdict_.kind = HelloVerdict::Kind::kRetry;
    if (const auto alert = scan({kEncryptedClientHello}, false)) {
      return alert;
    }
    if (const auto ech = find(kEncryptedClientHello); ech && ech->size() != kEchConfirmationSize) {
      return kDecodeError;
    }
    if (const auto alert =
            scan({kCookie, kKeyShare, kSupportedVersions, kEncryptedClientHello}, true)) {
      return alert;
    }
    const auto cookie = find(kCookie);
    if (cookie && sole_list(*cookie, 2).value_or(ByteView()).empty()) {
      return kDecodeError;
    }
    const auto share = find(kKeyShare);
    return share ? verdict_.take_retry_group(*share, setting_.ours)
                 : unless(cookie.has_value(), kIllegalParameter);
  }

  std::optional<Alert> tls13() {
    if (const auto alert = scan(
            {kKeyShare, kSupportedVersions, setting_.ticket ? kPreSharedKey : kKeyShare}, true)) {
      return alert;
    }
    if (sole_u16(find(kSupportedVersions).value_or(ByteView())) != kTls13) {
      return kIllegalParameter;
    }
    if (const auto index = find(kPreSharedKey)) {
      if (const auto alert = verdict_.take_ticket_index(*index, kUnknownPskIdentity)) {
        return alert;
      }
      if (!setting_.may_resume_with(hello_.cipher_suite)) {
        return kIllegalParameter;
      }
    }
    const auto body = find(kKeyShare);
    if (!body) {
      return kMissingExtension;
    }
    Reader in(*body);
    hello_.group = Group{in.u16()};
    const ByteView key = in.prefixed(2);
    if (!in.done()) {
      return kDecodeError;
    }
    const KeyShare* share = setting_.ours.share(*hello_.group);
    verdict_.secret = share ? share->finish(key).value_or(Bytes()) : Bytes();
    return unless(!verdict_.secret.empty(), share ? kInternalError : kIllegalParameter);
  }

  std::optional<Alert> older() {
    if (hello_.marks_downgrade() || !setting_.offered(hello_.cipher_suite, hello_.version) ||
        hello_.compression != 0 ||
        std::ranges::equal(hello_.session_id, setting_.ours.session_id())) {
      return kIllegalParameter;
    }
    std::set<ExtensionType> types;
    for (const Extension& extension : hello_.extensions.list) {
      types.insert(extension.type);
    }
    if (scan(types, false)) {
      return kDecodeError;
    }
    for (const auto& [type, body] : hello_.extensions.list) {
      if (const auto alert =
              setting_.sent(type) ? check_older(type, body) : kUnsupportedExtension) {
        return alert;
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<Alert> check_older(ExtensionType type, ByteView body) const {
    switch (type) {
      case kServerName:
      case kStatusRequest:
      case kExtendedMasterSecret:
      case kSessionTicket:
        return unless(body.empty(), kDecodeError);
      case kSupportedGroups:
        return std::nullopt;
      case kCompressCertificate:
        return kDecodeError;
      case kPointFormats: {
        const auto formats = sole_list(body, 1);
        return formats ? unless(std::ranges::count(*formats, 0) > 0, kIllegalParameter)
                       : kDecodeError;
      }
      case kAlpn: {
        const ByteView name = sole_protocol(body).value_or(ByteView());
        return name.empty() ? kDecodeError : unless(setting_.offered(name), kIllegalParameter);
      }
      case kCertificateTimestamps: {
        Reader list(sole_list(body, 2).value_or(ByteView()));
        while (!list.prefixed(2).empty()) {
          if (list.done()) {
            return std::nullopt;
          }
        }
        return kDecodeError;
      }
      case kRenegotiationInfo: {
        const auto earlier = sole_list(body, 1);
        return earlier ? unless(earlier->empty(), kHandshakeFailure) : kIllegalParameter;
      }
      default:
        return kUnsupportedExtension;
    }
  }

  HelloVerdict& verdict_;
  RawHello& hello_;
  const HelloSetting& setting_;
};

}  // namespace

HelloVerdict judge_as_boringssl(ByteView body, const HelloSetting& setting) {
  HelloVerdict verdict{RawHello(body)};
  verdict.alert = Judge(verdict, setting).run();
  return verdict;
}

}  // namespace refract::tls
