#include "client/tunnels/spare_dials.hpp"

#include "tls/protocol.hpp"

namespace refract::client {
namespace {

// For the program to write its hello, for all of its handshake, and to hang up after that.
constexpr Duration kTimeToBegin = 100ms;
constexpr Duration kTimeToShakeHands = 3s;
constexpr Duration kTimeToHangUp = 30ms;

}  // namespace

bool SpareDials::holds(StreamId id, const std::string& host, Instant now) {
  const auto [first, is_first] = firsts_.try_emplace(host, id);
  if (is_first) {
    handshakes_[id].until = now + kTimeToBegin;
    return false;
  }
  const auto found = handshakes_.find(first->second);
  if (found != handshakes_.end()) {
    found->second.held.push_back(id);
  }
  return found != handshakes_.end();
}

void SpareDials::wrote(StreamId id, ByteView bytes, bool was_answered, Instant now) {
  const auto found = handshakes_.find(id);
  if (found == handshakes_.end() || bytes.empty()) {
    return;
  }
  Handshake& handshake = found->second;
  if (was_answered) {
    handshake.until = std::min(handshake.until, now + kTimeToHangUp);
  } else if (!std::exchange(handshake.has_begun, true)) {
    const bool is_tls = bytes.front() == static_cast<uint8_t>(tls::ContentType::kHandshake);
    handshake.until = is_tls ? now + kTimeToShakeHands : now;
  }
}

void SpareDials::closed(StreamId id, const std::string& host) {
  if (const auto first = firsts_.find(host); first != firsts_.end() && first->second == id) {
    firsts_.erase(first);
  }
  if (const auto found = handshakes_.find(id); found != handshakes_.end()) {
    found->second.until = {};
  }
}

std::vector<StreamId> SpareDials::take_due(Instant now) {
  std::vector<StreamId> due;
  absl::erase_if(handshakes_, [&](const auto& entry) {
    const auto& [held, until, has_begun] = entry.second;
    if (now >= until) {
      due.insert(due.end(), held.begin(), held.end());
    }
    return now >= until;
  });
  return due;
}

}  // namespace refract::client
