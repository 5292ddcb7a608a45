#pragma once

#include <toml++/toml.h>

#include <map>
#include <string>
#include <vector>

#include "wire/address.hpp"
#include "wire/error.hpp"

namespace refract::config {

// Throws Error, naming `file` and the line.
toml::table parse_toml(std::string_view text, std::string_view file);

// Lower case, with no white space around it.
std::string tidy(std::string_view text);
// The one spelling of a host's name: tidy, and without the dot that DNS puts last.
std::string host_name(std::string_view text);

// Reads one table of a TOML file into typed fields. Keys match in any letter case, and every
// complaint names the file and the line.
class Section {
 public:
  Section(const toml::table& table, std::string title);

  [[nodiscard]] bool has(std::string_view key) const { return nodes_.contains(key); }

  // Leaves `value` as it is if the key is absent.
  template <typename T>
  void optional(std::string_view key, T& value) {
    if (const toml::node* node = take(key)) {
      read(key, *node, value);
    }
  }

  template <typename T>
  void required(std::string_view key, T& value) {
    if (!has(key)) {
      fail(key, fmt::format("is missing from {}", title_));
    }
    optional(key, value);
  }

  // A number from `least` to `most`.
  template <typename T>
  void number(std::string_view key, T& value, uint64_t least, uint64_t most) {
    optional(key, value);
    if (value < least || value > most) {
      fail(key, fmt::format("must be from {} to {}", least, most));
    }
  }

  // [key], which may be absent.
  Section table(std::string_view key);
  // Every [[key]].
  std::vector<Section> tables(std::string_view key);

  // Refuses any key that nothing has asked for.
  void finish() const;

  [[noreturn]] void fail(std::string_view key, std::string_view cause) const;

 private:
  const toml::node* take(std::string_view key);

  void read(std::string_view key, const toml::node& node, bool& value) const;
  void read(std::string_view key, const toml::node& node, std::string& value) const;

  template <std::unsigned_integral T>
  void read(std::string_view key, const toml::node& node, T& value) const {
    const std::optional<int64_t> number = node.value_exact<int64_t>();
    if (!number) {
      fail(key, "must be a whole number, without quotes");
    }
    if (!std::in_range<T>(*number)) {
      fail(key, fmt::format("is out of range: {}", *number));
    }
    value = static_cast<T>(*number);
  }

  template <typename T>
    requires requires { T::parse(""); }
  void read(std::string_view key, const toml::node& node, T& value) const {
    std::string text;
    read(key, node, text);
    const std::optional<T> parsed = T::parse(text);
    if (!parsed) {
      fail(key, fmt::format("has \"{}\", which is not {}", text, example(value)));
    }
    value = *parsed;
  }

  // A lone value reads as a list of one.
  template <typename T>
  void read(std::string_view key, const toml::node& node, std::vector<T>& values) const {
    values.clear();
    if (const toml::array* list = node.as_array()) {
      for (const toml::node& item : *list) {
        read(key, item, values.emplace_back());
      }
    } else {
      read(key, node, values.emplace_back());
    }
  }

  // A list that may be left unsaid, which differs from an empty one. "none" reads as that.
  template <typename T>
  void read(std::string_view key, const toml::node& node,
            std::optional<std::vector<T>>& values) const {
    const toml::array* list = node.as_array();
    const toml::node& only = list != nullptr && list->size() == 1 ? list->front() : node;
    values.emplace();
    if (tidy(only.value_or("")) != "none") {
      read(key, node, *values);
    }
  }

  static std::string_view example(const IpAddress&) { return "an address such as 192.0.2.1"; }
  static std::string_view example(const Prefix&) { return "a prefix such as 192.0.2.0/24"; }
  static std::string_view example(const Endpoint&) {
    return "an address and port such as 192.0.2.1:53";
  }

  const toml::table* table_;
  std::string title_;
  std::map<std::string, const toml::node*, std::less<>> nodes_;
  std::vector<std::string> known_;
};

}  // namespace refract::config
