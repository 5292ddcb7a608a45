#pragma once

#include <utility>

#include "tunnel/types.hpp"
#include "wire/http1.hpp"

namespace refract::client {

// Carries one `http://` request that a program has sent to the proxy, and its response (RFC 9110
// section 7.6). The program's next request may be for another host, so both ends are told that the
// connection closes after this one.
class HttpForwarder {
 public:
  static constexpr size_t kLongestHead = 64 << 10;

  // `request` has read its head, and `authority` and `path` are the parts of its target.
  HttpForwarder(Http1Parser request, std::string_view authority, std::string_view path);

  // For the destination, before anything else.
  Bytes take_request_head() { return std::exchange(request_head_, {}); }
  // The part of the program's bytes that belongs to this request.
  ByteView own_part(ByteView from_program);

  // Once this is false, the destination's bytes go to the program as they are.
  [[nodiscard]] bool awaits_response_head() const { return awaits_head_; }
  // Takes bytes from the front of `from_destination`, and returns what the program gets for them.
  // A head that breaks HTTP's rules goes on as it came, for the program to judge.
  Bytes read_response_head(ByteView& from_destination);
  // Once the destination has finished: what it sent of a head that never ended.
  Bytes take_rest() { return std::exchange(response_head_, {}); }

 private:
  Http1Parser request_;
  Http1Parser response_{Http1Parser::Kind::kResponses, kLongestHead};
  Bytes request_head_;
  // As it came, so far.
  Bytes response_head_;
  bool awaits_head_ = true;
};

}  // namespace refract::client
