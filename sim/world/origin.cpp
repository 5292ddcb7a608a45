#include "sim/world/origin.hpp"

#include <fmt/format.h>

#include "sim/world/relay_node.hpp"

namespace refract::sim {
namespace {

constexpr Duration kRoundTrip = 20ms;
// A client may give a stream to a relay that it has not yet found to be dead.
constexpr Duration kUnnoticed = 10s;
// A client refuses a stream for which it has found no tunnel in 10 s.
constexpr Duration kLongestSearch = 11s;

uint8_t byte_of(const Transfer& transfer, size_t offset) {
  return static_cast<uint8_t>((transfer.number + 1) * (offset + 1) * 0x9e3779b1 >> 24);
}

}  // namespace

// The relay's connection to the origin. It takes and gives a bounded amount each round trip.
class Origin::Socket : public relay::Socket {
 public:
  Socket(Origin& origin, Transfer& transfer, RelayNode& relay, Listener& listener)
      : origin_(origin),
        transfer_(transfer),
        relay_(relay),
        listener_(std::make_shared<Listener*>(&listener)),
        alarm_(origin.world_.timeline, [this] { turn(); }) {
    wait();
  }

  ~Socket() override {
    if (origin_.world_.scenario.plant == Plant::kCleanCrash && relay_.dying()) {
      judge_clean_end();
    }
  }

  [[nodiscard]] State state() const override { return state_; }
  [[nodiscard]] bool readable() const override { return available_ > 0 || (at_end_ && !ended_); }
  [[nodiscard]] bool ended() const override { return ended_; }
  [[nodiscard]] bool has_finished() const override { return at_end_; }
  [[nodiscard]] bool broken() const override { return broken_; }
  [[nodiscard]] size_t undelivered() const override { return 0; }
  [[nodiscard]] size_t backlog() const override { return available_; }

  size_t read(MutableBytes room) override {
    room = room.first(std::min(room.size(), available_));
    produce(transfer_, transfer_.down, room);
    available_ -= room.size();
    ended_ = at_end_ && available_ == 0;
    wait();
    return room.size();
  }

  size_t write(ByteView data) override {
    data = data.first(std::min(data.size(), room_));
    room_ -= data.size();
    if (!data.empty() && !std::exchange(carries_, true)) {
      origin_.begin(transfer_, relay_);
    }
    origin_.consume(transfer_, transfer_.up, data);
    if (origin_.world_.scenario.plant == Plant::kRepeatedUpload) {
      origin_.consume(transfer_, transfer_.up, data);
    }
    wait();
    return data.size();
  }

  void finish() override { judge_clean_end(); }
  void close() override { judge_clean_end(); }

 private:
  void judge_clean_end() {
    if (!carries_ || !transfer_.up.whole()) {
      origin_.violation("P2 the destination saw a cut stream end cleanly", transfer_);
    }
  }

  void wait() {
    if (!std::exchange(waiting_, true)) {
      alarm_.set(origin_.world_.now() + kRoundTrip);
    }
  }

  void turn() {
    Dice& dice = origin_.world_.dice;
    waiting_ = false;
    room_ = 1 + dice.below(32'000);
    state_ = State::kOpen;
    if (carries_ && transfer_.echoes) {
      available_ = transfer_.up.arrived - transfer_.down.sent;
    } else if (carries_ && transfer_.up.whole()) {
      const size_t left = transfer_.down.size - transfer_.down.sent;
      available_ = std::min<size_t>(left, available_ + 1 + dice.below(64'000));
      at_end_ = available_ == left && !transfer_.doomed;
      broken_ = left == 0 && transfer_.doomed;
    }
    relay_.call([weak = std::weak_ptr(listener_)](Instant now) {
      if (const auto listener = weak.lock()) {
        (*listener)->handle_socket(now);
      }
    });
  }

  Origin& origin_;
  Transfer& transfer_;
  RelayNode& relay_;
  // Shared so that a call that waits out a pause can tell that the socket is gone.
  std::shared_ptr<Listener*> listener_;
  Alarm alarm_;
  State state_ = State::kConnecting;
  size_t room_ = 0;
  size_t available_ = 0;
  bool waiting_ = false;
  // A stream that moves to another relay leaves a connection behind that gets no byte.
  bool carries_ = false;
  bool at_end_ = false;
  bool ended_ = false;
  bool broken_ = false;
};

Transfer& Origin::plan(unsigned user) {
  Dice& dice = world_.dice;
  // A script is played many times over, so its streams are small.
  const size_t scale = world_.scenario.script ? 10 : 1;
  return transfers_.emplace_back(Transfer{.number = static_cast<unsigned>(transfers_.size()),
                                          .user = user,
                                          .opened = world_.now(),
                                          .up = {dice.size_up_to(40'000 / scale)},
                                          .down = {dice.size_up_to(300'000 / scale)},
                                          .doomed = dice.chance(0.05)});
}

std::unique_ptr<relay::Socket> Origin::accept(unsigned number, RelayNode& relay,
                                              relay::Socket::Listener& listener) {
  Transfer& transfer = transfers_.at(number);
  if (!transfer.relays.empty()) {
    world_.judge.count("dials beyond a stream's first");
    if (!may_miss_its_relay(transfer)) {
      violation("P2 a stream was dialled twice, with no fault", transfer);
    }
  }
  if (transfer.up.arrived == 0) {
    transfer.relays.push_back(&relay);
  }
  return std::make_unique<Socket>(*this, transfer, relay, listener);
}

void Origin::begin(Transfer& transfer, const RelayNode& relay) {
  if (transfer.up.arrived > 0) {
    violation("P2 a stream reached its destination twice", transfer);
  }
  transfer.relays = {&relay};
}

void Origin::produce(const Transfer& transfer, Transfer::Direction& direction, MutableBytes room) {
  for (uint8_t& byte : room) {
    byte = byte_of(transfer, direction.sent++);
  }
}

void Origin::consume(const Transfer& transfer, Transfer::Direction& direction, ByteView bytes) {
  bool wrong = direction.arrived + bytes.size() > direction.sent;
  for (const uint8_t byte : bytes) {
    wrong |= byte != byte_of(transfer, direction.arrived++);
  }
  world_.judge.count("bytes: users'", bytes.size());
  if (wrong) {
    violation("P2 a stream's bytes were lost, repeated or reordered", transfer);
  }
}

std::optional<tunnel::Ending> Origin::move_bytes(Transfer& transfer, client::Client& client,
                                                 client::StreamId id) {
  for (Transfer::Direction& up = transfer.up; up.sent < up.size && client.writable(id) > 0;) {
    Bytes bytes(std::min(client.writable(id), up.size - up.sent));
    produce(transfer, up, bytes);
    client.write(id, bytes, world_.now());
    if (up.sent == up.size && !transfer.echoes) {
      client.finish(id, world_.now());
    }
  }
  for (ByteView bytes; !(bytes = client.peek(id)).empty();) {
    consume(transfer, transfer.down, bytes);
    client.consume(id, bytes.size());
  }
  const auto ending = client.ending(id);
  if (ending) {
    ended_at_client(transfer, *ending == tunnel::Ending::kFinished);
    client.close(id, *ending, world_.now());
  }
  return ending;
}

void Origin::forgo(Transfer& transfer) {
  transfer.ended = true;
  ++ended_;
}

void Origin::ended_at_client(Transfer& transfer, bool cleanly) {
  forgo(transfer);
  if (cleanly && (transfer.doomed || !transfer.down.whole())) {
    violation("P2 the client saw a cut stream end cleanly", transfer);
  } else if (cleanly) {
    world_.judge.count("streams: whole");
  } else if (transfer.doomed && transfer.up.whole()) {
    world_.judge.count("streams: reset by the destination");
  } else if (transfer.up.sent == 0 && world_.now() - transfer.opened < kLongestSearch) {
    world_.judge.count("streams: found no tunnel");
    if (!may_miss_its_relay(transfer)) {
      violation("P4 a stream found no tunnel, with no fault", transfer);
    }
  } else if (excused(transfer)) {
    world_.judge.count("streams: failed with their relay");
  } else {
    violation("P2 a stream failed though its relay did not", transfer);
  }
}

// In a crowd, only a user whose own flows were refused has cause to seek another.
bool Origin::may_miss_its_relay(const Transfer& transfer) const {
  const auto refused = refused_.find(transfer.user);
  return world_.scenario.has_faults() || (world_.scenario.crowd && refused != refused_.end() &&
                                          refused->second > transfer.opened - kUnnoticed);
}

bool Origin::excused(const Transfer& transfer) const {
  if (!transfer.relays.empty()) {
    return std::ranges::any_of(transfer.relays, [&](const RelayNode* relay) {
      return transfer.up.sent == 0 ? relay->failed_since(transfer.opened)
                                   : relay->crashed_since(transfer.opened);
    });
  }
  // It was only refused late, and nothing shows which relay it had waited for.
  return transfer.up.sent == 0 && std::ranges::any_of(world_.relays, [&](const auto& relay) {
           return relay->failed_since(transfer.opened - kUnnoticed);
         });
}

void Origin::conclude() {
  for (const Transfer& transfer : transfers_) {
    if (!transfer.ended) {
      violation("P2 a stream never ended", transfer);
    }
  }
}

void Origin::violation(const std::string& kind, const Transfer& transfer) {
  world_.judge.violation(
      kind,
      fmt::format("stream {} of user {}, opened at {} ms, up {}/{}, down {}/{}", transfer.number,
                  transfer.user, (transfer.opened - Timeline::kStart) / 1ms, transfer.up.arrived,
                  transfer.up.size, transfer.down.arrived, transfer.down.size));
}

}  // namespace refract::sim
