#include "client/proxy/proxy_handshake.hpp"

#include <absl/strings/ascii.h>

#include "client/proxy/socks_datagram.hpp"
#include "crypto/key.hpp"

namespace refract::client {
namespace {

using tunnel::Ending;

constexpr uint8_t kSocks4 = 4;
constexpr uint8_t kSocks5 = 5;
constexpr uint8_t kNoAuthentication = 0;
constexpr uint8_t kPassword = 2;
constexpr uint8_t kNoMethod = 0xff;
constexpr uint8_t kConnect = 1;
constexpr uint8_t kAssociate = 3;
constexpr uint8_t kCredentials = 1;

enum class Socks : uint8_t {
  kSucceeded = 0,
  kFailure = 1,
  kNotAllowed = 2,
  kNetworkUnreachable = 3,
  kHostUnreachable = 4,
  kRefused = 5,
  kBadCommand = 7,
  kBadAddressType = 8,
};

Bytes socks_reply(Socks code, const tunnel::Destination& bound = {"0.0.0.0", 0}) {
  return Writer()
      .u8(kSocks5)
      .u8(static_cast<uint8_t>(code))
      .u8(0)
      .bytes(socks_address(bound))
      .take();
}

Bytes socks4_reply(bool granted) {
  constexpr uint8_t kGranted = 0x5a, kRejected = 0x5b;
  return Writer().u8(0).u8(granted ? kGranted : kRejected).u16(0).u32(0).take();
}

// Fails `in` if the text has no end yet.
std::string_view read_terminated(Reader& in) {
  const std::string_view text = as_text(in.bytes(as_text(Reader(in).rest()).find('\0')));
  in.u8();
  return text;
}

struct Refusal {
  Socks socks;
  unsigned http;
  std::string_view why;
};

Refusal refusal(Ending ending) {
  switch (ending) {
    case Ending::kRefused:
      return {Socks::kRefused, 502, "The destination refused the connection."};
    case Ending::kUnreachable:
      return {Socks::kHostUnreachable, 502, "The destination does not answer."};
    case Ending::kUnknownHost:
      return {Socks::kHostUnreachable, 502, "No host has that name."};
    case Ending::kForbidden:
      return {Socks::kNotAllowed, 403, "The relay does not connect to that address."};
    case Ending::kTunnelLost:
      return {Socks::kNetworkUnreachable, 503, "No relay is in reach."};
    case Ending::kNoResolver:
      return {Socks::kFailure, 502, "The relay cannot look names up."};
    case Ending::kNoPort:
      return {Socks::kFailure, 502, "The relay has no port left for that destination."};
    default:
      return {Socks::kFailure, 502, "The proxy or its relay could not open the connection."};
  }
}

}  // namespace

void ProxyHandshake::handle_input(ByteView bytes) {
  append(input_, bytes);
  if (stage_ == Stage::kFirstByte && !input_.empty()) {
    stage_ = input_[0] == kSocks5   ? Stage::kMethods
             : input_[0] == kSocks4 ? Stage::kSocks4
                                    : Stage::kHttp;
    if (stage_ == Stage::kHttp && !absl::ascii_isalpha(input_[0]) &&
        !absl::ascii_isspace(input_[0])) {
      fail("neither SOCKS nor HTTP", ByteArray<2>{kSocks5, kNoMethod});
    }
  }
  while (state_ == State::kReading && !input_.empty()) {
    // Some send their credentials without waiting to hear that none are needed.
    if (stage_ == Stage::kCredentialsOrRequest) {
      stage_ = input_[0] == kCredentials ? Stage::kCredentials : Stage::kRequest;
    }
    const size_t taken = stage_ == Stage::kMethods       ? read_methods()
                         : stage_ == Stage::kCredentials ? read_credentials()
                         : stage_ == Stage::kRequest     ? read_request()
                         : stage_ == Stage::kSocks4      ? read_socks4()
                                                         : read_http();
    if (taken == 0) {
      return;
    }
    input_.erase(input_.begin(), input_.begin() + static_cast<ptrdiff_t>(taken));
  }
}

size_t ProxyHandshake::read_methods() {
  Reader in(input_);
  in.u8();
  const ByteView methods = in.prefixed(1);
  if (!in.ok()) {
    return 0;
  }
  const bool open = password_.empty() && std::ranges::count(methods, kNoAuthentication) > 0;
  if (!open && std::ranges::count(methods, kPassword) == 0) {
    return fail(password_.empty() ? "no SOCKS5 authentication method in common"
                                  : "the proxy's password is missing",
                ByteArray<2>{kSocks5, kNoMethod});
  }
  append(output_, ByteArray<2>{kSocks5, open ? kNoAuthentication : kPassword});
  stage_ = open ? Stage::kCredentialsOrRequest : Stage::kCredentials;
  return input_.size() - in.remaining();
}

// RFC 1929. With no password any are accepted: Tor and some browsers insist on sending them. Some
// programs give SOCKS's own version here.
size_t ProxyHandshake::read_credentials() {
  Reader in(input_);
  const uint8_t version = in.u8();
  if (version != kCredentials && version != kSocks5) {
    return fail("malformed SOCKS5 credentials", ByteArray<2>{1, 1});
  }
  in.prefixed(1);
  const ByteView password = in.prefixed(1);
  if (!in.ok()) {
    return 0;
  }
  if (!admits(as_text(password))) {
    return fail("the proxy's password is wrong", ByteArray<2>{version, 1});
  }
  append(output_, ByteArray<2>{version, 0});
  stage_ = Stage::kRequest;
  return input_.size() - in.remaining();
}

size_t ProxyHandshake::read_request() {
  Reader in(input_);
  if (in.u8() != kSocks5) {
    return fail("malformed SOCKS5 request", socks_reply(Socks::kFailure));
  }
  const uint8_t command = in.u8();
  in.u8();
  const auto address = read_socks_address(in);
  if (!in.ok()) {
    return 0;
  }
  if (!address) {
    return fail("unknown SOCKS5 address type", socks_reply(Socks::kBadAddressType));
  }
  if (command == kAssociate) {
    // Some programs name their first peer here, and not themselves.
    const bool is_own = address->host == "0.0.0.0" || address->host == "::" ||
                        address->host == "0" || address->host == "127.0.0.1" ||
                        address->host == "::1";
    datagram_source_ = is_own ? address->port : 0;
    destination_ = tunnel::Destination::association();
    state_ = State::kDone;
  } else if (command != kConnect) {
    return fail("only SOCKS5 CONNECT and UDP ASSOCIATE are supported, not BIND",
                socks_reply(Socks::kBadCommand));
  } else if (!set_destination(address->host, address->port)) {
    return fail("the host name is empty or not printable ASCII", socks_reply(Socks::kFailure));
  }
  return input_.size() - in.remaining();
}

// With an address of 0.0.0.x, SOCKS4a gives a name after the user's.
size_t ProxyHandshake::read_socks4() {
  constexpr size_t kLongest = 1024;
  Reader in(ByteView(input_).first(std::min(input_.size(), kLongest)));
  in.u8();
  const uint8_t command = in.u8();
  const uint16_t port = in.u16();
  const ByteArray<4> address = in.array<4>();
  read_terminated(in);
  const bool named = Reader(address).u24() == 0;
  const std::string host =
      named ? std::string(read_terminated(in)) : IpAddress::from_bytes(address).to_string();
  if (!in.ok() && input_.size() < kLongest) {
    return 0;
  }
  if (!password_.empty()) {
    return fail("SOCKS4 cannot give the proxy's password: use SOCKS5", socks4_reply(false));
  }
  if (!in.ok() || command != kConnect || !set_destination(host, port)) {
    return fail("only SOCKS4 CONNECT to a printable name or an address is supported",
                socks4_reply(false));
  }
  return std::min(input_.size(), kLongest) - in.remaining();
}

bool ProxyHandshake::admits(std::string_view password) const {
  return password_.empty() ||
         crypto::same_bytes(crypto::hash(as_bytes(password)), crypto::hash(as_bytes(password_)));
}

// Programs pass on a name as they have it: with a C string's end, or an address in a URL's
// brackets.
bool ProxyHandshake::set_destination(std::string_view host, uint16_t port) {
  host.remove_suffix(host.ends_with('\0') ? 1 : 0);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  destination_ = {std::string(host), port};
  const bool is_host = destination_.valid() && !destination_.is_association();
  state_ = is_host ? State::kDone : state_;
  return is_host;
}

Bytes ProxyHandshake::take_early_data() {
  if (!forwarder_) {
    return std::exchange(input_, {});
  }
  Bytes early = forwarder_->take_request_head();
  append(early, forwarder_->own_part(std::exchange(input_, {})));
  return early;
}

size_t ProxyHandshake::fail(std::string_view error, ByteView reply) {
  state_ = State::kFailed;
  error_ = error;
  append(output_, reply);
  return 0;
}

Bytes ProxyHandshake::association_reply(const Endpoint& port) {
  return socks_reply(Socks::kSucceeded, {port.address.to_string(), port.port});
}

Bytes ProxyHandshake::reply(std::optional<Ending> failure) const {
  if (stage_ == Stage::kSocks4) {
    return socks4_reply(!failure);
  }
  if (forwarder_ && !failure) {
    return {};
  }
  if (stage_ != Stage::kHttp) {
    return socks_reply(failure ? refusal(*failure).socks : Socks::kSucceeded);
  }
  return failure ? http_refusal(refusal(*failure).http, refusal(*failure).why)
                 : to_bytes(as_bytes("HTTP/1.1 200 Connection established\r\n\r\n"));
}

}  // namespace refract::client
