#pragma once

// How a gate keeps a flow's backplane::History, from its owners' packets alone.

#include "tap/path/client_side.hpp"

namespace refract::tap {

// Only a segment that does not end a write is full, and even that may be the rest of a longer one.
// So a smaller size counts once it has come twice, or as the first piece of a repeat.
inline void note_size(backplane::History& history, const Layout& layout, bool is_repeat) {
  const auto size = static_cast<uint16_t>(layout.end - layout.transport - frame::kTcpSize);
  if (layout.payload_size() > 0 && !layout.has(Layout::kPsh | Layout::kFin) &&
      (size > history.mss || size == history.size ||
       (is_repeat && layout.seq != history.seq + history.length))) {
    history.mss = size;
  }
  history.size = size;
}

// The entry must not have the packet's numbers yet.
inline void note_segment(Entry& entry, const Layout& layout, backplane::Stamp now) {
  backplane::History& history = entry.will.history;
  const bool is_repeat = !seq_before(entry.next_seq, layout.seq_end());
  if (!is_repeat || seq_before(entry.acknowledged, layout.ack)) {
    history.advanced = now;
  }
  const auto length = static_cast<uint16_t>(layout.seq_end() - layout.seq);
  if (length == 0 && layout.seq + 1 != entry.next_seq) {
    return;
  }
  note_size(history, layout, is_repeat);
  const bool goes_on = is_repeat && history.repeats != 0 && layout.seq == history.seq;
  history.repeats =
      goes_on ? std::min(history.repeats + 1, UINT8_MAX) : static_cast<int>(is_repeat);
  history.first_repeat = goes_on ? history.first_repeat : now;
  history.seq = layout.seq;
  history.length = length;
  history.flags = layout.flags;
  history.sent_before = history.sent;
  history.sent = now;
}

// With no place left the oldest blocks stay, since the last header has the newest.
inline void note_block(backplane::History& history, backplane::History::Block block, uint32_t ack) {
#pragma GCC unroll 1
  for (backplane::History::Block& kept : history.sacked) {
    if (seq_before(ack, kept.end) && kept.start != kept.end) {
      if (seq_before(kept.end, block.start) || seq_before(block.end, kept.start)) {
        continue;
      }
      block.start = seq_before(kept.start, block.start) ? kept.start : block.start;
      block.end = seq_before(block.end, kept.end) ? kept.end : block.end;
    }
    kept = {};
  }
#pragma GCC unroll 1
  for (backplane::History::Block& kept : history.sacked) {
    if (kept.start == kept.end) {
      kept = block;
      return;
    }
  }
}

// `at` is the block's offset in scratch.head.
REFRACT_VERIFIED_ONCE uint32_t note_sack(Context context, uint32_t at) {
  return with_host(context, [&](Host& host) {
    const Layout& layout = host.scratch.layout;
    Entry* entry = find_entry(host, layout.flow, hash_of(host, layout.flow));
    const uint8_t* block = frame::at(host.scratch.head, at);
    if (entry != nullptr && seq_before(layout.ack, raw::load_be32(block))) {
      note_block(entry->will.history, {raw::load_be32(block), raw::load_be32(block + 4)},
                 layout.ack);
    }
    return 0;
  });
}

// For the owner's packet in scratch. Its only option but timestamps is SACK, behind two NOPs.
inline void note_history(Host& host, Entry& entry, Instant now) {
  constexpr uint32_t kMostBlocks = 4, kBlockSize = 8, kTimestampsSize = 12, kOptionStart = 4;
  const Layout& layout = host.scratch.layout;
  note_segment(entry, layout, backplane::Stamp::of(now));
  const uint32_t first =
      layout.transport + frame::kTcpSize + kOptionStart +
      (has_timestamps(frame::at(host.scratch.head, layout.transport)) ? kTimestampsSize : 0);
#pragma GCC unroll 1
  for (uint32_t i = 0; i < kMostBlocks && first + (i + 1) * kBlockSize <= layout.payload; ++i) {
    note_sack(host, first + i * kBlockSize);
  }
}

}  // namespace refract::tap
