#include "tls/hello.hpp"

namespace refract::tls {
namespace {

using enum ExtensionType;

// Leaves room among a hello's 64 KB of extensions for the others and a ticket.
constexpr size_t kMaxCookie = 48 << 10;

bool greased(const Extension& extension) {
  return is_grease(static_cast<uint16_t>(extension.type));
}

size_t below(const Entropy& entropy, size_t bound) {
  ByteArray<6> bytes;
  entropy(bytes);
  return Reader(bytes).number(bytes.size()) % bound;
}

// Application settings are HTTP/2's, and go with it.
void keep_to_http1(std::vector<Extension>& extensions) {
  using std::string_view_literals::operator""sv;
  std::erase_if(extensions,
                [](const Extension& each) { return each.type == kApplicationSettings; });
  for (Extension& each : extensions) {
    each.body = each.type == kAlpn ? as_bytes("\0\x09\x08http/1.1"sv) : each.body;
  }
}

// With a binder of zeros.
Bytes ticket_extension(const Ticket& ticket, Instant now) {
  const auto age = static_cast<uint32_t>((now - ticket.received) / 1ms);
  Writer out;
  out.u16(static_cast<uint16_t>(kPreSharedKey)).nested(2, [&] {
    out.nested(2, [&] { out.prefixed(2, ticket.identity).u32(age + ticket.age_add); });
    out.nested(2, [&] { out.prefixed(1, Bytes(hash_size(ticket.suite))); });
  });
  return out.take();
}

// RFC 8446 section 4.2.11.2.
void fill_binder(MutableBytes hello, const Ticket& ticket, Transcript& transcript) {
  const size_t size = hash_size(ticket.suite);
  transcript.add(hello.first(hello.size() - 2 - 1 - size));
  const KeySchedule schedule(ticket.suite, ticket.key.view());
  const Digest binder = schedule.binder(transcript.hash(ticket.suite));
  std::ranges::copy(binder.view(), hello.last(size).begin());
}

}  // namespace

Hello::Hello(const Persona& persona, const ClientOptions& options, const Entropy& entropy)
    : persona_(persona), options_(options), layout_(ClientHello::parse(persona.hello).value()) {
  for (uint16_t& value : grease_) {
    value = static_cast<uint16_t>(0x0a0a + 0x1010 * below(entropy, 16));
  }
  // Two extensions may not share a type, and this is how BoringSSL parts them.
  if (grease_[kLast] == grease_[kFirst]) {
    grease_[kLast] ^= 0x1010;
  }
  if (options.for_socket) {
    keep_to_http1(layout_.extensions.list);
  }
  draw_order(entropy);
  draw_shares(entropy);
  draw_ech(entropy);
}

void Hello::draw_order(const Entropy& entropy) {
  for (const Extension& extension : layout_.extensions.list) {
    if (extension.type != kPadding) {
      order_.push_back(extension);
    }
    if (extension.type == kKeyShare) {
      order_.push_back({kCookie, {}});
    }
  }
  if (!persona_.shuffles_extensions) {
    return;
  }
  // GREASE keeps its places at both ends.
  const auto first = std::ranges::find_if_not(order_, greased);
  const std::span moving(first, std::find_if(first, order_.end(), greased));
  for (size_t i = moving.size(); i > 1; --i) {
    std::swap(moving[i - 1], moving[below(entropy, i)]);
  }
}

void Hello::draw_shares(const Entropy& entropy) {
  for (const auto& [group, key] : layout_.key_shares()) {
    if (is_grease(static_cast<uint16_t>(group))) {
      greases_shares_ = true;
    } else {
      shares_.push_back(KeyShare::generate(group, entropy).value());
    }
  }
}

// A GREASE encrypted_client_hello: the persona's cipher, a random configuration id, a real X25519
// point (random bytes are off the curve half the time) and a random payload.
void Hello::draw_ech(const Entropy& entropy) {
  const auto captured = layout_.extensions.find(kEncryptedClientHello);
  if (!captured) {
    return;
  }
  Writer out;
  out.bytes(Reader(*captured).bytes(5)).u8(below(entropy, 256));
  out.prefixed(2, KeyShare::generate(Group::kX25519, entropy)->public_key());
  const size_t length = persona_.ech_lengths.at(below(entropy, persona_.ech_lengths.size()));
  entropy(out.u16(length).reserve(length));
  ech_ = out.take();
}

Bytes Hello::write(const std::optional<Ticket>& ticket, Transcript transcript, Instant now) const {
  const Bytes resumption = ticket ? ticket_extension(*ticket, now) : Bytes();
  Writer out;
  out.u8(static_cast<uint8_t>(HandshakeType::kClientHello)).nested(3, [&] {
    out.u16(kTls12).bytes(options_.random).prefixed(1, session_id());
    write_list(out, 2, layout_.cipher_suites, kSuite);
    out.u8(1).u8(0).nested(2, [&] {
      for (const Extension& extension : order_) {
        write_extension(out, extension);
      }
      write_padding(out, resumption.size());
      out.bytes(resumption);
    });
  });
  Bytes message = out.take();
  if (ticket) {
    fill_binder(message, *ticket, transcript);
  }
  return message;
}

void Hello::write_extension(Writer& out, const Extension& extension) const {
  if (greased(extension)) {
    out.u16(grease_[&extension == order_.data() ? kFirst : kLast]).prefixed(2, extension.body);
    return;
  }
  if (extension.type == kCookie && cookie_.empty()) {
    return;
  }
  out.u16(static_cast<uint16_t>(extension.type)).nested(2, [&] {
    switch (extension.type) {
      case kServerName:
        out.nested(2, [&] { out.u8(0).prefixed(2, as_bytes(options_.server_name)); });
        break;
      case kSupportedGroups:
        write_list(out, 2, layout_.values(extension.type), kGroup);
        break;
      case kSignatureAlgorithms:
        write_list(out, 2, layout_.values(extension.type), kSignature);
        break;
      case kSupportedVersions:
        write_list(out, 1, layout_.values(extension.type), kVersion);
        break;
      case kKeyShare:
        write_shares(out);
        break;
      case kEncryptedClientHello:
        out.bytes(ech_);
        break;
      case kCookie:
        out.bytes(cookie_);
        break;
      default:
        out.bytes(extension.body);
    }
  });
}

void Hello::write_list(Writer& out, size_t width, std::span<const uint16_t> values,
                       Place place) const {
  out.number(width, 2 * values.size());
  for (const uint16_t value : values) {
    out.u16(is_grease(value) ? grease_.at(place) : value);
  }
}

void Hello::write_shares(Writer& out) const {
  out.nested(2, [&] {
    if (greases_shares_) {
      out.u16(grease_[kGroup]).u16(1).u8(0);
    }
    for (const KeyShare& share : shares_) {
      out.u16(static_cast<uint16_t>(share.group())).prefixed(2, share.public_key());
    }
  });
}

// RFC 7685, with the one byte at least that OpenSSL and BoringSSL both write.
void Hello::write_padding(Writer& out, size_t still_to_come) const {
  const size_t size = out.size() + still_to_come;
  if (persona_.pads_hello && size >= 256 && size < 512) {
    const size_t missing = 512 - size;
    out.u16(static_cast<uint16_t>(kPadding)).prefixed(2, Bytes(missing > 4 ? missing - 4 : 1));
  }
}

bool Hello::retry(const ServerHello& request, const Entropy& entropy) {
  cookie_ = to_bytes(request.extensions.find(kCookie).value_or(ByteView()));
  if (cookie_.size() > kMaxCookie) {
    return false;
  }
  if (!request.group) {
    return !cookie_.empty();
  }
  if (share(*request.group) || !offers(kSupportedGroups, static_cast<uint16_t>(*request.group))) {
    return false;
  }
  auto fresh = KeyShare::generate(*request.group, entropy);
  if (fresh) {
    shares_ = {std::move(*fresh)};
    greases_shares_ = false;
  }
  return fresh.has_value();
}

bool Hello::offers(ExtensionType list, uint16_t value) const {
  return std::ranges::count(layout_.values(list), value) > 0;
}

ByteView Hello::session_id() const {
  return ByteView(options_.session_id).first(layout_.session_id.size());
}

const KeyShare* Hello::share(Group group) const {
  const auto found = std::ranges::find(shares_, group, &KeyShare::group);
  return found == shares_.end() ? nullptr : &*found;
}

}  // namespace refract::tls
