#include "warden/orders.hpp"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace refract::warden {

std::string Order::line() const {
  constexpr std::array kVerbs{"status", "hold", "drain", "open"};
  return fmt::format("{} {}", kVerbs.at(static_cast<size_t>(verb)), tap);
}

std::optional<LinkStatus> LinkStatus::parse(std::string_view line) {
  constexpr std::array kRoutings{"unknown", "open", "closed", "taken-back"};
  std::vector<std::string> words = absl::StrSplit(std::string(line), absl::MaxSplits(' ', 2));
  words.resize(3);
  const auto* routing = std::ranges::find(kRoutings, words[0]);
  if (routing == kRoutings.end() || (words[1] != "up" && words[1] != "down")) {
    return std::nullopt;
  }
  const auto known = static_cast<Routing>(routing - kRoutings.begin());
  return LinkStatus{known, words[1] == "up" && known != Routing::kUnknown,
                    absl::Utf8SafeCHexEscape(words[2])};
}

}  // namespace refract::warden
