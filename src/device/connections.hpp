#pragma once

#include <map>

#include "device/host.hpp"
#include "tcp/segment.hpp"
#include "wire/time.hpp"

namespace refract::device {

// Programs' TCP connections. There is no TCP here: each connection's segments are turned round, so
// that the kernel which sent them delivers them to our listener, from a port of the address kPeer.
// A SYN is held until the destination has been reached, so connect() tells the truth.
class Connections {
 public:
  // Linux gives a SYN up after 127 s, and probes a closed window at least every 120 s.
  static constexpr Duration kLongestSilence = 130s;
  static constexpr Duration kLongestHandshake = 30s;

  struct Ends {
    Endpoint program;
    Endpoint target;
    auto operator<=>(const Ends&) const = default;
  };
  struct Accepted {
    Ends ends;
    // It is ready, and now the caller's to close. A connection for DNS has none.
    std::optional<StreamId> stream;
  };

  // `listener` is a port at the address kOwn.
  Connections(Host& host, uint16_t listener, size_t most);

  // Returns true for a SYN that begins a connection, which then needs open() or reset().
  [[nodiscard]] bool handle_segment(const tcp::Segment& segment, Instant now);
  // Without a destination, it is for the listener itself.
  void open(const tcp::Segment& syn, const std::optional<tunnel::Destination>& to, Instant now);
  void reset(const tcp::Segment& segment);

  // Both ignore streams that are not theirs.
  void handle_ready(StreamId id, Instant now);
  void handle_failure(StreamId id, tunnel::Ending ending);

  // What the listener has accepted from `peer`, if it is ours. It counts until release().
  std::optional<Accepted> accept(const Endpoint& peer);
  void release(uint16_t peer_port, Instant now);

  // Resets every program now, and whatever any sends later.
  void take_leave();
  [[nodiscard]] bool has_left() const { return has_left_; }
  // For a program's socket that may be from before this run. If so it gets a SYN, which it answers
  // with an ACK (RFC 5961). That draws a reset with the right number, as any stranger's segment
  // does.
  void challenge(const Ends& ends);

  void expire(Instant now);
  [[nodiscard]] bool empty() const { return entries_.empty(); }

 private:
  // In kClosed, the kernel may still be delivering the last bytes.
  enum class State : uint8_t { kDialling, kShakingHands, kConnected, kAccepted, kClosed };
  struct Entry {
    State state;
    tcp::Segment syn;
    Instant expires;
    std::optional<StreamId> stream;
    // What the program expects next, as its last segment said.
    tcp::Seq expected{};

    [[nodiscard]] Ends ends() const { return {syn.source, syn.destination}; }
  };

  void to_listener(uint16_t port, const tcp::Segment& segment, Instant now);
  void to_program(const tcp::Segment& segment, Instant now);
  void pass(Entry& entry, tcp::Segment segment, const Endpoint& from, const Endpoint& to,
            Instant now);
  void abort(const Entry& entry);
  void shake_hands(uint16_t port, Instant now);
  [[nodiscard]] bool is_current(uint16_t port) const;
  void forget(uint16_t port);

  Host& host_;
  Endpoint listener_;
  size_t most_;
  // Those not in kClosed.
  size_t open_ = 0;
  bool has_left_ = false;
  uint16_t last_port_ = 0;
  std::map<uint16_t, Entry> entries_;
  // The newest connection between each pair of ends.
  std::map<Ends, uint16_t> by_ends_;
  std::map<StreamId, uint16_t> by_stream_;
};

}  // namespace refract::device
