#include "relay/tunnels/sessions.hpp"

#include "relay/tunnels/session.hpp"
#include "wire/invariant.hpp"

namespace refract::relay {

std::shared_ptr<Session> Sessions::find(uint64_t tunnel) const {
  const auto found = table_.find(tunnel);
  return found == table_.end() ? nullptr : found->second;
}

void Sessions::add(std::shared_ptr<Session> session) {
  const uint64_t id = session->id();
  table_.emplace(id, std::move(session));
}

void Sessions::shed(Instant now, std::optional<uint64_t> asker) {
  const auto first = absentees_.line.begin();
  if (first != absentees_.line.end() && first->first.tunnel != asker &&
      now >= absentees_.spared_until) {
    find(first->first.tunnel)->end();
  }
}

void Sessions::send_away() {
  for (const auto& [id, session] : table_) {
    session->send_away();
  }
}

void Sessions::reseat(Seats& seats, Instant now) {
  for (const auto& [id, session] : table_) {
    seats.reseat(*session, now);
  }
}

void Sessions::account() {
  for (const auto& [id, session] : table_) {
    session->account();
  }
}

void Sessions::announce_bundle(Instant now) {
  for (const auto& [id, session] : table_) {
    session->review_at(now += 5ms);
  }
}

void Sessions::enqueue(std::shared_ptr<Session> session, Instant now) {
  queue_.push_back({std::move(session), now});
}

void Sessions::serve_one(Instant now) {
  if (!queue_.empty()) {
    const std::shared_ptr<Session> session = std::move(queue_.front().session);
    queue_.pop_front();
    if (!completes([&] { session->serve(now); })) {
      session->handle_failure(now);
    }
  }
}

}  // namespace refract::relay
