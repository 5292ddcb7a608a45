#pragma once

#include "relay/shard.hpp"
#include "sim/world/backplane.hpp"
#include "sim/world/work.hpp"

namespace refract::sim {

// A machine that runs one shard of the real relay.
class RelayNode : public Node, private backplane::Sink, private relay::Egress {
 public:
  RelayNode(World& world, unsigned number);

  void handle_datagram(ByteView datagram) override;
  // Runs a call from the egress now, or once a pause is over.
  void call(std::function<void(Instant)> action);

  void reload();
  void kill(Duration lasting);
  // Its machine loses what it has under /run, too.
  void reboot(Duration lasting) {
    kill(lasting);
    kept_word_.reset();
  }
  void pause(Duration lasting);
  void stop(Duration lasting);
  void cut(Duration lasting, Ways ways);

  [[nodiscard]] bool is_up() const { return core_.has_value(); }
  [[nodiscard]] const relay::Stats& stats() const { return core_->stats(); }
  [[nodiscard]] bool healthy() const;
  // Whether it has failed since then in a way that may cost its users their streams.
  [[nodiscard]] bool crashed_since(Instant time) const { return dead_until_ >= time; }
  // That, or it was away for so long that a new stream may have been refused.
  [[nodiscard]] bool failed_since(Instant time) const { return failed_until_ >= time; }
  [[nodiscard]] bool dying() const { return dying_; }
  void conclude();

 private:
  MutableBytes datagram(const Endpoint& to, size_t size) override;
  void hold_until(Instant due) override { outlet_.hold_until(to_global(due)); }
  void join_up_to(size_t most) override { outlet_.join_up_to(most); }
  std::unique_ptr<relay::Lookup> resolve(std::string_view, relay::Lookup::Listener&) override {
    throw std::logic_error("simulated users name no hosts");
  }
  std::unique_ptr<relay::Socket> connect(const Endpoint& to, tunnel::ExitKey key,
                                         relay::Socket::Listener& listener) override;
  void boot();
  void wake();
  void take_time();
  void work_off();
  void note_absence(Instant until);

  unsigned number_;
  std::shared_ptr<relay::Settings> settings_;
  crypto::Random random_;
  std::optional<relay::Shard> core_;
  std::shared_ptr<relay::RouteGroup::KeptWord> kept_word_;
  Alarm alarm_;
  Instant paused_until_;
  Instant away_from_;
  Instant away_until_;
  Instant failed_until_;
  Instant dead_until_;
  bool dying_ = false;
  Work work_;
  Instant works_until_;
  std::vector<std::function<void(Instant)>> waiting_;
};

}  // namespace refract::sim
