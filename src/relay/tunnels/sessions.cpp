#include "relay/tunnels/sessions.hpp"

#include "relay/tunnels/session.hpp"
#include "wire/invariant.hpp"

namespace refract::relay {
namespace {

// Longer than a client with a stream pauses.
constexpr Duration kLull = 15s;
constexpr Duration kTimeToComeBack = 30s;
// For one request, so that no claim waits long behind it.
constexpr size_t kMostStreamsEnded = 256;

}  // namespace

void Absentees::note_arrival(Instant now) {
  if (last_arrival_ < now - kLull && now >= spared_until_) {
    lull_began_ = last_arrival_;
    spared_until_ = now + kTimeToComeBack;
  }
  last_arrival_ = now;
}

std::optional<uint64_t> Absentees::first(Instant now) const {
  const Instant spared_from = now < spared_until_           ? lull_began_
                              : last_arrival_ < now - kLull ? last_arrival_
                                                            : kNever;
  return !line.empty() && line.begin()->since <= spared_from ? std::optional(line.begin()->tunnel)
                                                             : std::nullopt;
}

std::shared_ptr<Session> Sessions::find(uint64_t tunnel) const {
  const auto found = table_.find(tunnel);
  return found == table_.end() ? nullptr : found->second;
}

void Sessions::add(std::shared_ptr<Session> session) {
  const uint64_t id = session->id();
  table_.emplace(id, std::move(session));
}

void Sessions::make_room(absl::FunctionRef<bool()> lacks, Instant now,
                         std::optional<uint64_t> asker) {
  for (size_t ended = 0; ended < kMostStreamsEnded && lacks(); ++ended) {
    const auto absent = absentees_.first(now);
    if (!absent || absent == asker) {
      return;
    }
    const std::shared_ptr<Session> session = find(*absent);
    ended += session->tunnel()->stream_count();
    session->give_way(now);
  }
}

void Sessions::make_room_for_user(Admission& admission, const Settings& settings,
                                  const IpAddress& source, Instant now) {
  const auto refusal = admission.check_tunnel(settings);
  if (refusal && could_lift(*refusal) && admission.could_take_tunnel(settings) &&
      !admission.check_source(settings, source, now)) {
    make_room([&] { return admission.is_short(settings); }, now);
  }
}

bool Sessions::could_lift(Outcome refusal) const {
  return (refusal == Outcome::kMemoryLimit || refusal == Outcome::kDescriptorLimit) &&
         !absentees_.line.empty();
}

void Sessions::send_away() {
  for (const auto& [id, session] : table_) {
    session->send_away();
  }
}

void Sessions::end_all_in_use() {
  for (const auto& [id, session] : absl::btree_map(table_)) {
    if (!session->is_surplus()) {
      session->end();
    }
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
