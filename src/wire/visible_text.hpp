#pragma once

#include <string>

namespace refract {

// UTF-8 text as its reader sees it. Chats, web pages and editors add marks that do not show, such
// as those for the direction of writing, and spaces that only look ordinary. This drops the marks,
// and makes the spaces ordinary. A joiner stays between letters outside ASCII, where it spells.
std::string visible_text(std::string_view text);

}  // namespace refract
