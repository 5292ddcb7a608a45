#include "census/followed.hpp"

#include <algorithm>

namespace refract::census {
namespace {

// Another client may have the same port, but hardly numbers this near.
constexpr int32_t kLongestStride = 8 << 20;
// A client that has been silent for so long may have left without a word.
constexpr Duration kLongestSilence = 2min;

int32_t distance(uint32_t from, uint32_t to) { return static_cast<int32_t>(to - from); }

bool is_near(uint32_t from, uint32_t to) {
  return distance(from, to) > -kLongestStride && distance(from, to) < kLongestStride;
}

// Returns by how much `mark` has moved on.
uint32_t advance(uint32_t& mark, uint32_t to) {
  const uint32_t stride = std::max(distance(mark, to), 0);
  mark += stride;
  return stride;
}

}  // namespace

void Followed::add(uint16_t port, const Layout& packet, Time at) {
  const auto found = std::ranges::find_if(open_, [&](const Connection& each) {
    return each.port == port && is_near(each.seq, packet.seq);
  });
  if (found == open_.end()) {
    if (packet.has(Layout::kSyn) && open_.size() == kMost) {
      const auto quietest = std::ranges::min_element(open_, {}, &Connection::heard);
      if (quietest->heard + kLongestSilence < at) {
        retire(quietest);
      }
    }
    if (packet.has(Layout::kSyn) && open_.size() < kMost) {
      open_.push_back({.port = port, .seq = packet.seq_end(), .began = at, .heard = at});
    }
    return;
  }
  if (packet.has(Layout::kAck)) {
    found->ack = found->ack.value_or(packet.ack);
    found->heard = std::max(found->heard, at);
    const uint32_t down = is_near(*found->ack, packet.ack) ? advance(*found->ack, packet.ack) : 0;
    found->usage.add(found->heard - found->began, advance(found->seq, packet.seq_end()), down);
  }
  if (packet.has(Layout::kFin | Layout::kRst)) {
    retire(found);
  }
}

void Followed::retire(std::vector<Connection>::iterator connection) {
  if (connection->ack) {
    ended_.add(connection->usage);
  }
  open_.erase(connection);
}

Kinds Followed::kinds() const {
  Kinds all = ended_;
  for (const Connection& connection : open_) {
    if (connection.ack) {
      all.add(connection.usage);
    }
  }
  return all;
}

}  // namespace refract::census
