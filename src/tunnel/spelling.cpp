#include "tunnel/spelling.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace refract::tunnel {

std::string spell(std::string name, uint32_t renewals) {
  constexpr ptrdiff_t kMarkLetters = 2, kLeastKeptLetters = 7;
  ptrdiff_t left = std::ranges::count_if(name, absl::ascii_isalpha);
  const bool keeps = left >= kLeastKeptLetters;
  for (char& letter : name) {
    if (!absl::ascii_isalpha(letter)) {
      continue;
    }
    if (keeps && left <= kMarkLetters ? left == 1 : renewals % 2 == 1) {
      letter = absl::ascii_toupper(letter);
    }
    renewals /= 2;
    --left;
  }
  return name;
}

bool is_kept(std::string_view spelling) {
  const auto end = spelling.rend();
  const auto last = std::find_if(spelling.rbegin(), end, absl::ascii_isalpha);
  const auto before = last == end ? end : std::find_if(last + 1, end, absl::ascii_isalpha);
  return before != end && absl::ascii_isupper(*last) && absl::ascii_islower(*before);
}

}  // namespace refract::tunnel
