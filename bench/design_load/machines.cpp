#include "design_load/machines.hpp"

#include <numeric>

namespace refract::design_load {
namespace {

constexpr size_t kEthernetSize = 14;
// A full shard comes back to its sockets about this often.
constexpr Duration kShortestTurn = 50us;

int64_t flows_decided(const relay::Stats& stats) {
  return static_cast<int64_t>(std::reduce(stats.outcomes.begin(), stats.outcomes.end()));
}

}  // namespace

Machine::Machine(const sim::Station& station, Network& network, uint64_t seed,
                 const linksim::Stalls& stalls)
    : station_(station),
      network_(network),
      place_(network.nodes.size()),
      random_(~(seed << 32 | place_)),
      stalls_(stalls) {
  stalls_.seed = seed << 32 | place_;
  network.nodes.push_back(this);
  network.has_power.push_back(false);
}

void Machine::set_power(bool on) {
  network_.has_power[place_] = on;
  on ? boot() : halt();
}

void Machine::flush() {
  if (resumes() > now()) {
    return departure_.set(resumes());
  }
  outlet_.flush(now());
  departure_.set(outlet_.next_timer());
}

void Machine::Outlet::send(std::span<const backplane::Datagram> datagrams) {
  const Network& network = machine_.network_;
  if (!network.has_power[machine_.place_]) {
    return;
  }
  for (const backplane::Datagram& each : datagrams) {
    network.nodes.at(sim::number_of(each.to.address) - 1)
        ->post({machine_.now() + network.backplane_delay, machine_.place_, Wire::kBackplane,
                to_bytes(each.bytes)});
  }
}

void TapMachine::boot() {
  tap::SoftTap::Sink& sink = *this;
  core_.emplace(station_.fleet, station_.fleet.taps[place_].name, station_.tap_keys, random_.fork(),
                sink, now(), tape::wall_time(now()));
  alarm_.set(now());
}

void TapMachine::halt() {
  core_.reset();
  held_.clear();
  alarm_.set(kNever);
}

void TapMachine::expect(Letter letter) {
  const Instant time = letter.time;
  timeline_.at(time, [this, letter = std::move(letter)] {
    if (core_ && (resumes() > now() || !held_.empty())) {
      held_[letter.wire].push_back(letter);
      alarm_.set(resumes());
    } else {
      handle(letter);
    }
  });
}

// Each port's queue is served in its order, and the ports in any order.
void TapMachine::catch_up() {
  for (auto held = std::exchange(held_, {}); !held.empty();) {
    const auto port = std::next(held.begin(), static_cast<int>(random_.u64() % held.size()));
    std::ranges::for_each(port->second, std::bind_front(&TapMachine::handle, this));
    held.erase(port);
  }
}

void TapMachine::handle(const Letter& letter) {
  if (!core_) {
    return;
  }
  if (letter.wire == Wire::kBackplane) {
    core_->handle_datagram(letter.bytes, now());
  } else {
    frame_.assign(kEthernetSize, 2);
    store_number(MutableBytes(frame_).last(2), letter.bytes[0] >> 4 == 4 ? 0x0800 : 0x86dd);
    append(frame_, letter.bytes);
    core_->handle_frame(letter.wire == Wire::kUsersSide ? Side::kClient : Side::kDecoy, frame_,
                        now());
  }
  settle();
}

void TapMachine::settle() {
  flush();
  alarm_.set(held_.empty() ? stalls_.resumes(std::max(core_->next_timer(), now())) : resumes());
}

MutableBytes TapMachine::datagram(const Endpoint& to, size_t size) {
  return outlet_.datagram(to, size);
}

void TapMachine::frame(Side toward, ByteView frame) {
  const ByteView packet = frame.subspan(kEthernetSize);
  const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore).value();
  if (toward == Side::kClient) {
    network_.crowd_of(segment.destination.address)
        .post({now(), place_, Wire::kUsersSide, to_bytes(packet)});
  } else {
    network_.crowd_of(segment.source.address)
        .post({now() + network_.delay_to(segment.destination.address), place_, Wire::kDecoysSide,
               to_bytes(packet)});
  }
}

void TapMachine::probe(uint16_t relay, const Endpoint& /*control_port*/) {
  timeline_.at(stalls_.resumes(now() + 2 * network_.backplane_delay), [this, relay] {
    if (core_ && network_.has_power[relay - 1]) {
      core_->handle_probe_answer(relay, true, now());
      settle();
    }
  });
}

relay::Stats RelayMachine::stats() const {
  relay::Stats sum = earlier_;
  return driver_ ? sum += driver_->stats() : sum;
}

void RelayMachine::boot() {
  tape::Driver::Outside& outside = *this;
  driver_.emplace(station_, outside, place_ - station_.fleet.taps.size(), random_.u64(), now());
  alarm_.set(now());
}

void RelayMachine::halt() {
  const relay::Stats last = stats();
  earlier_ = {.outcomes = last.outcomes, .endings = last.endings};
  driver_.reset();
  inputs_.clear();
  alarm_.set(kNever);
}

void RelayMachine::expect(Letter letter) {
  timeline_.at(letter.time, [this, bytes = std::move(letter.bytes)] {
    tell({.kind = tape::Input::Kind::kDatagram, .size = static_cast<uint32_t>(bytes.size())},
         bytes);
  });
}

void RelayMachine::tell(const tape::Input& input, ByteView datagram) {
  if (driver_) {
    append(inputs_, backplane::bytes_of(input));
    append(inputs_, datagram);
    work_.owed += datagram.empty() ? 0s : sim::Work::kPerMessage;
    alarm_.set(works_until_);
  }
}

void RelayMachine::take_turn() {
  if (resumes() > now()) {
    // A real shard counts the time by which it wakes late as busy.
    const Duration owed = std::exchange(work_.owed, resumes() - now());
    work_.settle(1, now());
    work_.owed = owed;
    works_until_ = resumes();
    return alarm_.set(works_until_);
  }
  const int64_t before = flows_decided(driver_->stats());
  driver_->turn(now(), std::exchange(inputs_, {}));
  flush();
  work_.owed += sim::Work::kPerFlow * (flows_decided(driver_->stats()) - before);
  work_.owed += speed_.wake_us * 1us;
  const Duration takes = work_.settle(speed_.slowness, now());
  worked_ += takes;
  works_until_ = now() + std::max(takes, kShortestTurn);
  driver_->set_busy(work_.busy());
  alarm_.set(std::max(works_until_, driver_->next_timer()));
}

MutableBytes RelayMachine::datagram(const Endpoint& to, size_t size) {
  work_.owed += sim::Work::kPerMessage;
  return outlet_.datagram(to, size);
}

}  // namespace refract::design_load
