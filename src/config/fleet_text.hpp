#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace refract::config {

// Edits a fleet file's text, and leaves the operator's comments and layout as they are. The text
// must parse as TOML; whether it is a valid fleet is for parse_fleet to say afterwards.
class FleetText {
 public:
  // A key, and its value in TOML.
  using Setting = std::pair<std::string, std::string>;

  FleetText(std::string_view text, std::string file);

  // Appends [[kind]].
  void add(std::string_view kind, const std::vector<Setting>& settings);
  // Appends the [[kind]] of that name as `other` has it, if it does.
  void copy(std::string_view kind, std::string_view name, const FleetText& other);
  // Throws Error if no [[kind]] has that name.
  void remove(std::string_view kind, std::string_view name);
  // `target` is station, egress, limits, or the name of a node or decoy.
  void set(std::string_view target, const Setting& setting);

  // In TOML. Nothing unless the [[kind]] of that name spells the key out.
  [[nodiscard]] std::optional<std::string> get(std::string_view kind, std::string_view name,
                                               std::string_view key) const;
  [[nodiscard]] std::string text() const;

 private:
  std::vector<std::string> lines_;
  std::string file_;
};

// What a person typed, as a TOML value: numbers, booleans and lists stay, and the rest is quoted.
std::string typed_value(std::string_view typed);
std::string quoted_value(std::string_view text);
std::string quoted_list(const std::vector<std::string>& texts);

}  // namespace refract::config
