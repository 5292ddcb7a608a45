#include "tcp/loss_reaction.hpp"

#include <fmt/format.h>

#include "tcp/cubic.hpp"

namespace refract::tcp {

std::optional<std::string> LossReaction::difference() const {
  // BBR, the fastest to pace, spreads such an answer over a quarter of the round trip.
  if (spread > round_trip / 8) {
    return "it paces its segments, as BBR and the queue fq do, and a relay does not";
  }
  if (const int cubics = Cubic::reduced(window) - (sack ? 0 : 1); answer != cubics) {
    return fmt::format("after a loss it keeps {} segments of {}, where CUBIC keeps {}", answer,
                       window, cubics);
  }
  return std::nullopt;
}

}  // namespace refract::tcp
