#pragma once

#include <asio/ip/tcp.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "content.hpp"
#include "wire/http1.hpp"

namespace refract::web {

struct HttpRequest {
  std::string path;
  bool body_is_right = true;  // It was the Content of `path`.
};

// The server's end of one blocking HTTP/1.1 connection. Throws std::system_error when it breaks.
class HttpPeer {
 public:
  explicit HttpPeer(asio::ip::tcp::socket socket);

  // Empty for anything that is not HTTP.
  std::optional<HttpRequest> read_request();

  void answer_text(int status, std::string_view type, std::string_view body);
  void answer_content(std::string_view path, size_t size);

  void begin_stream();
  // An empty chunk ends the stream.
  void write_chunk(std::string_view chunk);

 private:
  void write(std::string_view head, std::string_view body = {});

  asio::ip::tcp::socket socket_;
  std::string buffer_ = std::string(size_t{64} * 1024, '\0');
  ByteView unread_;
};

}  // namespace refract::web
