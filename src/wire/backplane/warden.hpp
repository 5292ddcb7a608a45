#pragma once

// The messages between a warden and the other nodes. None names a flow, so a warden learns nothing
// of any user. docs/design/lost-taps.md tells what they are for.

#include <algorithm>

#include "wire/backplane/sink.hpp"

namespace refract::backplane {

// A shard reports to each warden this often, and at once when it has news.
inline constexpr Duration kReportInterval = 90ms;
// A report or a briefing counts for so long.
inline constexpr Duration kReportLife = 500ms;

// Ids of one warden's taps. Free places hold 0.
struct TapSet {
  static constexpr size_t kMost = 32;

  std::array<uint16_t, kMost> ids{};

  void add(uint16_t id) { ids.at(std::ranges::find(ids, 0) - ids.begin()) = id; }
  [[nodiscard]] bool has(uint16_t id) const { return id != 0 && std::ranges::count(ids, id) > 0; }
  bool operator==(const TapSet&) const = default;
};

// From every shard to every warden. A relay's first shard votes for it.
struct Report {
  static constexpr Kind kKind = Kind::kReport;

  // As in a Ping.
  uint64_t boot = 0;
  uint64_t floor = 0;
  // When the last Briefing that the shard took was sent, on the warden's clock.
  Instant briefed;
  // The taps that answer it in time, and those that are late or silent.
  TapSet prompt;
  TapSet lacked;
};

// The answer. A tap is in neither of the first two sets while the warden knows nothing of its link.
struct Briefing {
  static constexpr Kind kKind = Kind::kBriefing;

  // As in a Pong.
  uint64_t boot = 0;
  uint64_t floor = 0;
  Instant echo;
  // The taps that have missed no flow without knowing it, and those that may have.
  TapSet vouched;
  TapSet doubted;
  // Those in whose place it answers now. That only says whom to ask.
  TapSet stood_in;
  // Those whose links the carrier has opened, or is about to, though they may have missed flows.
  TapSet taken_back;
};

template <>
inline constexpr size_t kLeastSize<Briefing> = offsetof(Briefing, taken_back);

// In place of a Watch for a tap whose link is closed. The reply is the same, with `closed_for`
// set. There is none unless the warden stands in.
struct StandIn {
  static constexpr Kind kKind = Kind::kStandIn;

  uint32_t serial = 0;
  uint16_t tap = 0;
  uint16_t unused = 0;
  // For at least so long, no route has crossed the link.
  Duration closed_for{};
};

// From a warden to each of its taps, which answers in XDP.
struct WardenPing {
  static constexpr Kind kKind = Kind::kWardenPing;

  uint64_t boot = 0;
  uint64_t floor = 0;
  // As in a Ping.
  Instant vouched_through;
  // Unless it is 0 or the last one, the tap must catch up as if it had started empty.
  uint64_t recall = 0;
};

struct WardenPong {
  static constexpr Kind kKind = Kind::kWardenPong;

  uint64_t boot = 0;
  uint64_t floor = 0;
  Instant echo;
  // The last recall that the tap has obeyed.
  uint64_t recalled = 0;
  // It drops what decoys send on connections that it does not know.
  uint8_t holds_back = 0;
  ByteArray<7> unused{};
};

// A warden, as a shard knows it, or any node as a warden does.
struct Correspondent {
  PeerId id;
  Endpoint endpoint;
  PairKey key;
  Channel channel;

  template <typename Body>
  void send(const Identity& self, Sink& sink, const Body& body, Instant now) {
    send(self, sink, {.kind = Body::kKind, .to_boot = channel.boot, .time = now}, bytes_of(body));
  }

  void send(const Identity& self, Sink& sink, Header header, ByteView body) {
    header.size = static_cast<uint16_t>(body.size());
    header.to = id;
    channel.seal_for(header.to_boot, self, key, header, body.data());
    SpanWriter(sink.datagram(endpoint, kHeaderSize + body.size()))
        .bytes(bytes_of(header))
        .bytes(body);
  }

  // Whether a Briefing or a WardenPong is fresh.
  template <typename Body>
  bool accept_answer(const Identity& self, const Header& header, const Body& body) {
    return channel.accept_pong(self, header, {body.boot, body.floor, body.echo});
  }
};

}  // namespace refract::backplane
