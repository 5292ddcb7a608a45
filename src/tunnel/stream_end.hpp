#pragma once

#include <tuple>

#include "tunnel/connection.hpp"
#include "tunnel/end_states.hpp"
#include "tunnel/tunnel.hpp"
#include "wire/absence.hpp"

namespace refract::tunnel {

// How a stream ends, at the client and at the relay alike. Its owner moves the bytes, and this
// passes on the FINs and errors behind them, by the tables in end_states.hpp.
//
// - A clean end waits for its reader without limit. One who has finished sending gets it only once
//   what it sent has been delivered. The connection is kept until its FIN is acknowledged.
// - An error follows the bytes before it, for as long as their reader takes some every
//   kLongPatience. It gets only kPatience if it goes on writing, and so may never read.
//   If they are a whole stream and their reader has finished sending, it waits without limit.
//   For a reader who is blocked in writing, the time in which the tunnel was out counts too.
// - To vanish after a clean end is no error until something is sent that cannot be delivered.
//   The other side is then closed as if it had finished, since a reset may destroy unread bytes.
// - Nor does any later error reset one who has a whole stream and its FIN, and has sent nothing.
// - A program that writes to a lost tunnel gets its error at once, even if it is reading. So does
//   a slow reader whose destination broke off with more to send.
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

  // Ends with an error, after what the connection has been given.
  void cut() { receiving_ = Receiving::kNext[receiving_][Receiving::kError]; }
  // The client has gone, so the error is not its program's own and must overtake no byte. What
  // the destination writes meanwhile is dropped.
  void note_client_gone() { is_client_gone_ = true; }

 private:
  struct Parts {
    Tunnel& tunnel;
    StreamId id;
    Connection& connection;
    bool lost;
    Instant now;
  };

  // Each makes the table's step, and does what the new state calls for.
  void report(Sending::Event event, const Parts& parts);
  void report(Receiving::Event event, const Parts& parts);
  void observe(const Parts& parts);
  [[nodiscard]] std::optional<Ending> outcome(const Parts& parts);

  [[nodiscard]] bool is_complete(const Parts& parts) const;
  [[nodiscard]] bool owes_only_its_end(const Parts& parts) const;
  [[nodiscard]] bool has_lost_nothing(const Parts& parts) const;
  void watch_half_close(const Parts& parts);
  void count_patience(const Parts& parts);
  bool is_error_due(const Parts& parts);
  static size_t drop_input(const Parts& parts);
  bool writes_in_vain(const Parts& parts);
  // Notes any progress, and whether the reader has bytes left to take.
  bool awaits_reader(const Parts& parts);

  Sending::State sending_ = Sending::kOpen;
  Receiving::State receiving_ = Receiving::kOpen;

  // What the connection has been told. Unlike the states, these outlast an error.
  bool sent_fin_ = false;
  bool closed_ = false;

  // When to see whether a program that has finished sending is still there. Unset until it has.
  std::optional<Instant> next_sight_;
  bool was_seen_waiting_ = false;

  // The rest only times an error that waits for its reader.
  bool is_client_gone_ = false;
  bool patience_runs_ = false;
  // What had been taken from the tunnel, not been delivered, and not been read, at `progressed_`.
  std::tuple<uint64_t, size_t, std::optional<size_t>> progress_;
  Instant progressed_ = kNever;
  // The `progressed_` since which its bytes were last dropped.
  Instant drained_for_ = kNever;
  size_t dropped_ = 0;
  // Since when a write would bring its error, and how many of its bytes waited a little after that.
  Instant in_vain_since_ = kNever;
  size_t sent_before_ = 0;
  Instant next_look_ = kNever;
};

}  // namespace refract::tunnel
