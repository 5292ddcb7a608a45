#include "config/fleet_text.hpp"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <sstream>

#include "config/section.hpp"

namespace refract::config {
namespace {

const toml::node* child(const toml::table& table, std::string_view name) {
  for (const auto& [key, node] : table) {
    if (tidy(key.str()) == name) {
      return &node;
    }
  }
  return nullptr;
}

const toml::table* entry(const toml::table& top, std::string_view kind, std::string_view name) {
  const toml::node* list = child(top, kind);
  if (list == nullptr || !list->is_array_of_tables()) {
    return nullptr;
  }
  for (const toml::node& item : *list->as_array()) {
    const toml::node* own = child(*item.as_table(), "name");
    if (own != nullptr && host_name(own->value_or("")) == host_name(name)) {
      return item.as_table();
    }
  }
  return nullptr;
}

// Lines count from 1, so this is also the index of the line after the table.
size_t last_line(const toml::table& table, std::string_view file) {
  if (table.is_inline()) {
    throw Error("{}:{}: an inline table can only be edited by hand", file,
                table.source().begin.line);
  }
  size_t last = table.source().begin.line;
  for (const auto& [key, node] : table) {
    last = std::max<size_t>(last, node.source().end.line);
  }
  return last;
}

// The bytes from a column on. Columns count characters, from 1.
std::string from_column(std::string_view line, size_t column) {
  const auto start =
      std::ranges::find_if(line, [&](char byte) { return (byte & 0xc0) != 0x80 && --column == 0; });
  return {start, line.end()};
}

std::string in_toml(const toml::node& value) {
  std::ostringstream out;
  out << toml::toml_formatter(value, toml::format_flags::allow_unicode_strings);
  return out.str();
}

}  // namespace

FleetText::FleetText(std::string_view text, std::string file)
    : lines_(absl::StrSplit(std::string(text), '\n')), file_(std::move(file)) {
  while (!lines_.empty() && lines_.back().empty()) {
    lines_.pop_back();
  }
}

void FleetText::add(std::string_view kind, const std::vector<Setting>& settings) {
  // TOML takes [[Tap]] and [[tap]] for two lists, so follow the file's spelling.
  std::string spelling(kind);
  for (const auto& [key, node] : parse_toml(text(), file_)) {
    spelling = tidy(key.str()) == kind ? key.str() : spelling;
  }
  lines_.insert(lines_.end(), {"", fmt::format("[[{}]]", spelling)});
  for (const auto& [key, value] : settings) {
    lines_.push_back(fmt::format("{} = {}", key, value));
  }
}

void FleetText::copy(std::string_view kind, std::string_view name, const FleetText& other) {
  const toml::table top = parse_toml(other.text(), other.file_);
  if (const toml::table* table = entry(top, kind, name)) {
    lines_.emplace_back();
    lines_.insert(lines_.end(), other.lines_.begin() + table->source().begin.line - 1,
                  other.lines_.begin() + last_line(*table, other.file_));
  }
}

void FleetText::remove(std::string_view kind, std::string_view name) {
  const toml::table top = parse_toml(text(), file_);
  const toml::table* table = entry(top, kind, name);
  if (table == nullptr) {
    throw Error("{} lists no {} named \"{}\"", file_, kind, name);
  }
  size_t first = table->source().begin.line - 1;
  first -= first > 0 && lines_[first - 1].empty() ? 1 : 0;
  lines_.erase(lines_.begin() + first, lines_.begin() + last_line(*table, file_));
}

void FleetText::set(std::string_view target, const Setting& setting) {
  const toml::table top = parse_toml(text(), file_);
  const std::string name = tidy(target);
  const std::string line = fmt::format("{} = {}", tidy(setting.first), setting.second);
  const toml::table* table = nullptr;
  if (name == "station" || name == "egress" || name == "limits") {
    const toml::node* node = child(top, name);
    if (node == nullptr) {
      lines_.insert(lines_.end(), {"", fmt::format("[{}]", name), line});
      return;
    }
    table = node->as_table();
  }
  for (const std::string_view kind : {"tap", "relay", "warden", "decoy"}) {
    table = table != nullptr ? table : entry(top, kind, name);
  }
  if (table == nullptr) {
    throw Error("{} lists no tap, relay or decoy named \"{}\"", file_, target);
  }

  const toml::node* old = child(*table, tidy(setting.first));
  if (old == nullptr) {
    const toml::source_position start = table->source().begin;
    std::string& head = lines_[start.line - 1];
    const std::string rest = from_column(head, start.column);
    if (table->is_inline()) {
      head.insert(head.size() - rest.size() + 1, " " + line + (table->empty() ? " " : ","));
    } else if (rest.starts_with('[')) {
      lines_.insert(lines_.begin() + last_line(*table, file_), line);
    } else {
      // The table is made of dotted keys.
      lines_.insert(lines_.begin() + last_line(*table, file_),
                    rest.substr(0, rest.find('.') + 1) + line);
    }
    return;
  }
  const toml::source_region& place = old->source();
  std::string& first = lines_[place.begin.line - 1];
  const std::string comment = from_column(lines_[place.end.line - 1], place.end.column);
  first.resize(first.size() - from_column(first, place.begin.column).size());
  first += setting.second + comment;
  lines_.erase(lines_.begin() + place.begin.line, lines_.begin() + place.end.line);
}

std::optional<std::string> FleetText::get(std::string_view kind, std::string_view name,
                                          std::string_view key) const {
  const toml::table top = parse_toml(text(), file_);
  const toml::table* table = entry(top, kind, name);
  const toml::node* value = table != nullptr ? child(*table, key) : nullptr;
  return value != nullptr ? std::optional(in_toml(*value)) : std::nullopt;
}

std::string FleetText::text() const { return absl::StrJoin(lines_, "\n") + "\n"; }

std::string typed_value(std::string_view typed) {
  std::string word = tidy(typed);
  const bool number = !word.empty() && word.find_first_not_of("0123456789_") == std::string::npos;
  if (number || word == "true" || word == "false") {
    return word;
  }
  return word.starts_with('[') && word.ends_with(']') ? std::string(typed) : quoted_value(typed);
}

std::string quoted_value(std::string_view text) { return in_toml(toml::value<std::string>(text)); }

std::string quoted_list(const std::vector<std::string>& texts) {
  const auto quote = [](std::string* out, const std::string& text) { *out += quoted_value(text); };
  return "[" + absl::StrJoin(texts, ", ", quote) + "]";
}

}  // namespace refract::config
