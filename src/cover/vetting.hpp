#pragma once

#include <optional>
#include <string>

namespace refract::cover {

// What the operator's tools have found out about a profile, which decides whether it may be listed.
struct Vetting {
  // Why the learner takes the site for unfit; empty if it does not. Nothing if it left no word.
  std::optional<std::string> objection;
  // A probe found how the site sends, and that every path is public.
  bool probed = false;
  // The site has treated plain WebSockets as it treats its visitors'. Stored only beside `probed`.
  bool tried_sockets = false;

  // Why the profile in `file` cannot be newly listed, and what to do.
  [[nodiscard]] std::optional<std::string> lack(std::string_view file,
                                                bool has_sockets = false) const;

  bool operator==(const Vetting&) const = default;
};

}  // namespace refract::cover
