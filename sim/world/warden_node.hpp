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
  void restart_hook(Duration lasting);
  // For so long, nothing passes over that connection, and no new one can be made.
  void stall_hook(Duration lasting) {
    stalled_until_ = std::max(stalled_until_, world_.now() + lasting);
  }

  [[nodiscard]] Hook& hook() { return hook_; }
  [[nodiscard]] std::optional<std::string> trouble() const { return core_->trouble(local_now()); }
  [[nodiscard]] const warden::Link& link(unsigned tap) const {
    return core_->wards().at(1 + tap).link;
  }
  // It says that the tap has missed no flow.
  [[nodiscard]] bool vouches_for(unsigned tap) const;

 private:
  MutableBytes datagram(const Endpoint& /*to*/, size_t size) override {
    return sent_.emplace_back(size);
  }
  void boot();
  void settle();
  void exchange_with_hook(Instant now);
  void note_hanging_up(bool is_heard);
  // A planted bug changes a datagram to or from the warden.
  void tamper(Bytes& datagram);

  unsigned group_;
  std::optional<warden::Warden> core_;
  Hook hook_{world_, [this](bool is_heard) { note_hanging_up(is_heard); }};
  Alarm alarm_{world_.timeline, [this] { settle(); }};
  std::vector<Bytes> sent_;
  // What has come and is yet to be read.
  std::vector<Bytes> received_;
  std::optional<warden::LinkStatus> answer_;
  bool has_lost_hook_ = false;
  unsigned connections_ = 0;
  Instant hook_back_at_;
  Instant stalled_until_;
  // By tap, for a planted bug.
  std::map<std::string, warden::LinkStatus> last_answers_;
  std::string asked_;
  Instant paused_until_;
  // By tap's id: the recall that a planted bug has kept from it.
  std::map<uint16_t, uint64_t> withheld_;
};

}  // namespace refract::sim
