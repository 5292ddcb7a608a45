#include "cover/learn/bursts.hpp"

#include <bit>
#include <map>
#include <set>
#include <utility>

#include "cover/server_writer.hpp"
#include "crypto/random.hpp"

namespace refract::cover {
namespace {

using Fetch = Burst::Fetch;

// An object is rare if fewer than one burst in this many asks for it.
constexpr size_t kRareShare = 20;
// The model's server must write so many of the bursts exactly as they were recorded.
constexpr size_t kLeastPercent = 70;

struct Seen {
  Scene* scene = nullptr;
  // A connection that has carried more has a larger socket.
  size_t age = 0;
  std::vector<uint16_t> contents;
  // The congestions that explain the most of those, as indexes into the grid.
  std::vector<uint16_t> suspects;

  [[nodiscard]] std::set<uint32_t> requests() const {
    std::set<uint32_t> texts;
    for (const Fetch& fetch : scene->burst.fetches) {
      texts.insert(scene->parts[fetch.part].text);
    }
    return texts;
  }

  // How many of the first records the model's server writes as they were recorded.
  [[nodiscard]] size_t explained(Framing framing, const Congestion& congestion) const {
    const auto written = write_answers(scene->burst.fetches, framing, congestion);
    return std::ranges::mismatch(contents, written, {}, {}, &Written::content).in1 -
           contents.begin();
  }
};

std::vector<Seen> bursts_of(Profile& profile) {
  constexpr size_t kOldest = 4;
  std::vector<Seen> all;
  for (Recording& recording : profile.recordings) {
    uint64_t carried = 0;
    for (Scene& scene : recording.scenes.client) {
      Seen seen{&scene};
      size_t before = count_beats(scene.beats, Side::kServer) - scene.burst.records;
      for (const Beat& beat : scene.beats) {
        if (beat.side == Side::kServer && before > 0) {
          --before;
          carried += beat.size;
        } else if (beat.side == Side::kServer) {
          seen.contents.push_back(beat.size - kRecordFrame);
        }
      }
      seen.age = std::min<size_t>(std::bit_width(carried >> 15), kOldest);
      carried += scene.burst.bytes();
      if (!seen.contents.empty()) {
        all.push_back(std::move(seen));
      }
    }
  }
  return all;
}

// Whether a page that is loaded again mostly has other objects, as a feed or a gallery does.
bool objects_vary(std::span<const Seen> bursts) {
  constexpr int kLeastLead = 8;
  std::map<uint32_t, std::set<uint32_t>> by_page;
  int lead = 0;
  for (const Seen& seen : bursts) {
    const auto& parts = seen.scene->parts;
    const auto page = std::ranges::find(parts, Part::Kind::kHead, &Part::kind);
    if (page - parts.begin() == seen.scene->burst.fetches.front().part) {
      continue;
    }
    const std::set<uint32_t> own = seen.requests();
    if (const auto last = std::exchange(by_page[page->text], own); !last.empty()) {
      const size_t shared =
          std::ranges::count_if(own, [&](uint32_t text) { return last.contains(text); });
      lead += 3 * shared < 2 * std::min(own.size(), last.size()) ? 1 : -1;
    }
  }
  return lead >= kLeastLead;
}

Framing likeliest_framing(std::span<const Seen> bursts) {
  std::map<size_t, Framing> by_records;
  for (const uint32_t frame : {8192 + 9, 16384 + 9}) {
    for (const uint32_t frames : {1, 2, 4, 8}) {
      const Framing framing{frames * frame, frame};
      size_t records = 0;
      for (const Seen& seen : bursts) {
        records += seen.explained(framing, {});
      }
      by_records[records] = framing;
    }
  }
  return by_records.rbegin()->second;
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
  const size_t unhindered = seen.explained(framing, {});
  uint64_t used = 0;
  for (const uint16_t content : std::span(seen.contents).first(unhindered)) {
    used += content + kWriteCost;
  }
  size_t most = 0;
  for (size_t i = 0; i < grid.size(); ++i) {
    if (grid[i].room + kUnnoticed < used) {
      continue;
    }
    const size_t right = grid[i].room >= used ? unhindered : seen.explained(framing, grid[i]);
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
      seen.scene->burst.congestion = grid[*each];
      left -= odds[*each];
    }
  }
}

bool fit_congestions(std::vector<Seen> bursts, Framing framing) {
  const std::vector<Congestion> grid = make_grid();
  std::map<size_t, std::vector<Seen>> by_age;
  size_t reproduced = 0;
  for (Seen& seen : bursts) {
    reproduced += find_suspects(seen, framing, grid) ? 1 : 0;
    by_age[seen.age].push_back(std::move(seen));
  }
  for (const auto& [age, alike] : by_age) {
    blame(alike, grid);
  }
  return 100 * reproduced >= kLeastPercent * bursts.size();
}

void rate(std::span<const Seen> bursts) {
  std::multiset<uint32_t> asked;
  for (const Seen& seen : bursts) {
    asked.merge(seen.requests());
  }
  for (const Seen& seen : bursts) {
    for (Fetch& fetch : seen.scene->burst.fetches) {
      const size_t others = asked.count(seen.scene->parts[fetch.part].text) - 1;
      if (fetch.kind == Fetch::Kind::kCommon && others * kRareShare < bursts.size()) {
        fetch.kind = Fetch::Kind::kRare;
      }
    }
  }
}

}  // namespace

Burst find_burst(const Scene& scene, std::span<const Event* const> events) {
  // By stream. A request that waits for more of the server's records begins them anew.
  std::map<uint32_t, Fetch> fetches;
  std::optional<uint32_t> fields_before;
  uint32_t awaited = 0;
  uint32_t awaited_before = 0;
  for (uint32_t i = 0, number = 0; i < events.size(); ++i) {
    if (scene.beats[i].side == Side::kServer) {
      continue;
    }
    awaited = std::max<uint32_t>(awaited, scene.beats[i].after_peer);
    for (const Piece& piece : events[i]->pieces) {
      const Part& part = scene.parts[number++];
      if (part.kind == Part::Kind::kBody) {
        return {};
      }
      if (part.kind == Part::Kind::kHead) {
        if (std::exchange(awaited_before, awaited) < awaited) {
          fetches.clear();
        }
        // New fields make a request longer, but only where they first appear.
        const bool moves = std::exchange(fields_before, part.fields) == part.fields && !part.cookie;
        fetches[piece.stream] = {.part = number - 1,
                                 .kind = moves ? Fetch::Kind::kCommon : Fetch::Kind::kFixed};
      }
    }
  }

  Burst burst;
  size_t ended = 0;
  for (size_t i = 0; i < events.size(); ++i) {
    const std::vector<Piece>& pieces = events[i]->pieces;
    const size_t own = std::ranges::count_if(pieces, [&](const Piece& piece) {
      return piece.kind != Piece::Kind::kControl && fetches.contains(piece.stream);
    });
    if (scene.beats[i].side == Side::kClient || own + burst.records == 0) {
      continue;
    }
    if (own == 0 || own < pieces.size() || scene.beats[i].dated) {
      return {};
    }
    ++burst.records;
    for (const Piece& piece : pieces) {
      Answer& answer = fetches[piece.stream].answer;
      answer.head += piece.kind == Piece::Kind::kHead ? piece.size : 0;
      answer.body += piece.kind == Piece::Kind::kBody ? piece.size : 0;
      ended += piece.last ? 1 : 0;
    }
  }
  for (const auto& [stream, fetch] : fetches) {
    burst.fetches.push_back(fetch);
  }
  return fetches.size() > 1 && ended == fetches.size() && scene.can_have(burst) ? burst : Burst();
}

void fit_bursts(Profile& profile) {
  const std::vector<Seen> bursts = bursts_of(profile);
  if (const Framing framing = likeliest_framing(bursts);
      objects_vary(bursts) && fit_congestions(bursts, framing)) {
    profile.framing = framing;
    rate(bursts);
    return;
  }
  for (const Seen& seen : bursts) {
    seen.scene->burst = {};
  }
}

}  // namespace refract::cover
