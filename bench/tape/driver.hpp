#pragma once

#include "relay/shard.hpp"
#include "sim/world/timeline.hpp"
#include "tape/tape.hpp"

namespace refract::tape {

// A shard's thread in virtual time, the same for recording and for replay. No other part of the
// tape calls the shard.
class Driver : private relay::Egress {
 public:
  // What lies beyond the shard. Only while recording does anything answer.
  class Outside : public backplane::Sink {
   public:
    virtual void resolve(uint32_t /*number*/) {}
    virtual void connect(uint32_t /*number*/) {}
    virtual void read(uint32_t number, MutableBytes room) = 0;
    virtual void write(uint32_t /*number*/, ByteView /*data*/) {}
    virtual void finish(uint32_t /*number*/) {}
    virtual void forget(uint32_t /*number*/) {}
  };

  Driver(const sim::Station& station, Outside& outside, size_t relay = 0, uint64_t seed = 1,
         Instant now = sim::Timeline::kStart);

  void turn(Instant now, ByteView inputs);
  void set_busy(double share) { shard_.set_busy(share); }
  [[nodiscard]] Instant next_timer() const { return shard_.next_timer(); }
  [[nodiscard]] const relay::Stats& stats() const { return shard_.stats(); }
  [[nodiscard]] Totals totals() const;

 private:
  class Socket;
  class Lookup;
  // Both are null once the shard has let go.
  struct Asked {
    Socket* socket = nullptr;
    relay::Lookup::Listener* lookup = nullptr;
  };

  std::unique_ptr<relay::Lookup> resolve(std::string_view name,
                                         relay::Lookup::Listener& listener) override;
  std::unique_ptr<relay::Socket> connect(const Endpoint& to, tunnel::ExitKey key,
                                         relay::Socket::Listener& listener) override;
  void handle_egress(const Input& input, Instant now);

  Outside& outside_;
  std::vector<Asked> asked_;
  std::vector<ByteView> datagrams_;
  crypto::Random random_;
  relay::Shard shard_;
};

inline WallTime wall_time(Instant now) {
  return sim::kWallStart + std::chrono::floor<std::chrono::seconds>(now - sim::Timeline::kStart);
}

}  // namespace refract::tape
