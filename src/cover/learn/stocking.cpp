#include "cover/learn/stocking.hpp"

#include "cover/deflater.hpp"
#include "cover/learn/bursts.hpp"
#include "cover/learn/congestions.hpp"
#include "cover/learn/weights.hpp"
#include "cover/restock.hpp"

namespace refract::cover {
namespace {

constexpr std::string_view kGet = "GET ";
// With fewer on its shelf, an object is no visitor's choice, but a style sheet or the like.
constexpr size_t kLeastChoice = 16;
// What so many pages have loaded belongs to the site's template, and suits any page.
constexpr size_t kLeastPages = 3;
// The most that a Date, a change of the header table and a control frame add to a head.
constexpr int64_t kLongestDate = 40;

struct Place {
  uint16_t shelf = 0;
  const Object* object = nullptr;
};
// By their texts.
using Places = std::map<uint32_t, Place>;

// A turn of a recording, whether or not it can have other objects.
struct Found {
  const Recording* recording = nullptr;
  Scene* scene = nullptr;
  Turn turn;
  // Its records hold its answers and nothing else.
  bool is_clean = true;
  // A lone request that opens its scene: a page, or a download.
  bool leads = false;

  [[nodiscard]] uint32_t text(size_t slot) const {
    return scene->parts[turn.slots[slot].part].text;
  }
};

uint16_t size_in_request(Protocol protocol, const std::string& target) {
  return protocol == Protocol::kHttp1 ? target.size()
                                      : Deflater(0).encode({":path", target}).size();
}

// Takes the stock out, with the texts that it had added.
void clear_stock(Profile& profile) {
  uint32_t last = 0;
  const auto clear = [&](Scene& scene) {
    scene.turns.clear();
    for (const Part& part : scene.parts) {
      last = std::max({last, part.text, part.fields});
    }
  };
  for (Recording& recording : profile.recordings) {
    std::ranges::for_each(recording.scenes.client, clear);
    std::ranges::for_each(recording.scenes.server, clear);
    clear(recording.ending);
  }
  profile.texts.resize(last + 1);
  profile.stock = {};
}

std::vector<ShelfReport> shelve(Profile& profile, const Inventory& inventory) {
  std::map<std::string, uint32_t> texts;
  for (uint32_t i = 0; i < profile.texts.size(); ++i) {
    texts[profile.texts[i]] = i;
  }
  // In order, since neighbours' names compress well.
  std::map<std::string, std::map<std::string, const Item*>> by_type;
  for (const Item& item : inventory) {
    by_type[item.type][item.target] = &item;
  }
  std::vector<ShelfReport> reports;
  for (const auto& [type, items] : by_type) {
    reports.push_back({type, items.size()});
    Shelf& shelf = profile.stock.shelves.emplace_back();
    for (const auto& [target, item] : items) {
      const auto [text, added] =
          texts.try_emplace(std::string(kGet) + target, profile.texts.size());
      if (added) {
        profile.texts.push_back(text->first);
      }
      shelf.objects.push_back(
          {text->second, size_in_request(profile.protocol, target), item->answer, item->count});
    }
  }
  return reports;
}

Places places_in(const Stock& stock) {
  Places places;
  for (size_t shelf = 0; shelf < stock.shelves.size(); ++shelf) {
    for (const Object& object : stock.shelves[shelf].objects) {
      places[object.text] = {static_cast<uint16_t>(shelf), &object};
    }
  }
  return places;
}

// A turn begins with a request that has waited for every answer so far. It lasts until all heads
// and ends that are then owed have come.
void find_turns(const Recording& recording, Scene& scene, std::vector<Found>& found) {
  const uint32_t preamble = &scene == recording.scenes.client.data() ? recording.preamble : 0;
  // The heads and ends in the server's first so many beats, and what each of the client's awaits.
  std::vector<size_t> come{0};
  std::vector<size_t> awaited{0};
  bool is_dated = false;
  for (const Beat& beat : scene.beats) {
    is_dated |= beat.dated;
    if (beat.side == Side::kServer) {
      come.push_back(come.back() + (come.size() > preamble ? beat.milestones : 0));
    } else {
      awaited.push_back(std::max<size_t>(awaited.back(), beat.after_peer));
    }
  }
  for (uint32_t part = 0, owed = 0; part < scene.parts.size(); ++part) {
    const Part& request = scene.parts[part];
    if (request.kind != Part::Kind::kHead) {
      continue;
    }
    const auto reached = [&] { return std::ranges::lower_bound(come, owed) - come.begin(); };
    if (owed == 0 || come[awaited[request.step + 1]] == owed) {
      const Turn turn{.before = std::max<uint32_t>(preamble, reached())};
      found.push_back({&recording, &scene, turn, !is_dated, owed == 0});
    }
    Found& open = found.back();
    owed += 2;
    open.leads &= open.turn.slots.empty();
    open.turn.slots.push_back({part});
    open.is_clean &= request.last;
    open.turn.records = std::ranges::binary_search(come, owed) ? reached() - open.turn.before : 0;
  }
}

// For each turn, whether real visitors have other objects in its place. A page's objects are free
// only if they vary, and the page itself only if they do not tell which it was.
std::vector<bool> find_free(std::span<const Found> found) {
  std::vector<PageLoad> loads;
  // An index into those, for each turn.
  std::vector<size_t> load_of;
  for (const Found& each : found) {
    if (each.leads || loads.empty() || each.recording != (&each - 1)->recording) {
      loads.push_back({each.text(0)});
    }
    for (size_t i = each.leads ? 1 : 0; i < each.turn.slots.size(); ++i) {
      loads.back().objects.insert(each.text(i));
    }
    load_of.push_back(loads.size() - 1);
  }
  std::map<uint32_t, std::set<uint32_t>> pages_of;
  for (const PageLoad& load : loads) {
    for (const uint32_t object : load.objects) {
      pages_of[object].insert(load.page);
    }
  }
  const bool vary = objects_vary(loads);
  std::vector<bool> free(found.size());
  for (size_t i = 0; i < found.size(); ++i) {
    free[i] = vary || (found[i].leads &&
                       std::ranges::all_of(loads[load_of[i]].objects, [&](uint32_t object) {
                         return pages_of[object].size() >= kLeastPages;
                       }));
  }
  return free;
}

// Fills in the turn's slots and date. Nothing if it has an object that is not in the stock.
std::optional<SeenAnswers> match(Found& found, const Stock& stock, const Places& places) {
  Turn& turn = found.turn;
  std::vector<const Object*> objects;
  int64_t unexplained = 0;
  for (size_t i = 0; i < turn.slots.size(); ++i) {
    const auto place = places.find(found.text(i));
    if (place == places.end()) {
      return std::nullopt;
    }
    const auto [shelf, object] = place->second;
    turn.slots[i].shelf = shelf;
    turn.slots[i].target = object->target;
    objects.push_back(object);
    unexplained -= int64_t{object->answer.head} + object->answer.body;
  }
  if (!found.is_clean || turn.slots.size() > Burst::kMostFetches ||
      (found.leads && stock.shelves[turn.slots[0].shelf].objects.size() < kLeastChoice) ||
      !found.scene->can_replace(turn.slots.back().part, turn.before, turn.records)) {
    return std::nullopt;
  }
  SeenAnswers seen(*found.recording, *found.scene, turn.before, turn.records);
  for (const uint16_t content : seen.contents) {
    unexplained += content;
  }
  const Answer& first = objects.front()->answer;
  const bool is_head_alone =
      seen.contents.front() <= first.head + kLongestDate && first.body > kLongestDate;
  // The visitor had the file already, and was told that it has not changed.
  if (is_head_alone && seen.contents.size() == 1) {
    return std::nullopt;
  }
  if (is_head_alone && objects.size() == 1) {
    turn.head_leaves_first = true;
    seen.contents.erase(seen.contents.begin());
  }
  const auto count = std::ssize(objects);
  const int64_t date = (2 * unexplained + count) / (2 * count);
  // A file that has changed since counts against the model.
  found.is_clean = unexplained >= 0 && date <= kLongestDate;
  turn.date = found.is_clean ? date : 0;
  seen.fetches = fetches_of(turn, objects);
  seen.congestion = &turn.congestion;
  return seen;
}

}  // namespace

std::vector<ShelfReport> stock_up(Profile& profile, const Inventory& inventory) {
  clear_stock(profile);
  profile.version = Profile::kNewestVersion;
  std::vector<ShelfReport> reports = shelve(profile, inventory);
  std::vector<Found> found;
  for (Recording& recording : profile.recordings) {
    for (Scene& scene : recording.scenes.client) {
      if (!recording.socket) {
        find_turns(recording, scene, found);
      }
    }
  }
  const std::vector<bool> free = find_free(found);
  const Places places = places_in(profile.stock);
  std::vector<SeenAnswers> all;
  std::vector<const Found*> matched;
  for (size_t i = 0; i < found.size(); ++i) {
    if (auto seen = free[i] ? match(found[i], profile.stock, places) : std::nullopt) {
      all.push_back(std::move(*seen));
      matched.push_back(&found[i]);
    }
  }
  profile.stock.framing = likeliest_framing(all);
  std::map<uint16_t, std::vector<SeenAnswers>> by_shelf;
  for (size_t i = 0; i < all.size(); ++i) {
    by_shelf[matched[i]->turn.slots[0].shelf].push_back(std::move(all[i]));
  }
  for (const auto& [shelf, answers] : by_shelf) {
    ShelfReport& report = reports[shelf];
    report.turns = answers.size();
    report.reproduced = fit_congestions(answers, profile.stock.framing);
    report.is_drawn = is_good_fit(report.reproduced, report.turns);
  }
  for (const Found* each : matched) {
    if (each->is_clean && reports[each->turn.slots[0].shelf].is_drawn) {
      each->scene->turns.push_back(each->turn);
    }
  }
  weigh(profile);
  profile = Profile::parse(profile.store());
  return reports;
}

void weigh(Profile& profile) {
  std::vector<Shelf>& shelves = profile.stock.shelves;
  // By shelf: how many turns draw so many of its objects.
  std::vector<std::map<size_t, size_t>> demands(shelves.size());
  for (const Recording& recording : profile.recordings) {
    for (const Scene& scene : recording.scenes.client) {
      for (const Turn& turn : scene.turns) {
        std::map<uint16_t, size_t> wanted;
        for (const Turn::Slot& slot : turn.slots) {
          ++wanted[slot.shelf];
        }
        for (const auto& [shelf, count] : wanted) {
          ++demands[shelf][count];
        }
      }
    }
  }
  for (size_t i = 0; i < shelves.size(); ++i) {
    set_weights(shelves[i].objects, demands[i]);
  }
}

Inventory inventory_of(const Profile& profile) {
  Inventory inventory;
  for (size_t shelf = 0; shelf < profile.stock.shelves.size(); ++shelf) {
    for (const Object& object : profile.stock.shelves[shelf].objects) {
      if (const std::string& line = profile.texts[object.text]; line.starts_with(kGet)) {
        inventory.push_back(
            {line.substr(kGet.size()), std::to_string(shelf), object.answer, object.count});
      }
    }
  }
  return inventory;
}

std::map<std::string, uint64_t> recorded_targets(const Profile& profile) {
  std::map<std::string, uint64_t> counts;
  for (const Recording& recording : profile.recordings) {
    // A WebSocket or a stream of events is no file, and may never end.
    if (recording.socket || recording.abandoned || !recording.pauses.server.empty()) {
      continue;
    }
    for (const Scene& scene : recording.scenes.client) {
      for (const Part& part : scene.parts) {
        if (const std::string& line = profile.texts[part.text];
            part.kind == Part::Kind::kHead && line.starts_with(kGet)) {
          ++counts[line.substr(kGet.size())];
        }
      }
    }
  }
  return counts;
}

}  // namespace refract::cover
