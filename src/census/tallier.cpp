#include "census/tallier.hpp"

#include <absl/hash/hash.h>

#include "tls/protocol.hpp"
#include "wire/frame.hpp"

namespace refract::census {
namespace {

constexpr size_t kFullRecord = tls::kHeaderSize + tls::kRecordOverhead + tls::kMaxPlaintext;
constexpr size_t kMostRecords = 2048;
constexpr size_t kMostHeld = 128 << 20;
// What a piece costs beside its bytes.
constexpr size_t kPieceOverhead = 100;
constexpr Duration kLongestSilence = 10min;
constexpr Duration kSweep = 10s;

// The hash has a secret of each process's own.
size_t mark_of(const FlowKey& key) {
  return absl::HashOf(key.client.address.bytes, key.client.port, key.decoy.address.bytes);
}

// A handshake's records look like data, but end with a Finished of 32 or 48 bytes. A server that
// writes no such record has put them all into its first.
std::span<const uint16_t> after_handshake(std::span<const uint16_t> sizes) {
  constexpr size_t kLongestFlight = 5;
  constexpr size_t kFrame = tls::kHeaderSize + tls::kRecordOverhead + 4;
  for (size_t i = 0; i < std::min(sizes.size(), kLongestFlight); ++i) {
    if (sizes[i] == kFrame + 32 || sizes[i] == kFrame + 48) {
      return sizes.subspan(i + 1);
    }
  }
  return sizes.subspan(sizes.empty() ? 0 : 1);
}

}  // namespace

bool Tallier::Connection::read(ByteView bytes) {
  for (Reader in(bytes); !in.empty();) {
    skip -= in.bytes(std::min(skip, in.remaining())).size();
    append(header, in.bytes(std::min(tls::kHeaderSize - header.size(), in.remaining())));
    if (header.size() == tls::kHeaderSize) {
      Reader fields(header);
      const auto type = static_cast<tls::ContentType>(fields.u8());
      const uint16_t version = fields.u16();
      skip = fields.u16();
      if (version >> 8 != 3) {
        return false;
      }
      if (type == tls::ContentType::kApplicationData && tls::kHeaderSize + skip < kFullRecord &&
          sizes.size() < kMostRecords) {
        sizes.push_back(tls::kHeaderSize + skip);
      }
      header.clear();
    }
  }
  return true;
}

void Tallier::count(ByteView start, uint32_t size, Time at) {
  Head head = Head::of(start);
  head.size = size;
  Layout layout;
  if (!locate_frame(head, Side::kDecoy, layout) || layout.is_fragment ||
      layout.end > start.size()) {
    return;
  }
  forget_silent(at);
  const size_t mark = mark_of(layout.flow.key);
  const auto found = open_.find(mark);
  if (layout.has(Layout::kSyn) || layout.has(Layout::kRst)) {
    const bool is_repeated = layout.has(Layout::kSyn) && found != open_.end() &&
                             found->second.first_seq == layout.seq + 1;
    if (found != open_.end() && !is_repeated) {
      forget(found);
    }
    if (layout.has(Layout::kSyn) && open_.size() < kMostOpen) {
      open_.try_emplace(mark, Connection{.first_seq = layout.seq + 1, .heard = at});
    }
    return;
  }
  if (found == open_.end()) {
    return;
  }
  Connection& connection = found->second;
  connection.heard = at;
  const int64_t whole = connection.stream.delivered();
  const int64_t offset = whole + static_cast<int32_t>(layout.seq - connection.first_seq - whole);
  const ByteView payload = start.subspan(layout.payload, layout.payload_size());
  bool is_tls = true;
  connection.stream.add(offset, payload,
                        [&](ByteView bytes) { is_tls = is_tls && connection.read(bytes); });
  held_ -= connection.held;
  connection.held =
      connection.stream.has_hole() ? connection.held + payload.size() + kPieceOverhead : 0;
  held_ += connection.held;
  if (layout.has(Layout::kFin)) {
    connection.end = offset + std::ssize(payload);
  }
  const bool is_over = connection.end == connection.stream.delivered();
  if (is_tls && is_over) {
    add(layout.flow.key.decoy.address, after_handshake(connection.sizes));
  }
  if (!is_tls || is_over || held_ > kMostHeld) {
    forget(found);
  }
}

void Tallier::forget(Open::iterator which) {
  held_ -= which->second.held;
  open_.erase(which);
}

void Tallier::forget_silent(Time now) {
  if (now - swept_ < kSweep) {
    return;
  }
  swept_ = now;
  const Duration patience = open_.size() < kMostOpen ? kLongestSilence : kLongestSilence / 4;
  for (auto each = open_.begin(); each != open_.end();) {
    if (const auto which = each++; now - which->second.heard > patience) {
      forget(which);
    }
  }
}

void Tallier::add(const IpAddress& address, std::span<const uint16_t> sizes) {
  if (sizes.empty() || sizes_ >= kMostSizes) {
    return;
  }
  Tally::Server& server = tally_.servers[address];
  ++server.connections;
  for (const uint16_t size : sizes) {
    sizes_ += server.records[size]++ == 0 ? 1 : 0;
  }
}

Tally Tallier::tally() const {
  Tally busy = tally_;
  std::erase_if(busy.servers,
                [](const auto& each) { return each.second.connections < kLeastReported; });
  return busy;
}

}  // namespace refract::census
