#include "client/http_forwarder.hpp"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

namespace refract::client {
namespace {

// Ends a head with its fields, less those that concern only one connection. Unless it changes to
// another protocol, it says `Connection: close` in their place.
Bytes with_fields(std::string text, const Http1Head& head, bool closes) {
  for (const auto& [name, value] : head.fields) {
    const std::string lower = absl::AsciiStrToLower(name);
    const bool own = lower == "host" || lower == "keep-alive" || lower.starts_with("proxy-") ||
                     (lower == "connection" && closes);
    text += own ? "" : fmt::format("{}: {}\r\n", name, value);
  }
  text += closes ? "Connection: close\r\n\r\n" : "\r\n";
  return to_bytes(as_bytes(text));
}

}  // namespace

HttpForwarder::HttpForwarder(Http1Parser request, std::string_view authority, std::string_view path)
    : request_(std::move(request)) {
  const Http1Head& head = request_.head();
  request_head_ =
      with_fields(fmt::format("{} {}{} HTTP/1.{}\r\nHost: {}\r\n", head.method,
                              path.starts_with('/') ? "" : "/", path, head.version % 10, authority),
                  head, !head.upgrade);
}

ByteView HttpForwarder::own_part(ByteView from_program) {
  if (request_.head().upgrade) {
    return from_program;
  }
  ByteView rest = from_program;
  while (!rest.empty() && request_.is_reading()) {
    request_.read(rest);
  }
  return from_program.first(from_program.size() - rest.size());
}

Bytes HttpForwarder::read_response_head(ByteView& from_destination) {
  constexpr unsigned kSwitchingProtocols = 101;
  const ByteView offered = from_destination;
  response_.read(from_destination);
  append(response_head_, offered.first(offered.size() - from_destination.size()));
  if (response_.failed()) {
    awaits_head_ = false;
    return std::exchange(response_head_, {});
  }
  if (response_.state() == Http1Parser::State::kHead) {
    return {};
  }
  const Http1Head& head = response_.head();
  const bool interim = head.status / 100 == 1;
  awaits_head_ = interim && head.status != kSwitchingProtocols;
  Bytes passed =
      with_fields(fmt::format("HTTP/1.{} {} {}\r\n", head.version % 10, head.status, head.reason),
                  head, !interim);
  response_.restart();
  response_head_.clear();
  return passed;
}

}  // namespace refract::client
