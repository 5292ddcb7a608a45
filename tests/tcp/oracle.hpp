#pragma once

#include <functional>

#include "tcp/transcript.hpp"

namespace refract::tcp::test {

// Two real Linux sockets, each behind a tun device in a sealed namespace, and the wire between.
struct Scenario {
  struct Turn {
    Duration client_wait{};
    size_t request = 0;
    Duration server_wait{};
    std::vector<size_t> writes;
    // Small writes with which the client starts its request, as HTTP/2 clients do.
    int preamble = 0;
    // The client does not wait for this turn's answer before its next.
    bool pipelined = false;
  };
  enum class End : uint8_t {
    kClientCloses,
    kServerCloses,
    kServerShutsDown,
    kServerAborts,
    kClientAborts
  };

  // Decides the fate of a packet: returns the packets that arrive in its place, and how late.
  struct Delivery {
    Bytes packet;
    Duration late{};
    bool turn_around = false;  // goes back to where the packet came from
  };
  using Tamper = std::function<std::vector<Delivery>(const Segment& segment, const Bytes& packet)>;

  bool ipv6 = false;
  bool timestamps = true;
  // The client's, under net.ipv4, such as "tcp_sack=0".
  std::vector<std::string> client_settings;
  std::vector<std::string> server_settings;
  Duration one_way = 10ms;
  // The time that a full packet takes on the wire, each way.
  Duration up_spacing = 0us;
  Duration down_spacing = 0us;
  // The claim comes after a first turn of TLS's sizes.
  std::vector<Turn> turns;
  End end = End::kClientCloses;
  Duration end_wait = 1ms;
  // The client stops reading for this long when the second answer starts.
  Duration client_stall{};
  int client_buffer = 0;
  // What the server is set up with. The client runs CUBIC.
  Habits habits;
  bool server_polls = false;
  bool tamper_before_claim = false;
  // How long to go on listening after both ends have closed.
  Duration linger = 60ms;
  Tamper up;
  Tamper down;
};

// Plays the scenario in real time, for at most `limit`.
Transcript record(const Scenario& scenario, Duration limit = 15s);

// The habits of the oracle's server socket.
Habits oracle_habits(const Scenario& scenario);

}  // namespace refract::tcp::test
