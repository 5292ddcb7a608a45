#include "cover/share.hpp"

#include <bitset>

#include "cover/excerpt.hpp"

namespace refract::cover {
namespace {

// As many as a relay chooses among.
constexpr size_t kReceptions = 256;

using Pile = std::vector<const Recording*>;

// It has a scene for every place in its visits, and for a client that has no ticket.
bool stands_alone(const Pile& pile, const Profile& whole) {
  std::bitset<kPools> needed;
  std::bitset<kPools> held;
  needed[opening_pool(false)] = !whole.pools[opening_pool(false)].empty();
  for (const Recording* recording : pile) {
    for (const Side side : kSides) {
      for (size_t scene = 0; scene < recording->length(side); ++scene) {
        (scene < recording->scenes[side].size() ? held : needed)
            .set(pool_of(*recording, side, scene));
      }
    }
  }
  return (needed & ~held).none() && std::ranges::any_of(pile, &Recording::has_all_scenes);
}

// In turns, since only a profile's first recordings are sure to have all their scenes. Empty if not
// even two would stand alone.
std::vector<Pile> piles_of(const Profile& whole) {
  for (size_t count = whole.recordings.size() / kShareRecordings; count > 1; count /= 2) {
    std::vector<Pile> piles(count);
    size_t turn = 0;
    for (const Recording& recording : whole.recordings) {
      // In a small pile, a few that hung would pass for a habit.
      if (!recording.hung) {
        piles[turn++ % count].push_back(&recording);
      }
    }
    if (std::ranges::all_of(piles, [&](const Pile& pile) { return stands_alone(pile, whole); })) {
      return piles;
    }
  }
  return {};
}

void lend_receptions(const Profile& whole, size_t& next, Profile& part) {
  part.receptions.resize(std::min(kReceptions, whole.receptions.size()));
  std::ranges::generate(part.receptions,
                        [&] { return whole.receptions[next++ % whole.receptions.size()]; });
}

std::vector<Share> cut(const Profile& whole, const std::vector<Pile>& piles, bool deals) {
  std::vector<Share> shares;
  shares.reserve(piles.size());
  size_t next_reception = 0;
  for (const Pile& pile : piles) {
    Profile part = excerpt(whole, pile, Detail::kFull, Counts::kKept);
    if (deals) {
      part.version = std::max(part.version, Profile::kDealingVersion);
      part.deals = true;
      part.framing = whole.framing;
      part.cookies.smooth();
      std::ranges::for_each(part.gaps, &Quantiles::smooth);
    }
    Share& share = shares.emplace_back(Share{part.store()});
    share.profile = Profile::parse(share.stored);
    lend_receptions(whole, next_reception, share.profile);
  }
  return shares;
}

}  // namespace

Profile as_relays_play(ByteView excerpt, const Profile& whole) {
  Profile part = Profile::parse(excerpt);
  // Relays of earlier releases play older ones without, and a successor must draw as they did.
  if (size_t next = 0; part.version >= 7) {
    lend_receptions(whole, next, part);
  }
  return part;
}

std::vector<Share> shares_of_listed(const Profile& profile) {
  return cut(profile, piles_of(profile), profile.deals);
}

std::vector<Share> shares_of_batch(const Profile& batch) {
  std::vector<Pile> piles = piles_of(batch);
  if (piles.empty()) {
    std::ranges::transform(batch.recordings, std::back_inserter(piles.emplace_back()),
                           [](const Recording& recording) { return &recording; });
  }
  return cut(batch, piles, true);
}

}  // namespace refract::cover
