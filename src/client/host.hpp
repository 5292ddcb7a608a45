#pragma once

#include <string_view>

#include "config/bundle.hpp"
#include "cover/pace.hpp"
#include "cover/system.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::client {

// Names a connection to a decoy. Never used twice.
using SocketId = uint64_t;

enum class Status : uint8_t {
  kConnecting,
  kConnected,
  // Decoys answer, and no relay does.
  kNoStation,
  // The same, but a relay has answered on this network before.
  kStationBusy,
  // Handshakes take longer than a station waits.
  kSlowNetwork,
  // No decoy answers at all.
  kNoNetwork,
  kClockWrong,
  // Something answers in the decoys' place, with a certificate that we do not trust.
  kIntercepted,
  // Connections open, and their handshakes fail.
  kHandshakesFail,
  // A relay answers, but only by decoys whose visits carry too little for pages.
  kLittleRoom,
  // The same, and so little that streams are refused.
  kNoRoom,
  // The last has opted out.
  kNoDecoy,
  // The relay is crowded. Short messages pass, and all else waits for its turn.
  kPagesWait,
};

enum class Outcome : uint8_t {
  kRefracted,
  // The real decoy answered.
  kFallback,
  // It ended before anyone had answered.
  kFailed,
};

struct FlowReport {
  std::string_view decoy;
  Outcome outcome = Outcome::kFailed;
  // A successor finished it.
  bool orphaned = false;
  // The seed of its visit, and the id of the profile that draws it.
  uint64_t visit = 0;
  uint32_t profile = 0;
  // The client was told of the server's close, by a sound close_notify or by its socket.
  bool was_closed = false;
};

// What the client asks of the machine that it runs on. None of these may call back into it.
class Host {
 public:
  virtual ~Host() = default;

  // Answered by handle_connected() or handle_closed().
  virtual void connect(SocketId socket, const Endpoint& decoy) = 0;
  // Takes all of `bytes` as one write. False if some had to be queued; handle_drained() follows,
  // or handle_closed() if the connection has failed.
  virtual bool send(SocketId socket, ByteView bytes) = 0;
  // Whether poll() would call the socket writable. If not, the same follows.
  virtual bool is_writable(SocketId /*socket*/) { return true; }
  // The last word on a socket, said exactly once. A close that is no reset sends what is queued.
  virtual void close(SocketId socket, bool reset, const FlowReport& report) = 0;

  virtual WallTime wall_time() = 0;
  virtual cover::System system() { return cover::System::kLinux; }
  // PEM, for a bundle that brings no roots of its own. May throw Error.
  virtual std::string system_roots() { return {}; }
  // How late the machine's timers typically fire.
  virtual Duration reaction_time() { return 0s; }
  virtual cover::Machine machine() { return {}; }
  // How long the client has been waiting and working since an event that it is handling.
  virtual Duration time_since(Instant /*event*/) { return 0s; }
  // For about how long a plan may keep it from all else.
  virtual Duration planning_time() { return 0s; }

  virtual void status_changed(Status /*status*/) {}
  // Said once, when small talk or pushes first wait for the idle budget.
  virtual void saves_data() {}
  // The network seems to ban bursts of connections, so flows start further apart from now on.
  virtual void avoids_bursts() {}
  // What each megabyte of the upload under way takes, if that is a lot.
  virtual void upload_is_costly(double /*megabytes*/) {}
  // With kPagesWait, and whenever the relay changes its estimate.
  virtual void turn_expected(Duration /*wait*/) {}
  virtual void bundle_refused(std::string_view /*cause*/) {}
  // Worth keeping for the next run. Both have been checked.
  virtual void bundle_refreshed(std::string_view /*text*/) {}
  virtual void profile_received(const config::Bundle::Decoy& /*decoy*/, ByteView /*stored*/) {}
};

}  // namespace refract::client
