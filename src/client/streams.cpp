#include "client/streams.hpp"

namespace refract::client {
namespace {

constexpr Duration kLongestWait = 10s;

Event::Kind translate(tunnel::Event::Kind kind) {
  switch (kind) {
    case tunnel::Event::Kind::kConfirmed:
      return Event::Kind::kReady;
    case tunnel::Event::Kind::kWritable:
      return Event::Kind::kWritable;
    default:
      return Event::Kind::kReadable;
  }
}

}  // namespace

StreamId Streams::open(const tunnel::Destination& destination, Instant now) {
  const StreamId id = next_++;
  streams_[id] = {destination, now};
  if (!destination.valid()) {
    fail(id, tunnel::Ending::kUnknownHost);
    return id;
  }
  waiting_.push_back(id);
  return id;
}

void Streams::assign(StreamId id, const std::shared_ptr<Session>& to, tunnel::StreamId within,
                     Instant now) {
  Stream& stream = streams_.at(id);
  stream.session = to;
  stream.id = within;
  if (to->streams.empty()) {
    to->in_use_since = now;
  }
  to->streams[within] = id;
  to->demand.opened_stream(stream.destination.host, *to->tunnel, now);
}

void Streams::place_waiting(const std::shared_ptr<Session>& session, Instant now) {
  for (; session && !waiting_.empty(); waiting_.pop_front()) {
    if (!session->tunnel->has_room()) {
      full_at_ = now;
      return;
    }
    if (session->tunnel->is_congested()) {
      return;
    }
    Stream& stream = streams_.at(waiting_.front());
    stream.opened = std::max(stream.opened, full_at_);
    placed_at_ = now;
    assign(waiting_.front(), session, *session->tunnel->open(stream.destination), now);
  }
}

void Streams::fail_waiting(const Session* session, Instant now) {
  const bool full = session != nullptr && !session->tunnel->has_room();
  std::erase_if(waiting_, [&](StreamId id) {
    const Stream& stream = streams_.at(id);
    const Duration waited = now - std::max(stream.opened, full ? placed_at_ : full_at_);
    const bool overdue = waited >= (full || stream.recalled ? kLongestStall : kLongestWait);
    if (overdue) {
      fail(id, full ? tunnel::Ending::kOverLimit : tunnel::Ending::kTunnelLost);
    }
    return overdue;
  });
}

// A tunnel may be heard from, and yet have too little room to carry a stream's first bytes.
void Streams::fail_unanswered(Instant now) {
  for (const auto& [id, stream] : streams_) {
    if (stream.session && !stream.ready && !stream.failure && now - stream.opened > kLongestStall) {
      fail(id, tunnel::Ending::kTunnelLost);
    }
  }
}

// Their programs have sent nothing yet. If the relay lives, a destination sees one more connection,
// and no byte twice.
void Streams::recall(Session& session) {
  std::vector<StreamId> recalled;
  absl::erase_if(session.streams, [&](const auto& entry) {
    Stream& stream = streams_.at(entry.second);
    if (stream.ready || ending(entry.second)) {
      return false;
    }
    session.tunnel->close(stream.id, tunnel::Ending::kReset);
    stream.session = nullptr;
    stream.recalled = true;
    recalled.push_back(entry.second);
    return true;
  });
  waiting_.insert(waiting_.begin(), recalled.begin(), recalled.end());
}

void Streams::fail(StreamId id, tunnel::Ending ending) {
  streams_.at(id).failure = ending;
  events_.push_back({Event::Kind::kReadable, id});
}

void Streams::fail_all(const Session& session) {
  for (const auto& [within, id] : session.streams) {
    fail(id, tunnel::Ending::kTunnelLost);
  }
}

void Streams::fail_all(tunnel::Ending ending) {
  waiting_.clear();
  for (const auto& [id, stream] : streams_) {
    if (!stream.failure) {
      fail(id, ending);
    }
  }
}

bool Streams::any_unanswered() const {
  return std::ranges::any_of(
      streams_, [](const auto& entry) { return !entry.second.ready && !entry.second.failure; });
}

bool Streams::any_talking(const Session* session) const {
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    return entry.second.session.get() == session && entry.second.talking();
  });
}

size_t Streams::writable(StreamId id) {
  const Stream& stream = streams_.at(id);
  return stream.ready ? stream.session->tunnel->writable(stream.id) : 0;
}

void Streams::write(StreamId id, ByteView bytes, Instant now) {
  Stream& stream = streams_.at(id);
  if (stream.unanswered) {
    *stream.unanswered += bytes.size();
  }
  stream.session->tunnel->write(stream.id, bytes);
  stream.session->demand.wrote(stream.destination.host, bytes.size(), *stream.session->tunnel, now);
}

void Streams::finish(StreamId id) {
  Stream& stream = streams_.at(id);
  stream.finished = true;
  stream.session->tunnel->finish(stream.id);
}

ByteView Streams::peek(StreamId id) const {
  const Stream& stream = streams_.at(id);
  return stream.session ? stream.session->tunnel->peek(stream.id) : ByteView();
}

void Streams::consume(StreamId id, size_t count) {
  Stream& stream = streams_.at(id);
  stream.unanswered = 0;
  stream.session->tunnel->consume(stream.id, count);
}

std::optional<tunnel::Ending> Streams::ending(StreamId id) const {
  const Stream& stream = streams_.at(id);
  if (stream.failure) {
    return peek(id).empty() ? stream.failure : std::nullopt;
  }
  return stream.session ? stream.session->tunnel->ending(stream.id) : std::nullopt;
}

std::optional<tunnel::Ending> Streams::advance(StreamId id, tunnel::StreamEnd& end,
                                               tunnel::Connection& program, Instant now) {
  Stream& stream = streams_.at(id);
  tunnel::Tunnel& tunnel = *stream.session->tunnel;
  const auto ending = end.advance(tunnel, stream.id, program, stream.failure.has_value(), now);
  stream.finished = tunnel.finished(stream.id);
  return ending;
}

void Streams::close(StreamId id, tunnel::Ending ending) {
  const Stream& stream = streams_.at(id);
  if (stream.session) {
    stream.session->tunnel->close(stream.id, ending);
    stream.session->streams.erase(stream.id);
  } else {
    std::erase(waiting_, id);
  }
  streams_.erase(id);
}

void Streams::collect_events(Session& session) {
  while (const auto event = session.tunnel->poll_event()) {
    const StreamId id = session.streams.at(event->stream);
    streams_.at(id).ready |= event->kind == tunnel::Event::Kind::kConfirmed;
    events_.push_back({translate(event->kind), id});
  }
}

std::optional<Event> Streams::poll_event() {
  while (!events_.empty()) {
    const Event event = events_.front();
    events_.pop_front();
    if (streams_.contains(event.stream)) {
      return event;
    }
  }
  return std::nullopt;
}

}  // namespace refract::client
