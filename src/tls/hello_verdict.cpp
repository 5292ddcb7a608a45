#include "tls/hello_verdict.hpp"

#include "tls/legacy_keys.hpp"

namespace refract::tls {

RawHello::RawHello(ByteView body) {
  Reader in(body);
  version = in.u16();
  random = in.array<32>();
  session_id = in.prefixed(1);
  cipher_suite = in.u16();
  compression = in.u8();
  has_extension_list = !in.empty();
  Reader list(has_extension_list ? in.prefixed(2) : ByteView());
  is_whole = in.done();
  while (extensions_are_whole && !list.empty()) {
    const Extension extension{ExtensionType{list.u16()}, list.prefixed(2)};
    extensions_are_whole = list.ok();
    if (extensions_are_whole) {
      extensions.list.push_back(extension);
    }
  }
}

bool RawHello::marks_downgrade() const {
  return as_text(ByteView(random).last(8)).starts_with("DOWNGRD") && random.back() <= 1;
}

bool HelloSetting::sent(ExtensionType type) const {
  return type == ExtensionType::kPreSharedKey
             ? ticket.has_value()
             : !is_grease(static_cast<uint16_t>(type)) && ours.layout().extensions.find(type);
}

bool HelloSetting::offered(uint16_t suite, uint16_t version) const {
  const auto* legacy = LegacySuite::find(suite);
  return std::ranges::count(ours.layout().cipher_suites, suite) > 0 &&
         (version == kTls13 ? cipher_suite(suite).has_value()
                            : legacy != nullptr && (version == kTls12 || !legacy->is_recent()));
}

bool HelloSetting::offered(ByteView protocol) const {
  return std::ranges::count(ours.layout().protocols(), as_text(protocol)) > 0;
}

bool HelloSetting::may_resume_with(uint16_t suite) const {
  const auto chosen = cipher_suite(suite);
  return ticket && chosen && hash_size(ticket->suite) == hash_size(*chosen);
}

std::optional<Alert> HelloVerdict::take_ticket_index(ByteView body, Alert if_unknown) {
  hello.ticket_index = sole_u16(body);
  if (hello.ticket_index != 0) {
    return hello.ticket_index ? if_unknown : Alert::kDecodeError;
  }
  return std::nullopt;
}

std::optional<Alert> HelloVerdict::take_retry_group(ByteView body, const Hello& ours) {
  const auto group = sole_u16(body);
  if (!group) {
    return Alert::kDecodeError;
  }
  hello.group = Group{*group};
  if (ours.share(*hello.group) || !ours.offers(ExtensionType::kSupportedGroups, *group)) {
    return Alert::kIllegalParameter;
  }
  return std::nullopt;
}

std::optional<uint16_t> sole_u16(ByteView body) {
  return body.size() == 2 ? std::optional(Reader(body).u16()) : std::nullopt;
}

std::optional<ByteView> sole_list(ByteView body, size_t size) {
  Reader in(body);
  const ByteView list = in.prefixed(size);
  return in.done() ? std::optional(list) : std::nullopt;
}

std::optional<ByteView> sole_protocol(ByteView body) {
  return sole_list(sole_list(body, 2).value_or(ByteView()), 1);
}

}  // namespace refract::tls
