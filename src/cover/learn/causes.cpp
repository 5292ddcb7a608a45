#include "cover/learn/causes.hpp"

#include <functional>
#include <map>
#include <set>
#include <utility>

#include "cover/http2.hpp"
#include "cover/learn/sockets.hpp"

namespace refract::cover {
namespace {

using Lane = Place::Lane;
using Index = std::optional<uint32_t>;

// After this much silence, more of an open-ended response is a new event that the server pushes.
constexpr Duration kPushGap = 100ms;

template <typename Test>
bool any_frame(const Event& event, Test test) {
  return std::ranges::any_of(event.pieces, [&](const Piece& piece) {
    return std::invoke(test, FrameHeader::of(piece.frame));
  });
}

bool starts_message(const Event& event) {
  return std::ranges::count(event.pieces, Piece::Kind::kHead, &Piece::kind) > 0;
}

bool is_grant(const Event& event) {
  return event.pieces.size() == 1 && event.pieces[0].kind == Piece::Kind::kControl &&
         FrameHeader::of(event.pieces[0].frame).stream != 0;
}

// `next` is when its sender's next step came.
bool is_closing(const Event& event, Instant next) {
  const auto farewell = [](const FrameHeader& frame) {
    return frame.type == NGHTTP2_GOAWAY || frame.type == NGHTTP2_RST_STREAM;
  };
  return event.action != Action::kRecord ||
         (event.pieces.size() == 1 && event.pieces[0].kind == Piece::Kind::kSocketClose) ||
         (next - event.sent.at < kLongGap && any_frame(event, farewell) &&
          std::ranges::all_of(
              event.pieces,
              [](const Piece& piece) { return piece.kind == Piece::Kind::kControl; }));
}

class Detective {
 public:
  Detective(const Transcript& transcript, const Manners& manners)
      : manners_(manners),
        events_(transcript.events),
        start_(transcript.start),
        order_(transcript.order()) {
    for (const Side side : kSides) {
      causes_[side].resize(events_[side].size());
      ending_[side] = events_[side].size();
      for (Instant next; ending_[side] > 0 && is_closing(events_[side][ending_[side] - 1], next);) {
        causes_[side][--ending_[side]].place.lane = Lane::kEnding;
        next = events_[side][ending_[side]].sent.at;
      }
    }
  }

  std::optional<PerSide<std::vector<Cause>>> solve() && {
    index_streams();
    if (streams_.empty()) {
      return std::nullopt;
    }
    find_pushes();
    find_calls();
    join_tangled_calls();
    // Each event's scene follows from events that its sender already knew of.
    PerSide<uint32_t> next;
    for (const Side side : order_) {
      explain(side, next[side]++, next[other(side)]);
    }
    return std::move(causes_);
  }

 private:
  struct Stream {
    // The client's events that hold some of the request.
    std::vector<uint32_t> request;
    uint32_t call = 0;
    std::optional<uint64_t> awaited;
    bool granted = false;
    // The server's event that completed the answer.
    Index answered;
    bool open_ended = false;
    Instant last_sent;
    // The scene of its latest pushed event, and the server's event that was the first.
    std::optional<uint32_t> push;
    uint32_t first_push = UINT32_MAX;
  };

  void index_streams() {
    for (uint32_t i = 0; i < ending_.client; ++i) {
      for (const Piece& piece : events_.client[i].pieces) {
        if (piece.kind != Piece::Kind::kControl) {
          streams_[piece.stream].request.push_back(i);
        }
        if (piece.payload > 0) {
          uncredited_.insert(i);
        }
      }
    }
    for (uint32_t i = 0; i < events_.server.size(); ++i) {
      for (const Piece& piece : events_.server[i].pieces) {
        if (Stream* stream = stream_of(piece)) {
          note_answer(*stream, piece, i);
        }
      }
    }
  }

  // A client that has a whole body may cancel the stream before its formal end.
  static void note_answer(Stream& stream, const Piece& piece, uint32_t index) {
    if (piece.head) {
      stream.awaited = piece.head->content_length();
      stream.open_ended = is_dynamic(*piece.head) && !stream.awaited;
    } else if (stream.awaited) {
      *stream.awaited -= std::min<uint64_t>(*stream.awaited, piece.payload);
    }
    if (piece.last || stream.awaited == 0) {
      stream.answered = stream.answered.value_or(index);
    }
  }

  Stream* stream_of(const Piece& piece) {
    const auto found = streams_.find(piece.stream);
    return found == streams_.end() ? nullptr : &found->second;
  }

  void find_pushes() {
    uint32_t pushes = 0;
    for (uint32_t i = 0; i < ending_.server; ++i) {
      const Event& event = events_.server[i];
      for (const Piece& piece : event.pieces) {
        Stream* stream = stream_of(piece);
        if (stream == nullptr) {
          continue;
        }
        const bool alone = std::ranges::count(event.pieces, piece.stream, &Piece::stream) ==
                           std::ssize(event.pieces);
        if (alone && stream->open_ended && piece.kind == Piece::Kind::kBody &&
            !event.sent.hindered && event.sent.at - stream->last_sent >= kPushGap) {
          stream->push = pushes++;
          stream->first_push = std::min(stream->first_push, i);
        }
        if (alone && stream->push) {
          causes_.server[i].place = {Lane::kPushes, *stream->push};
        }
        stream->last_sent = event.sent.at;
      }
    }
  }

  // The streams whose calls an event belongs to. A pushed event that happens to share a record with
  // something else goes along with that.
  std::vector<Stream*> streams_in(Side side, uint32_t index) {
    std::vector<Stream*> found;
    for (const Piece& piece : events_[side][index].pieces) {
      Stream* stream = stream_of(piece);
      if (stream != nullptr && causes_[side][index].place.lane == Lane::kCalls &&
          (side == Side::kClient ? piece.kind != Piece::Kind::kControl
                                 : index < stream->first_push)) {
        found.push_back(stream);
      }
    }
    return found;
  }

  // A request opens a new call unless it closely follows something in the current one.
  void find_calls() {
    uint32_t call = 0;
    std::optional<Instant> active;
    uint32_t seen = 0;
    for (uint32_t i = 0; i < ending_.client; ++i) {
      const Event& event = events_.client[i];
      const auto in_call = [&](const Stream* stream) { return stream->call == call; };
      for (; seen < std::min(event.sent.known, ending_.server); ++seen) {
        if (active && std::ranges::any_of(streams_in(Side::kServer, seen), in_call)) {
          active = std::max(*active, events_.server[seen].arrived);
        }
      }
      if (starts_message(event) && active && !event.sent.hindered &&
          event.sent.at - *active >= manners_.least_pause &&
          !manners_.stalls.held_up(event, event.sent.at - *active)) {
        ++call;
      }
      for (Stream* stream : streams_in(Side::kClient, i)) {
        stream->call = stream->request.front() == i ? call : stream->call;
        active = in_call(stream) ? event.sent.at : active;
      }
    }
  }

  // Calls that share a record cannot be drawn apart.
  void join_tangled_calls() {
    std::vector<bool> tangled(streams_.size() + 1);
    for (const Side side : kSides) {
      for (uint32_t i = 0; i < ending_[side]; ++i) {
        const std::vector<Stream*> streams = streams_in(side, i);
        if (!streams.empty()) {
          const auto [first, last] = std::ranges::minmax(streams, {}, &Stream::call);
          std::fill(tangled.begin() + first->call + 1, tangled.begin() + last->call + 1, true);
        }
      }
    }
    for (auto& [id, stream] : streams_) {
      stream.call -= std::count(tangled.begin(), tangled.begin() + stream.call + 1, true);
    }
  }

  // The peer's latest event that `test` accepts, among the first `known`, that had arrived by `at`.
  template <typename Test>
  Index latest(Side peer, uint32_t known, Instant at, Test test) const {
    for (uint32_t i = known; i-- > 0;) {
      if (events_[peer][i].arrived <= at + kLongGap / 4 && test(i)) {
        return i;
      }
    }
    return std::nullopt;
  }

  // `placed` of the peer's events have their scenes.
  void explain(Side side, uint32_t index, uint32_t placed) {
    const Event& event = events_[side][index];
    const Side peer = other(side);
    const uint32_t known = std::min(placed, event.sent.known);
    Cause& cause = causes_[side][index];
    const std::vector<Stream*> streams = streams_in(side, index);
    const auto in_scene = [&](uint32_t i) {
      return causes_[peer][i].place == cause.place && !events_[peer][i].pieces.empty();
    };

    if (cause.place.lane == Lane::kEnding) {
      cause.peer = close_behind(peer, known, event.sent.at);
    } else if (!streams.empty()) {
      cause.place.scene = streams.back()->call;
      cause.peer = side == Side::kServer ? request_behind(streams, known)
                                         : latest(peer, known, event.sent.at, in_scene);
      if (side == Side::kServer && cause.peer && manners_.grants_at_head && is_grant(event) &&
          !std::exchange(streams.back()->granted, true)) {
        cause.peer = std::min(*cause.peer, streams.back()->request.front());
      }
    } else if (cause.place.lane == Lane::kCalls) {
      explain_control(side, index, known);
    }
    // A bare ACK in the opening shows what the server had read when it wrote. Sent at another
    // point of the client's flight, the record would draw ACKs that never go with it.
    if (const uint32_t read = std::min(known, event.sent.after_ack.value_or(0));
        side == Side::kServer && cause.place == Place{} && !answered_ && read > 0 &&
        causes_.client[read - 1].place == Place{} &&
        events_.client[read - 1].arrived - start_.server < kLongGap) {
      cause.peer = std::max<Index>(cause.peer, read - 1);
    }
    answered_ |= side == Side::kServer && starts_message(event);
    if (const auto own = last_in_scene_[side].find(cause.place);
        own != last_in_scene_[side].end()) {
      cause.own = own->second;
    }
    last_in_scene_[side][cause.place] = index;

    const bool counts = cause.own && !(cause.peer && is_stalled_ack(side, *cause.own));
    const Instant own_time =
        std::max(start_[side], counts ? events_[side][*cause.own].sent.at : start_[side]);
    const Instant peer_time = cause.peer ? events_[peer][*cause.peer].arrived : own_time;
    cause.follows_peer = cause.peer && (peer_time > own_time || !cause.own);
    // A client's reasons are guessed from time alone, so only the nearest one is believed, and none
    // for a body that goes straight on.
    const bool goes_on = !starts_message(event) && event.sent.at - own_time < kLongGap;
    if (side == Side::kClient && cause.own && !streams.empty() &&
        (!cause.follows_peer || event.sent.hindered || goes_on)) {
      cause.peer.reset();
      cause.follows_peer = false;
    }
    cause.gap = event.sent.at - (cause.follows_peer ? peer_time : own_time);
    if (cause.opens_scene()) {
      explain_pause(side, index, known);
    }
  }

  // A client that stalls acknowledges SETTINGS late, along with whatever has become due since.
  [[nodiscard]] bool is_stalled_ack(Side side, uint32_t index) const {
    return side == Side::kClient && manners_.stalls.at(side) &&
           any_frame(events_.client[index], &FrameHeader::is_settings_ack) &&
           !starts_message(events_.client[index]);
  }

  // A close_notify ends a visit, so a gap counts from that and not from the FIN that races it.
  [[nodiscard]] Index close_behind(Side peer, uint32_t known, Instant at) const {
    const Index alert = latest(peer, known, at, [&](uint32_t i) {
      return events_[peer][i].action == Action::kCloseNotify;
    });
    return alert ? alert : latest(peer, known, at, [&](uint32_t i) { return i >= ending_[peer]; });
  }

  static Index request_behind(const std::vector<Stream*>& streams, uint32_t known) {
    Index found;
    for (const Stream* stream : streams) {
      const auto after = std::ranges::lower_bound(stream->request, known);
      found = std::max<Index>(found, after == stream->request.begin() ? Index() : *(after - 1));
    }
    return found;
  }

  // A server that gives back the room of one body answers that, whatever has come since.
  Index body_credited(const Event& event, uint32_t known) {
    const ByteView frame = event.pieces.size() == 1 ? ByteView(event.pieces[0].frame) : ByteView();
    if (FrameHeader::of(frame).type != NGHTTP2_WINDOW_UPDATE) {
      return std::nullopt;
    }
    const size_t credit = Reader(frame.subspan(kFrameHeaderSize)).u32();
    const auto body = std::ranges::find_if(uncredited_, [&](uint32_t i) {
      return i < known && std::ranges::count(events_.client[i].pieces, credit, &Piece::payload) > 0;
    });
    return body == uncredited_.end() ? Index() : uncredited_.extract(body).value();
  }

  // Tickets, and frames about the whole connection.
  void explain_control(Side side, uint32_t index, uint32_t known) {
    const Event& event = events_[side][index];
    const Side peer = other(side);
    Cause& cause = causes_[side][index];
    known = std::min(known, ending_[peer]);
    if (any_frame(event, &FrameHeader::is_settings_ack)) {
      cause.peer = latest(peer, known, event.sent.at, [&](uint32_t i) {
        return any_frame(events_[peer][i], &FrameHeader::is_settings);
      });
    } else if (const Index body = side == Side::kServer ? body_credited(event, known) : Index()) {
      cause.peer = body;
    } else if (!event.pieces.empty() && !any_frame(event, &FrameHeader::is_settings)) {
      cause.peer = latest(peer, known, event.sent.at,
                          [&](uint32_t i) { return !events_[peer][i].pieces.empty(); });
    }
    if (cause.peer) {
      cause.place = causes_[peer][*cause.peer].place;
    }
    // A frame that a client kept until its next request belongs with that request.
    const bool stale =
        !cause.peer || event.sent.at - events_[peer][*cause.peer].arrived >= kLongGap;
    if (side == Side::kClient && stale && !is_stalled_ack(side, index) &&
        index + 1 < ending_.client &&
        events_.client[index + 1].sent.at - event.sent.at < kLongGap) {
      if (const auto streams = streams_in(side, index + 1); !streams.empty()) {
        cause.peer.reset();
        cause.place = {Lane::kCalls, streams.back()->call};
      }
    }
  }

  // Whether a request from before the client's event `index` was still open at `sent`. Times rest
  // on an estimate of the capture's distance, so an acknowledgement overrules them.
  [[nodiscard]] bool awaits_answer(uint32_t index, const Event::Sending& sent) const {
    return std::ranges::any_of(streams_, [&](const auto& entry) {
      const Index answer = entry.second.answered;
      return entry.second.request.front() < index &&
             (!answer ||
              (*answer >= sent.known && events_.server[*answer].arrived > sent.at + kLongGap / 4));
    });
  }

  void explain_pause(Side side, uint32_t index, uint32_t known) {
    const Side peer = other(side);
    const Instant at = events_[side][index].sent.at;
    Cause& cause = causes_[side][index];
    if (cause.place.lane == Lane::kPushes) {
      const uint32_t before = last_push_.value_or(last_in_scene_.server[Place{}]);
      cause.gap = cause.since_last_scene = at - events_.server[before].sent.at;
      last_push_ = index;
      return;
    }
    const Index heard = latest(peer, known, at, [&](uint32_t i) {
      return cause.place.lane == Lane::kEnding || causes_[peer][i].place.lane == Lane::kCalls;
    });
    const Instant own_time = index > 0 ? events_[side][index - 1].sent.at : start_[side];
    cause.gap = at - (heard ? std::max(own_time, events_[peer][*heard].arrived) : own_time);
    const size_t count = cause.place.lane == Lane::kEnding ? std::dynamic_extent : 1;
    cause.overlaps =
        side == Side::kClient &&
        std::ranges::all_of(std::span(events_.client).subspan(index, count),
                            [&](const Event& event) { return awaits_answer(index, event.sent); });
    if (cause.place.lane == Lane::kEnding) {
      cause.since_last_scene = at - start_[side];
    } else if (side == Side::kClient) {
      const uint32_t before = last_call_.value_or(streams_.begin()->second.request.front());
      cause.since_last_scene = at - events_.client[before].sent.at;
      last_call_ = index;
    }
  }

  const Manners& manners_;
  const PerSide<std::vector<Event>>& events_;
  PerSide<Instant> start_;
  std::vector<Side> order_;
  PerSide<std::vector<Cause>> causes_;
  // Where each side's closing events start.
  PerSide<uint32_t> ending_;
  std::map<uint32_t, Stream> streams_;
  PerSide<std::map<Place, uint32_t>> last_in_scene_;
  // The client's events with a body that no WINDOW_UPDATE has answered.
  std::set<uint32_t> uncredited_;
  bool answered_ = false;
  Index last_call_;
  Index last_push_;
};

}  // namespace

bool is_dynamic(const Head& response) {
  return !response.find("etag") && !response.find("last-modified");
}

std::optional<PerSide<std::vector<Cause>>> find_causes(const Transcript& transcript,
                                                       const Manners& manners) {
  auto causes = Detective(transcript, manners).solve();
  if (causes && is_socket(transcript)) {
    explain_frames(transcript, *causes);
  }
  return causes;
}

void Pauses::count(const Transcript& transcript) {
  if (const auto causes = find_causes(transcript, {}); causes && !is_socket(transcript)) {
    for (const Cause& cause : causes->client) {
      if (cause.place.lane == Lane::kCalls && cause.opens_scene()) {
        all.push_back(cause.gap);
      }
    }
  }
}

Duration Pauses::least() && {
  constexpr int kShareOfLongPause = 40;
  constexpr Duration kLongestHoldUp = 100ms;
  if (all.empty()) {
    return kLongGap;
  }
  const auto long_pause = all.begin() + std::ssize(all) * 3 / 4;
  std::ranges::nth_element(all, long_pause);
  return std::clamp(*long_pause / kShareOfLongPause, kLongGap, kLongestHoldUp);
}

void Grants::count(const Transcript& transcript) {
  // By stream: the client's first event with some of the body.
  std::map<uint32_t, uint32_t> bodies;
  for (uint32_t i = 0; i < transcript.events.client.size(); ++i) {
    for (const Piece& piece : transcript.events.client[i].pieces) {
      if (piece.kind == Piece::Kind::kBody) {
        bodies.try_emplace(piece.stream, i);
      }
    }
  }
  for (const Event& event : transcript.events.server) {
    if (const auto body = bodies.extract(is_grant(event) ? event.pieces[0].stream : 0)) {
      ++all;
      before_body += event.sent.known <= body.mapped() ? 1 : 0;
    }
  }
}

}  // namespace refract::cover
