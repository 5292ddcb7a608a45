#include "cover/profile.hpp"

#include <numeric>
#include <tuple>

#include "cover/excerpt.hpp"

namespace refract::cover {
namespace {

constexpr uint64_t kTopRank = UINT16_MAX;
constexpr size_t kClientPlaces = 3;

// Where the files are drawn anew, recordings give little but their numbers of scenes and requests.
// This brings `count` to the front that are a fair sample of those.
void spread_outlines(std::vector<const Recording*>& all, size_t count) {
  std::ranges::stable_sort(all, {}, [](const Recording* each) {
    return std::tuple(each->socket, each->scenes.client.size(),
                      each->scenes.client.front().parts.size());
  });
  for (size_t i = 0; i < count; ++i) {
    all[i] = all[(2 * i + 1) * all.size() / (2 * count)];
  }
}

}  // namespace

Quantiles Quantiles::of(std::vector<uint32_t> samples, size_t limit) {
  std::ranges::sort(samples);
  if (samples.size() <= limit) {
    return {samples.empty() ? std::vector<uint32_t>{0} : std::move(samples)};
  }
  Quantiles kept;
  for (size_t i = 0; i < limit; ++i) {
    kept.points.push_back(samples[(2 * i + 1) * samples.size() / (2 * limit)]);
  }
  return kept;
}

uint32_t Quantiles::at(uint16_t rank) const {
  const uint64_t place = rank * (points.size() - 1);
  const size_t below = place / kTopRank;
  if (below + 1 == points.size()) {
    return points.back();
  }
  const uint64_t span = points[below + 1] - points[below];
  return points[below] + (span * (place % kTopRank) + kTopRank / 2) / kTopRank;
}

uint16_t Quantiles::rank_of(uint32_t value) const {
  const auto above = std::ranges::upper_bound(points, value);
  if (above == points.begin() || above == points.end()) {
    return above == points.begin() ? 0 : kTopRank;
  }
  const uint64_t below = above - points.begin() - 1;
  const uint64_t within = (value - points[below]) * kTopRank / (*above - points[below]);
  return (below * kTopRank + within) / (points.size() - 1);
}

void Quantiles::smooth() {
  const std::vector<uint32_t> seen = points;
  for (size_t i = 0; i < seen.size(); ++i) {
    // Tails are steep, so it narrows towards the ends.
    const size_t reach = std::min({seen.size() / 10, i / 2, (seen.size() - 1 - i) / 2});
    const auto near = std::span(seen).subspan(i - reach, 2 * reach + 1);
    const auto is_hole = [&](uint32_t low, uint32_t high) {
      return high - low > (near.back() - near.front()) / 2;
    };
    if (std::ranges::adjacent_find(near, is_hole) == near.end()) {
      const uint64_t sum = std::accumulate(near.begin(), near.end(), uint64_t{reach});
      points[i] = std::clamp<uint64_t>(sum / near.size(), seen[i - reach / 3], seen[i + reach / 3]);
    }
  }
  std::ranges::sort(points);
}

bool Scene::can_have(const Burst& wanted) const {
  const size_t said = count_beats(beats, Side::kServer);
  if (wanted.fetches.empty() || wanted.fetches.size() > Burst::kMostFetches ||
      wanted.bytes() > Burst::kMostBytes || wanted.records == 0 || wanted.records > said) {
    return false;
  }
  for (size_t next = 0; const Burst::Fetch& fetch : wanted.fetches) {
    if (fetch.part < next || fetch.part >= parts.size() ||
        parts[fetch.part].kind != Part::Kind::kHead || fetch.answer.head == 0) {
      return false;
    }
    next = fetch.part + 1;
  }
  return can_replace(wanted.fetches.back().part, said - wanted.records, wanted.records);
}

bool Scene::can_replace(uint32_t last_part, size_t before, size_t records) const {
  if (records == 0 || before + records > count_beats(beats, Side::kServer)) {
    return false;
  }
  // Neither the requests nor what the server said before them may wait for anything later.
  const PerSide<size_t> kept{parts[last_part].step + 1, before};
  PerSide<size_t> counts;
  return std::ranges::all_of(beats, [&](const Beat& beat) {
    return counts[beat.side]++ >= kept[beat.side] || beat.after_peer <= kept[other(beat.side)];
  });
}

size_t pool_of(const Recording& recording, Side side, size_t scene) {
  const size_t first = opening_pool(false, recording.socket);
  if (side == Side::kClient) {
    const bool ends_long_visit = scene >= kClientPlaces && scene + 1 == recording.length(side);
    return first + (scene == 0        ? opening_pool(recording.resumed)
                    : ends_long_visit ? kPoolsOfAKind - 1
                                      : 1 + std::min(scene, kClientPlaces));
  }
  const bool ends_stream = scene + 1 == recording.pauses.server.size() && !recording.abandoned;
  return first + 2 + kClientPlaces + (ends_stream ? 2 : std::min<size_t>(scene, 1));
}

bool parts_with_alert(const Profile& profile) {
  ptrdiff_t lead = 0;
  for (const Recording& recording : profile.recordings) {
    const auto has = [&](Side side, Action action) {
      return std::ranges::any_of(recording.ending.beats, [&](const Beat& beat) {
        return beat.side == side && beat.action == action;
      });
    };
    if (has(Side::kClient, Action::kClose)) {
      lead += has(Side::kServer, Action::kCloseNotify) ? 1 : -1;
    }
  }
  return lead > 0;
}

Bytes starter_profile(const Profile& profile) {
  std::vector<const Recording*> chosen;
  for (const Recording& recording : profile.recordings) {
    if (recording.has_all_scenes()) {
      chosen.push_back(&recording);
    }
  }
  if (!profile.stock.turns.empty() && chosen.size() > kStarterRecordings) {
    spread_outlines(chosen, kStarterRecordings);
  }
  chosen.resize(std::min(chosen.size(), kStarterRecordings));
  return excerpt(profile, chosen, Detail::kCoarse, Counts::kKept).store();
}

}  // namespace refract::cover
