#include "http_peer.hpp"

#include <fmt/format.h>

#include <asio/write.hpp>

namespace refract::web {
namespace {

std::string head(int status, std::string_view type, size_t size) {
  return fmt::format("HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n\r\n",
                     http_status(status), type, size);
}

}  // namespace

HttpPeer::HttpPeer(asio::ip::tcp::socket socket) : socket_(std::move(socket)) {
  socket_.set_option(asio::ip::tcp::no_delay(true));
}

std::optional<HttpRequest> HttpPeer::read_request() {
  constexpr size_t kLongestHead = 64 << 10;
  Http1Parser parser(Http1Parser::Kind::kRequests, kLongestHead);
  std::optional<Content> body;
  bool body_is_right = true;
  while (parser.is_reading()) {
    if (unread_.empty()) {
      unread_ = as_bytes({buffer_.data(), socket_.read_some(asio::buffer(buffer_))});
    }
    if (const ByteView payload = parser.read(unread_); !payload.empty()) {
      if (!body) {
        body.emplace(parser.head().target);
      }
      body_is_right &= body->expect(as_text(payload));
    }
  }
  return parser.failed() ? std::nullopt
                         : std::optional(HttpRequest{parser.head().target, body_is_right});
}

void HttpPeer::answer_text(int status, std::string_view type, std::string_view body) {
  write(head(status, type, body.size()), body);
}

void HttpPeer::answer_content(std::string_view path, size_t size) {
  Content content(path);
  const std::string_view first = content.take(size);
  write(head(200, "application/octet-stream", size), first);
  content.write(size - first.size(), [&](std::string_view part) { write(part); });
}

void HttpPeer::begin_stream() {
  write(
      "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nCache-Control: no-cache\r\n"
      "X-Accel-Buffering: no\r\nTransfer-Encoding: chunked\r\n\r\n");
}

void HttpPeer::write_chunk(std::string_view chunk) {
  write(fmt::format("{:x}\r\n{}\r\n", chunk.size(), chunk));
}

void HttpPeer::write(std::string_view head, std::string_view body) {
  asio::write(socket_, std::array{asio::buffer(head), asio::buffer(body)});
}

}  // namespace refract::web
