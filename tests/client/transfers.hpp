#pragma once

#include "client/echo_client.hpp"

namespace refract::client {

// A user's programs, each of which moves bytes over one stream.
class Transfers {
 public:
  // In each round the program sends `up` bytes, and the destination then answers with `down`.
  struct Order {
    size_t up = 100;
    size_t down = 100;
    size_t rounds = 1;
    // Between one round's end and the next.
    Duration pause{};
  };
  struct Transfer {
    Order order;
    StreamId id = 0;
    Instant began;
    Instant last_byte = began;
    // The longest wait for a byte, at either end.
    Duration silence{};
    size_t asked = 0;
    size_t sent = 0;
    size_t arrived = 0;
    size_t answered = 0;
    size_t received = 0;
    size_t rounds_done = 0;
    bool is_over = false;

    [[nodiscard]] bool is_whole() const { return rounds_done == order.rounds; }
  };

  explicit Transfers(World& world) : world_(world) {
    world.application = [this](const Event& event) { play_program(all_.at(event.stream - 1)); };
    world.destination = [this](const auto& tunnel, const tunnel::Event& event) {
      play_destination(*tunnel, event.stream);
    };
  }

  // The port names the transfer.
  Transfer& start(Order order, const std::string& host = "blocked.example") {
    const auto port = static_cast<uint16_t>(all_.size() + 1);
    return all_.emplace_back(Transfer{.order = order,
                                      .id = world_.client().open({host, port}, world_.now()),
                                      .began = world_.now(),
                                      .asked = order.up});
  }

  void cancel(Transfer& transfer) {
    if (!std::exchange(transfer.is_over, true)) {
      world_.client().close(transfer.id, Ending::kReset, world_.now());
    }
  }
  void cancel_all() {
    std::ranges::for_each(all_, [this](Transfer& each) { cancel(each); });
  }

  // How long it took. One that fails, or is not whole within `limit`, takes an hour.
  Duration finish(Transfer& transfer, Duration limit = 2min) {
    world_.run(limit, [&] { return transfer.is_over; });
    cancel(transfer);
    return transfer.is_whole() ? transfer.last_byte - transfer.began : 1h;
  }

 private:
  void read(auto& source, uint64_t id, Transfer& transfer, size_t& count) {
    while (const size_t part = source.peek(id).size()) {
      source.consume(id, part);
      count += part;
      const Duration wait = world_.now() - std::exchange(transfer.last_byte, world_.now());
      transfer.silence = std::max(transfer.silence, wait);
    }
  }

  void play_program(Transfer& transfer) {
    if (transfer.is_over) {
      return;
    }
    Client& client = world_.client();
    while (const size_t part =
               std::min(transfer.asked - transfer.sent, client.writable(transfer.id))) {
      client.write(transfer.id, Bytes(part), world_.now());
      transfer.sent += part;
    }
    read(client, transfer.id, transfer, transfer.received);
    if (transfer.received == (transfer.rounds_done + 1) * transfer.order.down) {
      ++transfer.rounds_done;
      world_.agenda.at(world_.now() + transfer.order.pause, [this, &transfer] {
        transfer.asked += transfer.order.up;
        play_program(transfer);
      });
    }
    if (transfer.is_whole() || client.ending(transfer.id)) {
      cancel(transfer);
    }
  }

  void play_destination(tunnel::Tunnel& tunnel, tunnel::StreamId id) {
    if (tunnel.failing(id)) {
      return;
    }
    Transfer& transfer = all_.at(tunnel.destination(id).port - 1);
    // A stream that was dialled through two tunnels is answered in the one that brings its bytes.
    read(tunnel, id, transfer, transfer.arrived);
    const size_t due = tunnel.consumed(id) < transfer.arrived
                           ? transfer.answered
                           : transfer.arrived / transfer.order.up * transfer.order.down;
    while (const size_t part = std::min(due - transfer.answered, tunnel.writable(id))) {
      tunnel.write(id, Bytes(part));
      transfer.answered += part;
    }
  }

  World& world_;
  std::deque<Transfer> all_;
};

}  // namespace refract::client
