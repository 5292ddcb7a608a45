#include "apps/refractctl/long_connections.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <map>

#include "cover/draw.hpp"

namespace refract::ctl {

census::Kinds kinds_of(const cover::Profile& profile) {
  constexpr int kDraws = 200;
  crypto::Random random(profile.id);
  census::Kinds kinds;
  for (int i = 0; i < kDraws; ++i) {
    const cover::Visit visit = draw(profile, cover::Seed::fresh(profile, true, random));
    std::multimap<Duration, cover::PerSide<uint64_t>> records;
    for (const cover::Side side : cover::kSides) {
      for (const cover::Step& step : visit.steps[side]) {
        records.emplace(step.nominal, cover::PerSide<uint64_t>())->second[side] = step.size;
      }
    }
    census::Usage usage;
    for (const auto& [age, bytes] : records) {
      usage.add(age, bytes.client, bytes.server);
    }
    kinds.add(usage);
  }
  return kinds;
}

std::string shares_of(const census::Kinds& kinds) {
  std::vector<std::string> shares;
  for (size_t kind = 0; kind < kinds.counts.size(); ++kind) {
    if (kinds.counts[kind] > 0) {
      shares.push_back(
          fmt::format("{:.0f}% {}", std::ceil(100 * kinds.share(kind)), census::kKindNames[kind]));
    }
  }
  return fmt::format("{}", fmt::join(shares, ", "));
}

std::string_view use_of(size_t kind) {
  constexpr std::array<std::string_view, census::kKindNames.size()> kUses{
      "WebSockets or polling, for chats and calls", "events, radio or video, for idle connections",
      "large files, for bulk with few flows", "files sent with consent, for photos"};
  return kUses.at(kind);
}

}  // namespace refract::ctl
