#pragma once

#include "tunnel/connection.hpp"
#include "tunnel/tunnel.hpp"

namespace refract::tunnel {

// How a stream ends, at the client and at the relay alike. Its owner moves the bytes, and this
// passes on the FINs and errors behind them.
//
// - A clean end waits for its reader without limit. One who has finished sending gets it only once
//   what it sent has been delivered.
// - An error follows the bytes before it, for as long as their reader takes some every kPatience.
// - To vanish after a clean end is no error until something is sent that cannot be delivered.
class StreamEnd {
 public:
  static constexpr Duration kPatience = 30s;

  // Call it after moving bytes, on any news of the stream or the connection, and at next_look().
  // `lost` says that the tunnel's other end has been given up. Once this returns an ending, close
  // the stream with it and destroy the connection.
  std::optional<Ending> advance(Tunnel& tunnel, StreamId id, Connection& connection, bool lost,
                                Instant now);
  [[nodiscard]] Instant next_look() const { return next_look_; }

  // Ends with an error, after what the connection has been given.
  void cut() { cut_ = true; }

 private:
  struct Parts {
    Tunnel& tunnel;
    StreamId id;
    Connection& connection;
  };

  // Each returns whether the stream is over.
  static bool pass_own_error(const Parts& parts);
  bool pass_peers_error(const Parts& parts, Instant now);
  bool pass_clean_end(const Parts& parts, Instant now);
  // Notes any progress, and whether the reader has bytes left to take.
  bool awaits_reader(const Parts& parts, Instant now);

  // Nothing more is expected from the tunnel, and the end is an error.
  bool cut_ = false;
  bool passed_fin_ = false;
  bool complete_ = false;
  // What had been taken from the tunnel, and had not been delivered, at `progressed_`.
  std::pair<uint64_t, size_t> progress_;
  Instant progressed_ = kNever;
  Instant next_look_ = kNever;
  bool failing_ = false;
};

}  // namespace refract::tunnel
