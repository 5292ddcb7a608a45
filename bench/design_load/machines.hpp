#pragma once

#include "design_load/network.hpp"
#include "sim/world/work.hpp"
#include "tap/soft_tap.hpp"
#include "tape/driver.hpp"
#include "tape/servers.hpp"
#include "wire/backplane/packer.hpp"

namespace refract::design_load {

// A node of the station. It starts without power, and is empty whenever it gets some.
// During a stall it does nothing at all, and what comes to it waits.
class Machine : public Part {
 public:
  // It draws stalls of its own, of that kind.
  Machine(const sim::Station& station, Network& network, uint64_t seed,
          const linksim::Stalls& stalls);

  // Between rounds.
  void set_power(bool on);

 protected:
  class Outlet final : public backplane::Packer {
   public:
    explicit Outlet(Machine& machine) : machine_(machine) {}

   private:
    void send(std::span<const backplane::Datagram> datagrams) override;

    Machine& machine_;
  };

  virtual void boot() = 0;
  virtual void halt() = 0;
  void flush();
  [[nodiscard]] Instant resumes() const { return stalls_.resumes(now()); }

  const sim::Station& station_;
  Network& network_;
  // In Network::nodes.
  size_t place_;
  crypto::Random random_;
  linksim::Stalls stalls_;
  Outlet outlet_{*this};

 private:
  sim::Alarm departure_{timeline_, [this] { flush(); }};
};

// Its work takes no time.
class TapMachine : public Machine, private tap::SoftTap::Sink {
 public:
  using Machine::Machine;

  [[nodiscard]] bool is_ready() const { return core_ && core_->ready(); }

 private:
  void boot() override;
  void halt() override;
  void expect(Letter letter) override;
  void handle(const Letter& letter);
  void catch_up();
  void settle();

  MutableBytes datagram(const Endpoint& to, size_t size) override;
  void frame(Side toward, ByteView frame) override;
  void probe(uint16_t relay, const Endpoint& control_port) override;

  std::optional<tap::SoftTap> core_;
  Bytes frame_;
  // What has come during a stall, for each wire.
  std::map<Wire, std::vector<Letter>> held_;
  sim::Alarm alarm_{timeline_, [this] {
                      catch_up();
                      core_->handle_timer(now());
                      settle();
                    }};
};

// One shard, which stands still for as long as its work would have taken, and the origin behind it.
class RelayMachine : public Machine, private tape::Driver::Outside {
 public:
  struct Speed {
    // All its work takes so many times as long.
    double slowness = 1;
    // What each wake-up costs beside its messages. A line of light flows is mostly that.
    unsigned wake_us = 0;
  };

  using Machine::Machine;

  void set_speed(Speed speed) { speed_ = speed; }

  // With the counts of its earlier lives.
  [[nodiscard]] relay::Stats stats() const;
  // All the time that its work has taken.
  [[nodiscard]] Duration worked() const { return worked_; }
  [[nodiscard]] double busy() const { return driver_ ? work_.busy() : 0; }

 private:
  void boot() override;
  void halt() override;
  void expect(Letter letter) override;
  void tell(const tape::Input& input, ByteView datagram);
  void take_turn();

  MutableBytes datagram(const Endpoint& to, size_t size) override;
  void hold_until(Instant due) override { outlet_.hold_until(due); }
  void join_up_to(size_t room) override { outlet_.join_up_to(room); }
  void resolve(uint32_t number) override { origin_.resolve(number); }
  void connect(uint32_t number) override { origin_.connect(number); }
  void read(uint32_t number, MutableBytes room) override { origin_.read(number, room); }
  void write(uint32_t number, ByteView data) override { origin_.write(number, data); }
  void finish(uint32_t number) override { origin_.finish(number); }
  void forget(uint32_t number) override { origin_.forget(number); }

  tape::Origin origin_{timeline_, [this](const tape::Input& input) { tell(input, {}); }};
  Bytes inputs_;
  Speed speed_;
  sim::Work work_;
  Instant works_until_;
  Duration worked_{};
  relay::Stats earlier_;
  sim::Alarm alarm_{timeline_, [this] { take_turn(); }};
  std::optional<tape::Driver> driver_;
};

}  // namespace refract::design_load
