#pragma once

// What the learner does for a WebSocket, whose messages follow no rule of HTTP.

#include "cover/learn/causes.hpp"

namespace refract::cover {

// Its first request asks for a WebSocket.
bool is_socket(const Transcript& transcript);

// The client sent a message on it, and more than answers to Pings.
bool sends_messages(const Transcript& transcript);

// Why its frames cannot be played, as a phrase for Skipped, or nothing.
std::string_view socket_obstacle_in(const Transcript& transcript);

// Gives new causes to what lies between the server's consent to the upgrade and the ending. A frame
// after a silence opens a scene: a call if it is the client's, and a push if it is the server's.
void explain_frames(const Transcript& transcript, PerSide<std::vector<Cause>>& causes);

}  // namespace refract::cover
