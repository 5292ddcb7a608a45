#pragma once

#include <utility>

#include "wire/http1.hpp"

namespace refract::client {

// The body of an answer that a site gives while it still reads the upload. The proxy's answers say
// "close", and at the end of such an answer curl and Node break their upload off with no error. So
// the body flows, and only its end waits.
//
// That end is not parsed for. Chunks always end with an empty line, so the last byte of any empty
// line waits until more follows. A body that has a length is sent in chunks, so that none of its
// own bytes has to wait.
class EarlyAnswer {
 public:
  // For a body of that length. The program must be told that it comes in chunks.
  explicit EarlyAnswer(uint64_t length) : left_(length) {}
  // For a body in chunks, or for an answer that is all head.
  EarlyAnswer() = default;

  // Takes the site's next bytes, and returns those that can go now.
  Bytes pass(ByteView from_site);
  [[nodiscard]] bool holds_end() const { return !held_.empty(); }
  // Returns what has waited. Nothing waits after this.
  Bytes release() {
    is_released_ = true;
    return std::exchange(held_, {});
  }

 private:
  Bytes put_in_chunks(ByteView from_site);

  std::optional<uint64_t> left_;
  bool has_last_chunk_ = false;
  bool is_released_ = false;
  // The last bytes that were taken.
  std::string tail_;
  Bytes held_;
};

}  // namespace refract::client
