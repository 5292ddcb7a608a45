#pragma once

// Made-up WebSockets, as Chromium opens them.

#include "cover/staged_capture.hpp"
#include "cover/websocket.hpp"

namespace refract::cover {

inline const std::string kSwitched =
    "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: websocket\r\n"
    "Sec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\r\n\r\n";
inline constexpr std::string_view kOwnOrigin = "Origin: https://decoy.example\r\n";

inline std::string upgrade_request(std::string_view fields = kOwnOrigin) {
  return fmt::format(
      "GET /socket HTTP/1.1\r\nHost: decoy.example\r\nConnection: Upgrade\r\nPragma: no-cache\r\n"
      "Cache-Control: no-cache\r\nUser-Agent: {}\r\nUpgrade: websocket\r\n{}"
      "Sec-WebSocket-Version: 13\r\nAccept-Encoding: gzip, deflate, br, zstd\r\n"
      "Accept-Language: en-US,en;q=0.9\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"
      "Sec-WebSocket-Extensions: permessage-deflate; client_max_window_bits\r\n\r\n",
      std::string(100, 'u'), fields);
}

inline std::string socket_frame(Side sender, uint8_t opcode, size_t size) {
  const size_t width = size < 126 ? 0 : size < 65'536 ? 2 : 8;
  Writer out;
  out.u8(0x80 | opcode);
  out.u8((sender == Side::kClient ? 0x80 : 0) | (width == 0 ? size : width == 2 ? 126 : 127));
  if (width > 0) {
    out.number(width, size);
  }
  out.bytes(Bytes(sender == Side::kClient ? 4 : 0));
  return std::string(as_text(out.view())) + std::string(size, 'm');
}

// Ends just after the server's answer has arrived.
inline void stage_upgrade(StagedCapture& capture, std::string_view fields = kOwnOrigin) {
  capture.connect();
  capture.wait(100us).send(Side::kClient, upgrade_request(fields));
  capture.wait(StagedCapture::kOneWay + 1ms).send(Side::kServer, kSwitched);
  capture.wait(StagedCapture::kOneWay + 1ms);
}

// The server pushes at intervals, and the client replies to each.
struct StagedSocket {
  size_t pushes = 20;
  Duration interval = 1s;
  size_t push = 300;
  size_t reply = 200;
};

inline void stage_socket(StagedCapture& capture, const StagedSocket& socket) {
  stage_upgrade(capture);
  for (size_t i = 0; i < socket.pushes; ++i) {
    capture.wait(socket.interval).send(Side::kServer, socket_frame(Side::kServer, 2, socket.push));
    capture.wait(StagedCapture::kOneWay + 1ms);
    capture.send(Side::kClient, socket_frame(Side::kClient, 2, socket.reply));
  }
  capture.wait(500ms).send(Side::kClient, socket_frame(Side::kClient, 8, 2)).wait(100us).close();
}

struct StagedSite {
  size_t pages = 0;
  size_t sockets = 16;
  StagedSocket socket;
};

// Its stored profile. A visit to its pages makes two requests.
inline Bytes staged_socket_site(const StagedSite& site) {
  StagedCapture capture;
  for (size_t i = 0; i < site.sockets; ++i) {
    StagedSocket socket = site.socket;
    socket.pushes += i;
    socket.reply += 7 * i;
    stage_socket(capture, socket);
  }
  for (size_t i = 0; i < site.pages; ++i) {
    capture.connect();
    for (const Duration pause : {100us, 300'000us}) {
      capture.wait(pause).send(
          Side::kClient, fmt::format("GET / HTTP/1.1\r\nHost: decoy.example\r\nAccept: {}\r\n\r\n",
                                     std::string(200, 'a')));
      capture.wait(StagedCapture::kOneWay + 1ms)
          .send(Side::kServer, "HTTP/1.1 200 OK\r\nETag: 1\r\nContent-Length: 9000\r\n\r\n" +
                                   std::string(9000, 'b'));
      capture.wait(StagedCapture::kOneWay);
    }
    capture.wait(1ms).close();
  }
  return capture.learn().profile;
}

}  // namespace refract::cover
