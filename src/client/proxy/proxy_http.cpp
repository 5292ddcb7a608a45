// The proxy's HTTP: CONNECT (RFC 9110 section 9.3.6), and requests for `http://` addresses.

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "client/proxy/proxy_handshake.hpp"

namespace refract::client {
namespace {

constexpr unsigned kPasswordNeeded = 407;

// RFC 7617
std::string basic_password(const Http1Head& head) {
  constexpr absl::string_view kScheme = "basic ";
  const std::string field(head.find("proxy-authorization").value_or(""));
  std::string credentials;
  if (absl::StartsWithIgnoreCase(field, kScheme)) {
    absl::Base64Unescape(field.substr(kScheme.size()), &credentials);
  }
  return credentials.substr(credentials.find(':') + 1);
}

// Any web page can send such a request to a port of the user's computer, and can tell whether HTTP
// came back.
bool is_for_a_web_server(std::string_view opening) {
  const size_t target = opening.find_first_not_of(' ', opening.find(' '));
  return target != std::string_view::npos && opening[target] == '/';
}

}  // namespace

void ProxyHandshake::refuse_http(unsigned status, std::string_view why) {
  fail(why, http_refusal(status, why));
}

size_t ProxyHandshake::read_http() {
  constexpr size_t kOpening = 64;
  ByteView rest = input_;
  http_.read(rest);
  const size_t taken = input_.size() - rest.size();
  opening_ += as_text(input_).substr(0, std::min(taken, kOpening - opening_.size()));
  if (is_for_a_web_server(opening_)) {
    fail("this is a proxy, not a web server", {});
  } else if (http_.state() == Http1Parser::State::kTooLong) {
    refuse_http(431, "the HTTP request is too long");
  } else if (http_.failed()) {
    refuse_http(400, "malformed HTTP request");
  } else if (http_.state() != Http1Parser::State::kHead) {
    accept_http_head();
  }
  return taken;
}

void ProxyHandshake::accept_http_head() {
  constexpr std::string_view kSchemeEnd = "://";
  constexpr uint16_t kHttpPort = 80, kHttpsPort = 443;
  const Http1Head& head = http_.head();
  if (!admits(basic_password(head))) {
    refuse_http(kPasswordNeeded, "the proxy's password is missing or wrong");
    return;
  }
  const std::string target = head.target.substr(0, head.target.find('#'));
  const size_t scheme = target.find(kSchemeEnd);
  const size_t start = scheme == std::string::npos ? 0 : scheme + kSchemeEnd.size();
  const size_t end = std::min(target.find_first_of("/?", start), target.size());
  std::string authority = target.substr(start, end - start);
  authority.erase(0, authority.rfind('@') + 1);
  const bool plain = absl::StartsWithIgnoreCase(target, "http://");
  const bool connects = absl::EqualsIgnoreCase(head.method, "connect");
  if (!connects && !plain) {
    refuse_http(501, "only CONNECT and http:// addresses are supported");
  } else if (head.find("transfer-encoding") && !head.chunked) {
    refuse_http(400, "the end of the HTTP request cannot be told");  // RFC 9112 section 6.3
  } else if (!set_authority(authority, plain ? kHttpPort : kHttpsPort)) {
    refuse_http(400, "the target must be HOST:PORT");
  } else if (!connects) {
    forwarder_.emplace(std::move(http_), authority, target.substr(end));
  }
}

// Some programs leave the brackets off an IPv6 address. Its last group is then the port.
bool ProxyHandshake::set_authority(std::string_view authority, uint16_t usual_port) {
  const size_t colon = authority.ends_with(']') ? std::string_view::npos : authority.rfind(':');
  uint32_t port = usual_port;
  const std::string digits(colon == std::string_view::npos ? "" : authority.substr(colon + 1));
  return (digits.empty() || (absl::SimpleAtoi(digits, &port) && port <= UINT16_MAX)) &&
         set_destination(authority.substr(0, colon), port);
}

}  // namespace refract::client
