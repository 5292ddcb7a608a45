#include "tcp/loss_reaction.hpp"

#include <fmt/format.h>

#include "tcp/cubic.hpp"

namespace refract::tcp {

std::optional<std::string> LossReaction::difference() const {
  if (is_paced()) {
    return "it paces its segments";
  }
  if (const int cubics = Cubic::reduced(window) - (sack ? 0 : 1); answer != cubics) {
    return fmt::format("after a loss it keeps {} segments of {}, where CUBIC keeps {}", answer,
                       window, cubics);
  }
  return std::nullopt;
}

}  // namespace refract::tcp
