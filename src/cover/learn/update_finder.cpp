#include "cover/learn/update_finder.hpp"

#include <utility>

#include "cover/http2.hpp"
#include "cover/learn/gap_tables.hpp"
#include "cover/window_updates.hpp"

namespace refract::cover {
namespace {

constexpr size_t kQuantiles = 64;
// A frame that came later than this after the bytes shows a program that stood still.
constexpr Duration kLongestWait = 100ms;

bool is_update(const Event& event) {
  return event.size == kWindowUpdateSize && event.pieces.size() == 1 &&
         FrameHeader::of(event.pieces[0].frame).type == NGHTTP2_WINDOW_UPDATE;
}

bool announces_window(const Piece& piece) {
  Reader in(piece.frame);
  in.bytes(kFrameHeaderSize);
  while (FrameHeader::of(piece.frame).is_settings() && !in.empty()) {
    const uint16_t setting = in.u16();
    if (in.u32() == WindowUpdates::kStreamWindow &&
        setting == NGHTTP2_SETTINGS_INITIAL_WINDOW_SIZE) {
      return true;
    }
  }
  return false;
}

// Drops the client's updates, and counts its other events anew where the server's refer to them.
void remove_updates(Transcript& transcript) {
  std::vector<Event> kept;
  std::vector<uint32_t> counts{0};
  bool shares_segment = true;
  for (Event& event : transcript.events.client) {
    shares_segment &= event.sent.shares_segment;
    if (!is_update(event)) {
      event.sent.shares_segment = std::exchange(shares_segment, true);
      kept.push_back(std::move(event));
    }
    counts.push_back(kept.size());
  }
  transcript.events.client = std::move(kept);
  for (Event& event : transcript.events.server) {
    event.sent.known = counts.at(event.sent.known);
    if (event.sent.after_ack) {
      event.sent.after_ack = counts.at(*event.sent.after_ack);
    }
  }
}

}  // namespace

bool UpdateFinder::follows_rule(const Transcript& transcript) {
  return transcript.protocol == Protocol::kHttp2 &&
         std::ranges::any_of(transcript.events.client.front().pieces, announces_window);
}

void UpdateFinder::take_from(Transcript& transcript) {
  Instant last = transcript.events.client.front().sent.at;
  const Event* before = nullptr;
  for (const Event& event : transcript.events.client) {
    if (is_update(event) && transcript.is_near(Side::kClient)) {
      if (event.pieces[0].stream == 0) {
        time_update(transcript, std::exchange(last, event.sent.at) + WindowUpdates::kInterval,
                    event.sent.at);
      } else if (before != nullptr && is_update(*before) &&
                 event.sent.at - before->sent.at < kLongGap) {
        between_.push_back(GapTables::microseconds(event.sent.at - before->sent.at));
      }
    }
    before = &event;
  }
  remove_updates(transcript);
}

// Of the connection's frame: from the first of a body's bytes that came after `earliest`, or from
// the end of their response if that had come too.
void UpdateFinder::time_update(const Transcript& transcript, Instant earliest, Instant sent) {
  std::optional<uint32_t> stream;
  Instant cause = kNever;
  bool ended = false;
  for (const Event& event : transcript.events.server) {
    for (const Piece& piece : event.pieces) {
      const bool counts = event.arrived >= earliest && event.arrived <= sent &&
                          (stream ? piece.stream == stream && piece.last : piece.payload > 0);
      if (counts) {
        stream = piece.stream;
        cause = event.arrived;
        ended = piece.last;
      }
    }
  }
  if (stream && sent - cause < kLongestWait) {
    (ended ? after_end_ : after_part_).push_back(GapTables::microseconds(sent - cause));
  }
}

UpdateGaps UpdateFinder::finish(const Quantiles& stand_in) && {
  // Chromium's wait for more of a body, and a write that follows another.
  constexpr uint32_t kHoldMicros = 1000;
  constexpr uint32_t kWriteMicros = 40;
  const auto of = [](std::vector<uint32_t>& samples, std::vector<uint32_t> otherwise) {
    return Quantiles::of(std::move(samples.empty() ? otherwise : samples), kQuantiles);
  };
  UpdateGaps gaps{.after_end = of(after_end_, stand_in.points),
                  .between = of(between_, {kWriteMicros})};
  std::vector<uint32_t> held = gaps.after_end.points;
  for (uint32_t& micros : held) {
    micros += kHoldMicros;
  }
  gaps.after_part = of(after_part_, std::move(held));
  return gaps;
}

}  // namespace refract::cover
