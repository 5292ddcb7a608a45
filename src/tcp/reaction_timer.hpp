#pragma once

#include <optional>

#include "tcp/follower.hpp"
#include "wire/queue.hpp"

namespace refract::tcp {

// How long after a client's segment passed a tap the server's reaction to it did.
struct Reaction {
  enum class Kind : uint8_t {
    kHandshake,  // The SYN-ACK.
    kRelease,    // Bytes that had waited for a bare ACK.
    kBareAck,    // A bare ACK: at once, with the server's read, or from the timer.
    kAnswer,     // The first bytes after the client's.
    kSequel,     // A write that follows the server's own. Its delay counts from that one.
  };
  static constexpr size_t kKinds = 5;

  Kind kind{};
  Duration delay{};

  auto operator<=>(const Reaction&) const = default;
};

// Times a server's reactions on one connection, by its headers alone. Taps time real servers with
// it and relays themselves, so whatever it gets wrong, it gets wrong for both.
class ReactionTimer {
 public:
  // Each direction's segments in their order, from the SYN on.
  void handle_client(const Sighting& seen);
  // Leaves out the TLS handshake, and ever more of a long connection, which would outweigh others.
  std::optional<Reaction> handle_server(const Sighting& seen);

 private:
  struct Mark {
    Seq number;
    Instant at;
    // Of bytes: the server had nothing in flight. Of a timestamp: it came with a bare ACK.
    bool counts = false;
  };

  std::optional<Reaction> find_cause(const Sighting& seen);

  Instant syn_at_ = kNever;
  unsigned syns_ = 0;
  // Where the client's unacknowledged segments end, and its timestamps not yet echoed.
  Queue<Mark> ends_;
  Queue<Mark> stamps_;
  std::optional<Seq> last_end_;
  std::optional<Seq> last_stamp_;
  std::optional<Mark> unanswered_;
  std::optional<Seq> first_byte_;
  Seq sent_;
  Seq answered_;
  uint32_t longest_ = 0;
  // When a segment that was too short to have waited for the window passed, if it was the last.
  std::optional<Instant> write_ended_;
  std::array<uint32_t, Reaction::kKinds> counts_{};
};

}  // namespace refract::tcp
