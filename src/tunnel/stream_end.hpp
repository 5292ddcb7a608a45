#pragma once

#include <tuple>

#include "tunnel/connection.hpp"
#include "tunnel/tunnel.hpp"
#include "wire/absence.hpp"

namespace refract::tunnel {

// How a stream ends, at the client and at the relay alike. Its owner moves the bytes, and this
// passes on the FINs and errors behind them.
//
// - A clean end waits for its reader without limit. One who has finished sending gets it only once
//   what it sent has been delivered.
// - An error follows the bytes before it, for as long as their reader takes some every
//   kLongPatience. It gets only kPatience if it goes on writing, and so may never read.
//   If they are a whole stream and their reader has finished sending, it waits without limit.
//   For a reader who is blocked in writing, the time in which the tunnel was out counts too.
// - To vanish after a clean end is no error until something is sent that cannot be delivered.
// - A program that writes to a lost tunnel gets its error at once, even if it is reading.
// - A stranded stream is cut only if its program is surely there to get the error.
class StreamEnd {
 public:
  static constexpr Duration kPatience = 30s;
  static constexpr Duration kLongPatience = kLongestOutage;

  // Call it after moving bytes, on any news of the stream or the connection, and at next_look().
  // `lost` says that the tunnel's other end has been given up. Once this returns an ending, close
  // the stream with it and destroy the connection.
  std::optional<Ending> advance(Tunnel& tunnel, StreamId id, Connection& connection, bool lost,
                                Instant now);
  [[nodiscard]] Instant next_look() const { return next_look_; }
  // The error has come ahead of some bytes, because their reader goes on writing.
  [[nodiscard]] bool was_hurried() const { return was_hurried_; }

  // Whether the connection's other side would see an error. If not, it may have closed in the
  // belief that its bytes are on their way, and none of them may be dropped.
  [[nodiscard]] bool can_be_told(const Connection& connection) const;

  // Ends with an error, after what the connection has been given.
  void cut() { cut_ = true; }
  // The connection has been given all that it will get, so its FIN is due. Its own is then the last
  // that can be heard of it, and counts as its going.
  void dismiss() { dismissed_ = true; }

 private:
  struct Parts {
    Tunnel& tunnel;
    StreamId id;
    Connection& connection;
    // What the connection sent has been delivered, as far as can ever be known.
    bool answered;
  };

  void count_patience(const Parts& parts, Instant now);
  void pass_fin(const Parts& parts);
  // Each returns whether the stream is over.
  static bool pass_own_error(const Parts& parts);
  bool pass_peers_error(const Parts& parts, Instant now);
  bool pass_clean_end(const Parts& parts, Instant now);
  bool pass_departure(const Parts& parts, Instant now);
  bool goes_on_writing(const Parts& parts);
  bool writes_in_vain(const Parts& parts, Instant now);
  // Notes any progress, and whether the reader has bytes left to take.
  bool awaits_reader(const Parts& parts, Instant now);

  // Nothing more is expected from the tunnel, and the end is an error.
  bool cut_ = false;
  bool dismissed_ = false;
  // When a dismissed connection was first found gone, and what had been taken from the tunnel then.
  Instant departed_ = kNever;
  uint64_t consumed_at_departure_ = 0;
  // The connection's other side is known to send no more.
  bool finished_ = false;
  // The `progressed_` since which its bytes were last dropped.
  Instant drained_for_ = kNever;
  bool was_hurried_ = false;
  // When its tunnel was found lost, and how many of its bytes were waiting a little after that.
  Instant lost_at_ = kNever;
  size_t sent_when_lost_ = 0;
  bool knows_of_stranding_ = false;
  bool passed_fin_ = false;
  bool complete_ = false;
  // What had been taken from the tunnel, not been delivered, and not been read, at `progressed_`.
  std::tuple<uint64_t, size_t, std::optional<size_t>> progress_;
  Instant progressed_ = kNever;
  Instant next_look_ = kNever;
  bool patience_runs_ = false;
};

}  // namespace refract::tunnel
