#include "cover/restock.hpp"

#include "cover/redraw.hpp"

namespace refract::cover {
namespace {

// For an object that the turn has not got yet, and for a recorded turn that is long enough.
constexpr int kTries = 32;

const Object& pick(const Shelf& shelf, std::span<const Object* const> taken,
                   crypto::Random& random) {
  const auto is_taken = [&](size_t i) { return std::ranges::count(taken, &shelf.objects[i]) > 0; };
  size_t index = 0;
  for (int tries = 0; tries == 0 || (tries < kTries && is_taken(index)); ++tries) {
    index =
        std::ranges::upper_bound(shelf.sums, random.below(shelf.sums.back())) - shelf.sums.begin();
  }
  for (size_t left = taken.size(); left > 0 && is_taken(index); --left) {
    index = (index + 1) % shelf.objects.size();
  }
  return shelf.objects[index];
}

std::vector<Beat> answers_in(const Scene& scene, const Turn& turn) {
  std::vector<Beat> beats;
  for (uint32_t count = 0; const Beat& beat : scene.beats) {
    if (beat.side == Side::kServer && ++count > turn.before && beats.size() < turn.records) {
      beats.push_back(beat);
    }
  }
  return beats;
}

// The beats whose gaps `count` new ones take, place by place. A transfer changes its pace as the
// window opens, so one that is longer than the recorded goes on as a longer recorded one did.
std::vector<Beat> patterns_for(const Profile& profile, std::vector<Beat> own, size_t count,
                               crypto::Random& random) {
  for (int tries = 0; tries < kTries && own.size() < count; ++tries) {
    const auto& found = profile.stock.turns[random.below(profile.stock.turns.size())];
    const Scene& donor = profile.recordings[found.recording].scenes.client[found.scene];
    if (const Turn& turn = donor.turns[found.turn];
        turn.records >= count || (tries >= kTries / 2 && turn.records > own.size())) {
      const std::vector<Beat> more = answers_in(donor, turn);
      own.insert(own.end(), more.begin() + static_cast<ptrdiff_t>(own.size()), more.end());
    }
  }
  return own;
}

// The model's server has written the same answers with an empty first head.
void put_head_first(uint16_t head, std::vector<Written>& records) {
  if (records.front().content == 0) {
    records.front().content = head;
  } else {
    --records.front().milestones;
    records.insert(records.begin(), {.content = head, .milestones = 1});
  }
  records.front().is_bodiless = true;
}

// About the most records that it can take.
size_t cost_of(const Object& object, Framing framing) {
  return 1 + 2 * object.answer.portions.size() + object.answer.body / framing.portion +
         object.answer.body / tls::kMaxPlaintext;
}

bool is_sound(const Object& object, const Profile& profile) {
  const Answer& answer = object.answer;
  uint64_t portioned = 0;
  for (const uint32_t portion : answer.portions) {
    portioned += portion;
  }
  return object.text < profile.texts.size() && answer.head > 0 &&
         answer.head <= Stock::kLargestHead && answer.body <= Stock::kLargestBody &&
         answer.portions.size() <= Stock::kMostPortions &&
         std::ranges::count(answer.portions, 0) == 0 &&
         (answer.portions.empty() || portioned == answer.body);
}

bool has_sound_turns(const Scene& scene, const Stock& stock) {
  uint32_t next_step = 0;
  uint64_t next_record = 0;
  for (const Turn& turn : scene.turns) {
    if (turn.slots.empty() || turn.slots.size() > Burst::kMostFetches ||
        turn.before < next_record) {
      return false;
    }
    for (uint32_t next = 0; const Turn::Slot& slot : turn.slots) {
      if (slot.part < next || slot.part >= scene.parts.size() ||
          scene.parts[slot.part].kind != Part::Kind::kHead ||
          scene.parts[slot.part].step < next_step || slot.shelf >= stock.shelves.size() ||
          stock.shelves[slot.shelf].sums.empty() || stock.shelves[slot.shelf].sums.back() == 0) {
        return false;
      }
      next = slot.part + 1;
    }
    if (!scene.can_replace(turn.slots.back().part, turn.before, turn.records)) {
      return false;
    }
    next_step = scene.parts[turn.slots.back().part].step + 1;
    next_record = uint64_t{turn.before} + turn.records;
  }
  return true;
}

}  // namespace

std::vector<Burst::Fetch> fetches_of(const Turn& turn, std::span<const Object* const> objects) {
  std::vector<Burst::Fetch> fetches;
  fetches.reserve(objects.size());
  for (size_t i = 0; i < objects.size(); ++i) {
    fetches.emplace_back(turn.slots[i].part, objects[i]->answer).answer.head += turn.date;
  }
  if (turn.head_leaves_first) {
    fetches.front().answer.head = 0;
  }
  return fetches;
}

Restocked restock(const Profile& profile, const Scene& scene, uint32_t preamble,
                  crypto::Random& random) {
  const Stock& stock = profile.stock;
  Restocked made{{.beats = scene.beats, .parts = scene.parts}};
  // Last to first, so that no turn moves before it is drawn.
  for (auto turn = scene.turns.rbegin(); turn != scene.turns.rend(); ++turn) {
    std::vector<const Object*> objects;
    std::vector<Part> parts = made.scene.parts;
    size_t cost = made.scene.beats.size();
    for (const Turn::Slot& slot : turn->slots) {
      const Object& object = pick(stock.shelves[slot.shelf], objects, random);
      objects.push_back(&object);
      cost += cost_of(object, stock.framing);
      Part& part = parts[slot.part];
      part.text = object.text;
      part.size = std::clamp<int>(part.size + object.target - slot.target, 0, tls::kMaxPlaintext);
    }
    if (cost > Scene::kMaxBeats) {
      continue;
    }
    const std::vector<Burst::Fetch> fetches = fetches_of(*turn, objects);
    const auto head = static_cast<uint16_t>(objects.front()->answer.head + turn->date);
    std::vector<Written> records =
        write_answers(fetches, stock.framing, nudged(turn->congestion, random));
    if (turn->head_leaves_first) {
      put_head_first(head, records);
    }
    const std::vector<Beat> patterns =
        patterns_for(profile, answers_in(scene, *turn), records.size(), random);
    // Only the first had to wake up.
    const auto later = std::span(patterns).subspan(patterns.size() > 1 ? 1 : 0);
    made.scene = replace_answers(
        made.scene, std::move(parts), {fetches, records, turn->before, turn->records},
        [&](const Beat& beat, size_t place) {
          const Beat* like = place == 0 ? patterns.data() : find_like(beat, later, place - 1);
          return like == nullptr ? later.back() : *like;
        });
    if (turn->before == preamble) {
      made.first_head = head;
    }
  }
  return made;
}

bool index_stock(Profile& profile) {
  Stock& stock = profile.stock;
  if (!stock.shelves.empty() && !stock.framing.is_sound()) {
    return false;
  }
  for (Shelf& shelf : stock.shelves) {
    for (uint64_t sum = 0; const Object& object : shelf.objects) {
      if (!is_sound(object, profile)) {
        return false;
      }
      shelf.sums.push_back(sum += object.weight);
    }
  }
  for (uint32_t r = 0; r < profile.recordings.size(); ++r) {
    const std::vector<Scene>& scenes = profile.recordings[r].scenes.client;
    for (uint32_t s = 0; s < scenes.size(); ++s) {
      if (!has_sound_turns(scenes[s], stock)) {
        return false;
      }
      for (uint32_t t = 0; t < scenes[s].turns.size(); ++t) {
        stock.turns.push_back({r, s, t});
      }
    }
  }
  return true;
}

}  // namespace refract::cover
