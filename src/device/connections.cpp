#include "device/connections.hpp"

#include "device/addresses.hpp"
#include "device/packet.hpp"

namespace refract::device {
namespace {

// Fewer than there are ports, so that a free one is soon found.
constexpr size_t kMostEntries = 60'000;

}  // namespace

Connections::Connections(Host& host, uint16_t listener, size_t most)
    : host_(host), listener_{address_from(kOwn), listener}, most_(most) {}

bool Connections::handle_segment(const tcp::Segment& segment, Instant now) {
  if (has_left_) {
    reset(segment);
    return false;
  }
  if (segment.source == listener_) {
    to_program(segment, now);
    return false;
  }
  const bool is_syn = segment.has(tcp::kSyn) && !segment.has(tcp::kAck | tcp::kRst | tcp::kFin);
  const auto found = by_ends_.find({segment.source, segment.destination});
  if (found == by_ends_.end()) {
    if (!is_syn) {
      reset(segment);
    }
    return is_syn;
  }
  const uint16_t port = found->second;
  State& state = entries_.at(port).state;
  const bool is_new = is_syn && segment.seq != entries_.at(port).syn.seq;
  if (is_new) {
    by_ends_.erase(found);
  } else if (state != State::kDialling) {
    to_listener(port, segment, now);
  }
  // A program that has given up answers the SYN-ACK with a reset.
  if (state < State::kConnected && (is_new || segment.has(tcp::kRst))) {
    forget(port);
  } else if (!is_new && state != State::kDialling && segment.has(tcp::kAck)) {
    state = std::max(state, State::kConnected);
    entries_.at(port).expected = segment.ack;
  }
  return is_new;
}

void Connections::open(const tcp::Segment& syn, const std::optional<tunnel::Destination>& to,
                       Instant now) {
  if (open_ >= most_ || entries_.size() >= kMostEntries) {
    reset(syn);
    return;
  }
  do {
    ++last_port_;
  } while (last_port_ == 0 || entries_.contains(last_port_));
  ++open_;
  Entry& entry = entries_[last_port_] = {State::kDialling, syn, now + kLongestSilence};
  // The program sends these bytes again.
  entry.syn.payload = {};
  by_ends_[entry.ends()] = last_port_;
  if (to) {
    entry.stream = host_.open(*to);
    by_stream_[*entry.stream] = last_port_;
  } else {
    shake_hands(last_port_, now);
  }
}

// RFC 9293, section 3.10.7.1.
void Connections::reset(const tcp::Segment& segment) {
  if (segment.has(tcp::kRst)) {
    return;
  }
  tcp::Segment answer;
  answer.source = segment.destination;
  answer.destination = segment.source;
  if (segment.has(tcp::kAck)) {
    answer.flags = tcp::kRst;
    answer.seq = segment.ack;
  } else {
    answer.flags = tcp::kRst | tcp::kAck;
    answer.ack = segment.end();
  }
  host_.write(to_packet(answer));
}

void Connections::handle_ready(StreamId id, Instant now) {
  if (const auto found = by_stream_.find(id); found != by_stream_.end()) {
    shake_hands(found->second, now);
  }
}

void Connections::handle_failure(StreamId id, tunnel::Ending ending) {
  const auto found = by_stream_.find(id);
  // Once it is ready, its end is for whoever accepts it.
  if (found == by_stream_.end() || entries_.at(found->second).state != State::kDialling) {
    return;
  }
  const tcp::Segment& syn = entries_.at(found->second).syn;
  using enum tunnel::Ending;
  if (ending == kUnreachable || ending == kUnknownHost || ending == kTunnelLost) {
    host_.write(unreachable(Unreachable::kHost, syn.source.address, syn.destination.address,
                            to_packet(syn)));
  } else {
    reset(syn);
  }
  forget(found->second);
}

std::optional<Connections::Accepted> Connections::accept(const Endpoint& peer) {
  const auto found = entries_.find(peer.port);
  if (peer.address != address_from(kPeer) || found == entries_.end() ||
      found->second.state != State::kConnected) {
    return std::nullopt;
  }
  Entry& entry = found->second;
  entry.state = State::kAccepted;
  entry.expires = kNever;
  if (entry.stream) {
    by_stream_.erase(*entry.stream);
  }
  return Accepted{entry.ends(), std::exchange(entry.stream, std::nullopt)};
}

void Connections::release(uint16_t peer_port, Instant now) {
  Entry& entry = entries_.at(peer_port);
  entry.state = State::kClosed;
  entry.expires = now + kLongestSilence;
  --open_;
}

// A program that has had more since its last ACK answers with a new one.
void Connections::take_leave() {
  has_left_ = true;
  for (const auto& [ends, port] : by_ends_) {
    abort(entries_.at(port));
  }
}

void Connections::challenge(const Ends& ends) {
  if (!by_ends_.contains(ends) && ends.program != listener_) {
    host_.write(to_packet(tcp::Segment{{.flags = tcp::kSyn}, ends.target, ends.program}));
  }
}

void Connections::expire(Instant now) {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto& [port, entry] = *next++;
    if (entry.expires <= now) {
      if (entry.state != State::kClosed) {
        abort(entry);
      }
      forget(port);
    }
  }
}

// A program that has shaken hands heeds only a reset with the very number that it expects.
void Connections::abort(const Entry& entry) {
  tcp::Segment last = entry.syn;
  if (entry.state >= State::kConnected) {
    last.flags = tcp::kAck;
    last.ack = entry.expected;
  }
  reset(last);
}

// IPv6 becomes IPv4 on the way, so one listener serves both.
void Connections::to_listener(uint16_t port, const tcp::Segment& segment, Instant now) {
  pass(entries_.at(port), segment, {address_from(kPeer), port}, listener_, now);
}

void Connections::to_program(const tcp::Segment& segment, Instant now) {
  if (segment.destination.address != address_from(kPeer) || !is_current(segment.destination.port)) {
    reset(segment);
    return;
  }
  Entry& entry = entries_.at(segment.destination.port);
  pass(entry, segment, entry.syn.destination, entry.syn.source, now);
}

void Connections::pass(Entry& entry, tcp::Segment segment, const Endpoint& from, const Endpoint& to,
                       Instant now) {
  if (entry.state == State::kClosed) {
    entry.expires = now + kLongestSilence;
  }
  segment.source = from;
  segment.destination = to;
  host_.write(to_packet(segment));
}

void Connections::shake_hands(uint16_t port, Instant now) {
  Entry& entry = entries_.at(port);
  entry.state = State::kShakingHands;
  entry.expires = now + kLongestHandshake;
  to_listener(port, entry.syn, now);
}

bool Connections::is_current(uint16_t port) const {
  const auto entry = entries_.find(port);
  const auto newest =
      entry == entries_.end() ? by_ends_.end() : by_ends_.find(entry->second.ends());
  return newest != by_ends_.end() && newest->second == port;
}

void Connections::forget(uint16_t port) {
  const Entry& entry = entries_.at(port);
  if (is_current(port)) {
    by_ends_.erase(entry.ends());
  }
  if (entry.stream) {
    by_stream_.erase(*entry.stream);
    host_.close(*entry.stream);
  }
  open_ -= entry.state == State::kClosed ? 0 : 1;
  entries_.erase(port);
}

}  // namespace refract::device
