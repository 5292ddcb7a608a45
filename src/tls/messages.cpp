#include "tls/messages.hpp"

namespace refract::tls {
namespace {

// More than any real hello has; it keeps the search for repeats cheap.
constexpr size_t kMaxExtensions = 64;

std::vector<uint16_t> read_numbers(ByteView bytes) {
  std::vector<uint16_t> numbers;
  for (Reader in(bytes); in.remaining() >= 2;) {
    numbers.push_back(in.u16());
  }
  return numbers;
}

std::vector<std::string_view> read_protocols(ByteView body) {
  std::vector<std::string_view> names;
  Reader outer(body);
  Reader in(outer.prefixed(2));
  while (!in.empty()) {
    names.push_back(as_text(in.prefixed(1)));
    if (names.back().empty()) {
      return {};
    }
  }
  return outer.done() ? names : std::vector<std::string_view>();
}

// The last field of a message. A hello of TLS 1.2 may leave it out.
std::optional<Extensions> read_extensions(Reader& in) {
  const ByteView list = in.empty() ? ByteView() : in.prefixed(2);
  return in.done() ? Extensions::parse(list) : std::nullopt;
}

bool read_server_choices(ServerHello& hello) {
  for (const auto& [type, body] : hello.extensions.list) {
    Reader in(body);
    if (type == ExtensionType::kSupportedVersions) {
      hello.version = in.u16();
    } else if (type == ExtensionType::kPreSharedKey) {
      hello.ticket_index = in.u16();
    } else if (type == ExtensionType::kKeyShare) {
      hello.group = static_cast<Group>(in.u16());
      hello.key_share = hello.is_retry() ? ByteView() : in.prefixed(2);
    } else {
      continue;
    }
    if (!in.done()) {
      return false;
    }
  }
  return true;
}

}  // namespace

std::optional<Message> Message::parse(ByteView bytes) {
  Reader in(bytes);
  const auto type = static_cast<HandshakeType>(in.u8());
  const ByteView body = in.prefixed(3);
  if (!in.ok()) {
    return std::nullopt;
  }
  return Message{type, body, bytes.first(kMessageHeaderSize + body.size())};
}

bool MessageSplitter::add(ByteView content) {
  held_.erase(held_.begin(), held_.begin() + static_cast<ptrdiff_t>(taken_));
  taken_ = 0;
  append(held_, content);
  Reader in(held_);
  in.u8();
  return in.u24() <= kMaxMessageSize;
}

std::optional<Message> MessageSplitter::next() {
  const auto message = Message::parse(rest());
  if (message) {
    taken_ += message->whole.size();
  }
  return message;
}

std::optional<Extensions> Extensions::parse(ByteView bytes) {
  Extensions extensions;
  for (Reader in(bytes); !in.empty();) {
    const Extension extension{static_cast<ExtensionType>(in.u16()), in.prefixed(2)};
    if (!in.ok() || extensions.find(extension.type) || extensions.list.size() == kMaxExtensions) {
      return std::nullopt;
    }
    extensions.list.push_back(extension);
  }
  return extensions;
}

std::optional<ByteView> Extensions::find(ExtensionType type) const {
  const auto found = std::ranges::find(list, type, &Extension::type);
  return found == list.end() ? std::nullopt : std::optional(found->body);
}

std::optional<ClientHello> ClientHello::parse(ByteView body) {
  Reader in(body);
  in.u16();
  ClientHello hello{.random = in.array<32>(), .session_id = in.prefixed(1)};
  const ByteView suites = in.prefixed(2);
  in.prefixed(1);
  auto extensions = read_extensions(in);
  if (!extensions || suites.size() % 2 != 0 || hello.session_id.size() > kMaxSessionId) {
    return std::nullopt;
  }
  hello.cipher_suites = read_numbers(suites);
  hello.extensions = std::move(*extensions);
  return hello;
}

std::string_view ClientHello::server_name() const {
  Reader in(Reader(extensions.find(ExtensionType::kServerName).value_or(ByteView())).prefixed(2));
  return in.u8() == 0 ? as_text(in.prefixed(2)) : std::string_view();
}

std::vector<std::string_view> ClientHello::protocols() const {
  return read_protocols(extensions.find(ExtensionType::kAlpn).value_or(ByteView()));
}

std::vector<uint16_t> ClientHello::values(ExtensionType type) const {
  const bool short_list =
      type == ExtensionType::kSupportedVersions || type == ExtensionType::kCompressCertificate;
  Reader in(extensions.find(type).value_or(ByteView()));
  return read_numbers(in.prefixed(short_list ? 1 : 2));
}

std::vector<std::pair<Group, ByteView>> ClientHello::key_shares() const {
  std::vector<std::pair<Group, ByteView>> shares;
  Reader in(Reader(extensions.find(ExtensionType::kKeyShare).value_or(ByteView())).prefixed(2));
  while (!in.empty()) {
    const auto group = static_cast<Group>(in.u16());
    shares.emplace_back(group, in.prefixed(2));
  }
  return in.ok() ? shares : decltype(shares)();
}

std::optional<ServerHello> ServerHello::parse(ByteView body) {
  Reader in(body);
  ServerHello hello{.version = in.u16(),
                    .random = in.array<32>(),
                    .session_id = in.prefixed(1),
                    .cipher_suite = in.u16()};
  const uint8_t compression = in.u8();
  auto extensions = read_extensions(in);
  if (!extensions || compression != 0 || hello.version > kTls12 ||
      hello.session_id.size() > kMaxSessionId) {
    return std::nullopt;
  }
  hello.extensions = std::move(*extensions);
  return read_server_choices(hello) ? std::optional(std::move(hello)) : std::nullopt;
}

bool ServerHello::is_retry() const { return random == kRetryRandom; }

std::optional<EncryptedExtensions> EncryptedExtensions::parse(ByteView body) {
  Reader in(body);
  auto extensions = Extensions::parse(in.prefixed(2));
  if (!extensions || !in.done()) {
    return std::nullopt;
  }
  EncryptedExtensions message{.extensions = std::move(*extensions)};
  if (const auto alpn = message.extensions.find(ExtensionType::kAlpn)) {
    const auto names = read_protocols(*alpn);
    if (names.size() != 1) {
      return std::nullopt;
    }
    message.protocol = names[0];
  }
  return message;
}

std::optional<NewSessionTicket> NewSessionTicket::parse(ByteView body) {
  Reader in(body);
  const NewSessionTicket ticket{in.u32(), in.u32(), in.prefixed(1), in.prefixed(2)};
  const bool valid = Extensions::parse(in.prefixed(2)) && in.done() && !ticket.identity.empty();
  return valid ? std::optional(ticket) : std::nullopt;
}

}  // namespace refract::tls
