#include "io/survey/robots.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <map>
#include <set>
#include <utility>

#include "wire/bytes.hpp"

namespace refract::io {
namespace {

// One spelling for each path (2.2.2). It has no bare `$`, and a bare `*` only if `kept` has that.
std::string canonical(std::string_view path, std::string_view kept = "") {
  constexpr std::string_view kMarks = "-._~", kDelimiters = ":/?@!&'()+,;=";
  std::string spelled;
  for (size_t i = 0; i < path.size(); ++i) {
    const bool escaped = path[i] == '%' && i + 2 < path.size() &&
                         absl::ascii_isxdigit(path[i + 1]) && absl::ascii_isxdigit(path[i + 2]);
    const char letter =
        escaped ? static_cast<char>(from_hex(path.substr(i + 1, 2)).value().front()) : path[i];
    const auto is_in = [&](std::string_view set) { return set.find(letter) != set.npos; };
    const bool bare = absl::ascii_isalnum(letter) || is_in(kMarks) ||
                      (!escaped && (is_in(kDelimiters) || is_in(kept)));
    spelled += bare ? std::string(1, letter) : fmt::format("%{:02X}", static_cast<uint8_t>(letter));
    i += escaped ? 2 : 0;
  }
  return spelled;
}

std::string pattern_of(std::string_view value) {
  return value.ends_with('$') ? canonical(value.substr(0, value.size() - 1), "*") + "$"
                              : canonical(value, "*");
}

// The path ends in `$`, so a pattern's own is a letter like any other.
bool matches(const std::string& pattern, const std::string& path) {
  const std::vector<std::string> parts = absl::StrSplit(pattern, '*');
  size_t at = path.starts_with(parts.front()) ? 0 : std::string::npos;
  for (const std::string& part : parts) {
    at = path.find(part, at);
    if (at == std::string::npos) {
      return false;
    }
    at += part.size();
  }
  return true;
}

// A field's name as a reader sees it: without blanks, or the tags of a file that is served as HTML.
std::string visible(std::string name) {
  // After ASCII's come the byte order mark, and the zero-width, ideographic and no-break spaces,
  // the last in Latin-1 too.
  for (const char* blank :
       {" ", "\t", "\xef\xbb\xbf", "\xe2\x80\x8b", "\xe3\x80\x80", "\xc2\xa0", "\xa0"}) {
    absl::StrReplaceAll({{blank, ""}}, &name);
  }
  return name.starts_with('<') ? name.substr(name.rfind('>') + 1) : name;
}

// A line by its field's name, in small letters.
struct Line {
  explicit Line(std::string_view text) {
    std::tie(name, value) = std::pair<std::string, std::string>(
        absl::StrSplit(std::string(text.substr(0, text.find('#'))), absl::MaxSplits(':', 1)));
    absl::StripAsciiWhitespace(&value);
    letters = name = visible(absl::AsciiStrToLower(name));
    std::erase_if(letters, [](char letter) { return !absl::ascii_isalpha(letter); });
  }

  [[nodiscard]] bool resembles(const char* field) const {
    return absl::StrContains(letters, field);
  }
  // Empty if the field has a longer name, and so is for other robots.
  [[nodiscard]] std::string agent() const {
    return letters == "useragent"
               ? absl::AsciiStrToLower(value.substr(0, value.find_first_of("/ \t")))
               : "";
  }

  std::string name;
  std::string letters;
  std::string value;
};

}  // namespace

// Only a field's exact name makes an agent or a rule (2.2). A line that resembles one may be a slip
// or switched off, so a robot is given only the rules that are its own on both readings.
Robots::Robots(std::string_view text, std::string_view product) {
  const std::string own = absl::AsciiStrToLower(std::string(product));
  std::map<std::string, std::vector<Rule>> groups;
  // Of `own` and `*`, those that the present group is for.
  std::set<std::string> agents;
  bool in_rules = false;
  for (const std::string& each :
       std::vector<std::string>(absl::StrSplit(std::string(text), absl::ByAnyChar("\r\n")))) {
    const Line line(each);
    if (line.name == "user-agent" || line.name == "useragent") {
      if (std::exchange(in_rules, false)) {
        agents.clear();
      }
      if (const std::string agent = line.agent(); agent == own || agent == "*") {
        agents.insert(agent);
        groups.try_emplace(agent);
      }
    } else if (line.resembles("useragent")) {
      std::erase_if(agents, [&](const auto& agent) { return in_rules && agent != line.agent(); });
    } else if (line.resembles("allow")) {
      in_rules = true;
      for (const std::string& agent : agents) {
        if (!line.value.empty() && (line.name == "allow" || line.name == "disallow")) {
          groups[agent].push_back({pattern_of(line.value), line.name == "allow"});
        }
      }
    }
  }
  rules_ = std::move(groups[groups.contains(own) ? own : "*"]);
}

bool Robots::allows(std::string_view target) const {
  const std::string path = canonical(target) + "$";
  // The longest match decides, and Allow wins a tie.
  std::pair<size_t, bool> best{0, true};
  for (const Rule& rule : rules_) {
    if (matches(rule.pattern, path)) {
      best = std::max(best, {rule.pattern.size(), rule.allows});
    }
  }
  return best.second;
}

}  // namespace refract::io
