#pragma once

#include <utility>

#include "client/proxy/answer_head.hpp"
#include "client/proxy/early_answer.hpp"
#include "tunnel/types.hpp"

namespace refract::client {

// An answer of the proxy's own, after which it closes.
Bytes http_refusal(unsigned status, std::string_view why);

// Carries one `http://` request that a program has sent to the proxy, and its answer (RFC 9110
// section 7.6). The program's next request may be for another site and has the proxy's password,
// so nothing passes beyond the request's end. Only a WebSocket goes on, once the site has agreed.
//
// An answer's head always says "close": programs differ over where an answer ends, and repeat
// unasked a request that fails on a connection that they have used before. All that follows the
// head is copied, and the program finds its end as it would on plain TCP.
class HttpForwarder {
 public:
  static constexpr size_t kLongestHead = AnswerHead::kLongest;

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
  // The proxy has answered in the site's place, and the stream is of no more use.
  [[nodiscard]] bool has_refused() const { return stage_ == Stage::kRefused; }
  // The request's chunks cannot be followed, so both ends must get an error.
  [[nodiscard]] bool is_malformed() const { return request_.failed(); }

  // The end of an early redirection waits, though some programs give their upload up at its head.
  [[nodiscard]] bool may_wait_in_vain() const;
  // The answer says that the site has taken the body, and does not ask for it elsewhere.
  [[nodiscard]] bool has_accepted_body() const;
  Bytes stop_waiting() { return early_ ? early_->release() : Bytes(); }

 private:
  enum class Stage : uint8_t { kHead, kBody, kRefused, kWebSocket };

  Bytes read_head(ByteView& from_site);
  Bytes begin_body(Http1Head head);
  Bytes refuse(std::string_view why);

  Http1Parser request_;
  AnswerHead answer_;
  std::optional<EarlyAnswer> early_;
  Bytes request_head_;
  Stage stage_ = Stage::kHead;
  // The program has sent bytes behind its request.
  bool has_sent_more_ = false;
  // It holds its body back until the site asks for it.
  bool awaits_continue_ = false;
  // Another interim answer was passed as a 100.
  bool has_hidden_answer_ = false;
};

}  // namespace refract::client
