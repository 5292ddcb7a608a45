#include "wire/visible_text.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <array>

namespace refract {

std::string visible_text(std::string_view text) {
  constexpr std::array kMarks{"\u00ad", "\u061c", "\u200b", "\u200e", "\u200f", "\u202a",
                              "\u202b", "\u202c", "\u202d", "\u202e", "\u2060", "\u2066",
                              "\u2067", "\u2068", "\u2069", "\ufeff"};
  constexpr std::array kSpaces{"\u00a0", "\u2002", "\u2003", "\u2007",
                               "\u2009", "\u200a", "\u202f", "\u3000"};
  std::string seen(text);
  for (const char* mark : kMarks) {
    absl::StrReplaceAll({{mark, ""}}, &seen);
  }
  for (const char* space : kSpaces) {
    absl::StrReplaceAll({{space, " "}}, &seen);
  }
  for (const std::string_view joiner : {"\u200c", "\u200d"}) {
    for (size_t at = 0; (at = seen.find(joiner, at)) != std::string::npos;) {
      if (at == 0 || absl::ascii_isascii(seen[at - 1]) ||
          absl::ascii_isascii(seen[at + joiner.size()])) {
        seen.erase(at, joiner.size());
      } else {
        at += joiner.size();
      }
    }
  }
  return seen;
}

}  // namespace refract
