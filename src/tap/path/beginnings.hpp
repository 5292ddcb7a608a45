#pragma once

// The connections that a tap has seen begin while it catches up. None of them can have been taken
// over without its watch. It has minutes of a link's connections to keep, so each end gets one
// word: a mark from its hash, and above that a *floor*, the high bits of a sequence number that it
// has passed.

#include <bit>

#include "tap/path/tables.hpp"

namespace refract::tap {

class Beginning {
 public:
  // Of an end that has come to about `seq`.
  Beginning(Host& host, Hash hash, uint32_t seq)
      : line_(host.beginnings(hash.among(host.shared.flow_buckets * Bucket::kWays))),
        mark_((hash.value | 1) & kMark),
        seq_(seq) {}

  // A full line forgets one at random.
  void note() const {
    if (line_ == nullptr || find() != nullptr) {
      return;
    }
    uint64_t way = mark_ >> 1;
#pragma GCC unroll 1
    for (uint32_t i = 0; i < Beginnings::kWays; ++i) {
      if (raw::peek(line_->words[i]) == 0) {
        way = i;
        break;
      }
    }
    raw::poke(line_->words[raw::opaque(way) % Beginnings::kWays], word_at(seq_));
  }

  [[nodiscard]] bool was_seen() const { return find() != nullptr; }

  // The same, for a number that the decoy has sent or acknowledged. The floor follows it.
  [[nodiscard]] bool follow() const {
    uint32_t* word = find();
    if (word != nullptr && above_floor(raw::peek(*word)) >= kSpan / 2) {
      raw::poke(*word, word_at(seq_ - kSpan / 4));
    }
    return word != nullptr;
  }

 private:
  static constexpr uint32_t kMark = (1 << 20) - 1;
  // How far above its floor a connection's numbers may lie.
  static constexpr uint32_t kSpan = 16 << 20;

  [[nodiscard]] uint32_t word_at(uint32_t floor) const { return (floor & ~kMark) | mark_; }
  [[nodiscard]] uint32_t above_floor(uint32_t word) const { return seq_ - (word & ~kMark); }

  [[nodiscard]] uint32_t* find() const {
    if (line_ == nullptr) {
      return nullptr;
    }
#pragma GCC unroll 1
    for (uint32_t& word : line_->words) {
      const uint32_t value = raw::peek(word);
      if ((value & kMark) == mark_ && above_floor(value) < kSpan) {
        return &word;
      }
    }
    return nullptr;
  }

  Beginnings* line_;
  uint32_t mark_;
  uint32_t seq_;
};

// Whether the decoy's side is not heard about this flow, since the tap may yet learn of an owner.
// The packet in scratch is the decoy's, or with `is_quote` the client's inside an error.
inline bool holds_back(Host& host, bool is_quote = false) {
  const Layout& layout = host.scratch.layout;
  if (host.shared.ready || !host.shared.decoys_held.contains(layout.flow.key.decoy)) {
    return false;
  }
  const Hash hash = hash_of(host, layout.flow);
  const Beginning client(host, hash, is_quote ? layout.seq : layout.ack);
  // A closed socket's RST has only the decoy's own number.
  const Beginning decoy(host, {std::rotl(hash.value, 32)}, layout.seq);
  if (layout.has(Layout::kSyn)) {
    if (!is_quote && layout.has(Layout::kAck)) {
      client.note();
      decoy.note();
    }
    return false;
  }
  bool is_new = false;
  if (is_quote) {
    is_new = client.was_seen();
  } else {
    is_new = decoy.follow();
    is_new = layout.has(Layout::kAck) ? client.follow() : is_new;
  }
  if (!is_new) {
    host.scratch.counters.add(Count::kNotReady);
  }
  return !is_new;
}

}  // namespace refract::tap
