#pragma once

// Parsers for handshake messages. Their results point into the bytes that they were given.

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "tls/protocol.hpp"
#include "wire/bytes.hpp"

namespace refract::tls {

inline constexpr size_t kMessageHeaderSize = 4;
inline constexpr size_t kMaxMessageSize = 1 << 17;

struct Message {
  HandshakeType type{};
  ByteView body;
  // Header and body, as the transcript hashes them.
  ByteView whole;

  // The message at the front of `bytes`, if all of it is there.
  static std::optional<Message> parse(ByteView bytes);
};

// Joins the contents of handshake records and cuts them into messages.
class MessageSplitter {
 public:
  // False if the next message announces more than kMaxMessageSize bytes.
  [[nodiscard]] bool add(ByteView content);
  // Valid until the next add().
  std::optional<Message> next();
  [[nodiscard]] ByteView rest() const { return ByteView(held_).subspan(taken_); }
  [[nodiscard]] bool empty() const { return taken_ == held_.size(); }

 private:
  Bytes held_;
  size_t taken_ = 0;
};

struct Extension {
  ExtensionType type{};
  ByteView body;
};

struct Extensions {
  std::vector<Extension> list;

  // From the list without its length. Nothing if it is malformed or repeats a type.
  static std::optional<Extensions> parse(ByteView bytes);
  [[nodiscard]] std::optional<ByteView> find(ExtensionType type) const;
};

struct ClientHello {
  ByteArray<32> random{};
  ByteView session_id;
  std::vector<uint16_t> cipher_suites;
  Extensions extensions;

  static std::optional<ClientHello> parse(ByteView body);
  [[nodiscard]] std::string_view server_name() const;
  [[nodiscard]] std::vector<std::string_view> protocols() const;
  // The 16-bit values listed in supported_groups, signature_algorithms, supported_versions or
  // compress_certificate.
  [[nodiscard]] std::vector<uint16_t> values(ExtensionType type) const;
  [[nodiscard]] std::vector<std::pair<Group, ByteView>> key_shares() const;
  [[nodiscard]] bool offers_resumption() const {
    return extensions.find(ExtensionType::kPreSharedKey).has_value();
  }
};

// The random that marks a HelloRetryRequest: the SHA-256 of that word.
inline constexpr ByteArray<32> kRetryRandom{
    0xcf, 0x21, 0xad, 0x74, 0xe5, 0x9a, 0x61, 0x11, 0xbe, 0x1d, 0x8c, 0x02, 0x1e, 0x65, 0xb8, 0x91,
    0xc2, 0xa2, 0x11, 0x16, 0x7a, 0xbb, 0x8c, 0x5e, 0x07, 0x9e, 0x09, 0xe2, 0xc8, 0xa8, 0x33, 0x9c};

// A ServerHello or a HelloRetryRequest, of TLS 1.3 or earlier.
struct ServerHello {
  uint16_t version = 0;
  ByteArray<32> random{};
  ByteView session_id;
  uint16_t cipher_suite = 0;
  std::optional<Group> group;
  ByteView key_share;
  // Which of the client's tickets the server took, if it resumes.
  std::optional<uint16_t> ticket_index;
  Extensions extensions;

  static std::optional<ServerHello> parse(ByteView body);
  [[nodiscard]] bool is_retry() const;
};

struct EncryptedExtensions {
  // The ALPN protocol; empty if the server chose none.
  std::string_view protocol;
  Extensions extensions;

  static std::optional<EncryptedExtensions> parse(ByteView body);
};

struct NewSessionTicket {
  uint32_t lifetime_s = 0;
  uint32_t age_add = 0;
  ByteView nonce;
  ByteView identity;

  static std::optional<NewSessionTicket> parse(ByteView body);
};

}  // namespace refract::tls
