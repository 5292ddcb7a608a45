#include "cover/learn/cutter.hpp"

#include <bit>
#include <set>
#include <utility>

#include "cover/http2.hpp"
#include "cover/learn/bursts.hpp"
#include "cover/learn/exchanges.hpp"
#include "cover/learn/redaction.hpp"
#include "cover/learn/sockets.hpp"
#include "cover/request_writer.hpp"

namespace refract::cover {
namespace {

using Lane = Place::Lane;
using Role = GapKind::Role;
using Pace = GapKind::Pace;

// A cookie or date that takes fewer bytes is only a reference into HTTP/2's header table.
constexpr size_t kSpelled = 16;
// After the handshake. A relay waits a second longer.
constexpr Duration kLatestOffer = 3s;
constexpr size_t kPoolSize = 10'000;
constexpr size_t kCookieQuantiles = 512;
// A free body may take the size of any within this share of all bodies, up to so many bytes.
constexpr size_t kSlackShare = 50;
constexpr size_t kMaxSlack = 128;
constexpr size_t kOften = 4;
// Clients that overlap one call in this many go by the clock.
constexpr size_t kOverlapShare = 10;

Role role_of(const Event& event) {
  const auto holds = [&](Piece::Kind kind) {
    return std::ranges::count(event.pieces, kind, &Piece::kind) > 0;
  };
  if (event.action != Action::kRecord) {
    return event.action == Action::kCloseNotify ? Role::kCloseNotify : Role::kClose;
  }
  return event.pieces.empty()                                        ? Role::kTicket
         : holds(Piece::Kind::kHead)                                 ? Role::kHead
         : holds(Piece::Kind::kBody) || holds(Piece::Kind::kMessage) ? Role::kBody
                                                                     : Role::kControl;
}

Pace pace_of(const Event& event, const Cause& cause) {
  // A record that followed the last at once, in a segment of its own, did not wait.
  if (event.sent.hindered && (event.sent.shares_segment || cause.gap >= kLongGap / 20)) {
    return Pace::kHidden;
  }
  if (cause.gap >= kLongGap) {
    return cause.follows_peer ? Pace::kLongAfterPeer : Pace::kLongAfterOwn;
  }
  return cause.follows_peer ? Pace::kAfterPeer : Pace::kAfterOwn;
}

// How many of the client's records had come when the server first answered the flight, and the
// size of its first frames.
uint32_t opening_of(const Transcript& transcript) {
  const std::vector<Event>& events = transcript.events.server;
  const auto first = std::ranges::find_if(
      events, [&](const Event& event) { return event.sent.at >= transcript.start.server; });
  const auto frames = std::ranges::find(events, Role::kControl, role_of);
  return (first == events.end() ? 0 : std::min(first->sent.known, 3U)) << 16 |
         (frames == events.end() ? 0 : frames->size);
}

// Whether the server keeps its Date in HTTP/2's header table.
bool reuses_dates(const Transcript& transcript) {
  return std::ranges::any_of(transcript.events.server, [](const Event& event) {
    return std::ranges::any_of(event.pieces, [](const Piece& piece) {
      return piece.head && piece.head->date_size > 0 && piece.head->date_size < kSpelled;
    });
  });
}

size_t widest_slack(size_t size) {
  return std::min({kMaxSlack, (size - kRecordFrame) / 2, kMaxRecordSize - size});
}

// A record in which several bodies meet has its size by chance: by where a full socket cut them.
size_t chance_slack(const Event& event) {
  std::set<uint32_t> streams;
  for (const Piece& piece : event.pieces) {
    if (piece.kind == Piece::Kind::kBody) {
      streams.insert(piece.stream);
    }
  }
  return streams.size() < 2 ? 0 : widest_slack(event.size);
}

// Sent to the real decoy at another moment, a RST_STREAM could cancel a response that the visit
// waits for. A WINDOW_UPDATE has the same size.
Bytes harmless(const Bytes& frame) {
  if (FrameHeader::of(frame).type != NGHTTP2_RST_STREAM) {
    return frame;
  }
  Writer update;
  FrameHeader{.length = 4, .type = NGHTTP2_WINDOW_UPDATE}.write(update);
  return update.u32(1).take();
}

bool was_held_up(const Reception& reception) {
  return std::ranges::any_of(reception.cuts,
                             [](const Cut& cut) { return 1us * cut.gap >= kLongGap; });
}

std::string_view obstacle_in(const Transcript& transcript) {
  if (transcript.events.client.size() + transcript.events.server.size() > Scene::kMaxBeats) {
    return "were too long";
  }
  // Bytes that crossed the client's FIN drew a reset. Without them the server would have answered.
  const std::vector<Event>& said = transcript.events.server;
  if (transcript.events.client.back().action == Action::kClose && said.back().arrived == kNever &&
      std::ranges::count(said, Action::kCloseNotify, &Event::action) == 0) {
    return "were reset before the server could close";
  }
  const auto request = std::ranges::find(transcript.events.client, Role::kHead, role_of);
  if (request != transcript.events.client.end() &&
      request->sent.at - transcript.start.client > kLatestOffer) {
    return "asked for nothing until no relay would be waiting";
  }
  std::set<uint32_t> asked;
  for (const Event& event : transcript.events.client) {
    for (const Piece& piece : event.pieces) {
      if (piece.kind < Piece::Kind::kBody && !piece.head && piece.frame.empty()) {
        return "had a request's head that spans records";
      }
      if (piece.kind == Piece::Kind::kBody && !asked.contains(piece.stream)) {
        return "sent a body without a head";
      }
      if (piece.head && !asked.insert(piece.stream).second) {
        return "sent trailers";
      }
      if (piece.head && (piece.head->method == "HEAD" || piece.head->method == "CONNECT" ||
                         !piece.head->target.starts_with('/'))) {
        return "made a HEAD or proxy request";
      }
    }
  }
  for (const Side side : kSides) {
    const auto closing =
        std::ranges::find(transcript.events[side], Action::kCloseNotify, &Event::action);
    if (transcript.events[side].end() - closing > 2) {
      return "went on after close_notify";
    }
  }
  return socket_obstacle_in(transcript);
}

}  // namespace

// Cuts one transcript.
class Cutter::Job {
 public:
  Job(Cutter& cutter, const Transcript& transcript, PerSide<std::vector<Cause>> causes)
      : cutter_(cutter),
        transcript_(transcript),
        causes_(std::move(causes)),
        recording_(cutter.profile_.recordings.emplace_back()) {}

  void run() {
    recording_.resumed = transcript_.resumed;
    recording_.socket = is_socket(transcript_);
    for (const Side side : transcript_.order()) {
      add_beat(side, numbers_[side].size());
    }
    for (const auto& [key, body] : bodies_) {
      const auto& [side, stream, place] = key;
      if (side == Side::kClient || dynamic_.contains(stream)) {
        auto& bodies = cutter_.bodies_[place.lane == Lane::kPushes ? 2 : static_cast<int>(side)];
        bodies.emplace_back(body).request = targets_[stream];
      }
    }
    recording_.pauses.client.resize(recording_.scenes.client.size() - 1);
    recording_.pauses.server.resize(recording_.scenes.server.size());
    for (uint32_t i = 0; i < recording_.scenes.client.size() && !recording_.socket; ++i) {
      Scene& call = recording_.scenes.client[i];
      call.exchanges = find_exchanges(call, events_[{Lane::kCalls, i}]);
      call.burst = find_burst(call, events_[{Lane::kCalls, i}]);
    }
  }

 private:
  void add_beat(Side side, size_t index) {
    const Event& event = transcript_.events[side][index];
    const Cause& cause = causes_[side][index];
    const Site site{cutter_.size() - 1, cause.place};
    Scene& scene = cutter_.scene_at(site);
    const uint32_t number = counts_[cause.place][side]++;
    numbers_[side].push_back(number + 1);

    Beat beat{.side = side, .action = event.action, .size = event.size};
    beat.after_peer = cause.peer ? numbers_[other(side)][*cause.peer] : 0;
    beat.after_own = cause.own ? numbers_[side][*cause.own] : 0;
    beat.joined = event.sent.shares_segment && !event.sent.hindered && !cause.follows_peer &&
                  cause.own && cause.own == index - 1 && event.action == Action::kRecord;
    beat.bodiless = side == Side::kServer && std::ranges::none_of(event.pieces, &Piece::payload);
    beat.gap = add_gap(side, event, cause, number);
    beat.slack = chance_slack(event);
    if (pace_of(event, cause) <= Pace::kAfterPeer && !beat.joined) {
      cutter_.reactions_.push_back(
          {site, static_cast<uint32_t>(scene.beats.size()), GapTables::microseconds(cause.gap)});
    }

    const bool opens = scene.beats.empty() && cause.place != Place{};
    if (opens && (cause.place.lane != Lane::kEnding || cause.overlaps)) {
      cutter_.openings_.push_back({site, cause});
    }
    if (side == Side::kServer && !answered_ && cause.place == Place{}) {
      note_first_head(event);
    }
    for (const Piece& piece : event.pieces) {
      if (side == Side::kClient) {
        add_part(scene, cause.place, piece, number, beat);
      } else {
        note_answer(piece, beat);
      }
      if (piece.kind == Piece::Kind::kBody ||
          (piece.kind == Piece::Kind::kMessage && side == Side::kServer)) {
        note_body(site, side, piece, scene.beats.size(), event.size);
      }
    }
    const auto body = std::ranges::find(event.pieces, Piece::Kind::kBody, &Piece::kind);
    if (side == Side::kServer && body != event.pieces.end()) {
      (beat.slack == 0 ? cutter_.slices_ : cutter_.meetings_)
          .push_back({site, scene.beats.size(), targets_[body->stream], beat.size});
    }
    recording_.preamble += side == Side::kServer && !answered_ && cause.place == Place{} ? 1 : 0;
    scene.beats.push_back(beat);
    events_[cause.place].push_back(&event);
  }

  uint16_t add_gap(Side side, const Event& event, const Cause& cause, uint32_t number) {
    const bool early = cause.place == Place{} && number < kOpeningPlaces;
    // A control record's size says which frames it holds, and so how much the program had read.
    const Role role = role_of(event);
    const size_t size_class = role == Role::kControl ? std::min<size_t>(event.size, UINT8_MAX)
                                                     : std::bit_width(event.size / 2048U);
    const GapKind kind{.side = side,
                       .role = role,
                       .place = static_cast<uint8_t>(early ? number + 1 : 0),
                       .opening = early && cause.gap < kLongGap ? opening_ : 0,
                       .unread = early && side == Side::kServer && !answered_ &&
                                 !event.sent.after_ack && !has_read_request(cause),
                       .opens_scene = cause.opens_scene(),
                       .size_class = static_cast<uint8_t>(size_class),
                       .pace = pace_of(event, cause),
                       .socket = recording_.socket};
    return cutter_.gaps_.add(kind, cause.gap, !transcript_.is_near(side));
  }

  [[nodiscard]] bool has_read_request(const Cause& cause) const {
    const auto read = std::span(transcript_.events.client).first(cause.peer ? *cause.peer + 1 : 0);
    return std::ranges::count(read, Role::kHead, role_of) > 0;
  }

  void add_part(Scene& scene, const Place& place, const Piece& piece, uint32_t step, Beat& beat) {
    std::map<uint32_t, uint32_t>& requests = requests_[place];
    Part part{.kind = Part::Kind::kBody,
              .last = piece.last,
              .size = static_cast<uint16_t>(piece.size),
              .step = step};
    if (piece.head) {
      requests.try_emplace(piece.stream, requests.size());
      part.kind = Part::Kind::kHead;
      part.text = cutter_.intern(request_line(*piece.head));
      targets_[piece.stream] = part.text;
      part.fields = cutter_.intern(public_fields(*piece.head));
      const size_t cookie = std::min(piece.head->cookie_size, piece.size);
      if (!std::exchange(asked_, true)) {
        lacks_room_ = cookie + piece.head->minor_size < kOfferRoom;
        cutter_.without_room_ += lacks_room_ ? 1 : 0;
        if (!lacks_room_ && cookie >= kSpelled) {
          cutter_.cookies_.push_back(cookie);
        }
        part.cookie = lacks_room_;
      }
      // A visit that lacks room is played as by a visitor who has a cookie.
      part.cookie |=
          cookie >= kSpelled || (lacks_room_ && transcript_.protocol == Protocol::kHttp1);
      if (part.cookie) {
        part.size -= cookie;
        beat.size -= cookie;
      }
    } else if (piece.is_frame()) {
      part.kind = piece.kind == Piece::Kind::kMessage     ? Part::Kind::kMessage
                  : piece.kind == Piece::Kind::kHeartbeat ? Part::Kind::kHeartbeat
                                                          : Part::Kind::kSocketClose;
    } else if (piece.kind == Piece::Kind::kControl) {
      Bytes frame = place.lane == Lane::kEnding ? piece.frame : harmless(piece.frame);
      part.kind = Part::Kind::kControl;
      if (piece.stream != 0 && FrameHeader::of(frame).stream != 0) {
        part.kind = Part::Kind::kStreamControl;
        store_number(MutableBytes(frame).subspan(kFrameHeaderSize - 4, 4), 0);
      }
      part.text = cutter_.intern(std::string(as_text(frame)));
    }
    const auto request = requests.find(piece.stream);
    part.request = request == requests.end() ? Scene::kFirstRequest : request->second;
    scene.parts.push_back(part);
  }

  void note_first_head(const Event& event) {
    const auto head = std::ranges::find(event.pieces, Piece::Kind::kHead, &Piece::kind);
    if (head == event.pieces.end() || !head->head || head->last) {
      return;
    }
    const bool has_body = head + 1 != event.pieces.end();
    if (head == event.pieces.begin() && has_body) {
      recording_.head = head->size;
    } else if (head != event.pieces.begin() && !has_body) {
      cutter_.spills_.push_back({cutter_.size() - 1, static_cast<uint16_t>(head->size)});
    }
  }

  void note_answer(const Piece& piece, Beat& beat) {
    beat.milestones = std::min<unsigned>(UINT8_MAX, beat.milestones + piece.milestones());
    answered_ |= piece.kind != Piece::Kind::kControl;
    if (piece.head && is_dynamic(*piece.head)) {
      dynamic_.insert(piece.stream);
    }
    const size_t date = piece.head && reuses_dates_ ? piece.head->date_size : 0;
    beat.dated |= date > 0;
    // A reference takes one byte.
    if (date >= kSpelled && date <= piece.size) {
      beat.size -= date - 1;
      beat.slack = std::min<size_t>(beat.slack, widest_slack(beat.size));
      cutter_.dates_.push_back(date - 1);
    }
  }

  // The last record that holds more of a body than a frame's header is the one that may change.
  void note_body(const Site& site, Side side, const Piece& piece, size_t beat, size_t record_size) {
    FreeBody& body =
        bodies_.try_emplace({side, piece.stream, site.place}, site, beat).first->second;
    body.size += piece.payload;
    if (piece.size > kFrameHeaderSize) {
      body.beat = beat;
      body.room = std::min(piece.size - kFrameHeaderSize - 1, kMaxRecordSize - record_size);
    }
  }

  Cutter& cutter_;
  const Transcript& transcript_;
  PerSide<std::vector<Cause>> causes_;
  uint32_t opening_ = opening_of(transcript_);
  bool reuses_dates_ = reuses_dates(transcript_);
  Recording& recording_;
  // Each event's number among its side's in its scene, from 1.
  PerSide<std::vector<uint32_t>> numbers_;
  std::map<Place, PerSide<uint32_t>> counts_;
  // For each scene, its streams' numbers.
  std::map<Place, std::map<uint32_t, uint32_t>> requests_;
  std::map<std::tuple<Side, uint32_t, Place>, FreeBody> bodies_;
  std::map<Place, std::vector<const Event*>> events_;
  // By stream.
  std::map<uint32_t, uint32_t> targets_;
  std::set<uint32_t> dynamic_;
  bool answered_ = false;
  bool asked_ = false;
  // The first request has too little that an offer could replace.
  bool lacks_room_ = false;
};

std::string_view Cutter::add(const Transcript& transcript) {
  if (const std::string_view obstacle = obstacle_in(transcript); !obstacle.empty()) {
    return obstacle;
  }
  auto causes = find_causes(transcript, manners_);
  if (!causes) {
    return "made no request";
  }
  // Parts that have no text point here.
  intern("");
  for (uint8_t flight = 0; flight < kFlights; ++flight) {
    if (const std::optional<Duration> gap = transcript.flight_gaps[flight];
        gap && gap <= manners_.stalls.longest_work.client.value_or(Duration::max())) {
      flight_gaps_[flight] = gaps_.add({.role = Role::kFlight, .place = flight}, *gap,
                                       !transcript.is_near(Side::kClient));
    }
  }
  if (auto reception = find_reception(transcript, causes->server);
      reception && transcript.is_near(Side::kServer) && !is_socket(transcript) &&
      !(manners_.stalls.at(Side::kServer) && was_held_up(*reception)) &&
      profile_.receptions.size() < Profile::kMaxReceptions) {
    profile_.receptions.push_back(std::move(*reception));
  }
  Job(*this, transcript, std::move(*causes)).run();
  return {};
}

Scene& Cutter::scene_at(const Site& site) {
  Recording& recording = profile_.recordings[site.recording];
  if (site.place.lane == Lane::kEnding) {
    return recording.ending;
  }
  std::vector<Scene>& scenes =
      site.place.lane == Lane::kCalls ? recording.scenes.client : recording.scenes.server;
  scenes.resize(std::max<size_t>(scenes.size(), site.place.scene + 1));
  return scenes[site.place.scene];
}

uint32_t Cutter::intern(const std::string& text) {
  const auto [entry, added] = texts_.try_emplace(text, texts_.size());
  if (added) {
    profile_.texts.push_back(text);
  }
  return entry->second;
}

void Cutter::settle_overlaps() {
  for (const bool first : {true, false}) {
    size_t calls = 0;
    size_t overlaps = 0;
    for (const auto& [site, cause] : openings_) {
      if (site.place.lane == Lane::kCalls && (site.place.scene == 1) == first &&
          !profile_.recordings[site.recording].socket) {
        ++calls;
        overlaps += cause.overlaps ? 1 : 0;
      }
    }
    (first ? profile_.first_overlaps : profile_.later_overlap) = overlaps * kOverlapShare > calls;
  }
}

void Cutter::settle_pauses() {
  const auto length = [&](const Opening& opening) {
    const Place& place = opening.site.place;
    const bool waits = place.lane == Lane::kCalls && !profile_.overlaps(place.scene);
    return waits ? opening.cause.gap : opening.cause.since_last_scene;
  };
  const auto pause_at = [&](const Site& site) -> Pause& {
    Recording& recording = profile_.recordings[site.recording];
    return site.place.lane == Lane::kEnding  ? *recording.abandoned
           : site.place.lane == Lane::kCalls ? recording.pauses.client[site.place.scene - 1]
                                             : recording.pauses.server[site.place.scene];
  };
  for (const auto& [site, cause] : openings_) {
    if (site.place.lane == Lane::kEnding) {
      profile_.recordings[site.recording].abandoned.emplace();
    }
  }
  for (const Opening& opening : openings_) {
    const auto& [lane, scene] = opening.site.place;
    const Recording& recording = profile_.recordings[opening.site.recording];
    const size_t kind = lane == Lane::kEnding   ? kPools
                        : lane == Lane::kPushes ? pool_of(recording, Side::kServer, scene)
                                                : std::min<size_t>(scene, 2);
    pause_at(opening.site).gap = gaps_.add(
        {.role = Role::kPause, .place = static_cast<uint8_t>(kind), .socket = recording.socket},
        length(opening), false);
  }
  profile_.gaps = gaps_.finish(manners_.stalls);
  profile_.paces = gaps_.paces();
  for (const Opening& opening : openings_) {
    Pause& pause = pause_at(opening.site);
    pause.rank = profile_.gaps[pause.gap].rank_of(GapTables::microseconds(length(opening)));
  }
}

void Cutter::settle_bands() {
  for (const Reaction& reaction : reactions_) {
    Beat& beat = scene_at(reaction.site).beats[reaction.beat];
    if (const Quantiles& gaps = profile_.gaps[beat.gap]; gaps.points.size() > 1) {
      beat.band = 1 + (gaps.rank_of(reaction.microseconds) * Beat::kBands >> 16);
    }
  }
}

// Long visits fill the last pools far beyond what a draw needs, and every user has to fetch them.
void Cutter::drop_spare_scenes() {
  std::array<size_t, kPools> sizes{};
  for (Recording& recording : profile_.recordings) {
    for (const Side side : kSides) {
      std::vector<Scene>& scenes = recording.scenes[side];
      size_t kept = 0;
      while (kept < scenes.size() &&
             (++sizes[pool_of(recording, side, kept)] <= kPoolSize || kept == 0)) {
        ++kept;
      }
      scenes.resize(kept);
    }
  }
}

// Sizes move only as far as others of their kind lie on both sides. So one that is common stays as
// it is, and none leaves the range that was seen.
void Cutter::settle_slack(std::vector<FreeBody>& bodies) {
  // A target that is asked for again and again, and never changes its size, is a file after all.
  std::map<uint32_t, std::multiset<size_t>> sizes;
  for (const FreeBody& body : bodies) {
    sizes[body.request].insert(body.size);
  }
  std::erase_if(bodies, [&](const FreeBody& body) {
    const std::multiset<size_t>& seen = sizes[body.request];
    return seen.size() > 1 && *seen.begin() == *seen.rbegin();
  });
  std::ranges::sort(bodies, {}, &FreeBody::size);
  const size_t reach = std::max<size_t>(1, bodies.size() / kSlackShare);
  for (const FreeBody& body : bodies) {
    const auto same = std::ranges::equal_range(bodies, body.size, {}, &FreeBody::size);
    const size_t middle = same.begin() - bodies.begin() + same.size() / 2;
    const size_t below = bodies[middle - std::min(middle, reach)].size;
    const size_t above = bodies[std::min(middle + reach, bodies.size() - 1)].size;
    Beat& beat = scene_at(body.site).beats[body.beat];
    beat.slack = std::min({body.size - below, above - body.size, body.room, kMaxSlack});
  }
}

// Pages that have the same objects are cut in a few ways only. A size that came up twice is one of
// those, and a censor would miss it if it were moved.
void Cutter::settle_meetings() {
  std::map<std::pair<uint32_t, uint16_t>, size_t> cuts;
  for (const Slice& meeting : meetings_) {
    ++cuts[{meeting.request, meeting.size}];
  }
  for (const Slice& meeting : meetings_) {
    if (cuts[{meeting.request, meeting.size}] > 1) {
      scene_at(meeting.site).beats[meeting.beat].slack = 0;
    }
  }
}

// Where responses share a socket, chance decides how each is cut into records. A size that came up
// only once, for a target that was asked for often, would not come up again in life either.
void Cutter::settle_slices() {
  std::map<uint32_t, std::set<size_t>> visits;
  std::map<std::pair<uint32_t, uint16_t>, size_t> cuts;
  std::map<uint16_t, size_t> sizes;
  for (const Slice& slice : slices_) {
    visits[slice.request].insert(slice.site.recording);
    ++cuts[{slice.request, slice.size}];
    ++sizes[slice.size];
  }
  for (const Slice& slice : slices_) {
    Scene& scene = scene_at(slice.site);
    if (cuts[{slice.request, slice.size}] == 1 && visits[slice.request].size() >= kOften &&
        sizes[slice.size] < kOften &&
        std::ranges::count(scene.parts, Part::Kind::kHead, &Part::kind) > 1) {
      scene.beats[slice.beat].slack = widest_slack(slice.size);
    }
  }
}

Profile Cutter::finish() && {
  rate_exchanges(profile_);
  settle_overlaps();
  settle_pauses();
  settle_bands();
  // A flight that was never seen takes as long as the one listed before it.
  for (size_t flight = 0; flight < kFlights; ++flight) {
    const std::optional<uint16_t> gaps = flight_gaps_[flight];
    profile_.flight_gaps[flight] =
        gaps ? profile_.gaps[*gaps] : profile_.flight_gaps[flight - std::min<size_t>(flight, 1)];
  }
  settle_meetings();
  for (std::vector<FreeBody>& bodies : bodies_) {
    settle_slack(bodies);
  }
  settle_slices();
  undo_spills(profile_, spills_);
  drop_spare_scenes();
  fit_bursts(profile_);
  profile_.cookies = cookies_.empty() ? Quantiles{{kOfferRoom, 2 * kOfferRoom}}
                                      : Quantiles::of(std::move(cookies_), kCookieQuantiles);
  profile_.dates = Quantiles::of(std::move(dates_), kCookieQuantiles);
  return std::move(profile_);
}

}  // namespace refract::cover
