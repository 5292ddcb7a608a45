#include "client/tunnels/streams.hpp"

#include <absl/strings/ascii.h>

#include <ranges>

namespace refract::client {
namespace {

constexpr Duration kLongestWait = 10s;
// Every relay may lack the same, and each tunnel costs cover for as long as it has a stream.
constexpr Duration kMoveAgain = 2min;
// A full fleet gives no other tunnel.
constexpr Duration kLongestMove = 4s;
// A stream that carries this much in kLongestStall, both ways together, is getting on.
constexpr uint64_t kStride = 200'000;
constexpr size_t kStreamsOfAChat = 2;
// A program that acts so soon after a delivery answers that, and not its user.
constexpr Duration kReaction = 300ms;
// Of one association's datagrams.
constexpr size_t kMostEarly = 16;
constexpr size_t kMostArrived = 512;

bool anywhere(const Session& /*session*/) { return true; }

bool takes_second_dial(const tunnel::Destination& to) {
  return to.port == 80 || to.port == 443 || to.is_association();
}

}  // namespace

StreamId Streams::open(const tunnel::Destination& destination, Instant now) {
  const StreamId id = next_++;
  streams_[id] = {destination, absl::AsciiStrToLower(destination.host), now};
  if (!destination.valid()) {
    fail(id, tunnel::Ending::kUnknownHost);
    return id;
  }
  guess_purpose_of_newest(now);
  wait(id);
  return id;
}

// A browser opens many streams at once, or in answer to a document, or soon after the last page.
void Streams::guess_purpose_of_newest(Instant now) {
  constexpr Duration kTogether = 1s;
  Stream& newest = streams_.rbegin()->second;
  auto together = streams_ | std::views::values | std::views::reverse |
                  std::views::take(kStreamsOfAChat + 1) |
                  std::views::take_while([&](auto& each) { return each.opened > now - kTogether; });
  if (std::cmp_greater(std::ranges::distance(together), kStreamsOfAChat)) {
    std::ranges::for_each(together, [](Stream& each) { each.purpose = Purpose::kPage; });
  } else if (now < browses_until_ || delivered_to_page_ > now - kReaction) {
    newest.purpose = Purpose::kPage;
  }
}

void Streams::review_purpose(Stream& stream, Instant now) {
  if (!stream.dials.at(0).session->seat.is_small()) {
    stream.purpose = Purpose::kChat;
    browses_until_ = std::max(browses_until_, stream.gets_on_until);
  } else if (stream.purpose == Purpose::kUnknown && now < stream.deadline() &&
             stream.has_document()) {
    stream.purpose = Purpose::kPage;
  }
}

void Streams::dial(StreamId id, const std::shared_ptr<Session>& session, Instant now) {
  Stream& stream = streams_.at(id);
  const tunnel::StreamId within = *session->tunnel->open(stream.destination);
  stream.dials.push_back({session, within});
  stream.dialled = now;
  stream.patient = true;
  session->note_stream(now);
  session->streams[within] = id;
  session->hellos.dialled(within);
  if (stream.destination.is_association()) {
    session->calls.expect_answer(now);
  } else {
    session->demand.opened_stream(stream.site, *session->tunnel, now);
  }
}

// In scarce room, the streams that a tunnel confirms could starve each other. So further ones wait,
// and may be refused, until it has got round to those that it has.
bool Streams::is_behind(const Session& session) const {
  constexpr size_t kMostUnsent = 8;
  return room_is_scarce_ && session.tunnel->short_streams_waiting() >= kMostUnsent;
}

// One whose destination is slow to accept, or whose program says nothing, holds up no other.
bool Streams::owes_hello(const Session& session, tunnel::StreamId within, Instant now) const {
  constexpr Duration kSlowDial = 2s;
  constexpr uint64_t kLongestHello = 4000;
  const auto found = session.streams.find(within);
  if (found == session.streams.end()) {
    return false;
  }
  const Stream& stream = streams_.at(found->second);
  const tunnel::Tunnel& tunnel = *session.tunnel;
  if (stream.was_answered || stream.failure || tunnel.carried(within) > kLongestHello) {
    return false;
  }
  const bool may_soon_write = stream.ready ? stream.is_spare || now < stream.offered + kReaction
                                           : now < stream.dialled + kSlowDial;
  return tunnel.unacknowledged(within) > 0 || (may_soon_write && !tunnel.has_written(within));
}

// A chat needs a connection or two. A page's wait here, where they take none of the relay's time or
// memory, and no destination loses patience with them. But each is dialled while there is
// still time for an answer.
void Streams::place_on_small_seat(const std::shared_ptr<Session>& session, Instant now) {
  constexpr Duration kLongestHold = kLongestStall / 2;
  absl::btree_map<std::string_view, size_t> dialled;
  for (const auto& [within, id] : session->streams) {
    const Stream& stream = streams_.at(id);
    dialled[stream.site] += stream.dialled >= session->seat.small_since() ? 1 : 0;
  }
  bool keeps_up = !(room_is_scarce_ && session->tunnel->is_congested()) && !is_behind(*session);
  for (const StreamId id : std::vector(waiting_.begin(), waiting_.end())) {
    Stream& stream = streams_.at(id);
    stream.patient = true;
    if (stream.has_dial_in(session.get())) {
      stop_waiting(id);
    } else if (keeps_up && session->tunnel->has_room() &&
               ((stream.purpose != Purpose::kPage && dialled[stream.site]++ < kStreamsOfAChat) ||
                now - stream.opened >= kLongestHold)) {
      stop_waiting(id);
      dial(id, session, now);
      keeps_up = !is_behind(*session);
    }
  }
}

void Streams::place_waiting(const std::shared_ptr<Session>& session, Instant now) {
  if (session) {
    session->hellos.review([&](auto within) { return owes_hello(*session, within, now); }, now);
  }
  if (session && session->seat.is_small() && !waiting_.empty()) {
    return place_on_small_seat(session, now);
  }
  for (; session && !waiting_.empty(); waiting_.pop_front()) {
    Stream& stream = streams_.at(waiting_.front());
    if (!stream.has_dial_in(session.get())) {
      if (!session->tunnel->has_room()) {
        full_at_ = now;
        return;
      }
      if (session->tunnel->is_congested()) {
        if (session->tunnel->stands_still()) {
          prolong_waiting();
        }
        return;
      }
      if (is_behind(*session) || session->hellos.is_full(now)) {
        return prolong_waiting();
      }
      dial(waiting_.front(), session, now);
    }
    stream.waits = false;
  }
}

void Streams::ask_for_places(Session& session, bool takes_streams, Instant now) const {
  // A relay reads only so many requests a second.
  constexpr Duration kGap = 1s;
  auto& asked = session.places_asked;
  const size_t more = takes_streams && !session.tunnel->has_room()
                          ? waiting_.end() - std::ranges::upper_bound(waiting_, asked.newest)
                          : 0;
  if ((more > 0 || waiting_.size() < asked.waiting) && asked.sent <= now - kGap &&
      session.tunnel->send_message(tunnel::MessageType::kWantPlaces,
                                   Writer().u32(more).u32(waiting_.size()).view())) {
    asked = {now, more > 0 ? waiting_.back() : asked.newest, waiting_.size()};
  }
}

void Streams::prolong_waiting() {
  for (const StreamId id : waiting_) {
    streams_.at(id).patient = true;
  }
}

void Streams::fail_waiting(const Session* session, Instant now) {
  const bool full = session != nullptr && !session->tunnel->has_room();
  std::vector<StreamId> overdue;
  std::ranges::copy_if(waiting_, std::back_inserter(overdue), [&](StreamId id) {
    const Stream& stream = streams_.at(id);
    const bool is_patient = full || stream.patient || full_at_ >= stream.opened;
    return now >= (is_patient ? stream.deadline() : stream.opened + kLongestWait);
  });
  for (const StreamId id : overdue) {
    fail(id, full ? tunnel::Ending::kOverLimit : tunnel::Ending::kTunnelLost);
  }
}

// A tunnel may be heard from, and yet have too little room to carry a stream's first bytes.
void Streams::fail_unanswered(Instant now) {
  for (const auto& [id, stream] : streams_) {
    if (!stream.waits && !stream.ready && !stream.failure && now > stream.deadline()) {
      fail(id, stream.refusal.value_or(tunnel::Ending::kTunnelLost));
    }
  }
}

void Streams::release_spares(Instant now) {
  for (const StreamId id : spares_.take_due(now)) {
    if (streams_.contains(id)) {
      streams_.at(id).offered = now;
      release(id);
    }
  }
}

void Streams::release(StreamId id) {
  if (std::exchange(streams_.at(id).is_spare, false)) {
    events_.push_back({Event::Kind::kReady, id});
  }
}

void Streams::hold_starved(const Shortage& shortage, Instant now) {
  for (auto& [id, stream] : streams_) {
    if (stream.failure) {
      continue;
    }
    if (stream.ready && stream.tunnel().carried(stream.id()) >= stream.carried + kStride) {
      stream.carried = stream.tunnel().carried(stream.id());
      gets_on_until_ = stream.gets_on_until = now + kLongestStall;
    }
    if (stream.ready) {
      tunnel::Tunnel& tunnel = stream.tunnel();
      review_purpose(stream, now);
      const bool starves = now >= stream.gets_on_until && shortage.starves(tunnel, stream.id());
      tunnel.set_aside(stream.id(),
                       starves || stream.dials.at(0).session->seat.holds(tunnel, stream.id()));
    } else if (shortage.is_surely_hopeless(now) && now >= gets_on_until_) {
      fail(id, tunnel::Ending::kTunnelLost);
    }
  }
}

// A destination may serve only its first connection, while its kernel completes a second and takes
// bytes on it. So a stream moves only if this relay cannot have read its request.
//
// A web server gets a second dial, as it does from browsers. No byte is sent twice, since none is
// sent before the confirmation. The first dial stays, and one that is known of gets some time.
void Streams::ask_elsewhere(const Session& session, bool may_dial_again, Instant now) {
  for (const auto& [within, id] : absl::btree_map<tunnel::StreamId, StreamId>(session.streams)) {
    const Stream& stream = streams_.at(id);
    if (stream.ready || stream.refusal) {
      continue;
    }
    const bool is_dialling =
        session.tunnel->unacknowledged(within) == 0 && now < stream.opened + kLongestWait;
    if (!may_dial_again || !takes_second_dial(stream.destination)) {
      if (session.tunnel->withhold(within)) {
        go_on_without(id, session);
      }
    } else if (!is_dialling &&
               std::ranges::all_of(stream.dials, &Session::seems_dead, &Dial::session)) {
      wait(id);
    }
  }
}

void Streams::handle_loss(Session& session) {
  if (!session.tunnel->settled()) {
    session.tunnel->leave();
  }
  for (const auto& [within, id] : absl::btree_map<tunnel::StreamId, StreamId>(session.streams)) {
    if (const Stream& stream = streams_.at(id); stream.ready) {
      fail(id, stream.failure.value_or(tunnel::Ending::kTunnelLost));
    } else {
      go_on_without(id, session);
    }
  }
  session.streams.clear();
}

void Streams::go_on_without(StreamId id, const Session& session) {
  const Stream& stream = streams_.at(id);
  hang_up(id, [&](const Session& each) { return &each == &session; }, tunnel::Ending::kReset);
  if (stream.dials.empty() && stream.refusal) {
    fail(id, *stream.refusal);
  } else if (stream.dials.empty()) {
    wait(id);
  }
}

void Streams::wait(StreamId id) {
  if (!std::exchange(streams_.at(id).waits, true)) {
    waiting_.insert(std::ranges::upper_bound(waiting_, id), id);
  }
}

void Streams::stop_waiting(StreamId id) {
  if (std::exchange(streams_.at(id).waits, false)) {
    waiting_.erase(std::ranges::find(waiting_, id));
  }
}

void Streams::hang_up(StreamId id, absl::FunctionRef<bool(const Session&)> in,
                      tunnel::Ending ending) {
  std::erase_if(streams_.at(id).dials, [&](const Dial& dial) {
    if (!in(*dial.session)) {
      return false;
    }
    dial.session->tunnel->close(dial.id, ending);
    dial.session->streams.erase(dial.id);
    return true;
  });
}

void Streams::fail(StreamId id, tunnel::Ending ending) {
  Stream& stream = streams_.at(id);
  stop_waiting(id);
  if (!stream.ready) {
    hang_up(id, anywhere, tunnel::Ending::kReset);
  } else if (stream.tunnel().may_deliver(stream.id())) {
    held_errors_.insert(id);
  }
  release(id);
  stream.failure = ending;
  events_.push_back({Event::Kind::kReadable, id});
}

void Streams::fail_all(tunnel::Ending ending) {
  for (const auto& [id, stream] : streams_) {
    if (!stream.failure) {
      fail(id, ending);
    }
  }
}

// A program that has its error may ask again, but a relay delivers all that it has acknowledged.
std::vector<std::shared_ptr<Session>> Streams::release_errors(Instant now) {
  std::vector<std::shared_ptr<Session>> awaited;
  absl::erase_if(held_errors_, [&](StreamId id) {
    const auto& [session, within] = streams_.at(id).dials.at(0);
    if (!session->tunnel->may_deliver(within) || session->state.is_gone() ||
        session->tunnel->broken() || session->has_timed_out(now)) {
      events_.push_back({Event::Kind::kReadable, id});
      return true;
    }
    if (std::ranges::count(awaited, session) == 0) {
      awaited.push_back(session);
    }
    return false;
  });
  return awaited;
}

bool Streams::any_unanswered() const {
  return std::ranges::any_of(
      streams_, [](const auto& entry) { return !entry.second.ready && !entry.second.failure; });
}

bool Streams::any_talking(const Session* session) const {
  return std::ranges::any_of(streams_, [&](const auto& entry) {
    const Stream& stream = entry.second;
    return (session == nullptr ? stream.waits : stream.has_dial_in(session)) && stream.talking();
  });
}

Seat::Errand Streams::errand(const Session& session) const {
  using enum Seat::Errand;
  const tunnel::Tunnel& tunnel = *session.tunnel;
  Seat::Errand most = kNone;
  for (const auto& [within, id] : session.streams) {
    const Stream& stream = streams_.at(id);
    const bool sends = tunnel.unacknowledged(within) > 0;
    if (!stream.ready) {
      return kMessage;
    }
    if (session.seat.holds(tunnel, within) || (!sends && tunnel.awaited(within) == 0)) {
      continue;
    }
    if (stream.purpose != Purpose::kPage) {
      return kMessage;
    }
    most = stream.has_document() ? most : kPagesHandshake;
  }
  return most;
}

bool Streams::are_all_pages(const Session& session) const {
  const auto is_page = [&](StreamId id) { return streams_.at(id).purpose == Purpose::kPage; };
  return !(session.streams.empty() && waiting_.empty()) &&
         std::ranges::all_of(session.streams | std::views::values, is_page) &&
         std::ranges::all_of(waiting_, is_page);
}

Newcomers Streams::newcomers(const Session& session) const {
  Newcomers counts;
  for (const auto& [within, id] : session.streams) {
    const Stream& stream = streams_.at(id);
    counts.connecting += stream.ready ? 0 : 1;
    counts.greeting +=
        stream.ready && !stream.is_spare && !stream.was_answered && stream.talking() ? 1 : 0;
  }
  return counts;
}

size_t Streams::writable(StreamId id) {
  const Stream& stream = streams_.at(id);
  return stream.ready && !stream.is_spare ? stream.tunnel().writable(stream.id()) : 0;
}

void Streams::write(StreamId id, ByteView bytes, Instant now) {
  Stream& stream = streams_.at(id);
  if (stream.was_answered && delivered_ < now - kReaction) {
    stream.purpose = Purpose::kChat;
  }
  stream.unanswered += bytes.size();
  spares_.wrote(id, bytes, stream.was_answered, now);
  stream.tunnel().write(stream.id(), bytes);
  stream.dials.at(0).session->demand.wrote(stream.site, bytes.size(), !stream.was_answered,
                                           stream.tunnel(), now);
}

void Streams::finish(StreamId id) {
  Stream& stream = streams_.at(id);
  stream.finished = true;
  stream.tunnel().finish(stream.id());
}

ByteView Streams::peek(StreamId id) const {
  const Stream& stream = streams_.at(id);
  return stream.ready ? stream.tunnel().peek(stream.id()) : ByteView();
}

void Streams::consume(StreamId id, size_t count) {
  Stream& stream = streams_.at(id);
  stream.was_answered = true;
  stream.unanswered = 0;
  stream.tunnel().consume(stream.id(), count);
}

std::optional<tunnel::Ending> Streams::ending(StreamId id) const {
  const Stream& stream = streams_.at(id);
  if (stream.failure) {
    return peek(id).empty() && !held_errors_.contains(id) ? stream.failure : std::nullopt;
  }
  return stream.ready ? stream.tunnel().ending(stream.id()) : std::nullopt;
}

std::optional<tunnel::Ending> Streams::advance(StreamId id, tunnel::StreamEnd& end,
                                               tunnel::Connection& program, Instant now) {
  Stream& stream = streams_.at(id);
  const auto ending =
      end.advance(stream.tunnel(), stream.id(), program, stream.failure.has_value(), now);
  stream.finished = stream.tunnel().finished(stream.id());
  if (!ending || !stream.failure) {
    return ending;
  }
  // A program that has closed gets no error, so a farewell may carry its last bytes.
  const bool has_closed = program.broken() || program.insight().closed;
  stream.keeps_its_end =
      stream.finished && (has_closed || stream.tunnel().has_receipt(stream.id()));
  if (has_closed) {
    return ending;
  }
  if (!stream.tunnel().discard(stream.id())) {
    held_errors_.erase(id);
  }
  return held_errors_.contains(id) ? std::nullopt : ending;
}

void Streams::close(StreamId id, tunnel::Ending ending, Instant now) {
  // Who gives up a page that has waited for long will try it again, or another.
  if (const Stream& stream = streams_.at(id);
      stream.purpose == Purpose::kPage && stream.deadline() < now) {
    browses_until_ = std::max(browses_until_, now + kLongestWait);
  }
  stop_waiting(id);
  // The relay lets only a program's own reset overtake the bytes that it holds.
  const bool is_ours = ending != tunnel::Ending::kFinished && streams_.at(id).failure;
  if (!is_ours || !streams_.at(id).keeps_its_end) {
    hang_up(id, anywhere, is_ours ? tunnel::Ending::kTunnelLost : ending);
  }
  held_errors_.erase(id);
  spares_.closed(id, streams_.at(id).site);
  streams_.erase(id);
}

void Streams::send_datagram(StreamId id, const tunnel::Destination& peer, ByteView payload,
                            Instant now) {
  Stream& stream = streams_.at(id);
  if (stream.failure || !peer.valid()) {
    return;
  }
  if (stream.ready) {
    stream.tunnel().send_datagram(stream.id(), peer, payload, now);
    return;
  }
  if (stream.early.size() == kMostEarly) {
    stream.early.erase(stream.early.begin());
  }
  stream.early.emplace_back(now, tunnel::Datagram{id, peer, to_bytes(payload)});
}

std::optional<tunnel::Datagram> Streams::poll_datagram(StreamId id) {
  std::vector<tunnel::Datagram>& arrived = streams_.at(id).arrived;
  if (arrived.empty()) {
    return std::nullopt;
  }
  tunnel::Datagram first = std::move(arrived.front());
  arrived.erase(arrived.begin());
  return first;
}

void Streams::collect_events(Session& session, Instant now) {
  while (const auto event = session.tunnel->poll_event()) {
    const StreamId id = session.streams.at(event->stream);
    delivered_ = now;
    if (streams_.at(id).purpose == Purpose::kPage && session.tunnel->awaited(event->stream) == 0) {
      delivered_to_page_ = now;
    }
    if (!streams_.at(id).ready) {
      handle_answer(id, session, *event, now);
    } else {
      release(id);
      const bool has_room = event->kind == tunnel::Event::Kind::kWritable;
      events_.push_back({has_room ? Event::Kind::kWritable : Event::Kind::kReadable, id});
    }
  }
  while (auto datagram = session.tunnel->poll_datagram()) {
    const StreamId id = datagram->association = session.streams.at(datagram->association);
    if (Stream& stream = streams_.at(id); stream.ready && stream.arrived.size() < kMostArrived) {
      if (stream.arrived.empty()) {
        events_.push_back({Event::Kind::kReadable, id});
      }
      stream.arrived.push_back(std::move(*datagram));
    }
  }
}

void Streams::handle_answer(StreamId id, Session& session, const tunnel::Event& event,
                            Instant now) {
  Stream& stream = streams_.at(id);
  if (event.kind == tunnel::Event::Kind::kConfirmed) {
    stop_waiting(id);
    hang_up(id, [&](const Session& each) { return &each != &session; }, tunnel::Ending::kReset);
    stream.ready = true;
    stream.offered = now;
    stream.is_spare = !stream.destination.is_association() && spares_.holds(id, stream.site, now);
    if (!stream.is_spare) {
      events_.push_back({Event::Kind::kReady, id});
    }
    for (const auto& [sent, datagram] : std::exchange(stream.early, {})) {
      if (now - sent < tunnel::DatagramSender::kLongestWait) {
        send_datagram(id, datagram.peer, datagram.payload, now);
      }
    }
  } else if (const auto refusal = session.tunnel->ending(event.stream)) {
    // Another relay may have the port, the descriptor or the memory.
    const bool lacks = refusal == tunnel::Ending::kNoPort || refusal == tunnel::Ending::kOverLimit;
    if (refusal == tunnel::Ending::kTunnelLost) {
      session.state.drain();
    } else if (lacks && moved_at_ < now - kMoveAgain) {
      moved_at_ = now;
      session.state.avoid(now + kLongestMove);
    } else if (!lacks || session.takes_streams()) {
      stop_waiting(id);
      stream.refusal = refusal;
    }
    go_on_without(id, session);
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
