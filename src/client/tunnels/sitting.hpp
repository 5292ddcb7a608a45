#pragma once

#include "client/tunnels/session.hpp"
#include "tunnel/exit_key.hpp"

namespace refract::client {

// Keeps a user at one relay, and so at one exit address, from tunnel to tunnel. Tunnels end with no
// fault of their relay's: after a pause, by wear, or when a flow has stayed plain by chance. So the
// next is asked of the same relay, until that has failed or has sent the user away.
class Sitting {
 public:
  // Whom to ask for a new tunnel, and with which id. All zero leaves the choice to the taps.
  [[nodiscard]] tunnel::Greeting next_tunnel(Instant now) const {
    return now < until_ && plain_flows_ < kMostPlainFlows
               ? tunnel::Greeting{tunnel::id_to_follow(last_.tunnel), last_.relay, last_.shard}
               : tunnel::Greeting{};
  }

  // The tunnel takes new streams.
  void note_use(const Session& session, Instant now) {
    last_ = session.greeting;
    until_ = now + kLongestPause;
    plain_flows_ = 0;
  }

  // No relay took a flow of that tunnel, or one that asked for a new tunnel.
  void note_plain_flow(const Session* session) {
    plain_flows_ += session == nullptr || is_last(*session) ? 1 : 0;
  }

  // Its relay has failed, or wants the user to go.
  void leave(const Session& session) {
    if (is_last(session)) {
      until_ = Instant::min();
    }
  }

 private:
  // Longer than sites keep an idle login.
  static constexpr Duration kLongestPause = 2h;
  // In a row. One may be a lost race, and each costs the users of a silent relay a handshake.
  static constexpr unsigned kMostPlainFlows = 3;

  [[nodiscard]] bool is_last(const Session& session) const {
    return session.greeting.tunnel == last_.tunnel;
  }

  tunnel::Greeting last_;
  Instant until_ = Instant::min();
  unsigned plain_flows_ = 0;
};

}  // namespace refract::client
