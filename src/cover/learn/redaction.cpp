#include "cover/learn/redaction.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "cover/request_writer.hpp"

namespace refract::cover {
namespace {

// Too short to be a credential.
constexpr size_t kLongestKeptValue = 8;

// Words, dates and numbers seldom mix digits with letters, or have a capital inside.
bool looks_random(std::string_view part) {
  constexpr size_t kShortest = 16, kLeastSwitches = 4;
  size_t switches = 0;
  for (size_t i = 1; i < part.size(); ++i) {
    const char last = part[i - 1], next = part[i];
    const bool mixes = absl::ascii_isalnum(last) && absl::ascii_isalnum(next) &&
                       absl::ascii_isdigit(last) != absl::ascii_isdigit(next);
    switches += mixes || (absl::ascii_islower(last) && absl::ascii_isupper(next)) ? 1 : 0;
  }
  return part.size() >= kShortest && switches >= kLeastSwitches;
}

// What a profile keeps of a field that an upgrade needs. Sites put credentials among their
// subprotocols, and another site's page may be a private one.
std::optional<std::string> socket_value(const Head& request, const Head::Field& field) {
  constexpr size_t kLongestProtocols = 40;
  const std::string& value = field.value;
  if (absl::EqualsIgnoreCase(field.name, "sec-websocket-key")) {
    return "";
  }
  if (absl::EqualsIgnoreCase(field.name, "origin")) {
    const std::string host = request.find("host").value_or("");
    const std::string parent =
        std::ranges::count(host, '.') > 1 ? host.substr(host.find('.') + 1) : host;
    const bool is_kin = value == "https://" + parent || value.ends_with("." + parent);
    return is_kin ? std::optional(value) : std::nullopt;
  }
  return value.size() > kLongestProtocols || looks_random(value) ? std::nullopt
                                                                 : std::optional(value);
}

}  // namespace

std::optional<std::string> kind_of_random_path(std::string_view target) {
  const std::string_view path = target.substr(0, target.find_first_of("?;"));
  for (size_t start = 0; start < path.size();) {
    const size_t end = std::min(path.find('/', start), path.size());
    if (looks_random(path.substr(start, end - start))) {
      return std::string(path.substr(0, std::min(start, path.find('/', 1))));
    }
    start = end + 1;
  }
  return std::nullopt;
}

std::string masked(std::string target) {
  for (size_t mark = target.find_first_of("?;"); mark != std::string::npos;) {
    const size_t next = target.find_first_of("?;&", mark + 1);
    const size_t end = std::min(next, target.size());
    const size_t equals = target.find('=', mark);
    // Base32 and base64 end in '=' too.
    const bool is_named = target.find_first_not_of('=', equals) < end &&
                          !looks_random(target.substr(mark + 1, equals - mark - 1));
    const size_t value = 1 + (is_named ? equals : mark);
    if (end - value > kLongestKeptValue) {
      target.replace(value, end - value, end - value, '0');
    }
    mark = next;
  }
  return target;
}

std::string request_line(const Head& request) {
  return request.method + " " + masked(request.target);
}

std::string public_fields(const Head& request) {
  std::string lines;
  for (const Head::Field& field : request.fields) {
    if (request.opens_socket && is_needed_by_socket(field.name)) {
      const auto value = socket_value(request, field);
      lines += value ? field.name + ": " + *value + "\n" : "";
    } else if (std::ranges::any_of(kPublicFields, [&](const char* name) {
                 return absl::EqualsIgnoreCase(field.name, name);
               })) {
      lines += field.name + ": " + field.value + "\n";
    }
  }
  return lines;
}

}  // namespace refract::cover
