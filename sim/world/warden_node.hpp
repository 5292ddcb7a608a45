#pragma once

#include "sim/world/backplane.hpp"
#include "sim/world/hook.hpp"
#include "warden/warden.hpp"

namespace refract::sim {

// A machine that runs one route group's real warden, and the carrier's hook beside it.
class WardenNode : public Node, private backplane::Sink {
 public:
  WardenNode(World& world, unsigned group);

  void handle_datagram(ByteView datagram) override;
  void reload();

  void kill(Duration lasting);
  void pause(Duration lasting) { paused_until_ = std::max(paused_until_, world_.now() + lasting); }
  void cut(Duration lasting, Ways ways) { cut_until(world_.now() + lasting, ways); }
  // Its connection to the hook breaks, and cannot be made again for so long.
  void lose_hook(Duration lasting);

  [[nodiscard]] Hook& hook() { return hook_; }
  // It says that the tap has missed no flow.
  [[nodiscard]] bool vouches_for(unsigned tap) const;

 private:
  MutableBytes datagram(const Endpoint& /*to*/, size_t size) override {
    return sent_.emplace_back(size);
  }
  void boot();
  void settle();
  void give_order();
  // A planted bug changes a datagram to or from the warden.
  void tamper(Bytes& datagram);

  unsigned group_;
  std::optional<warden::Warden> core_;
  Hook hook_{world_, [this] { lose_hook(100ms); }};
  Alarm alarm_{world_.timeline, [this] { settle(); }};
  std::vector<Bytes> sent_;
  // What has come and is yet to be read.
  std::vector<Bytes> received_;
  std::optional<warden::LinkStatus> answer_;
  bool has_lost_hook_ = false;
  unsigned connections_ = 0;
  Instant hook_back_at_;
  Instant paused_until_;
  // By tap's id: the recall that a planted bug has kept from it.
  std::map<uint16_t, uint64_t> withheld_;
};

}  // namespace refract::sim
