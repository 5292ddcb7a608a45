#include "cover/vetting.hpp"

#include <fmt/format.h>

namespace refract::cover {

std::optional<std::string> Vetting::lack(std::string_view file, bool has_sockets) const {
  if (!objection) {
    return fmt::format(
        "{} is from version 0.4.0 or earlier, and does not say whether a relay can pass for its "
        "site; learn it again",
        file);
  }
  if (!objection->empty()) {
    return fmt::format("{} would give users away: {}", file, *objection);
  }
  if (!probed) {
    return fmt::format("{0} was never probed; run `refractctl profile probe {0}`", file);
  }
  if (has_sockets && !tried_sockets) {
    return fmt::format("the WebSockets of {0} were never tried; run `refractctl profile probe {0}`",
                       file);
  }
  return std::nullopt;
}

}  // namespace refract::cover
