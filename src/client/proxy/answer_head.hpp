#pragma once

#include "wire/http1.hpp"

namespace refract::client {

// Reads the head of a site's HTTP answer as leniently as any program does: only the status must
// make sense. What the other lines are worth is for the program to judge. One that has no colon
// becomes a field with no name.
class AnswerHead {
 public:
  enum class State : uint8_t { kReading, kDone, kUnreadable };
  static constexpr size_t kLongest = 300 << 10, kMostLines = 1000;

  // Takes bytes from the front of `input`, up to the head's end.
  State read(ByteView& input);
  [[nodiscard]] bool has_begun() const { return bytes_ > 0; }
  // In kDone.
  [[nodiscard]] const Http1Head& head() const { return head_; }

 private:
  bool read_status(const std::string& line);
  void read_field(const std::string& line);
  void sum_up();

  Http1Head head_;
  std::string line_;
  size_t bytes_ = 0;
  size_t lines_ = 0;
};

}  // namespace refract::client
