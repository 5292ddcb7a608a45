#include "config/section.hpp"

#include <absl/strings/ascii.h>

namespace refract::config {
namespace {

[[noreturn]] void fail_at(const toml::source_region& place, std::string_view cause) {
  throw Error("{}:{}: {}", place.path ? *place.path : "", place.begin.line, cause);
}

// Where the string that starts at `at` ends.
size_t skip_string(std::string_view text, size_t at) {
  const char quote = text[at];
  const size_t marks = text.substr(at).starts_with(std::string(3, quote)) ? 3 : 1;
  const std::string end(marks, quote);
  for (at += marks; at < text.size() && !text.substr(at).starts_with(end); ++at) {
    at += quote == '"' && text[at] == '\\' ? 1 : 0;
  }
  // A long string may end in quotes of its own.
  return marks == 1 ? at + 1 : text.find_first_not_of(quote, at);
}

// toml++ recurses once for each part of a dotted name, with no limit.
void check_depth(std::string_view text, std::string_view file) {
  constexpr size_t kMostDots = 16;
  size_t dots = 0;
  for (size_t at = 0; at < text.size();) {
    const char letter = text[at];
    dots = letter == '\n' || letter == ',' ? 0 : dots + (letter == '.' ? 1 : 0);
    if (dots > kMostDots) {
      throw Error("{}:{}: a name has more than {} dots", file,
                  1 + std::ranges::count(text.substr(0, at), '\n'), kMostDots);
    }
    at = letter == '#'                     ? text.find('\n', at)
         : letter == '"' || letter == '\'' ? skip_string(text, at)
                                           : at + 1;
  }
}

}  // namespace

toml::table parse_toml(std::string_view text, std::string_view file) {
  check_depth(text, file);
  try {
    return toml::parse(text, file);
  } catch (const toml::parse_error& error) {
    fail_at(error.source(), error.description());
  }
}

std::string tidy(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(std::string(text)));
}

std::string host_name(std::string_view text) {
  const std::string name = tidy(text);
  return name.substr(0, name.find_last_not_of('.') + 1);
}

Section::Section(const toml::table& table, std::string title)
    : table_(&table), title_(std::move(title)) {
  for (const auto& [key, node] : table) {
    if (!nodes_.emplace(tidy(key.str()), &node).second) {
      fail_at(
          node.source(),
          fmt::format("\"{}\" is also here in another letter case; write it one way", key.str()));
    }
  }
}

const toml::node* Section::take(std::string_view key) {
  if (std::ranges::find(known_, key) == known_.end()) {
    known_.emplace_back(key);
  }
  const auto found = nodes_.find(key);
  return found == nodes_.end() ? nullptr : found->second;
}

Section Section::table(std::string_view key) {
  static const toml::table kEmpty;
  const toml::node* node = take(key);
  if (node != nullptr && !node->is_table()) {
    fail(key, fmt::format("must be written as [{}]", key));
  }
  return {node != nullptr ? *node->as_table() : kEmpty, fmt::format("[{}]", key)};
}

std::vector<Section> Section::tables(std::string_view key) {
  std::vector<Section> sections;
  if (const toml::node* node = take(key)) {
    if (!node->is_array_of_tables()) {
      fail(key, fmt::format("must be written as [[{}]]", key));
    }
    for (const toml::node& item : *node->as_array()) {
      sections.emplace_back(*item.as_table(), fmt::format("this [[{}]]", key));
    }
  }
  return sections;
}

void Section::finish() const {
  for (const auto& [key, node] : nodes_) {
    if (std::ranges::find(known_, key) == known_.end()) {
      fail(key,
           fmt::format("is not a setting of {}, which has: {}", title_, fmt::join(known_, ", ")));
    }
  }
}

void Section::fail(std::string_view key, std::string_view cause) const {
  const auto found = nodes_.find(key);
  fail_at(found != nodes_.end() ? found->second->source() : table_->source(),
          fmt::format("\"{}\" {}", key, cause));
}

void Section::read(std::string_view key, const toml::node& node, bool& value) const {
  if (!node.is_boolean()) {
    fail(key, "must be true or false, without quotes");
  }
  value = node.as_boolean()->get();
}

void Section::read(std::string_view key, const toml::node& node, std::string& value) const {
  if (!node.is_string()) {
    fail(key, "must be text in quotes");
  }
  value = std::string(absl::StripAsciiWhitespace(node.as_string()->get()));
  if (std::ranges::any_of(value, absl::ascii_iscntrl)) {
    fail(key, "has a control character");
  }
}

}  // namespace refract::config
