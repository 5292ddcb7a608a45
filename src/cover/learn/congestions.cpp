#include "cover/learn/congestions.hpp"

#include <bit>
#include <map>

#include "cover/server_writer.hpp"
#include "crypto/random.hpp"

namespace refract::cover {
namespace {

struct Seen : SeenAnswers {
  // The congestions that explain the most of its records, as indexes into the grid.
  std::vector<uint16_t> suspects;
};

// How many of the first records the model's server writes as they were recorded.
size_t explained(const SeenAnswers& seen, Framing framing, const Congestion& congestion) {
  const auto written = write_answers(seen.fetches, framing, congestion);
  return std::ranges::mismatch(seen.contents, written, {}, {}, &Written::content).in1 -
         seen.contents.begin();
}

std::vector<Congestion> make_grid() {
  std::vector<Congestion> grid;
  for (uint32_t room = 20'000; room < 1'200'000; room += std::max(room / 24, 6000U)) {
    for (const uint32_t refill : {20'000, 36'000, 60'000, 90'000, 140'000, 250'000}) {
      for (const uint8_t refills : {0, 1, 3, 12}) {
        grid.push_back({room, refill, refills});
      }
    }
  }
  grid.emplace_back();
  return grid;
}

// Returns whether they explain every record.
bool find_suspects(Seen& seen, Framing framing, std::span<const Congestion> grid) {
  // A full socket shows within so many bytes.
  constexpr uint64_t kUnnoticed = 120'000;
  const size_t unhindered = explained(seen, framing, {});
  uint64_t used = 0;
  for (const uint16_t content : std::span(seen.contents).first(unhindered)) {
    used += content + kWriteCost;
  }
  size_t most = 0;
  for (size_t i = 0; i < grid.size(); ++i) {
    if (grid[i].room + kUnnoticed < used) {
      continue;
    }
    const size_t right = grid[i].room >= used ? unhindered : explained(seen, framing, grid[i]);
    if (right > most) {
      most = right;
      seen.suspects.clear();
    }
    if (right == most) {
      seen.suspects.push_back(i);
    }
  }
  return most == seen.contents.size();
}

double sum_of(const Seen& seen, std::span<const double> odds) {
  double sum = 0;
  for (const uint16_t each : seen.suspects) {
    sum += odds[each];
  }
  return sum;
}

// A burst that never filled the socket says little, so the others must tell which of its suspects
// are likely. This is expectation maximisation. It stops early, which keeps the odds smooth.
void blame(std::span<const Seen> bursts, std::span<const Congestion> grid) {
  constexpr int kRounds = 12;
  std::vector<double> odds(grid.size(), 1);
  for (int round = 0; round < kRounds; ++round) {
    std::vector<double> next(grid.size());
    for (const Seen& seen : bursts) {
      const double sum = sum_of(seen, odds);
      for (const uint16_t each : seen.suspects) {
        next[each] += odds[each] / sum;
      }
    }
    odds = std::move(next);
  }
  crypto::Random random(bursts.size());
  for (const Seen& seen : bursts) {
    double left = sum_of(seen, odds) * static_cast<double>(random.below(UINT32_MAX)) / UINT32_MAX;
    for (auto each = seen.suspects.begin(); left >= 0 && each != seen.suspects.end(); ++each) {
      *seen.congestion = grid[*each];
      left -= odds[*each];
    }
  }
}

}  // namespace

SeenAnswers::SeenAnswers(const Recording& recording, const Scene& scene, size_t before,
                         size_t records) {
  constexpr size_t kOldest = 4;
  uint64_t carried = 0;
  for (const Scene* each = recording.scenes.client.data(); each <= &scene; ++each) {
    for (size_t count = 0; const Beat& beat : each->beats) {
      if (beat.side == Side::kServer && (each != &scene || ++count <= before)) {
        carried += beat.size;
      } else if (beat.side == Side::kServer && contents.size() < records) {
        contents.push_back(beat.size - kRecordFrame);
      }
    }
  }
  age = std::min<size_t>(std::bit_width(carried >> 15), kOldest);
}

Framing likeliest_framing(std::span<const SeenAnswers> all) {
  std::map<size_t, Framing> by_records;
  for (const uint32_t frame : {16384, 8192 + 9, 16384 + 9}) {
    for (const uint32_t frames : {1, 2, 4, 8}) {
      const Framing framing{frames * frame, frame};
      size_t records = 0;
      for (const SeenAnswers& seen : all) {
        records += explained(seen, framing, {});
      }
      by_records[records] = framing;
    }
  }
  return by_records.rbegin()->second;
}

size_t fit_congestions(std::span<const SeenAnswers> all, Framing framing) {
  const std::vector<Congestion> grid = make_grid();
  std::map<size_t, std::vector<Seen>> by_age;
  size_t reproduced = 0;
  for (const SeenAnswers& each : all) {
    Seen& seen = by_age[each.age].emplace_back(each);
    reproduced += find_suspects(seen, framing, grid) ? 1 : 0;
  }
  for (const auto& [age, alike] : by_age) {
    blame(alike, grid);
  }
  return reproduced;
}

}  // namespace refract::cover
