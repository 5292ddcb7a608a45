#include "cover/learn/tallied.hpp"

#include <bit>
#include <cmath>
#include <numeric>
#include <set>

#include "cover/learn/stocking.hpp"
#include "cover/server_writer.hpp"

namespace refract::cover {
namespace {

constexpr int kRounds = 200;
// What the counts so far are worth, as a share of the tally.
constexpr double kTrust = 0.02;
// A Date takes a byte more or less from one hour to the next.
constexpr int kDateReach = 2;

// The size of an answer's last record, where the socket has room for it. Zero if that is full,
// or as short as other browsers' heads and control frames, which no recording need have.
uint16_t signature_of(const Object& object, Framing framing, uint8_t date) {
  constexpr uint16_t kShortest = 200;
  std::array<Burst::Fetch, 1> fetch{{{0, object.answer}}};
  fetch[0].answer.head += date;
  const uint16_t content = write_answers(fetch, framing, {}).back().content;
  return content >= kShortest && content < tls::kMaxPlaintext ? kRecordFrame + content : 0;
}

// A full socket merges records, and more often those of large answers.
size_t size_class(const Object& object) { return std::bit_width(object.answer.body >> 13); }

// What the recordings show of how the site's records come about.
struct Evidence {
  explicit Evidence(const Profile& profile) {
    std::map<uint32_t, std::pair<size_t, const Object*>> by_text;
    for (size_t shelf = 0; shelf < profile.stock.shelves.size(); ++shelf) {
      for (const Object& object : profile.stock.shelves[shelf].objects) {
        by_text[object.text] = {shelf, &object};
      }
    }
    for (const Recording& recording : profile.recordings) {
      for (const Scene& scene : recording.scenes.client) {
        std::multiset<uint16_t> sizes;
        for (const Beat& beat : scene.beats) {
          sizes.insert(beat.side == Side::kServer ? beat.size : 0);
        }
        for (const Turn& turn : scene.turns) {
          dates.insert(turn.date);
          for (const Turn::Slot& slot : turn.slots) {
            const auto [shelf, object] = by_text.at(scene.parts[slot.part].text);
            const auto own = sizes.find(signature_of(*object, profile.stock.framing, turn.date));
            const bool shows = own != sizes.end() && *own != 0;
            by_class[{shelf, size_class(*object)}].add(shows);
            by_object[object].add(shows);
            if (shows) {
              sizes.erase(own);
            }
          }
        }
        for (const uint16_t size : sizes) {
          others[size] += scene.turns.empty() ? 0 : 1;
        }
      }
    }
  }

  struct Showing {
    void add(bool shows) {
      ++fetched;
      shown += shows ? 1 : 0;
    }
    // Where few were fetched, it stays near what is `usual`.
    [[nodiscard]] double share(double usual) const { return (shown + 8 * usual) / (fetched + 8); }

    double fetched = 0;
    double shown = 0;
  };

  // How often a fetch of it leaves its signature. One that is asked for early finds more room.
  double visibility(size_t shelf, const Object& object) {
    return by_object[&object].share(by_class[{shelf, size_class(object)}].share(0.7));
  }

  // By shelf and size_class().
  std::map<std::pair<size_t, size_t>, Showing> by_class;
  std::map<const Object*, Showing> by_object;
  // How often each size came that was no signature, such as a ticket's.
  std::map<uint16_t, size_t> others;
  std::set<uint8_t> dates;
};

struct Suspect {
  Object* object = nullptr;
  size_t shelf = 0;
  // Of its shelf's counts so far.
  double share = 0;
  double visibility = 0;
  // For each date. Zero where that size says nothing.
  std::vector<uint16_t> signatures;
  double fetches = 0;
};

std::vector<Suspect> suspects_in(Stock& stock, Evidence& evidence) {
  constexpr size_t kHabit = 3;
  const int first = std::max(0, *evidence.dates.begin() - kDateReach);
  const int last = std::min(*evidence.dates.rbegin() + kDateReach, first + 4 * kDateReach);
  std::vector<Suspect> suspects;
  for (size_t shelf = 0; shelf < stock.shelves.size(); ++shelf) {
    std::vector<Object>& objects = stock.shelves[shelf].objects;
    const double all =
        std::accumulate(objects.begin(), objects.end(), 0.0,
                        [](double sum, const Object& o) { return sum + o.count + 1; });
    for (Object& object : objects) {
      Suspect& suspect = suspects.emplace_back(&object, shelf, (object.count + 1.0) / all,
                                               evidence.visibility(shelf, object));
      for (int date = first; date <= last; ++date) {
        const uint16_t size = signature_of(object, stock.framing, date);
        suspect.signatures.push_back(evidence.others[size] < kHabit ? size : 0);
      }
    }
  }
  return suspects;
}

// Merged records have any size. This is how often each comes, going by its neighbours.
std::vector<double> noise_in(std::span<const double> seen, std::span<const Suspect> suspects) {
  constexpr size_t kBand = 512;
  std::vector<bool> taken(seen.size());
  for (const Suspect& suspect : suspects) {
    taken[suspect.signatures[suspect.signatures.size() / 2]] = true;
  }
  std::vector<double> noise(seen.size());
  for (size_t from = 0; from < seen.size(); from += kBand) {
    const size_t to = std::min(from + kBand, seen.size());
    std::vector<double> free{0};
    for (size_t size = from; size < to; ++size) {
      if (!taken[size]) {
        free.push_back(seen[size]);
      }
    }
    // Without the few that are habits, or unknown files.
    std::ranges::sort(free);
    free.resize(free.size() - free.size() / 5);
    const double mean = std::reduce(free.begin(), free.end()) / static_cast<double>(free.size());
    std::fill_n(&noise[from], to - from, mean + 0.01);
  }
  return noise;
}

// Expectation maximisation, of each object's fetches and of how often each date came.
void explain(std::span<const double> seen, std::span<Suspect> suspects, size_t shelves) {
  const std::vector<double> noise = noise_in(seen, suspects);
  const size_t dates = suspects.front().signatures.size();
  std::vector<double> odds(dates, 1.0 / static_cast<double>(dates));
  const double records = std::reduce(seen.begin(), seen.end());
  for (Suspect& suspect : suspects) {
    suspect.fetches = suspect.share * records / static_cast<double>(shelves);
  }
  for (int round = 0; round < kRounds; ++round) {
    std::vector<double> expected = noise;
    std::vector<double> totals(shelves);
    for (const Suspect& suspect : suspects) {
      totals[suspect.shelf] += suspect.fetches;
      for (size_t date = 0; date < dates; ++date) {
        expected[suspect.signatures[date]] += suspect.fetches * suspect.visibility * odds[date];
      }
    }
    std::vector<double> dated(dates, 1e-3);
    for (Suspect& suspect : suspects) {
      double found = kTrust * suspect.share * totals[suspect.shelf];
      double chance = kTrust;
      for (size_t date = 0; date < dates; ++date) {
        if (const uint16_t size = suspect.signatures[date]; size != 0) {
          const double shows = suspect.visibility * odds[date];
          const double own = seen[size] * suspect.fetches * shows / expected[size];
          found += own;
          dated[date] += own;
          chance += shows;
        }
      }
      suspect.fetches = found / chance;
    }
    const double all = std::reduce(dated.begin(), dated.end());
    std::ranges::transform(dated, odds.begin(), [&](double each) { return each / all; });
  }
}

}  // namespace

uint64_t add_tallied(Profile& profile, const std::map<uint16_t, uint64_t>& records) {
  Evidence evidence(profile);
  if (evidence.dates.empty()) {
    return 0;
  }
  std::vector<double> seen(kMaxRecordSize);
  for (const auto& [size, count] : records) {
    if (size > 0 && size < seen.size()) {
      seen[size] = static_cast<double>(count);
    }
  }
  std::vector<Suspect> suspects = suspects_in(profile.stock, evidence);
  explain(seen, suspects, profile.stock.shelves.size());
  uint64_t added = 0;
  for (const Suspect& suspect : suspects) {
    const auto fetches = std::min<uint64_t>(std::llround(suspect.fetches), UINT32_MAX);
    suspect.object->count = std::min<uint64_t>(suspect.object->count + fetches, UINT32_MAX);
    added += fetches;
  }
  weigh(profile);
  profile = Profile::parse(profile.store());
  return added;
}

}  // namespace refract::cover
