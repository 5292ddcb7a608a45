#pragma once

#include <utility>

#include "tunnel/types.hpp"
#include "wire/http1.hpp"

namespace refract::client {

// An answer of the proxy's own, after which it closes.
Bytes http_refusal(unsigned status, std::string_view why);

// Carries one `http://` request that a program has sent to the proxy, and one answer (RFC 9110
// section 7.6). The program's next request may be for another site and has the proxy's password,
// so nothing passes beyond the end of either message. Only a WebSocket goes on, once the site has
// agreed to it.
//
// A program that saw an answer end too soon would take the rest for the next site's answer. So the
// connection is kept only after an answer whose end no parser can mistake.
class HttpForwarder {
 public:
  static constexpr size_t kLongestHead = 300 << 10;

  // `request` has read its head, and `authority` and `path` are the parts of its target.
  HttpForwarder(Http1Parser request, std::string_view authority, std::string_view path);

  // For the site, before anything else.
  Bytes take_request_head() { return std::exchange(request_head_, {}); }
  // The part of the program's bytes that belongs to this request.
  ByteView own_part(ByteView from_program);

  // Takes the site's next bytes, and returns what the program gets for them.
  Bytes read_answer(ByteView from_site);
  // So many of those were not taken, since they answer the request that was sent behind this one.
  [[nodiscard]] size_t left_over() const { return left_over_; }
  // The same for the site's clean end.
  Bytes read_end();
  // The program has been given a whole answer, and gets nothing more.
  [[nodiscard]] bool has_answered() const { return stage_ == Stage::kAnswered; }

  // The program has been given a whole answer, and may send another request.
  [[nodiscard]] bool awaits_request() const { return stage_ == Stage::kKept; }
  // What it has sent behind this request.
  Bytes take_later_bytes() { return std::exchange(later_bytes_, {}); }

  // Nothing so far speaks against another request on this connection.
  [[nodiscard]] bool may_keep() const { return may_keep_; }
  // Another request has gone to the site on the same stream, behind this one or before it.
  void set_followed() { is_followed_ = true; }
  void set_following() { may_go_unanswered_ = true; }
  [[nodiscard]] bool is_followed() const { return is_followed_; }

  // Unless this is empty, a message cannot be passed on whole, and both ends must get an error.
  // It repeats nothing that they sent.
  [[nodiscard]] std::string_view error() const { return error_; }

 private:
  enum class Stage : uint8_t { kHead, kBody, kAnswered, kKept, kWebSocket };

  Bytes read_head(ByteView& from_site);
  Bytes read_body(ByteView& from_site);
  Bytes refuse(std::string_view why);

  Http1Parser request_;
  Http1Parser answer_;
  Bytes request_head_;
  Stage stage_ = Stage::kHead;
  // The program has sent bytes behind its request.
  bool has_sent_more_ = false;
  bool may_keep_;
  bool is_followed_ = false;
  // A site may close a kept connection before any answer, and a program then asks again.
  bool may_go_unanswered_ = false;
  size_t left_over_ = 0;
  bool rewrites_chunks_ = false;
  Bytes later_bytes_;
  std::string_view error_;
};

}  // namespace refract::client
