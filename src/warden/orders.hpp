#pragma once

// What a warden and the carrier's hook say to each other: one line each way, in turn.
// docs/reference/warden.md has the rules that a hook must keep.

#include <optional>
#include <string>
#include <string_view>

namespace refract::warden {

struct Order {
  enum class Verb : uint8_t {
    kStatus,
    kHold,   // Close the link, if it is down.
    kDrain,  // Close it even if it works.
    kOpen,
  };

  Verb verb{};
  std::string tap;

  // Without its end of line.
  [[nodiscard]] std::string line() const;
};

// The answer to any order is the state that the link is then in.
struct LinkStatus {
  enum class Routing : uint8_t {
    kUnknown,  // The hook has no such link, or cannot tell.
    kOpen,
    kClosed,     // No route crosses it, and none will until the next order or the hook hangs up.
    kTakenBack,  // Open, though the warden's last order closed it.
  };

  Routing routing{};
  // It could carry traffic.
  bool is_up = false;
  // Why an order was refused, or a later one would be, for the operator.
  std::string remark;

  [[nodiscard]] bool is_closed() const { return routing == Routing::kClosed; }
  [[nodiscard]] bool carries() const { return is_up && !is_closed(); }

  static std::optional<LinkStatus> parse(std::string_view line);
};

}  // namespace refract::warden
