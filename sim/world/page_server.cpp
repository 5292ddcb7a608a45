#include "sim/world/page_server.hpp"

#include <fmt/format.h>

#include "cover/http2.hpp"

namespace refract::sim {
namespace {

using tls::ContentType;

// As in the sample profiles.
constexpr size_t kTicketSize = 265;

Bytes http1_page() {
  const std::string head =
      fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", PageServer::kPageSize);
  return Writer().bytes(as_bytes(head)).bytes(Bytes(PageServer::kPageSize, 'p')).take();
}

// The page is its one message, and a Close follows.
Bytes socket_with_page() {
  constexpr std::string_view kHead =
      "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\r\n";
  return Writer()
      .bytes(as_bytes(kHead))
      .u8(0x82)
      .u8(126)
      .prefixed(2, Bytes(PageServer::kPageSize, 'p'))
      .u8(0x88)
      .u8(0)
      .take();
}

Bytes http2_page(uint32_t stream) {
  Writer out;
  out.u24(1).u8(NGHTTP2_HEADERS).u8(NGHTTP2_FLAG_END_HEADERS).u32(stream).u8(0x88);
  out.u24(PageServer::kPageSize).u8(NGHTTP2_DATA).u8(NGHTTP2_FLAG_END_STREAM).u32(stream);
  return out.bytes(Bytes(PageServer::kPageSize, 'p')).take();
}

// With windows so wide that no upload waits.
Bytes http2_settings() {
  Writer out;
  out.u24(6)
      .u8(NGHTTP2_SETTINGS)
      .u8(0)
      .u32(0)
      .u16(NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE)
      .u32(1 << 30);
  return out.u24(4).u8(NGHTTP2_WINDOW_UPDATE).u8(0).u32(0).u32(1 << 30).take();
}

}  // namespace

PageServer::PageServer(const Station::Site& site, crypto::Random& random)
    : site_(site),
      tls_(site.credentials, {.protocol = is_http2() ? "h2" : "http/1.1"}, random),
      http_(cover::HttpReader::make(site.protocol, cover::Side::kClient)) {}

bool PageServer::read(ByteView bytes) {
  bool is_http = true;
  while (const auto record = splitter_.next(bytes)) {
    const bool was_established = tls_.established();
    const auto plain = tls_.handle_record(*record);
    if (tls_.established() && !was_established) {
      send_tickets();
    } else if (plain && plain->type == ContentType::kApplicationData) {
      is_http &= serve(plain->content);
    }
  }
  return is_http;
}

void PageServer::send_tickets() {
  for (size_t i = 0; i < (tls_.resumed() ? site_.tickets / 2 : site_.tickets); ++i) {
    tls_.outbox().send(ContentType::kHandshake, tls_.ticket(kTicketSize));
  }
}

bool PageServer::serve(ByteView bytes) {
  const auto pieces = http_->read(bytes);
  if (!pieces) {
    return false;
  }
  if (is_http2() && !std::exchange(greeted_, true)) {
    tls_.outbox().send(ContentType::kApplicationData, http2_settings());
  }
  for (const cover::Piece& piece : *pieces) {
    if (piece.head && piece.head->opens_socket) {
      has_answered_ = true;
      tls_.outbox().send(ContentType::kApplicationData, socket_with_page());
    } else if (piece.last && piece.kind != cover::Piece::Kind::kControl) {
      has_answered_ = true;
      tls_.outbox().send(ContentType::kApplicationData,
                         is_http2() ? http2_page(piece.stream) : http1_page());
    }
  }
  return true;
}

}  // namespace refract::sim
