#pragma once

#include <span>

#include "tcp/distance.hpp"
#include "tcp/socket.hpp"

namespace refract::tcp {

// How the decoy's segments compared with what a listening socket expected.
struct Observations {
  int windows_seen = 0;
  int windows_predicted = 0;
  // Flows in which a window was missed while it had only begun to grow. No read hides a wrong habit
  // then, and one miss is all there is to see, since each puts the books right again.
  int flows = 0;
  int false_starts = 0;
  // Pauses in the middle of a write that no pace explains, and how many came while the window had
  // ample room.
  int pauses = 0;
  int needless_pauses = 0;
  // The first pause after a silence shows the window exactly, wherever the capture was taken.
  int first_pauses = 0;
  int first_pauses_predicted = 0;
  // For each ACK that had to wait for the server's read, how long it waited.
  std::vector<Duration> read_delays;
  // For each ACK sent by the timer, how long after the exact deadline.
  std::vector<Duration> timer_delays;
};

// A Socket with its clock, brought to the state that the decoy's is in.
struct Replica {
  // Plays a trace into a listening socket, in the order in which the decoy saw it, up to the
  // decoy's last segment.
  Replica(const Trace& trace, const Habits& habits, const Distance& distance,
          crypto::Random& random, Observations* observations = nullptr);
  Replica(const Legacy& legacy, const LastHeaders& last, bool ipv4, const Habits& habits,
          const Distance& distance, crypto::Random& random);

  KernelClock clock;
  Socket socket;
  // How many of the client's sightings the decoy had seen by then.
  size_t client_sightings = 1;

 private:
  // Moves the clock, and lets the server do the read that falls due on the way.
  void advance(Instant to);
  void observe_pause(const Sighting& data, Observations& observations);
  void observe(const Sighting& from_decoy, Observations& observations);

  // The last arrival, if only a read stood between it and an ACK.
  Instant awaiting_read_ = kNever;
  // The window's room after the decoy's last data, if that was a full segment, and when that was.
  std::optional<int> room_;
  Instant last_data_;
  bool after_silence_ = true;
  bool false_start_ = false;
};

}  // namespace refract::tcp
