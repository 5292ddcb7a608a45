#include "cover/http_reader.hpp"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>

#include "cover/http2.hpp"

namespace refract::cover {

std::optional<std::string> Head::find(const char* name) const {
  const auto found = std::ranges::find_if(
      fields, [&](const Field& field) { return absl::EqualsIgnoreCase(field.name, name); });
  return found == fields.end() ? std::nullopt : std::optional(found->value);
}

std::optional<uint64_t> Head::content_length() const {
  uint64_t length = 0;
  return absl::SimpleAtoi(find("content-length").value_or(""), &length) ? std::optional(length)
                                                                        : std::nullopt;
}

unsigned Piece::milestones() const {
  return unsigned{head.has_value()} + unsigned{last} + unsigned{ends_frame} +
         unsigned{FrameHeader::of(frame).is_settings()};
}

std::unique_ptr<HttpReader> HttpReader::make(Protocol protocol, Side sender) {
  return protocol == Protocol::kHttp1 ? http1(sender) : http2(sender);
}

}  // namespace refract::cover
