#include <set>

#include "tls/hello_verdict.hpp"

namespace refract::tls {
namespace {

using enum Alert;
using enum ExtensionType;
using Kind = HelloVerdict::Kind;

// The types that OpenSSL 3.0 takes in each kind of hello, in the order in which it reads them.
constexpr std::array kOfOlder{0xff01, 0, 1, 11, 10, 35, 5, 0x3374, 16, 22, 18, 23, 0xfde8};
constexpr std::array kOfTls13{43, 51, 41};
constexpr std::array kOfRetry{43, 51, 44};
// It knows these too, and passes over all others.
constexpr std::array kOfNone{12, 13, 14, 21, 42, 45, 47, 49, 50};
// These may come though the client has not sent them.
constexpr std::array kUnasked{18, 44, 0xfde8, 0xff01};

bool is_among(ExtensionType type, const auto&... lists) {
  return (std::ranges::count(lists, static_cast<int>(type)) + ...) > 0;
}

bool is_known(ExtensionType type) { return is_among(type, kOfOlder, kOfTls13, kOfRetry, kOfNone); }

class Judge {
 public:
  Judge(HelloVerdict& verdict, const HelloSetting& setting)
      : verdict_(verdict), hello_(verdict.hello), setting_(setting) {}

  std::optional<Alert> run() {
    const bool is_retry = hello_.version == kTls12 && hello_.is_retry();
    if (is_retry && setting_.retry_suite) {
      return kUnexpectedMessage;
    }
    if (hello_.session_id.size() > kMaxSessionId) {
      return kIllegalParameter;
    }
    if (!hello_.is_whole || (is_retry && !hello_.has_extension_list)) {
      return kDecodeError;
    }
    if (is_retry) {
      verdict_.kind = Kind::kRetry;
      return retry();
    }
    if (const auto alert = collect(kOfOlder, kOfTls13)) {
      return alert;
    }
    if (const auto alert = choose_version()) {
      return alert;
    }
    verdict_.kind = hello_.version == kTls13 ? Kind::kTls13 : Kind::kOlder;
    return hello_.version == kTls13 ? tls13() : older();
  }

 private:
  [[nodiscard]] std::optional<ByteView> find(ExtensionType type) const {
    return hello_.extensions.find(type);
  }

  [[nodiscard]] bool has_only(const auto& allowed) const {
    return std::ranges::all_of(hello_.extensions.list, [&](const Extension& extension) {
      return !is_known(extension.type) || is_among(extension.type, allowed);
    });
  }

  [[nodiscard]] bool echoes_us() const {
    return hello_.compression == 0 &&
           std::ranges::equal(hello_.session_id, setting_.ours.session_id());
  }

  [[nodiscard]] std::optional<Alert> collect(const auto&... allowed) const {
    std::set<ExtensionType> seen;
    for (const auto& [type, body] : hello_.extensions.list) {
      if (!is_known(type)) {
        continue;
      }
      if (!is_among(type, allowed...) || !seen.insert(type).second) {
        return kIllegalParameter;
      }
      if (!setting_.sent(type) && !is_among(type, kUnasked)) {
        return kUnsupportedExtension;
      }
    }
    return unless(hello_.extensions_are_whole, kDecodeError);
  }

  std::optional<Alert> choose_version() {
    constexpr uint16_t kSsl3 = 0x0300;
    if (hello_.version == kSsl3) {
      return kProtocolVersion;
    }
    if (const auto body = find(kSupportedVersions)) {
      if (sole_u16(*body) != kTls13) {
        verdict_.alert_record_version = hello_.version == kTls13 ? kTls12 : hello_.version;
        return sole_u16(*body) ? kIllegalParameter : kDecodeError;
      }
      hello_.version = kTls13;
    }
    if (setting_.retry_suite ? hello_.version != kTls13
                             : !setting_.ours.offers(kSupportedVersions, hello_.version)) {
      return kProtocolVersion;
    }
    return unless(hello_.version == kTls13 || !hello_.marks_downgrade(), kIllegalParameter);
  }

  std::optional<Alert> retry() {
    if (!echoes_us() || (!setting_.offered(hello_.cipher_suite, kTls13) &&
                         !setting_.offered(hello_.cipher_suite, kTls12))) {
      return kIllegalParameter;
    }
    if (const auto alert = collect(kOfRetry)) {
      return alert;
    }
    const auto version = find(kSupportedVersions);
    if (version && sole_u16(*version) != kTls13) {
      return sole_u16(*version) ? kIllegalParameter : kDecodeError;
    }
    const auto share = find(kKeyShare);
    if (const auto alert =
            share ? verdict_.take_retry_group(*share, setting_.ours) : std::nullopt) {
      return alert;
    }
    const auto body = find(kCookie);
    const auto cookie = body ? sole_list(*body, 2) : ByteView();
    return cookie ? unless(share || !cookie->empty(), kIllegalParameter) : kDecodeError;
  }

  std::optional<Alert> tls13() {
    if (!echoes_us() || !has_only(kOfTls13)) {
      return kIllegalParameter;
    }
    if (!setting_.ends_record) {
      return kUnexpectedMessage;
    }
    const auto index = find(kPreSharedKey);
    if (const auto alert =
            index ? verdict_.take_ticket_index(*index, kIllegalParameter) : std::nullopt) {
      return alert;
    }
    if (!setting_.offered(hello_.cipher_suite, kTls13) ||
        setting_.retry_suite.value_or(hello_.cipher_suite) != hello_.cipher_suite ||
        (index && !setting_.may_resume_with(hello_.cipher_suite))) {
      return kIllegalParameter;
    }
    const auto body = find(kKeyShare);
    if (!body) {
      return kMissingExtension;
    }
    Reader in(*body);
    hello_.group = Group{in.u16()};
    const KeyShare* share = setting_.ours.share(*hello_.group);
    if (share == nullptr) {
      return in.ok() ? kIllegalParameter : kDecodeError;
    }
    const ByteView key = in.prefixed(2);
    if (!in.done() || key.empty()) {
      return kDecodeError;
    }
    verdict_.secret = share->finish(key).value_or(Bytes());
    return unless(!verdict_.secret.empty(),
                  key.size() == share->public_key().size() && share->group() >= Group::kX25519
                      ? kInternalError
                      : kIllegalParameter);
  }

  std::optional<Alert> older() {
    verdict_.alert_record_version = hello_.version;
    if (!has_only(kOfOlder) || !setting_.offered(hello_.cipher_suite, hello_.version) ||
        hello_.compression != 0) {
      return kIllegalParameter;
    }
    for (const int number : kOfOlder) {
      const auto type = static_cast<ExtensionType>(number);
      const auto body = find(type);
      if (const auto alert = body ? check_older(type, *body) : std::nullopt) {
        return alert;
      }
    }
    return unless(find(kRenegotiationInfo).has_value(), kHandshakeFailure);
  }

  [[nodiscard]] std::optional<Alert> check_older(ExtensionType type, ByteView body) const {
    switch (type) {
      case kRenegotiationInfo: {
        const auto earlier = sole_list(body, 1);
        return earlier ? unless(earlier->empty(), kIllegalParameter) : kDecodeError;
      }
      case kServerName:
        return unless(body.empty(), kDecodeError);
      case kPointFormats:
        return unless(!sole_list(body, 1).value_or(ByteView()).empty(), kDecodeError);
      case kAlpn:
        return unless(setting_.offered(sole_protocol(body).value_or(ByteView())), kDecodeError);
      case kCertificateTimestamps:
        return kUnsupportedExtension;
      default:
        return std::nullopt;
    }
  }

  HelloVerdict& verdict_;
  RawHello& hello_;
  const HelloSetting& setting_;
};

}  // namespace

HelloVerdict judge_as_openssl(ByteView body, const HelloSetting& setting) {
  HelloVerdict verdict{RawHello(body)};
  verdict.alert = Judge(verdict, setting).run();
  return verdict;
}

}  // namespace refract::tls
