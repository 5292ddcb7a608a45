#include "cover/learn/sockets.hpp"

#include <map>

#include "cover/websocket.hpp"

namespace refract::cover {
namespace {

using Lane = Place::Lane;

// After so much silence a frame is no reaction.
constexpr Duration kSilence = 100ms;

bool opens_socket(const Event& event) {
  return std::ranges::any_of(
      event.pieces, [](const Piece& piece) { return piece.head && piece.head->opens_socket; });
}

class Conversation {
 public:
  Conversation(const Transcript& transcript, PerSide<std::vector<Cause>>& causes)
      : events_(transcript.events), causes_(causes) {}

  // `placed` of the peer's events have their scenes.
  void explain(Side side, uint32_t index, uint32_t placed) {
    Cause& cause = causes_[side][index];
    if (cause.place.lane == Lane::kEnding) {
      return;
    }
    if (is_open_[side]) {
      cause = cause_of(side, index, last_heard(side, index, placed));
    }
    is_open_[side] |= opens_socket(events_[side][index]);
    last_in_scene_[side][cause.place] = index;
  }

 private:
  [[nodiscard]] std::optional<uint32_t> last_heard(Side side, uint32_t index,
                                                   uint32_t placed) const {
    const Side peer = other(side);
    const Event::Sending& sent = events_[side][index].sent;
    for (uint32_t i = std::min(placed, sent.known); i-- > 0;) {
      if (causes_[peer][i].place.lane != Lane::kEnding) {
        return i;
      }
    }
    return std::nullopt;
  }

  Cause cause_of(Side side, uint32_t index, std::optional<uint32_t> heard) {
    const Side peer = other(side);
    const Event::Sending& sent = events_[side][index].sent;
    const Instant spoke = events_[side][index - 1].sent.at;
    const Instant arrived = heard ? std::min(events_[peer][*heard].arrived, sent.at) : spoke;
    if (sent.at - std::max(spoke, arrived) >= kSilence && !sent.hindered) {
      return open_scene(side, sent.at);
    }
    // Where both sides stream, a frame that has just come is no cause. It is where they take turns.
    const bool answers = arrived > spoke && !sent.hindered &&
                         (events_[peer][*heard].sent.known >= index || sent.at - spoke >= kSilence);
    Cause cause{.place = answers ? causes_[peer][*heard].place : causes_[side][index - 1].place,
                .peer = answers ? heard : std::nullopt,
                .gap = sent.at - (answers ? arrived : spoke),
                .follows_peer = answers};
    if (const auto own = last_in_scene_[side].find(cause.place);
        own != last_in_scene_[side].end()) {
      cause.own = own->second;
    }
    return cause;
  }

  // Its pause counts from the start of that side's last scene, or the server's end of the first.
  Cause open_scene(Side side, Instant at) {
    const Event& opened = events_.server[last_in_scene_.server[Place{}]];
    const Duration pause =
        at - last_start_[side].value_or(side == Side::kServer ? opened.sent.at : opened.arrived);
    last_start_[side] = at;
    return {.place = {side == Side::kClient ? Lane::kCalls : Lane::kPushes, next_scene_[side]++},
            .gap = pause,
            .since_last_scene = pause};
  }

  const PerSide<std::vector<Event>>& events_;
  PerSide<std::vector<Cause>>& causes_;
  PerSide<bool> is_open_;
  PerSide<std::map<Place, uint32_t>> last_in_scene_;
  PerSide<std::optional<Instant>> last_start_;
  PerSide<uint32_t> next_scene_{1, 0};
};

}  // namespace

bool is_socket(const Transcript& transcript) {
  return transcript.protocol == Protocol::kHttp1 && !transcript.events.client.empty() &&
         opens_socket(transcript.events.client.front());
}

bool sends_messages(const Transcript& transcript) {
  return std::ranges::any_of(transcript.events.client, [](const Event& event) {
    return std::ranges::count(event.pieces, Piece::Kind::kMessage, &Piece::kind) > 0;
  });
}

std::string_view socket_obstacle_in(const Transcript& transcript) {
  const auto& [client, server] = transcript.events;
  const auto accepted = std::ranges::find_if(server, opens_socket);
  if (!is_socket(transcript)) {
    return accepted != server.end() || std::ranges::any_of(client, opens_socket)
               ? "became a WebSocket after other requests"
               : "";
  }
  if (accepted == server.end()) {
    return "were refused a WebSocket";
  }
  for (const Event& event : client) {
    for (const Piece& piece : event.pieces) {
      if (piece.is_frame() && std::cmp_less_equal(event.sent.known, accepted - server.begin())) {
        return "sent a frame before the WebSocket was open";
      }
      if (piece.is_frame() && piece.size < kShortestClientFrame) {
        return "had a piece of a WebSocket's frame that is too short to play";
      }
    }
  }
  return {};
}

void explain_frames(const Transcript& transcript, PerSide<std::vector<Cause>>& causes) {
  Conversation conversation(transcript, causes);
  PerSide<uint32_t> next;
  for (const Side side : transcript.order()) {
    conversation.explain(side, next[side]++, next[other(side)]);
  }
}

}  // namespace refract::cover
