#include "client/proxy/answer_head.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <utility>

namespace refract::client {
namespace {

std::string stripped(const std::string& text) {
  return std::string(absl::StripAsciiWhitespace(text));
}

bool mentions(const Http1Head& head, absl::string_view name, absl::string_view word) {
  return std::ranges::any_of(head.fields, [&](const Http1Head::Field& field) {
    return absl::EqualsIgnoreCase(field.name, name) &&
           absl::StrContains(absl::AsciiStrToLower(field.value), word);
  });
}

}  // namespace

AnswerHead::State AnswerHead::read(ByteView& input) {
  while (!input.empty()) {
    const char next = as_text(input).front();
    input = input.subspan(1);
    if (++bytes_ > kLongest || lines_ == kMostLines) {
      return State::kUnreadable;
    }
    if (next != '\n') {
      line_ += next;
      continue;
    }
    ++lines_;
    const bool continues_field = line_.starts_with(' ') || line_.starts_with('\t');
    // Programs differ over whether these end a line (RFC 9110 section 5.5).
    std::ranges::replace_if(line_, [](char each) { return each == '\r' || each == '\0'; }, ' ');
    const std::string line(absl::StripTrailingAsciiWhitespace(std::exchange(line_, {})));
    if (head_.status == 0) {
      if (!line.empty() && !read_status(line)) {
        return State::kUnreadable;
      }
    } else if (!line.empty()) {
      read_field(line);
    } else if (!continues_field) {
      sum_up();
      return State::kDone;
    }
  }
  return State::kReading;
}

bool AnswerHead::read_status(const std::string& line) {
  constexpr size_t kDigits = 3;
  std::string plain = line;
  absl::RemoveExtraAsciiWhitespace(&plain);
  std::vector<std::string> words =
      absl::StrSplit(plain, absl::MaxSplits(absl::ByAnyChar(" \t"), 2));
  words.resize(3);
  head_.version = words[0].ends_with("/1.0") ? 10 : 11;
  head_.reason = words[2];
  return absl::StartsWithIgnoreCase(words[0], "http/") && words[1].size() == kDigits &&
         absl::SimpleAtoi(words[1], &head_.status) && head_.status >= 100;
}

// A line that begins with a space continues the field before it, if there is one.
void AnswerHead::read_field(const std::string& line) {
  const size_t colon = line.find(':');
  if (absl::ascii_isspace(line.front()) && !head_.fields.empty()) {
    head_.fields.back().value += " " + stripped(line);
  } else if (colon == std::string::npos || stripped(line).front() == ':') {
    head_.fields.push_back({"", stripped(line)});
  } else {
    head_.fields.push_back({stripped(line.substr(0, colon)), stripped(line.substr(colon + 1))});
  }
}

void AnswerHead::sum_up() {
  head_.chunked = mentions(head_, "transfer-encoding", "chunked");
  head_.upgrade = mentions(head_, "connection", "upgrade");
  head_.keep_alive = !mentions(head_, "connection", "close") &&
                     (head_.version > 10 || mentions(head_, "connection", "keep-alive"));
  if (uint64_t length = 0;
      !head_.find("transfer-encoding") &&
      absl::SimpleAtoi(std::string(head_.find("content-length").value_or("")), &length)) {
    head_.content_length = length;
  }
}

}  // namespace refract::client
