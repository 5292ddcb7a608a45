#include "tunnel/spelling.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <bit>
#include <utility>

namespace refract::tunnel {
namespace {

constexpr ptrdiff_t kMarkLetters = 2;

ptrdiff_t letters_of(std::string_view name) {
  return std::ranges::count_if(name, absl::ascii_isalpha);
}

// A client that does not know the mark counts through all letters, once a second at most. With
// this many, it comes back to a spelling only after a relay has forgotten its server.
bool can_bear_mark(std::string_view name) { return letters_of(name) >= 9; }

}  // namespace

std::string spell(std::string name, uint32_t renewals) {
  ptrdiff_t left = letters_of(name);
  const ptrdiff_t reserved = can_bear_mark(name) ? kMarkLetters : 0;
  const bool is_first_use = std::cmp_less_equal(std::bit_width(renewals), left - reserved);
  for (char& letter : name) {
    if (!absl::ascii_isalpha(letter)) {
      continue;
    }
    if (left <= reserved ? left == 1 && is_first_use : renewals % 2 == 1) {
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
  return can_bear_mark(spelling) && absl::ascii_isupper(*last) && absl::ascii_islower(*before);
}

}  // namespace refract::tunnel
