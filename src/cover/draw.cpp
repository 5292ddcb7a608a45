#include "cover/draw.hpp"

#include <numeric>
#include <utility>

#include "cover/reception.hpp"
#include "cover/redraw.hpp"
#include "cover/remix.hpp"
#include "cover/restock.hpp"

namespace refract::cover {
namespace {

// A pause keeps its place in its distribution to within this much, so a visit keeps its length.
constexpr int kPauseNudge = 1500;
// Only a program that stood still takes longer over a flight, and a relay would not wait for it.
constexpr Duration kLongestFlight = 250ms;
// For a call or a seed that suits. A profile may have none.
constexpr int kTries = 8;
// No further scene is added to a visit this long.
constexpr size_t kMaxSteps = 1 << 16;
// One in so many of a server's gaps follows its present load, for this long. A real server's
// reactions are that much like its handshake (journal/decisions/present-load.md).
constexpr int kGapsPerLoadedOne = 4;
constexpr Duration kLifeOfALoad = 3s;
// Where a seed has the number of the recording that it deals, from 1.
constexpr int kDealtAt = 45;
static_assert(uint64_t{Seed::kMostDealt + 1} << kDealtAt == uint64_t{1} << Seed::kReceptionAt);

// The last step of each side that something waits for, counted from 1. Zero is the visit's start.
using Anchor = PerSide<uint32_t>;

bool streams(const Recording& recording) {
  return recording.socket || recording.abandoned || !recording.pauses.server.empty();
}

// It opens with a frame that the client had kept back, such as the RST_STREAM that libcurl owes an
// answer whose formal end it did not wait for.
bool finishes_last_call(const Scene& scene) {
  return !scene.parts.empty() && scene.parts.front().kind != Part::Kind::kHead;
}

// Lays scenes down one after another, then puts each side's steps in the order of their times.
// Only integers go into a draw, so that every machine gets the same one.
class Composer {
 public:
  Composer(const Profile& profile, Seed seed, std::optional<uint16_t> load = std::nullopt)
      : profile_(profile),
        load_(load),
        dealt_(dealt_by(profile, seed)),
        random_(
            (profile.receptions.empty() ? seed : seed.with_reception(0)).with_round_trip({}).bits),
        one_way_(std::max<Duration>(seed.round_trip() / 2, 1us)),
        cookie_(profile.cookies.at(any_rank(random_))),
        socket_(opens_socket(profile, seed)),
        resumed_(profile.pools[opening_pool(seed.resumed(), socket_)].empty() != seed.resumed()) {}

  // The recordings that give the visit's outline, and its first scene.
  std::pair<const Recording&, const Recording&> pick_sources() {
    if (dealt_ != nullptr) {
      return {*dealt_, *dealt_};
    }
    const Recording& outline = pick_opening();
    const Recording& stranger = pick_opening();
    // A stream of pushed events belongs with the request that asked for it.
    return {outline, streams(outline) || streams(stranger) ? outline : stranger};
  }

  Visit compose() && {
    const auto [outline, opening] = pick_sources();
    add_opening(opening);
    const Anchor opened = end();

    const Recording* last = add_calls(outline, opening);
    add_pushes(outline, opened);
    add_dates();
    sort_by_time();
    visit_.preamble = std::min(opening.preamble, opened.server);
    visit_.has_window_updates = profile_.window_updates && !socket_;
    visit_.socket = socket_;
    visit_.ending = end();
    // How a client closes depends on its last call: on whether it has left anything unread.
    last =
        outline.length(Side::kClient) == 1 && opening.length(Side::kClient) == 1 ? &opening : last;
    const Recording* ending =
        last == nullptr || streams(outline) || streams(*last) ? &outline : last;
    while (ending->hung || ending->socket != socket_) {
      ending = &profile_.recordings[random_.below(profile_.recordings.size())];
    }
    add_ending(*ending);
    return std::move(visit_);
  }

  // Whether the draw has put the last call behind the end of a stream that may have outlasted it in
  // the recording.
  bool outlasts_its_stream() && {
    const auto [outline, opening] = pick_sources();
    if (socket_ || outline.abandoned || outline.pauses.server.empty() ||
        called_after_stream(outline)) {
      return false;
    }
    add_opening(opening);
    const Anchor opened = end();
    add_calls(outline, opening);
    const Duration last_call = time_of(Side::kServer, end().server);
    add_pushes(outline, opened);
    return last_call > time_of(Side::kServer, end().server);
  }

 private:
  // The server's pauses count from the end of its first scene, whose long gaps were not kept. So
  // this holds only if the last call came after the stream's end however long those were.
  [[nodiscard]] bool called_after_stream(const Recording& recording) const {
    PerSide<uint64_t> last;
    for (const Side side : kSides) {
      for (const Pause& pause : recording.pauses[side]) {
        last[side] += profile_.gaps[pause.gap].at(pause.rank);
      }
    }
    for (const Beat& beat : recording.scenes.client.front().beats) {
      last.server += beat.side == Side::kServer ? profile_.gaps[beat.gap].points.back() : 0;
    }
    return last.client > last.server;
  }

  int spread(int reach) { return static_cast<int>(random_.below(2 * reach + 1)) - reach; }
  [[nodiscard]] bool redraws() const { return dealt_ == nullptr && profile_.deals; }
  [[nodiscard]] bool deals(Side side, size_t scene) const {
    return dealt_ != nullptr && scene < dealt_->scenes[side].size();
  }

  uint16_t rank_in(int band) {
    const int rank = any_rank(random_);
    return band == 0 ? rank : (((band - 1) << 16) + rank) / Beat::kBands;
  }

  Profile::SceneRef pick(size_t pool) {
    return profile_.pools[pool][random_.below(profile_.pools[pool].size())];
  }
  const Recording& pick_opening() {
    return profile_.recordings[pick(opening_pool(resumed_, socket_)).recording];
  }
  [[nodiscard]] const Scene& scene_at(Side side, Profile::SceneRef found) const {
    return profile_.recordings[found.recording].scenes[side][found.scene];
  }

  [[nodiscard]] Anchor end() const {
    return {static_cast<uint32_t>(visit_.steps.client.size()),
            static_cast<uint32_t>(visit_.steps.server.size())};
  }
  [[nodiscard]] bool full() const { return end().client + end().server >= kMaxSteps; }

  // Nudged, and in a new order but for the first.
  std::vector<Pause> shuffled(std::span<const Pause> pauses) {
    std::vector<Pause> list;
    for (const Pause& pause : pauses) {
      list.push_back(nudged(pause));
      if (list.size() > 2 && dealt_ == nullptr) {
        std::swap(list.back(), list[1 + random_.below(list.size() - 1)]);
      }
    }
    return list;
  }

  // Reflects at both ends, which keeps ranks uniform.
  Pause nudged(Pause pause) {
    const int rank = std::abs(pause.rank + spread(kPauseNudge));
    return {pause.gap, static_cast<uint16_t>(std::min(rank, 2 * UINT16_MAX - rank))};
  }

  // A call that finishes the one before it follows that one, and no other.
  [[nodiscard]] bool is_bound(Profile::SceneRef call) const {
    const std::vector<Scene>& calls = profile_.recordings[call.recording].scenes.client;
    if (profile_.version < 5 || call.scene >= calls.size()) {
      return false;
    }
    // Where calls overlap, such a frame may also come behind the call's own request.
    return finishes_last_call(calls[call.scene]) ||
           (redraws() && profile_.later_overlap &&
            std::ranges::count(calls[call.scene].parts, Part::Kind::kControl, &Part::kind) > 0);
  }

  // A recording's last call, which decides how a visit closes, and then the earlier ones to which
  // that is bound.
  std::vector<Profile::SceneRef> last_calls(const Recording& outline) {
    const size_t count = outline.pauses.client.size();
    // Where calls overlap, the one before it may be the last to end.
    const size_t least = profile_.later_overlap ? 2 : 1;
    for (int tries = 0; redraws() && count > 0 && tries < kTries; ++tries) {
      std::vector calls{pick(pool_of(outline, Side::kClient, count))};
      while ((is_bound(calls.back()) || calls.size() < least) && calls.back().scene > 1 &&
             calls.size() < count) {
        calls.push_back({calls.back().recording, calls.back().scene - 1});
      }
      if (!is_bound(calls.back())) {
        return calls;
      }
    }
    return {};
  }

  Profile::SceneRef call_after(Profile::SceneRef last, size_t pool) {
    Profile::SceneRef call{last.recording, last.scene + 1};
    if (is_bound(call)) {
      return call;
    }
    call = pick(pool);
    for (int tries = 1; tries < kTries && is_bound(call); ++tries) {
      call = pick(pool);
    }
    return call;
  }

  void add_opening(const Recording& opening) {
    const Scene& scene = opening.scenes.client.front();
    visit_.head = opening.head;
    if (scene.turns.empty()) {
      add(scene, {}, std::nullopt);
      return;
    }
    const Restocked made = restock(profile_, scene, opening.preamble, random_);
    visit_.head = opening.head == 0 ? 0 : made.first_head.value_or(opening.head);
    add(made.scene, {}, std::nullopt);
  }

  // Returns the recording that the last call came from, if it was that one's last too.
  const Recording* add_calls(const Recording& outline, const Recording& opening) {
    const Recording* ended = nullptr;
    const std::vector<Pause> list = shuffled(outline.pauses.client);
    const std::vector<Profile::SceneRef> last = last_calls(outline);
    uint32_t last_start = visit_.parts.empty() ? 0 : visit_.first_request() + 1;
    Profile::SceneRef found{static_cast<uint32_t>(&opening - profile_.recordings.data()), 0};
    // A socket's messages go by the clock, once it is open.
    const uint32_t awaited = socket_ ? end().server : 0;
    for (size_t i = 0; i < list.size() && !full(); ++i) {
      const Anchor anchor =
          socket_ || profile_.overlaps(i + 1) ? Anchor{last_start, awaited} : end();
      last_start = end().client + 1;
      found = deals(Side::kClient, i + 1) ? Profile::SceneRef{found.recording, found.scene + 1}
              : list.size() - i <= last.size()
                  ? last[list.size() - i - 1]
                  : call_after(found, pool_of(outline, Side::kClient, i + 1));
      const Recording& donor = profile_.recordings[found.recording];
      // What such a call has to finish depends on how long ago the last one was made.
      const bool keeps_pause = redraws() && profile_.later_overlap && !streams(outline) &&
                               (i == 0) == (found.scene == 1);
      add(scene_at(Side::kClient, found), anchor,
          keeps_pause ? nudged(donor.pauses.client[found.scene - 1]) : list[i]);
      ended = found.scene + 1 == donor.length(Side::kClient) ? &donor : nullptr;
    }
    return ended;
  }

  void add_pushes(const Recording& outline, Anchor opened) {
    const std::span<const Pause> pauses = outline.pauses.server;
    if (pauses.empty()) {
      return;
    }
    // The pause before the stream's end is whatever time was left, so it stays last.
    std::vector<Pause> list = shuffled(pauses.first(pauses.size() - 1));
    list.push_back(nudged(pauses.back()));
    Anchor anchor{0, opened.server};
    for (size_t i = 0; i < list.size() && !full(); ++i) {
      const Anchor next{0, end().server + 1};
      add(deals(Side::kServer, i)
              ? outline.scenes.server[i]
              : scene_at(Side::kServer, pick(pool_of(outline, Side::kServer, i))),
          anchor, list[i]);
      anchor = next;
    }
  }

  void add_ending(const Recording& outline) {
    const Anchor before = end();
    if (outline.abandoned) {
      add(outline.ending, {}, nudged(*outline.abandoned), before);
    } else {
      add(outline.ending, before, std::nullopt, before);
    }
  }

  // A server spells its Date out once in each second of its clock.
  void add_dates() {
    if (dated_.empty()) {
      return;
    }
    std::ranges::sort(dated_);
    const Duration phase = 1ms * random_.below(1000);
    int64_t spelled = -1;
    for (const auto& [at, index] : std::exchange(dated_, {})) {
      if (const int64_t second = (at + phase) / 1s; std::exchange(spelled, second) != second) {
        uint16_t& size = visit_.steps.server[index].size;
        size += std::min<size_t>(profile_.dates.at(any_rank(random_)), kMaxRecordSize - size);
      }
    }
  }

  [[nodiscard]] Duration time_of(Side side, uint32_t count) const {
    if (count == 0) {
      return side == Side::kClient ? Duration{} : one_way_;
    }
    return visit_.steps[side][count - 1].nominal;
  }

  // Beats with no cause in the scene wait for `anchor`. None comes before the steps in `behind`.
  void add(const Scene& scene, Anchor anchor, std::optional<Pause> pause, Anchor behind = {}) {
    if (!scene.turns.empty()) {
      add(restock(profile_, scene, 0, random_).scene, anchor, pause, behind);
      return;
    }
    if (!scene.burst.fetches.empty() && redraws()) {
      add(redraw_burst(profile_, scene, random_), anchor, pause, behind);
      return;
    }
    if (!scene.exchanges.empty() && dealt_ == nullptr) {
      add(remix(profile_, scene, random_), anchor, pause, behind);
      return;
    }
    const Anchor base = end();
    for (const Beat& beat : scene.beats) {
      const Side side = beat.side;
      const Side peer = other(side);
      Step step{.action = beat.action,
                .joined = beat.joined,
                .milestones = beat.milestones,
                .bodiless = beat.bodiless,
                .size = beat.size};
      step.size += beat.slack == 0 ? 0 : spread(beat.slack);
      if (beat.slack > 0 && side == Side::kClient && redraws()) {
        step.size = redraw_upload(scene, end().client - base.client, random_).value_or(step.size);
      }
      if (beat.joined) {
        step.after_own = end()[side];
      } else if (beat.after_peer == 0 && beat.after_own == 0) {
        step.after_peer = anchor[peer];
        step.after_own = anchor[side];
      } else {
        step.after_peer = beat.after_peer == 0 ? 0 : base[peer] + beat.after_peer;
        step.after_own = beat.after_own == 0 ? 0 : base[side] + beat.after_own;
      }
      std::optional<uint16_t> short_rank;
      if (!beat.joined) {
        const Pause drawn = pause ? *pause : Pause{beat.gap, rank_in(beat.band)};
        set_gaps(step, drawn);
        short_rank = pause || beat.band == 0 ? std::nullopt : std::optional(drawn.rank);
      }
      pause.reset();

      const Duration arrival =
          step.after_peer == 0 ? Duration{} : time_of(peer, step.after_peer) + one_way_;
      step.nominal =
          std::max(step.due(arrival, time_of(side, step.after_own)), time_of(side, behind[side]));
      // After the nominal time, which orders the steps, and with no further dice.
      if (load_ && side == Side::kServer && short_rank && *short_rank % kGapsPerLoadedOne == 0 &&
          step.nominal < kLifeOfALoad) {
        set_gaps(step, {beat.gap, *load_});
      }
      if (beat.dated && side == Side::kServer) {
        dated_.emplace_back(step.nominal, end().server);
      }
      visit_.steps[side].push_back(step);
      behind[side] = end()[side];
    }
    add_parts(scene, base.client);
  }

  // Which of two causes comes last is a race, which each flow runs anew.
  void set_gaps(Step& step, Pause drawn) const {
    const bool races = !profile_.paces.empty() && step.after_peer != 0 && step.after_own != 0;
    const Paces paces = races ? profile_.paces[drawn.gap] : Paces{drawn.gap, drawn.gap};
    step.unread = !profile_.paces.empty() && profile_.paces[drawn.gap].unread;
    step.gap = 1us * profile_.gaps[paces.after_peer].at(drawn.rank);
    if (paces.after_own != paces.after_peer) {
      step.busy_gap =
          std::min<uint32_t>(profile_.gaps[paces.after_own].at(drawn.rank), Step::kSameGap);
    }
  }

  void add_parts(const Scene& scene, uint32_t first_step) {
    const uint32_t first_request = requests_;
    for (Part part : scene.parts) {
      part.step += first_step;
      part.request = part.request == Scene::kFirstRequest ? 0 : first_request + part.request;
      requests_ += part.kind == Part::Kind::kHead ? 1 : 0;
      if (part.cookie) {
        Step& step = visit_.steps.client[part.step];
        const size_t cookie = std::min<size_t>(cookie_, kMaxRecordSize - step.size);
        step.size += cookie;
        part.size += cookie;
        visit_.cookie = part.request == 0 ? cookie : visit_.cookie;
      }
      visit_.parts.push_back(part);
    }
  }

  // Causes lie earlier in time than their effects, so this order cannot deadlock.
  void sort_by_time() {
    if (std::ranges::is_sorted(visit_.steps.client, {}, &Step::nominal) &&
        std::ranges::is_sorted(visit_.steps.server, {}, &Step::nominal)) {
      return;
    }
    // Where each step goes, counted from 1 on both sides of the mapping.
    PerSide<std::vector<uint32_t>> place;
    for (const Side side : kSides) {
      std::vector<Step>& steps = visit_.steps[side];
      std::vector<uint32_t> order(steps.size());
      std::iota(order.begin(), order.end(), 0);
      std::ranges::sort(order, {}, [&](uint32_t i) { return std::pair(steps[i].nominal, i); });
      std::vector<Step> sorted;
      sorted.reserve(steps.size());
      place[side].resize(steps.size() + 1);
      for (const uint32_t i : order) {
        sorted.push_back(steps[i]);
        place[side][i + 1] = sorted.size();
      }
      steps = std::move(sorted);
    }
    for (const Side side : kSides) {
      for (Step& step : visit_.steps[side]) {
        step.after_own = place[side][step.after_own];
        step.after_peer = place[other(side)][step.after_peer];
      }
    }
    std::vector<Part> parts;
    parts.reserve(visit_.parts.size());
    for (Part part : visit_.parts) {
      part.step = place.client[part.step + 1] - 1;
      parts.insert(std::ranges::upper_bound(parts, part.step, {}, &Part::step), part);
    }
    visit_.parts = std::move(parts);
  }

  const Profile& profile_;
  std::optional<uint16_t> load_;
  const Recording* dealt_;
  crypto::Random random_;
  Duration one_way_;
  uint32_t cookie_;
  bool socket_;
  bool resumed_;
  uint32_t requests_ = 0;
  // The times and indexes of the server's steps that hold a Date.
  std::vector<std::pair<Duration, uint32_t>> dated_;
  Visit visit_;
};

// The recording that says whether the visit is a socket.
const Recording& kind_of(const Profile& profile, Seed seed) {
  constexpr int kFreeBitsAt = 9;
  const size_t dealt = profile.deals ? seed.bits >> kDealtAt & Seed::kMostDealt : 0;
  const size_t count = profile.recordings.size();
  return profile.recordings[dealt > 0 && dealt <= count
                                ? dealt - 1
                                : static_cast<uint32_t>(seed.bits >> kFreeBitsAt) % count];
}

Seed any_seed(const Profile& profile, bool resumed, uint64_t dealt, crypto::Random& random) {
  const int free_bits = profile.deals ? kDealtAt : Seed::kReceptionAt;
  const auto any = [&] {
    return Seed{(random.u64() & ((uint64_t{1} << free_bits) - 1)) | dealt << kDealtAt}
        .with_resumed(resumed)
        .with_round_trip(80ms);
  };
  Seed seed = any();
  for (int tries = 1; tries < kTries && Composer(profile, seed).outlasts_its_stream(); ++tries) {
    seed = any();
  }
  return seed;
}

}  // namespace

Seed Seed::fresh(const Profile& profile, bool has_ticket, crypto::Random& random) {
  const bool resumes =
      random.below(profile.recordings.size()) < profile.pools[opening_pool(true)].size();
  const Seed seed = any_seed(profile, has_ticket && resumes, 0, random);
  // A socket follows its page, and so resumes far more often than that.
  return profile.has_sockets() ? seed.with_resumed(has_ticket && kind_of(profile, seed).resumed)
                               : seed;
}

Seed Seed::dealing(const Profile& profile, size_t recording, crypto::Random& random) {
  return any_seed(profile, profile.recordings.at(recording).resumed, recording + 1, random);
}

const Recording* dealt_by(const Profile& profile, Seed seed) {
  const size_t number = seed.bits >> kDealtAt & Seed::kMostDealt;
  if (!profile.deals || number == 0 || number > profile.recordings.size()) {
    return nullptr;
  }
  const Recording& recording = profile.recordings[number - 1];
  return recording.resumed == seed.resumed() ? &recording : nullptr;
}

bool opens_socket(const Profile& profile, Seed seed) { return kind_of(profile, seed).socket; }

Visit draw(const Profile& profile, Seed seed, std::optional<uint16_t> load) {
  Visit visit = Composer(profile, seed, load).compose();
  if (seed.reception() > 0 && seed.reception() <= profile.receptions.size() &&
      profile.protocol_of(visit.socket) == profile.protocol) {
    recut(visit, profile.receptions[seed.reception() - 1]);
  }
  return visit;
}

const Recording& opening_of(const Profile& profile, Seed seed) {
  return Composer(profile, seed).pick_sources().second;
}

const Recording& outline_of(const Profile& profile, Seed seed) {
  return Composer(profile, seed).pick_sources().first;
}

Duration gap_before(const Profile& profile, Flight flight, uint16_t rank) {
  return std::min<Duration>(1us * profile.flight_gaps[static_cast<size_t>(flight)].at(rank),
                            kLongestFlight);
}

}  // namespace refract::cover
