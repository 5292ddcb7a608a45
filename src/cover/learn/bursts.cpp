#include "cover/learn/bursts.hpp"

#include <map>
#include <set>
#include <utility>

#include "cover/learn/congestions.hpp"

namespace refract::cover {
namespace {

using Fetch = Burst::Fetch;

// An object is rare if fewer than one burst in this many asks for it.
constexpr size_t kRareShare = 20;
std::vector<Scene*> scenes_with_bursts(Profile& profile) {
  std::vector<Scene*> scenes;
  for (Recording& recording : profile.recordings) {
    for (Scene& scene : recording.scenes.client) {
      if (scene.burst.records > 0) {
        scenes.push_back(&scene);
      }
    }
  }
  return scenes;
}

std::vector<SeenAnswers> answers_of_bursts(Profile& profile) {
  std::vector<SeenAnswers> all;
  for (Recording& recording : profile.recordings) {
    for (Scene& scene : recording.scenes.client) {
      if (Burst& burst = scene.burst; burst.records > 0) {
        const size_t before = count_beats(scene.beats, Side::kServer) - burst.records;
        all.emplace_back(recording, scene, before, burst.records).fetches = burst.fetches;
        all.back().congestion = &burst.congestion;
      }
    }
  }
  return all;
}

std::set<uint32_t> requests_of(const Scene& scene) {
  std::set<uint32_t> texts;
  for (const Fetch& fetch : scene.burst.fetches) {
    texts.insert(scene.parts[fetch.part].text);
  }
  return texts;
}

std::vector<PageLoad> loads_of(std::span<Scene* const> scenes) {
  std::vector<PageLoad> loads;
  for (const Scene* scene : scenes) {
    const auto page = std::ranges::find(scene->parts, Part::Kind::kHead, &Part::kind);
    if (page - scene->parts.begin() != scene->burst.fetches.front().part) {
      loads.push_back({page->text, requests_of(*scene)});
    }
  }
  return loads;
}

void rate(std::span<Scene* const> scenes) {
  std::multiset<uint32_t> asked;
  for (const Scene* scene : scenes) {
    asked.merge(requests_of(*scene));
  }
  for (Scene* scene : scenes) {
    for (Fetch& fetch : scene->burst.fetches) {
      const size_t others = asked.count(scene->parts[fetch.part].text) - 1;
      if (fetch.kind == Fetch::Kind::kCommon && others * kRareShare < scenes.size()) {
        fetch.kind = Fetch::Kind::kRare;
      }
    }
  }
}

}  // namespace

bool objects_vary(std::span<const PageLoad> loads) {
  constexpr int kLeastLead = 8;
  std::map<uint32_t, std::set<uint32_t>> by_page;
  int lead = 0;
  for (const auto& [page, own] : loads) {
    if (const auto last = std::exchange(by_page[page], own); !last.empty() && !own.empty()) {
      const size_t shared =
          std::ranges::count_if(own, [&](uint32_t text) { return last.contains(text); });
      lead += 3 * shared < 2 * std::min(own.size(), last.size()) ? 1 : -1;
    }
  }
  return lead >= kLeastLead;
}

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
  const std::vector<Scene*> scenes = scenes_with_bursts(profile);
  const std::vector<SeenAnswers> answers = answers_of_bursts(profile);
  if (const Framing framing = likeliest_framing(answers);
      objects_vary(loads_of(scenes)) &&
      is_good_fit(fit_congestions(answers, framing), answers.size())) {
    profile.framing = framing;
    rate(scenes);
    return;
  }
  for (Scene* scene : scenes) {
    scene->burst = {};
  }
}

}  // namespace refract::cover
