#pragma once

#include <optional>
#include <string>
#include <utility>

#include "client/proxy/http_forwarder.hpp"
#include "wire/address.hpp"

namespace refract::client {

// The server's side of what an application says before its stream begins: SOCKS5 (RFC 1928),
// SOCKS4 and 4a, or the head of an HTTP request, told apart by the first byte. proxy_handshake.cpp
// has SOCKS, and proxy_http.cpp has HTTP.
class ProxyHandshake {
 public:
  enum class State : uint8_t { kReading, kDone, kFailed };

  // With a password, a program has to give it. Any user name will do.
  explicit ProxyHandshake(std::string password = "") : password_(std::move(password)) {}
  [[nodiscard]] bool has_password() const { return !password_.empty(); }

  // Takes bytes. In kFailed, send the output and close.
  void handle_input(ByteView bytes);
  Bytes poll_output() { return std::exchange(output_, {}); }

  [[nodiscard]] State state() const { return state_; }
  // In kFailed: what was wrong, in words that repeat nothing the application sent.
  [[nodiscard]] std::string_view error() const { return error_; }

  // In kDone.
  [[nodiscard]] const tunnel::Destination& destination() const { return destination_; }
  // What the destination is to get of all that the application has sent so far.
  Bytes take_early_data();
  // Null unless the request is for an `http://` address.
  HttpForwarder* forwarder() { return forwarder_ ? &*forwarder_ : nullptr; }
  [[nodiscard]] bool is_http_connect() const { return stage_ == Stage::kHttp && !forwarder_; }
  // The reply to the request: success, or why not.
  [[nodiscard]] Bytes reply(std::optional<tunnel::Ending> failure) const;
  // If the destination is an association: the port that the program will send from, or 0 if it has
  // not said, and the reply that tells it where to send.
  [[nodiscard]] uint16_t datagram_source() const { return datagram_source_; }
  [[nodiscard]] static Bytes association_reply(const Endpoint& port);

 private:
  enum class Stage : uint8_t {
    kFirstByte,
    kMethods,
    kCredentials,
    kCredentialsOrRequest,
    kRequest,
    kSocks4,
    kHttp
  };

  // Each returns how many bytes it took, or 0 if it needs more.
  size_t read_methods();
  size_t read_credentials();
  size_t read_request();
  size_t read_socks4();
  size_t read_http();
  size_t fail(std::string_view error, ByteView reply);

  [[nodiscard]] bool admits(std::string_view password) const;
  bool set_destination(std::string_view host, uint16_t port);
  bool set_authority(std::string_view authority, uint16_t usual_port);
  void accept_http_head();
  void refuse_http(unsigned status, std::string_view why);

  std::string password_;
  State state_ = State::kReading;
  Stage stage_ = Stage::kFirstByte;
  Bytes input_;
  Bytes output_;
  std::string_view error_;
  tunnel::Destination destination_;
  uint16_t datagram_source_ = 0;
  Http1Parser http_{Http1Parser::Kind::kRequests, HttpForwarder::kLongestHead};
  // The request's first bytes.
  std::string opening_;
  std::optional<HttpForwarder> forwarder_;
};

}  // namespace refract::client
