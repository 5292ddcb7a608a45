#pragma once

// Strict HTTP servers without sockets, built on libraries that share no code with the
// request writers.

#include <fmt/format.h>
#include <nghttp2/nghttp2.h>

#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <map>
#include <optional>
#include <utility>

#include "wire/bytes.hpp"

namespace refract::cover {

class TestServer {
 public:
  TestServer() = default;
  TestServer(const TestServer&) = delete;
  virtual ~TestServer() = default;

  // Returns what it sends in reply.
  virtual Bytes handle(ByteView bytes) = 0;

  size_t requests = 0;
  size_t errors = 0;
  std::vector<std::string> cookies;
};

class Http1Server final : public TestServer {
 public:
  Bytes handle(ByteView bytes) override {
    namespace http = boost::beast::http;
    unread_ += as_text(bytes);
    boost::beast::error_code error;
    while (!unread_.empty() && !error) {
      unread_.erase(0, parser_->put(boost::asio::buffer(unread_), error));
      if (!error && parser_->is_done()) {
        errors += parser_->get().method() == http::verb::unknown ? 1 : 0;
        if (const auto cookie = parser_->get()[http::field::cookie]; cookie.starts_with("s=")) {
          cookies.emplace_back(cookie);
        }
        answer();
        parser_.emplace();
      }
    }
    errors += error && error != http::error::need_more ? 1 : 0;
    return std::exchange(out_, {});
  }

 private:
  static constexpr size_t kAnswerSize = 30'000;

  // Beast as it comes: the product's wrapper forgives what a server may refuse.
  struct Parser : boost::beast::http::request_parser<boost::beast::http::string_body> {
    Parser() {
      header_limit(1 << 16);
      body_limit(UINT64_MAX);
    }
  };

  void answer() {
    ++requests;
    append(out_,
           as_bytes(fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n", kAnswerSize)));
    out_.resize(out_.size() + kAnswerSize);
  }

  std::optional<Parser> parser_{std::in_place};
  std::string unread_;
  Bytes out_;
};

// nghttp2 checks header blocks, Content-Length, stream states and flow control.
class Http2Server final : public TestServer {
 public:
  Http2Server() {
    nghttp2_session_callbacks* callbacks = nullptr;
    nghttp2_session_callbacks_new(&callbacks);
    nghttp2_session_callbacks_set_on_frame_recv_callback(callbacks, on_frame);
    nghttp2_session_callbacks_set_on_header_callback(callbacks, on_header);
    nghttp2_session_callbacks_set_on_frame_send_callback(callbacks, on_sent);
    nghttp2_session_server_new(&session_, callbacks, this);
    nghttp2_session_callbacks_del(callbacks);
    nghttp2_submit_settings(session_, 0, nullptr, 0);
  }
  ~Http2Server() override { nghttp2_session_del(session_); }

  Bytes handle(ByteView bytes) override {
    errors += nghttp2_session_mem_recv(session_, bytes.data(), bytes.size()) < 0 ? 1 : 0;
    Bytes out;
    const uint8_t* data = nullptr;
    for (ssize_t size = 0; (size = nghttp2_session_mem_send(session_, &data)) > 0;) {
      append(out, {data, static_cast<size_t>(size)});
    }
    return out;
  }

 private:
  static int on_header(nghttp2_session* /*session*/, const nghttp2_frame* /*frame*/,
                       const uint8_t* name, size_t name_size, const uint8_t* value, size_t size,
                       uint8_t /*flags*/, void* self) {
    if (as_text({name, name_size}) == "cookie") {
      static_cast<Http2Server*>(self)->cookies.emplace_back(as_text({value, size}));
    }
    return 0;
  }

  static int on_sent(nghttp2_session* /*session*/, const nghttp2_frame* frame, void* self) {
    const bool complains = frame->hd.type == NGHTTP2_RST_STREAM || frame->hd.type == NGHTTP2_GOAWAY;
    static_cast<Http2Server*>(self)->errors += complains ? 1 : 0;
    return 0;
  }

  // The sample visits open no window, so an answer is a head alone.
  static int on_frame(nghttp2_session* session, const nghttp2_frame* frame, void* self) {
    if (frame->hd.stream_id != 0 && (frame->hd.flags & NGHTTP2_FLAG_END_STREAM) != 0) {
      ++static_cast<Http2Server*>(self)->requests;
      Bytes name = to_bytes(as_bytes(":status"));
      Bytes value = to_bytes(as_bytes("200"));
      const nghttp2_nv status{name.data(), value.data(), name.size(), value.size()};
      nghttp2_submit_response(session, frame->hd.stream_id, &status, 1, nullptr);
    }
    return 0;
  }

  nghttp2_session* session_ = nullptr;
};

}  // namespace refract::cover
