#include "tape/driver.hpp"

#include <cstring>

namespace refract::tape {
namespace {

std::shared_ptr<const relay::Settings> settings_of(const sim::Station& station, size_t relay) {
  auto settings = std::make_shared<relay::Settings>(station.fleet, station.fleet.relays[relay].name,
                                                    station.relay_keys);
  for (size_t i = 0; i < station.sites.size(); ++i) {
    settings->catalogue().add_decoy(station.fleet.decoys[i], station.sites[i].profile);
  }
  return settings;
}

}  // namespace

class Driver::Socket : public relay::Socket {
 public:
  Socket(Driver& driver, Listener& listener)
      : driver_(driver), listener_(listener), number_(driver.asked_.size()) {
    driver.asked_.push_back({.socket = this});
    driver.outside_.connect(number_);
  }
  ~Socket() override {
    driver_.asked_[number_] = {};
    driver_.outside_.forget(number_);
  }

  void handle(const Input& input, Instant now) {
    state_ = State::kOpen;
    unread_ += input.size;
    at_end_ |= input.kind == Input::Kind::kEnded;
    listener_.handle_socket(now);
  }

  [[nodiscard]] State state() const override { return state_; }
  [[nodiscard]] bool readable() const override { return unread_ > 0 || (at_end_ && !ended_); }
  [[nodiscard]] bool ended() const override { return ended_; }
  [[nodiscard]] bool has_finished() const override { return at_end_; }
  [[nodiscard]] bool broken() const override { return false; }
  [[nodiscard]] size_t undelivered() const override { return 0; }
  [[nodiscard]] size_t backlog() const override { return 0; }

  size_t read(MutableBytes room) override {
    room = room.first(std::min(room.size(), unread_));
    driver_.outside_.read(number_, room);
    unread_ -= room.size();
    ended_ = at_end_ && unread_ == 0;
    return room.size();
  }
  size_t write(ByteView data) override {
    driver_.outside_.write(number_, data);
    return data.size();
  }
  void finish() override { driver_.outside_.finish(number_); }
  void close() override {}

 private:
  Driver& driver_;
  Listener& listener_;
  uint32_t number_;
  State state_ = State::kConnecting;
  size_t unread_ = 0;
  bool at_end_ = false;
  bool ended_ = false;
};

class Driver::Lookup : public relay::Lookup {
 public:
  Lookup(Driver& driver, Listener& listener) : driver_(driver), number_(driver.asked_.size()) {
    driver.asked_.push_back({.lookup = &listener});
    driver.outside_.resolve(number_);
  }
  ~Lookup() override { driver_.asked_[number_] = {}; }

 private:
  Driver& driver_;
  uint32_t number_;
};

Driver::Driver(const sim::Station& station, Outside& outside, size_t relay, uint64_t seed,
               Instant now)
    : outside_(outside),
      random_(seed),
      shard_(settings_of(station, relay), 0, outside, *this, random_, wall_time(now), now) {}

void Driver::turn(Instant now, ByteView inputs) {
  shard_.set_wall_time(wall_time(now));
  datagrams_.clear();
  while (!inputs.empty()) {
    Input input;
    std::memcpy(&input, inputs.data(), sizeof input);
    inputs = inputs.subspan(sizeof input);
    if (input.kind == Input::Kind::kDatagram) {
      datagrams_.push_back(inputs.first(input.size));
      inputs = inputs.subspan(input.size);
    } else if (input.number < asked_.size()) {
      handle_egress(input, now);
    }
  }
  for (const ByteView datagram : datagrams_) {
    shard_.handle_datagram(datagram, now);
  }
  while (shard_.next_timer() <= now) {
    shard_.handle_timer(now);
  }
}

void Driver::handle_egress(const Input& input, Instant now) {
  static const IpAddress kOrigin = sim::origin_address(0);
  const Asked asked = asked_[input.number];
  if (asked.socket != nullptr) {
    asked.socket->handle(input, now);
  } else if (asked.lookup != nullptr) {
    asked.lookup->handle_addresses({&kOrigin, 1}, now);
  }
}

Totals Driver::totals() const {
  return {stats()[relay::Outcome::kWon], stats().cover_bytes, stats().useful_bytes};
}

std::unique_ptr<relay::Lookup> Driver::resolve(std::string_view /*name*/,
                                               relay::Lookup::Listener& listener) {
  return std::make_unique<Lookup>(*this, listener);
}

std::unique_ptr<relay::Socket> Driver::connect(const Endpoint& /*to*/, tunnel::ExitKey /*key*/,
                                               relay::Socket::Listener& listener) {
  return std::make_unique<Socket>(*this, listener);
}

}  // namespace refract::tape
