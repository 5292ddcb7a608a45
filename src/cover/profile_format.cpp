// The stored form of a profile. docs/design/cover.md has the layout and the limits.

#include <zlib.h>

#include "cover/profile.hpp"
#include "cover/restock.hpp"
#include "crypto/key.hpp"
#include "wire/error.hpp"

namespace refract::cover {
namespace {

constexpr std::string_view kMagic = "refract profile\n";
constexpr size_t kMaxBody = 64 << 20;

// The lab's profiles unpack to 3 to 10 times their stored size.
size_t most_memory(size_t stored) { return std::min(8 * kMaxBody, (128 << 10) + 200 * stored); }

void require(bool holds, std::string_view otherwise) {
  if (!holds) {
    throw Error("the profile is damaged: {}", otherwise);
  }
}

template <typename Codec, typename P>
void walk_stock(Codec& codec, P& profile) {
  if (codec.version >= 7) {
    codec(profile.stock.shelves);
  }
  if (profile.stock.shelves.empty()) {
    return;
  }
  codec(profile.stock.framing.portion, profile.stock.framing.frame);
  for (auto& recording : profile.recordings) {
    for (auto& scene : recording.scenes.client) {
      codec(scene.turns);
    }
  }
}

template <typename T>
concept OfStock = std::is_same_v<T, Object> || std::is_same_v<T, Shelf> ||
                  std::is_same_v<T, Turn::Slot> || std::is_same_v<T, Turn>;

template <typename Codec, typename T>
  requires OfStock<std::remove_const_t<T>>
void walk(Codec& codec, T& value) {
  using Type = std::remove_const_t<T>;
  if constexpr (std::is_same_v<Type, Object>) {
    codec(value.text, value.target, value.answer.head, value.answer.body, value.answer.portions,
          value.count, value.weight);
  } else if constexpr (std::is_same_v<Type, Shelf>) {
    codec(value.objects);
  } else if constexpr (std::is_same_v<Type, Turn::Slot>) {
    codec(value.part, value.shelf, value.target);
  } else if constexpr (std::is_same_v<Type, Turn>) {
    codec(value.slots, value.before, value.records, value.date, value.head_leaves_first,
          value.congestion.room, value.congestion.refill, value.congestion.refills_per_batch);
  }
}

// Storing and loading walk the same list of fields. Every number is a varint.
template <typename Codec, typename T>
void walk(Codec& codec, T& value) {
  using Type = std::remove_const_t<T>;
  if constexpr (std::is_same_v<Type, Beat>) {
    // A client holds a million beats and a third as many parts, so their small fields share bytes.
    Side side = value.side;
    Action action = value.action;
    bool joined = value.joined;
    bool dated = value.dated;
    bool bodiless = value.bodiless;
    uint16_t slack = value.slack;
    uint16_t band = value.band;
    codec(side, action, joined, value.milestones, value.size, slack, value.gap, value.after_peer,
          value.after_own, dated, band);
    if (codec.version >= 7) {
      codec(bodiless);
    }
    if constexpr (!std::is_const_v<T>) {
      // What is too large for its field must still fail the check.
      value.side = std::min(side, Side{3});
      value.action = std::min(action, Action{7});
      value.slack = std::min(slack, Beat::kSlackLimit);
      value.band = std::min(band, Beat::kBands);
      value.joined = joined;
      value.dated = dated;
      value.bodiless = bodiless;
    }
  } else if constexpr (std::is_same_v<Type, Part>) {
    bool last = value.last;
    bool cookie = value.cookie;
    codec(value.kind, last, cookie, value.size, value.step, value.request, value.text,
          value.fields);
    if constexpr (!std::is_const_v<T>) {
      value.last = last;
      value.cookie = cookie;
    }
  } else if constexpr (std::is_same_v<Type, Exchange>) {
    codec(value.part, value.first_beat, value.records, value.rare);
  } else if constexpr (std::is_same_v<Type, Burst::Fetch>) {
    codec(value.part, value.answer.head, value.answer.body, value.kind);
  } else if constexpr (std::is_same_v<Type, Scene>) {
    codec(value.beats, value.parts, value.exchanges);
  } else if constexpr (std::is_same_v<Type, Pause>) {
    codec(value.gap, value.rank);
  } else if constexpr (std::is_same_v<Type, Recording>) {
    codec(value.pauses.client, value.pauses.server, value.scenes.client, value.scenes.server,
          value.ending, value.preamble, value.resumed, value.abandoned, value.head);
    if (codec.version >= 7) {
      codec(value.socket);
    }
  } else if constexpr (std::is_same_v<Type, Quantiles>) {
    codec(value.points);
  } else if constexpr (std::is_same_v<Type, UpdateGaps>) {
    codec(value.after_part, value.after_end, value.between);
  } else if constexpr (std::is_same_v<Type, Paces>) {
    codec(value.after_own, value.after_peer, value.unread);
  } else if constexpr (std::is_same_v<Type, Cut>) {
    codec(value.content, value.after_peer, value.gap, value.busy_gap, value.joined, value.unread);
  } else if constexpr (std::is_same_v<Type, Reception>) {
    codec(value.resumed, value.arrivals[0], value.arrivals[1], value.kept, value.cuts,
          value.spills);
  } else if constexpr (std::is_same_v<Type, Parting>) {
    codec(value.records, value.linger_ms, value.resets);
  } else if constexpr (std::is_same_v<Type, Timeout>) {
    codec(value.ms, value.parting);
  } else if constexpr (std::is_same_v<Type, Tolerance>) {
    codec(value.ignored, value.parting);
  } else if constexpr (std::is_same_v<Type, Limits>) {
    codec(value.idle, value.unfinished);
    for (auto& tolerance : value.odd) {
      codec(tolerance);
    }
  } else {
    codec(value.host, value.protocol);
    if (codec.version == 4) {
      codec(value.picks_ml_kem);
    }
    codec(value.first_overlaps, value.later_overlap, value.gaps, value.cookies);
    codec.texts(value.texts);
    codec(value.recordings);
    for (auto& gaps : value.flight_gaps) {
      codec(gaps);
    }
    codec(value.paces, value.dates, value.receptions);
    walk_stock(codec, value);
    if (codec.version >= Profile::kLimitsVersion) {
      codec(value.limits, value.yardstick_ns);
    }
    if (codec.version >= 7) {
      codec(value.deals, value.window_updates);
    }
  }
}

template <typename Codec, typename P>
void walk_bursts(Codec& codec, P& profile) {
  codec(profile.framing.portion, profile.framing.frame);
  for (auto& recording : profile.recordings) {
    for (auto& scene : recording.scenes.client) {
      auto& [fetches, records, congestion] = scene.burst;
      codec(fetches, records, congestion.room, congestion.refill, congestion.refills_per_batch);
    }
  }
}

// Returns whether there are any.
template <typename Codec, typename L>
bool walk_pauses(Codec& codec, L& limits) {
  std::vector partings{&limits.idle.parting, &limits.unfinished.parting};
  for (auto& tolerance : limits.odd) {
    partings.push_back(&tolerance.parting);
  }
  codec(limits.reads_on_ms);
  bool any = limits.reads_on_ms != 0;
  for (auto* parting : partings) {
    codec(parting->pauses_ms, parting->reads_on_ms);
    any |= !parting->pauses_ms.empty() || parting->reads_on_ms != 0;
  }
  return any;
}

template <typename T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;
template <typename T>
concept List = requires(T list) { list.size(); };
template <typename T>
concept Optional = requires(T optional) { optional.has_value(); };

struct Storer {
  uint8_t version;
  std::vector<std::string> notes;
  Writer out;

  void texts(std::vector<std::string> all) {
    all.insert(all.end(), notes.begin(), notes.end());
    put(all);
  }

  template <typename... Ts>
  void operator()(const Ts&... values) {
    (put(values), ...);
  }

  template <typename T>
  void put(const T& value) {
    if constexpr (std::is_same_v<T, std::string>) {
      out.varint(value.size()).bytes(as_bytes(value));
    } else if constexpr (Number<T>) {
      out.varint(static_cast<uint64_t>(value));
    } else if constexpr (List<T>) {
      out.varint(value.size());
      std::ranges::for_each(value, [this](const auto& item) { this->put(item); });
    } else if constexpr (Optional<T>) {
      put(value.has_value());
      if (value) {
        put(*value);
      }
    } else {
      walk(*this, value);
    }
  }
};

struct Loader {
  uint8_t version;
  Reader in;
  // The memory that its lists may still take.
  size_t room;

  void texts(std::vector<std::string>& all) { get(all); }

  template <typename... Ts>
  void operator()(Ts&... values) {
    (get(values), ...);
  }

  template <typename T>
  void get(T& value) {
    if constexpr (std::is_same_v<T, std::string>) {
      value = as_text(in.bytes(in.varint()));
    } else if constexpr (Number<T>) {
      const uint64_t number = in.varint();
      value = static_cast<T>(number);
      if (static_cast<uint64_t>(value) != number) {
        in.fail();
      }
    } else if constexpr (List<T>) {
      value.clear();
      for (uint64_t left = in.varint(); left > 0 && in.ok(); --left) {
        require(room >= sizeof(value[0]), "it unpacks to far more than any real one");
        room -= sizeof(value[0]);
        get(value.emplace_back());
      }
      value.shrink_to_fit();
    } else if constexpr (Optional<T>) {
      if (in.varint() != 0) {
        get(value.emplace());
      }
    } else {
      walk(*this, value);
    }
  }
};

void check(const Quantiles& quantiles) {
  require(!quantiles.points.empty() && std::ranges::is_sorted(quantiles.points),
          "a distribution is empty or out of order");
}

void check_size(const Beat& beat) {
  if (beat.action == Action::kRecord) {
    require(beat.slack < Beat::kSlackLimit && beat.size >= kRecordFrame + beat.slack &&
                beat.size + beat.slack <= +kMaxRecordSize,
            "a record has an impossible size");
  } else {
    require(beat.slack == 0 && !beat.dated &&
                beat.size == (beat.action == Action::kCloseNotify ? kAlertSize : 0),
            "a closing step has a size");
  }
}

void check(const Exchange& exchange, const Scene& scene) {
  require(exchange.part < scene.parts.size() && exchange.first_beat < scene.beats.size() &&
              scene.beats[exchange.first_beat].side == Side::kServer && exchange.records > 0 &&
              exchange.records <=
                  count_beats(std::span(scene.beats).subspan(exchange.first_beat), Side::kServer),
          "an exchange points nowhere");
}

// Returns each side's number of steps.
PerSide<size_t> check(const Scene& scene, const Profile& profile, bool ending) {
  require(scene.beats.size() <= Scene::kMaxBeats, "a scene is too long");
  PerSide<std::vector<Action>> actions;
  const auto closed = [&](Side side) {
    return !actions[side].empty() && actions[side].back() >= Action::kClose;
  };
  for (const Beat& beat : scene.beats) {
    require(beat.side <= Side::kServer && beat.action <= Action::kReset, "unknown kind of step");
    std::vector<Action>& own = actions[beat.side];
    require(beat.after_own <= own.size() && beat.after_peer <= actions[other(beat.side)].size(),
            "a step comes before its cause");
    require(beat.gap < profile.gaps.size(), "a step has no gap");
    require(!closed(beat.side) && (ending || beat.action == Action::kRecord),
            "a visit goes on after closing");
    require(!beat.joined ||
                (beat.action == Action::kRecord && !own.empty() && own.back() == Action::kRecord),
            "a step is joined to no record");
    check_size(beat);
    own.push_back(beat.action);
  }
  require(!ending || (closed(Side::kClient) && closed(Side::kServer)), "a visit does not close");
  require(std::ranges::is_sorted(scene.parts, {}, &Part::step), "requests are out of order");
  for (const Part& part : scene.parts) {
    require(part.kind <= Part::Kind::kSocketClose && part.size <= tls::kMaxPlaintext &&
                part.step < actions.client.size() && actions.client[part.step] == Action::kRecord &&
                (part.request < scene.parts.size() || part.request == Scene::kFirstRequest) &&
                std::max(part.text, part.fields) < profile.texts.size(),
            "a request points nowhere");
  }
  size_t exchanged = 0;
  for (const Exchange& exchange : scene.exchanges) {
    check(exchange, scene);
    exchanged += exchange.records;
  }
  require(exchanged <= actions.server.size(), "exchanges overlap");
  require(scene.burst.fetches.empty() || scene.can_have(scene.burst), "a burst points nowhere");
  return {actions.client.size(), actions.server.size()};
}

void check(const Recording& recording, const Profile& profile) {
  require(!recording.scenes.client.empty(), "a visit has no request");
  for (const Side side : kSides) {
    require(recording.scenes[side].size() <= recording.length(side), "a scene has no pause");
    for (size_t i = 0; i < recording.length(side); ++i) {
      require(!profile.pools[pool_of(recording, side, i)].empty(), "a pause has no scene");
    }
    for (const Pause& pause : recording.pauses[side]) {
      require(pause.gap < profile.gaps.size(), "a pause has no length");
    }
    for (const Scene& scene : recording.scenes[side]) {
      require(check(scene, profile, false)[side] > 0, "a scene is empty");
    }
  }
  require(recording.ending.exchanges.empty() &&
              std::ranges::all_of(recording.scenes.server,
                                  [](const Scene& push) { return push.exchanges.empty(); }),
          "an exchange lies outside the client's scenes");
  const auto& opening = recording.scenes.client.front().beats;
  require(recording.preamble <= count_beats(opening, Side::kServer),
          "a preamble is longer than its scene");
  require(recording.abandoned.value_or(Pause{}).gap < profile.gaps.size(), "a pause has no length");
  check(recording.ending, profile, true);
}

void check(const Reception& reception) {
  require(!reception.cuts.empty(), "a reception has no record");
  for (const Cut& cut : reception.cuts) {
    require(cut.content <= tls::kMaxPlaintext, "a record has an impossible size");
  }
}

void check(const Parting& parting) {
  require(parting.records.size() <= Limits::kMostRecords &&
              std::ranges::all_of(
                  parting.records,
                  [](size_t size) { return size >= kAlertSize && size <= kMaxRecordSize; }),
          "a server's last records have impossible sizes");
}

void check(const Limits& limits) {
  for (const Timeout& timeout : {limits.idle, limits.unfinished}) {
    require(timeout.ms <= Limits::kLongestMs, "a timeout is longer than an hour");
    check(timeout.parting);
  }
  for (const Tolerance& tolerance : limits.odd) {
    check(tolerance.parting);
  }
}

void check(const Profile& profile) {
  check(profile.limits);
  require(!profile.host.empty() && profile.host.size() <= 253, "it names no host");
  require(profile.protocol <= Protocol::kHttp2, "unknown protocol");
  require(std::ranges::any_of(profile.recordings, &Recording::has_all_scenes), "it has no visits");
  for (const Quantiles& gaps : profile.flight_gaps) {
    check(gaps);
  }
  if (const auto& gaps = profile.window_updates) {
    require(profile.protocol == Protocol::kHttp2, "it has window updates without HTTP/2");
    check(gaps->after_part);
    check(gaps->after_end);
    check(gaps->between);
  }
  check(profile.cookies);
  check(profile.dates);
  require(profile.receptions.size() <= Profile::kMaxReceptions, "it has too many receptions");
  for (const Reception& reception : profile.receptions) {
    check(reception);
  }
  for (const Quantiles& gaps : profile.gaps) {
    check(gaps);
  }
  require(profile.paces.empty() || profile.paces.size() == profile.gaps.size(),
          "some gaps have no paces");
  for (const Paces& paces : profile.paces) {
    require(std::max(paces.after_own, paces.after_peer) < profile.gaps.size(), "a pace has no gap");
  }
  for (const Recording& recording : profile.recordings) {
    check(recording, profile);
  }
}

void fill_pools(Profile& profile) {
  profile.pools.resize(kPools);
  for (uint32_t r = 0; r < profile.recordings.size(); ++r) {
    const Recording& recording = profile.recordings[r];
    for (const Side side : kSides) {
      for (uint32_t s = 0; s < recording.scenes[side].size(); ++s) {
        profile.pools[pool_of(recording, side, s)].push_back({r, s});
        const std::vector<Exchange>& exchanges = recording.scenes[side][s].exchanges;
        for (uint32_t e = 0; e < exchanges.size(); ++e) {
          if (exchanges[e].rare) {
            profile.rare_exchanges.push_back({r, s, e});
          }
        }
        const std::vector<Burst::Fetch>& fetches = recording.scenes[side][s].burst.fetches;
        for (uint32_t f = 0; f < fetches.size(); ++f) {
          if (fetches[f].kind == Burst::Fetch::Kind::kRare) {
            profile.rare_fetches.push_back({r, s, f});
          }
        }
      }
    }
  }
}

// A browser leaves each connection for the server to close. Where next to no visitor does, one that
// did had hung.
void note_hung_visitors(Profile& profile) {
  constexpr Duration kTimeout = 10s;
  constexpr size_t kShareOfAHabit = 20;
  const auto timed_out = [&](const Recording& recording) {
    const Beat& first = recording.ending.beats.front();
    return first.side == Side::kServer && !recording.abandoned && !recording.socket &&
           1us * profile.gaps[first.gap].points.back() >= kTimeout;
  };
  const size_t count = std::ranges::count_if(profile.recordings, timed_out);
  const size_t all = std::ranges::count(profile.recordings, false, &Recording::socket);
  for (Recording& recording : profile.recordings) {
    recording.hung = count * kShareOfAHabit < all && timed_out(recording);
  }
}

// The optional fields from version 5 on are notes: last texts, which no request refers to. No
// request line, field or frame starts as they do. A profile's id and the marks of opt-outs are
// hashes of this layout, so another needs a new version, which users' clients must learn first.
constexpr std::string_view kClamps = "# clamps: ";
constexpr std::string_view kPauses = "# pauses: ";
constexpr std::string_view kBursts = "# bursts: ";
constexpr std::string_view kHabits = "# habits: ";
constexpr std::string_view kLearned = "# learned: ";
constexpr std::string_view kProbed = "# probed";
constexpr std::string_view kWithSockets = " with sockets";

std::vector<std::string> notes_of(const Profile& profile) {
  std::vector<std::string> notes;
  if (const tcp::Clamps& clamps = profile.habits.clamps; clamps != tcp::Clamps()) {
    notes.push_back(
        std::string(kClamps).append(as_text(Writer().u16(clamps.ipv4).u16(clamps.ipv6).view())));
  }
  if (Storer storer{profile.version}; walk_pauses(storer, profile.limits)) {
    notes.push_back(std::string(kPauses).append(as_text(storer.out.view())));
  }
  if (profile.framing != Framing()) {
    Storer storer{profile.version};
    walk_bursts(storer, profile);
    notes.push_back(std::string(kBursts).append(as_text(storer.out.view())));
  }
  if (const Bytes more = profile.habits.supplement(); !more.empty()) {
    notes.push_back(std::string(kHabits).append(as_text(more)));
  }
  if (profile.vetting.objection) {
    notes.push_back(std::string(kLearned) + *profile.vetting.objection);
  }
  if (profile.vetting.probed) {
    notes.push_back(std::string(kProbed).append(profile.vetting.tried_sockets ? kWithSockets : ""));
  }
  return notes;
}

void take_notes(Profile& profile, size_t room) {
  const auto take = [&](std::string_view label) {
    std::optional<std::string> rest;
    if (!profile.texts.empty() && profile.texts.back().starts_with(label)) {
      rest = profile.texts.back().substr(label.size());
      profile.texts.pop_back();
    }
    return rest;
  };
  const auto probed = take(kProbed);
  profile.vetting.probed = probed.has_value();
  profile.vetting.tried_sockets = probed == kWithSockets;
  profile.vetting.objection = take(kLearned);
  const auto habits = take(kHabits);
  require(!habits || profile.habits.read_supplement(as_bytes(*habits)),
          "this program cannot play its TCP habits");
  if (const auto bursts = take(kBursts)) {
    Loader loader{profile.version, Reader(as_bytes(*bursts)), room};
    walk_bursts(loader, profile);
    require(loader.in.done() && profile.framing.is_sound(), "its bursts do not add up");
  }
  if (const auto pauses = take(kPauses)) {
    Loader loader{profile.version, Reader(as_bytes(*pauses)), room};
    walk_pauses(loader, profile.limits);
    require(loader.in.done(), "its pauses do not add up");
  }
  if (const auto clamps = take(kClamps)) {
    Reader in(as_bytes(*clamps));
    profile.habits.clamps = {in.u16(), in.u16()};
    require(in.done(), "its clamps do not add up");
  }
}

Bytes inflate_body(ByteView stored) {
  Reader in(stored);
  if (as_text(in.bytes(kMagic.size())) != kMagic) {
    throw Error("this is not a profile; `refractctl profile learn` makes one");
  }
  if (const uint8_t version = in.u8();
      in.ok() && (version < Profile::kOldestVersion || version > Profile::kNewestVersion)) {
    throw Error("the profile has version {}, and this program reads versions {} to {}", version,
                Profile::kOldestVersion, Profile::kNewestVersion);
  }
  uLongf size = in.u32();
  const ByteView packed = in.rest();
  require(in.ok() && size > 0 && size <= std::min(kMaxBody, most_memory(stored.size())),
          "it is cut off or too large");
  Bytes body(size);
  uLong used = packed.size();
  require(uncompress2(body.data(), &size, packed.data(), &used) == Z_OK && size == body.size() &&
              used == packed.size(),
          "it is cut off or altered");
  return body;
}

}  // namespace

Bytes Profile::store() const {
  Storer storer{version, notes_of(*this)};
  habits.write(storer.out);
  storer(*this);
  const ByteView body = storer.out.view();
  if (body.size() > kMaxBody) {
    throw Error("the profile would unpack to over {} MB; learn from fewer visits", kMaxBody >> 20);
  }
  uLongf size = compressBound(body.size());
  Bytes packed(size);
  compress(packed.data(), &size, body.data(), body.size());
  packed.resize(size);
  return Writer().bytes(as_bytes(kMagic)).u8(version).u32(body.size()).bytes(packed).take();
}

Profile Profile::parse(ByteView stored) {
  const Bytes body = inflate_body(stored);
  Loader loader{stored[kMagic.size()], Reader(body), most_memory(stored.size())};
  const std::optional<tcp::Habits> habits = tcp::Habits::read(loader.in);
  require(habits.has_value(), "this program cannot play its TCP habits");
  Profile profile{
      .version = loader.version, .deals = loader.version == kDealingVersion, .habits = *habits};
  loader(profile);
  require(loader.in.done(), "its fields do not add up");
  take_notes(profile, loader.room);
  fill_pools(profile);
  check(profile);
  require(index_stock(profile), "its counted objects do not add up");
  note_hung_visitors(profile);

  // Of the unpacked bytes, because two builds of zlib may pack them differently.
  profile.id = Reader(crypto::hash(body)).u32();
  return profile;
}

}  // namespace refract::cover
