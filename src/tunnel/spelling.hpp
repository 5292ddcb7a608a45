#pragma once

// What a host name's capitals say to a relay.
//
// The whole device gives a program one made-up address for a name, and the program expects one
// server there. Each such address has its own spelling of the name. A spelling is *kept* if its
// last letter is a capital and the one before is not, as in "call.examplE". Its sockets stay with
// their server even when the name lists others. Any other spelling follows DNS.

#include <cstdint>
#include <string>
#include <string_view>

namespace refract::tunnel {

// `name` is in small letters, and has had `renewals` addresses before. No kept spelling stands for
// two addresses, so a name that has used its own up follows DNS. So does one of under nine letters.
std::string spell(std::string name, uint32_t renewals);
bool is_kept(std::string_view spelling);

}  // namespace refract::tunnel
