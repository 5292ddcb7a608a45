#pragma once

#include <utility>

#include "tunnel/types.hpp"
#include "wire/http1.hpp"

namespace refract::client {

// An answer of the proxy's own, after which it closes.
Bytes http_refusal(unsigned status, std::string_view why);

// Carries one `http://` request that a program has sent to the proxy, and one answer (RFC 9110
// section 7.6). The program's next request may be for another site and has the proxy's password,
// so nothing passes beyond the end of either message, and then the connection closes.
// Only a WebSocket goes on, once the site has agreed to it.
//
// No connection is kept, whatever the answer: programs differ over where one ends, and repeat
// unasked a request that fails on a connection that they have used before.
class HttpForwarder {
 public:
  static constexpr size_t kLongestHead = 300 << 10;

  // `request` has read its head, and `authority` and `path` are the parts of its target.
  HttpForwarder(Http1Parser request, std::string_view authority, std::string_view path);

  // For the site, before anything else.
  Bytes take_request_head() { return std::exchange(request_head_, {}); }
  // The part of the program's bytes that belongs to this request.
  ByteView own_part(ByteView from_program);

  // Takes all of the site's next bytes, and returns what the program gets now. There may be none.
  Bytes read_answer(ByteView from_site);
  // The same for the site's clean end. `has_begun` if the program has had the start of an answer.
  Bytes read_end(bool has_begun = false);
  // And for any other end of the stream.
  Bytes read_failure(tunnel::Ending ending);
  // The answer's end waits for an upload that some programs give up at such an answer's head.
  [[nodiscard]] bool may_wait_in_vain() const {
    return !last_byte_.empty() && answer_.head().status / 100 != 2;
  }
  Bytes stop_waiting() { return std::exchange(last_byte_, {}); }
  // The program has been given a whole answer, and its connection is to close.
  [[nodiscard]] bool has_answered() const {
    return stage_ == Stage::kAnswered && last_byte_.empty();
  }

  // Unless this is empty, a message cannot be passed on whole, and both ends must get an error.
  // It repeats nothing that they sent.
  [[nodiscard]] std::string_view error() const { return error_; }

 private:
  enum class Stage : uint8_t { kHead, kBody, kAnswered, kWebSocket };

  Bytes read_head(ByteView& from_site);
  Bytes refuse(std::string_view why);

  Http1Parser request_;
  Http1Parser answer_;
  Bytes request_head_;
  Stage stage_ = Stage::kHead;
  // The program has sent bytes behind its request.
  bool has_sent_more_ = false;
  // It holds its body back until the site asks for it.
  bool awaits_continue_ = false;
  // The site has accepted a body that is still coming. A program would stop sending at the end of
  // an answer that says "close", so that waits.
  bool awaits_upload_ = false;
  Bytes last_byte_;
  // Another interim answer was passed as a 100.
  bool has_hidden_answer_ = false;
  std::string_view error_;
};

}  // namespace refract::client
