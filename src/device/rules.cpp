#include "device/rules.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include "device/addresses.hpp"
#include "wire/error.hpp"
#include "wire/visible_text.hpp"

namespace refract::device {
namespace {

constexpr uint8_t kMappedBits = 96;

Prefix prefix_of(IpAddress address, uint8_t bits) {
  for (int at = 0; at < 16; ++at) {
    address.bytes[at] &= 0xff00 >> std::clamp(bits - 8 * at, 0, 8);
  }
  return {address, bits};
}

bool is_label(const std::string& label) {
  return !label.empty() && label.size() <= 63 && std::ranges::all_of(label, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' || letter == '_';
  });
}

}  // namespace

std::optional<std::string> plain_name(std::string_view text) {
  text.remove_suffix(text.ends_with('.') ? 1 : 0);
  std::string name = absl::AsciiStrToLower(std::string(text));
  const std::vector<std::string> labels = absl::StrSplit(name, '.');
  if (name.size() > 253 || !std::ranges::all_of(labels, is_label) ||
      absl::ascii_isdigit(labels.back()[0])) {
    return std::nullopt;
  }
  return name;
}

void DirectRules::add(std::string_view rule) {
  if (const auto prefix = Prefix::parse(rule)) {
    prefixes_.insert(prefix_of(prefix->address, prefix->bits));
    lengths_.insert(prefix->bits);
  } else if (const auto name = plain_name(rule)) {
    names_.insert(*name);
  } else {
    throw Error(
        "\"{}\" is no rule for a direct site. Give a prefix such as 192.168.1.0/24, or a name "
        "such as bank.example, which covers all below it. Names in other scripts need their xn-- "
        "form",
        rule);
  }
}

void DirectRules::add_lines(std::string_view text) {
  const std::vector<std::string> lines = absl::StrSplit(visible_text(text), '\n');
  for (size_t at = 0; at < lines.size(); ++at) {
    const std::string rule(absl::StripAsciiWhitespace(lines[at].substr(0, lines[at].find('#'))));
    try {
      if (!rule.empty()) {
        add(rule);
      }
    } catch (const Error& error) {
      throw Error("line {}: {}", at + 1, error.what());
    }
  }
}

bool DirectRules::covers(std::string_view host) const {
  if (size() == 0) {
    return false;
  }
  if (const auto address = IpAddress::parse(host)) {
    return has_prefix_for(*address);
  }
  const std::string name = plain_name(host).value_or("");
  std::string_view rest = name;
  while (!names_.contains(rest)) {
    const size_t dot = rest.find('.');
    if (dot == std::string_view::npos) {
      return false;
    }
    rest.remove_prefix(dot + 1);
  }
  return true;
}

bool DirectRules::may_lead_to(const IpAddress& address) const {
  return !is_made_up(address) && !is_no_host(address) &&
         (!is_local(address) || has_prefix_for(address));
}

// ::/0 is not meant to cover IPv4.
bool DirectRules::has_prefix_for(const IpAddress& address) const {
  return std::any_of(lengths_.lower_bound(address.is_v4() ? kMappedBits : 0), lengths_.end(),
                     [&](uint8_t bits) { return prefixes_.contains(prefix_of(address, bits)); });
}

}  // namespace refract::device
