#include "device/search_list.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

namespace refract::device {
namespace {

// As the resolver reads it: with RFC 1035's escapes, and without a first dot.
std::string unescaped(const std::string& domain) {
  std::string plain;
  for (size_t at = domain.starts_with('.') ? 1 : 0; at < domain.size(); ++at) {
    const bool is_escaped = domain[at] == '\\';
    at += is_escaped ? 1 : 0;
    if (int code = 0; is_escaped && absl::ascii_isdigit(domain[at]) &&
                      absl::SimpleAtoi(domain.substr(at, 3), &code)) {
      plain += static_cast<char>(code);
      at += 2;
    } else {
      plain += domain[at];
    }
  }
  return plain;
}

}  // namespace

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
    if (const auto domain = plain_name(unescaped(last[at]))) {
      domains_.push_back(*domain);
    }
  }
}

std::vector<std::string> SearchList::forms_of(const std::string& name) const {
  std::vector<std::string> forms;
  for (const std::string& domain : domains_) {
    if (const auto form = plain_name(fmt::format("{}.{}", name, domain));
        form && name.find('.') == std::string::npos) {
      forms.push_back(*form);
    }
  }
  forms.push_back(plain_name(name).value_or(""));
  return forms;
}

std::optional<std::string> SearchList::meant_by(const std::string& name,
                                                const DirectRules& rules) const {
  // The longest decides, since the network could make one domain look like another twice over.
  const auto domain = std::ranges::max_element(domains_, {}, [&](const std::string& each) {
    return name.ends_with("." + each) ? each.size() : 0;
  });
  if (domain == domains_.end() || !name.ends_with("." + *domain)) {
    return name;
  }
  std::string rest = name.substr(0, name.size() - domain->size() - 1);
  if (("." + rest).ends_with("." + *domain)) {
    return rest;
  }
  // With a rule for nas.lan, the user has said that this one exists.
  return rest.find('.') == std::string::npos && rules.covers(name) && !rules.covers(*domain)
             ? std::optional(name)
             : std::nullopt;
}

}  // namespace refract::device
