#include "cover/learn/gap_tables.hpp"

namespace refract::cover {
namespace {

constexpr size_t kQuantiles = 512;
constexpr size_t kFewestToLend = 10;
// A program that took one step in this many at once had no reason of its own to wait before others.
constexpr size_t kShareAtOnce = 10;

}  // namespace

uint32_t GapTables::microseconds(Duration gap) {
  return std::clamp<int64_t>(std::chrono::round<std::chrono::microseconds>(gap).count(), 0,
                             UINT32_MAX);
}

uint16_t GapTables::add(GapKind kind, Duration gap, bool blurred) {
  Table& table =
      tables_.try_emplace(kind, Table{static_cast<uint16_t>(tables_.size())}).first->second;
  if (kind.pace != GapKind::Pace::kHidden) {
    table.samples.push_back(microseconds(gap));
    table.blurred +=
        blurred && kind.role != GapKind::Role::kPause && kind.pace <= GapKind::Pace::kAfterPeer ? 1
                                                                                                : 0;
  }
  return table.index;
}

GapKind GapTables::commonest_like(const GapKind& kind) const {
  const GapKind* best = &kind;
  for (const auto& [other_kind, table] : tables_) {
    // A body that had to wait was written straight after the last: long gaps in bodies are TCP's.
    const bool alike =
        other_kind.side == kind.side && other_kind.role == kind.role &&
        (kind.role == GapKind::Role::kHead || other_kind.pace == GapKind::Pace::kAfterOwn) &&
        other_kind.place == 0 && other_kind.size_class == kind.size_class;
    best = alike && table.samples.size() > tables_.at(*best).samples.size() ? &other_kind : best;
  }
  return *best;
}

GapKind GapTables::without_stalls(const GapKind& kind) const {
  using enum GapKind::Pace;
  if (kind.pace != kLongAfterOwn && kind.pace != kLongAfterPeer) {
    return kind;
  }
  const GapKind::Pace at_once = kind.pace == kLongAfterOwn ? kAfterOwn : kAfterPeer;
  std::map<GapKind::Pace, size_t> counts;
  const GapKind* best = &kind;
  size_t most = 0;
  for (const auto& [other_kind, table] : tables_) {
    if (other_kind.side == kind.side && other_kind.role == kind.role &&
        other_kind.opens_scene == kind.opens_scene) {
      counts[other_kind.pace] += table.samples.size();
      if (other_kind.pace == at_once && table.samples.size() > most) {
        best = &other_kind;
        most = table.samples.size();
      }
    }
  }
  // A visitor may linger before a scene, and a server may have to look its answer up.
  const bool may_wait =
      kind.opens_scene || (kind.side == Side::kServer && kind.role == GapKind::Role::kHead);
  const bool waits = counts[at_once] * kShareAtOnce < counts[at_once] + counts[kind.pace];
  return may_wait && waits ? kind : *best;
}

std::vector<Quantiles> GapTables::finish(const Stalls& stalls) const {
  std::vector<Quantiles> distributions(tables_.size());
  for (const auto& [kind, own] : tables_) {
    const GapKind seen = kind.pace == GapKind::Pace::kHidden ? commonest_like(kind) : kind;
    const Table& table = tables_.at(stalls.at(kind.side) ? without_stalls(seen) : seen);
    // Seen from afar, the spread of a short gap is the network's, which a flow will meet again.
    const bool blurred = 2 * table.blurred > table.samples.size();
    distributions[own.index] = Quantiles::of(table.samples, blurred ? 1 : kQuantiles);
  }
  return distributions;
}

std::vector<Paces> GapTables::paces() const {
  std::vector<Paces> all(tables_.size());
  for (const auto& [kind, table] : tables_) {
    const auto index_at = [&](GapKind::Pace pace) {
      GapKind like = kind;
      like.pace = pace;
      const auto found = tables_.find(like);
      const bool usable = kind.pace <= GapKind::Pace::kAfterPeer && found != tables_.end() &&
                          found->second.samples.size() >= kFewestToLend;
      return usable ? found->second.index : table.index;
    };
    all[table.index] = {index_at(GapKind::Pace::kAfterOwn), index_at(GapKind::Pace::kAfterPeer),
                        kind.unread};
  }
  return all;
}

}  // namespace refract::cover
