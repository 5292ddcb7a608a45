#include "relay/roughness.hpp"

namespace refract::relay {
namespace {

// Older segments fade, by half each time that so many have been counted.
constexpr double kMemory = 20'000;
// One hole among the first few segments says little.
constexpr double kDoubt = 50;
constexpr double kRoughest = 0.05;
// A segment whose TCP clock is this far past that of a later one was sent again.
constexpr int64_t kTicksOfAResend = 3;

bool was_resent(const tcp::Sighting& filler, const tcp::Sighting& overtaker) {
  const auto& own = filler.header.timestamps;
  const auto& other = overtaker.header.timestamps;
  return own && other ? tcp::Seq{own->value} - tcp::Seq{other->value} >= kTicksOfAResend
                      : filler.at - overtaker.at >= 10ms;
}

}  // namespace

std::optional<Duration> Roughness::draw(crypto::Random& random) const {
  const double dice = loss + reordering > 0 ? random.unit() : 1;
  if (dice < loss) {
    return std::nullopt;
  }
  return dice < loss + reordering ? duration_cast<Duration>(hold * (0.5 + random.unit())) : 0ns;
}

void RoughnessMeter::add(const tcp::Trace& trace) {
  const std::span all = std::span(trace.from_decoy).subspan(1);
  for (auto seen = all.begin(); seen != all.end(); ++seen) {
    const auto is_copy = [&](const tcp::Sighting& other) {
      return other.length > 0 && other.header.seq == seen->header.seq;
    };
    const auto follows = [&](const tcp::Sighting& other) {
      return other.length > 0 && other.header.seq == seen->end();
    };
    const auto follower = std::ranges::find_if(all, follows);
    if (seen->length == 0 || follower == all.end() || std::any_of(all.begin(), seen, is_copy) ||
        (follower > seen && follower->at - seen->at > 2ms)) {
      continue;
    }
    ++witnessed_;
    if (follower < seen && was_resent(*seen, *follower)) {
      ++lost_;
    } else if (follower < seen) {
      ++reordered_;
      held_ += seen->at - follower->at;
    }
  }
  if (witnessed_ >= kMemory) {
    witnessed_ /= 2;
    lost_ /= 2;
    reordered_ /= 2;
    held_ /= 2;
  }
}

Roughness RoughnessMeter::roughness() const {
  const auto share = [&](double count) {
    return std::min(count / (witnessed_ + kDoubt), kRoughest);
  };
  return {share(lost_), share(reordered_),
          reordered_ > 0 ? duration_cast<Duration>(held_ / reordered_) : 0ns};
}

}  // namespace refract::relay
