#include "device/search_list.hpp"

#include <absl/strings/str_split.h>

namespace refract::device {

SearchList::SearchList(std::string_view settings, std::string_view machine) {
  using Words = std::vector<std::string>;
  // In each form, the domains follow one word that is none.
  Words last = absl::StrSplit(std::string(machine), absl::MaxSplits('.', 1));
  for (const auto line : absl::StrSplit(std::string(settings), '\n')) {
    const Words words = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (words.size() > 1 && (words[0] == "search" || words[0] == "domain")) {
      last = words;
    }
  }
  for (size_t at = 1; at < last.size(); ++at) {
    if (const auto domain = plain_name(last[at])) {
      domains_.push_back(*domain);
    }
  }
}

std::optional<std::string> SearchList::meant_by(const std::string& name,
                                                const DirectRules& rules) const {
  bool is_guess = false;
  for (const std::string& domain : domains_) {
    const std::string end = "." + domain;
    if (name.ends_with(end)) {
      std::string rest = name.substr(0, name.size() - end.size());
      if (("." + rest).ends_with(end)) {
        return rest;
      }
      // With a rule for nas.lan, the user has said that this one exists.
      is_guess |= !rules.covers(name) || rules.covers(domain);
    }
  }
  return is_guess ? std::nullopt : std::optional(name);
}

}  // namespace refract::device
