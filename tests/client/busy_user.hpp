#pragma once

#include "client/echo_client.hpp"

namespace refract::client {

// The promise check's load: five tiny exchanges a second, and a few larger ones at a time. Each end
// sends its part, finishes, and waits for the other's.
class BusyUser {
 public:
  BusyUser(World& world, size_t lanes, uint64_t seed) : world_(world), random_(seed) {
    world.application = [this](const Event& event) { play_program(event); };
    world.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      play_destination(*tunnel, event);
    };
    for (size_t lane = 0; lane < lanes; ++lane) {
      open_large();
    }
    open_tiny();
  }

  void stop() { stopped_ = true; }
  // An outage that began then has just ended. Its time counts toward no wait.
  void excuse_since(Instant began) {
    for (Exchange& each : exchanges_) {
      for (End* end : {&each.program, &each.destination}) {
        if (end->since != kNever) {
          end->since += world_.now() - std::max(began, end->since);
        }
      }
    }
  }

  // The streams at which an end has gone that long without a byte or the other's end. A program
  // that has its whole answer does not wait here.
  [[nodiscard]] size_t stood_for(Duration span) const {
    return std::ranges::count_if(exchanges_, [&](const Exchange& each) {
      return std::max(each.program.longest_wait(world_.now()),
                      each.destination.longest_wait(world_.now())) >= span;
    });
  }

  // Those whose program has waited that long for its upload to arrive.
  [[nodiscard]] size_t uploads_over(Duration span) const {
    return std::ranges::count_if(exchanges_, [&](const Exchange& each) {
      return each.destination.waited + each.destination.wait(world_.now()) >= span;
    });
  }

  size_t whole = 0;
  size_t refused = 0;
  size_t cut = 0;

 private:
  // A destination answers once it has so much.
  static constexpr size_t kHead = 25;

  struct End {
    void note(Instant now) {
      longest = longest_wait(now);
      waited += wait(now);
      since = is_done ? kNever : now;
    }
    [[nodiscard]] Duration wait(Instant now) const { return now - std::min(since, now); }
    [[nodiscard]] Duration longest_wait(Instant now) const { return std::max(longest, wait(now)); }
    void read(auto& source, uint64_t id, Instant now) {
      while (const size_t part = source.peek(id).size()) {
        source.consume(id, part);
        received += part;
        note(now);
      }
      if (source.ending(id)) {
        is_done = true;
        note(now);
      }
    }

    size_t due = 0;
    size_t received = 0;
    bool has_sent = false;
    bool is_done = false;
    Instant since = kNever;
    Duration longest{};
    Duration waited{};
  };
  struct Exchange {
    End program;
    End destination;
  };

  // The port names the exchange.
  void open(size_t up, size_t down) {
    exchanges_.push_back({{.due = down}, {.due = kHead + up}});
    const auto port = static_cast<uint16_t>(exchanges_.size());
    ports_[world_.client().open({"blocked.example", port}, world_.now())] = port;
  }

  void open_tiny() {
    if (!stopped_) {
      open(1, 1);
      world_.agenda.at(world_.now() + 200ms, [this] { open_tiny(); });
    }
  }

  void open_large() {
    if (!stopped_) {
      const size_t up = 500 << random_.below(8);
      open(up, 2000 << random_.below(8));
    }
  }

  void play_program(const Event& event) {
    Client& client = world_.client();
    auto& [program, destination] = exchanges_[ports_.at(event.stream) - 1];
    if (event.kind == Event::Kind::kReady) {
      program.has_sent = true;
      program.note(world_.now());
      destination.note(world_.now());
      client.write(event.stream, Bytes(destination.due), world_.now());
      client.finish(event.stream, world_.now());
    }
    program.read(client, event.stream, world_.now());
    if (program.is_done) {
      ++(program.received == program.due ? whole : program.has_sent ? cut : refused);
      client.close(event.stream, Ending::kFinished, world_.now());
      if (program.due > 1) {
        follow(ports_.at(event.stream) - 1);
      }
    }
  }

  void follow(size_t index) {
    world_.agenda.at(world_.now() + 300ms, [this, index] {
      const auto& [program, destination] = exchanges_[index];
      destination.is_done || program.received < program.due ? open_large() : follow(index);
    });
  }

  void play_destination(tunnel::Tunnel& tunnel, const tunnel::Event& event) {
    auto& [program, destination] = exchanges_[tunnel.destination(event.stream).port - 1];
    if (tunnel.failing(event.stream)) {
      return;
    }
    destination.read(tunnel, event.stream, world_.now());
    if (destination.received >= kHead && !std::exchange(destination.has_sent, true)) {
      tunnel.write(event.stream, Bytes(program.due));
      tunnel.finish(event.stream);
    }
    if (tunnel.ending(event.stream)) {
      tunnel.close(event.stream, Ending::kFinished);
    }
  }

  World& world_;
  crypto::Random random_;
  std::vector<Exchange> exchanges_;
  std::map<StreamId, uint16_t> ports_;
  bool stopped_ = false;
};

}  // namespace refract::client
