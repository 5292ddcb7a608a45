#pragma once

#include "crowd/talk.hpp"
#include "sim/world/socket.hpp"
#include "tape/tape.hpp"
#include "wire/flow.hpp"

namespace refract::tape {

// Decoys that get as far as their tickets, since a relay takes every flow over.
class Decoys {
 public:
  Decoys(const sim::Station& station, sim::Timeline& timeline, sim::Socket::Output output);
  ~Decoys();

  void handle(const tcp::Segment& segment);

 private:
  struct Visit;

  const sim::Station& station_;
  sim::Timeline& timeline_;
  sim::Socket::Output output_;
  crypto::Random random_{2};
  std::map<FlowKey, std::unique_ptr<Visit>> visits_;
};

// The origin as a relay's sockets show it: 20 ms away, and in slow start on a new connection.
class Origin {
 public:
  Origin(sim::Timeline& timeline, std::function<void(const Input&)> tell)
      : timeline_(timeline), tell_(std::move(tell)) {}

  void resolve(uint32_t number);
  void connect(uint32_t number);
  void read(uint32_t number, MutableBytes room);
  void write(uint32_t number, ByteView data);
  void finish(uint32_t number);
  void forget(uint32_t number) { connections_.erase(number); }

 private:
  struct Connection {
    crowd::Talk talk{crowd::Talk::Role::kOrigin};
    // Those bytes are made up only when they are read.
    size_t unread = 0;
    size_t window = 14'480;
    bool sending = false;
  };

  void send_soon(uint32_t number);

  sim::Timeline& timeline_;
  std::function<void(const Input&)> tell_;
  std::map<uint32_t, Connection> connections_;
};

}  // namespace refract::tape
