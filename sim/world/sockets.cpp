#include "sim/world/sockets.hpp"

namespace refract::sim {

using namespace cover;

Bytes sample_sockets(const SampleOptions& site) {
  constexpr uint16_t kReply = 2000;
  Profile profile = sample_profile({.host = site.host,
                                    .download = 100,
                                    .calls = 1,
                                    .pushes = 60,
                                    .tickets = site.tickets,
                                    .pause = {50'000, 600'000}});
  for (Recording& recording : profile.recordings) {
    recording.socket = true;
    Scene& opening = recording.scenes.client.front();
    profile.texts[opening.parts.front().fields] =
        "Connection: Upgrade\nUpgrade: websocket\nSec-WebSocket-Key: \n";
    for (Scene& push : recording.scenes.server) {
      push.beats.front().milestones = 1;
      push.beats.push_back({.size = kRecordFrame + kReply, .after_peer = 1});
      push.parts.push_back(
          {.kind = Part::Kind::kMessage, .size = kReply, .request = Scene::kFirstRequest});
    }
  }
  return profile.store();
}

}  // namespace refract::sim
