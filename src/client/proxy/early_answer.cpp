#include "client/proxy/early_answer.hpp"

#include <fmt/format.h>

namespace refract::client {

Bytes EarlyAnswer::pass(ByteView from_site) {
  constexpr size_t kTail = 3;
  // Bytes beyond the length go on as they are, so that a closed program resets their sender.
  if (has_last_chunk_) {
    return is_released_ ? to_bytes(from_site) : Bytes();
  }
  Bytes passed = std::exchange(held_, {});
  append(passed, left_ ? put_in_chunks(from_site) : to_bytes(from_site));
  tail_ += as_text(from_site.last(std::min(from_site.size(), kTail)));
  tail_.erase(0, tail_.size() - std::min(tail_.size(), kTail));
  const bool may_end =
      left_ ? has_last_chunk_ : tail_.ends_with("\n\r\n") || tail_.ends_with("\n\n");
  if (may_end && !is_released_) {
    held_ = {passed.back()};
    passed.pop_back();
  }
  return passed;
}

Bytes EarlyAnswer::put_in_chunks(ByteView from_site) {
  const ByteView body = from_site.first(std::min<uint64_t>(from_site.size(), *left_));
  *left_ -= body.size();
  has_last_chunk_ = left_ == 0;
  const std::string chunk =
      body.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", body.size(), as_text(body));
  return to_bytes(as_bytes(chunk + (has_last_chunk_ ? "0\r\n\r\n" : "")));
}

}  // namespace refract::client
