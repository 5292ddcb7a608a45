#include "cover/learn/redaction.hpp"

#include <absl/strings/match.h>

#include "cover/request_writer.hpp"

namespace refract::cover {
namespace {

// Too short to be a credential.
constexpr size_t kLongestKeptValue = 8;

}  // namespace

std::string request_line(const Head& request) {
  std::string target = request.target;
  for (size_t mark = target.find_first_of("?;"); mark != std::string::npos;) {
    const size_t next = target.find_first_of("?;&", mark + 1);
    const size_t end = std::min(next, target.size());
    const size_t equals = target.find('=', mark);
    const size_t value = 1 + (equals < end ? equals : mark);
    if (end - value > kLongestKeptValue) {
      target.replace(value, end - value, end - value, '0');
    }
    mark = next;
  }
  return request.method + " " + target;
}

std::string public_fields(const Head& request) {
  std::string lines;
  for (const Head::Field& field : request.fields) {
    if (std::ranges::any_of(kPublicFields, [&](const char* name) {
          return absl::EqualsIgnoreCase(field.name, name);
        })) {
      lines += field.name + ": " + field.value + "\n";
    }
  }
  return lines;
}

}  // namespace refract::cover
