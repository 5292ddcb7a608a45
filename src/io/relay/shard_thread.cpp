#include "io/relay/shard_thread.hpp"

#include <sys/prctl.h>

#include "io/relay/heap.hpp"
#include "io/relay/tcp_socket.hpp"
#include "io/system/clock.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

constexpr Duration kExchangeInterval = 20ms;
// The weight of one interval in the measure of load.
constexpr double kBusyGain = 0.1;
constexpr double kTooBusyForPriority = 0.75;
constexpr double kIdleEnoughForPriority = 0.6;
// How long streams may keep the thread from reading the backplane, where a claim may be waiting.
constexpr Duration kSlice = 100us;
// A busy shard works in rounds of this length. It then sleeps less often, and more packets share
// each frame. Departures measures the delay that this adds, and takes it out of the decoy's.
constexpr Duration kRound = 200us;
constexpr double kBusyEnoughForRounds = 0.7;
constexpr double kTooIdleForRounds = 0.55;

// Well inside the replay window.
constexpr size_t kMostPutOff = 256;
// A batch of so many datagrams may have left more behind.
constexpr size_t kBacklog = 64;
// A flood must not silence the shard's pings.
constexpr size_t kMostBatches = 128;

Endpoint endpoint_of(const config::Relay& self, uint8_t index) {
  return {self.address, static_cast<uint16_t>(self.port + index)};
}

}  // namespace

ShardThread::ShardThread(const std::shared_ptr<const relay::Settings>& settings, uint8_t index)
    : index_(index),
      backplane_(endpoint_of(settings->self(), index)),
      random_(system_random()),
      shard_(settings, index, backplane_, *this, random_, wall_now(), now()),
      exchanged_at_(now()) {
  if (!poller_.watch(backplane_.fd(), EPOLLIN, *this)) {
    checked(-1, "watch the backplane socket");
  }
  apply(*settings);
}

void ShardThread::start() {
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void ShardThread::reload(std::shared_ptr<const relay::Settings> settings) {
  const std::scoped_lock lock(mutex_);
  new_settings_ = std::move(settings);
}

relay::Stats ShardThread::stats() const {
  const std::scoped_lock lock(mutex_);
  return stats_;
}

void ShardThread::run(const std::stop_token& stop) {
  prctl(PR_SET_NAME, fmt::format("shard{}", index_).c_str());
  // By default a sleep may last 50 us too long, which a censor could measure.
  prctl(PR_SET_TIMERSLACK, 1);
  set_punctual(true);
  while (!stop.stop_requested()) {
    if (const Instant start = now(); start < round_ends_ && start < shard_.next_timer()) {
      std::this_thread::sleep_until(round_ends_);
      slept_ += round_ends_ - start;
    }
    const Instant due =
        std::min({backplane_.next_timer(), shard_.latest_timer(), resolver_.next_timer()});
    // Flows and tunnels end themselves. What else throws costs a batch of datagrams at most.
    if (!completes([&] { slept_ += poller_.wait(due); })) {
      later_.clear();
    }
    std::ignore = completes([&] { work(); });
  }
}

void ShardThread::work() {
  const Instant start = now();
  send_in_turn(start);
  resolver_.handle_timer(start);
  for (Instant time = start; shard_.next_timer() <= time && time < start + kSlice; time = now()) {
    shard_.handle_timer(time);
    send_in_turn(now());
  }
  if (start - exchanged_at_ >= kExchangeInterval) {
    exchange(start);
  }
}

void ShardThread::send_in_turn(Instant now) {
  if (now >= round_ends_) {
    backplane_.flush(now);
    round_ends_ = in_rounds_ ? now + kRound : Instant::min();
  }
}

void ShardThread::handle_events(int /*fd*/, uint32_t /*events*/, Instant woke) {
  send_in_turn(woke);
  // After a stall, timers would repeat what the waiting datagrams acknowledge.
  for (size_t left = kMostBatches; read_batch() >= kBacklog && left > 0; --left) {
  }
}

size_t ShardThread::read_batch() {
  size_t count = 0;
  Instant time = kNever;
  backplane_.receive([&](ByteView datagram) {
    ++count;
    // Read after the batch, so that no datagram seems to come from the future.
    time = time == kNever ? now() : time;
    if (relay::Shard::can_wait(datagram) && later_.size() < kMostPutOff) {
      later_.push_back(datagram);
    } else {
      shard_.handle_datagram(datagram, time);
    }
  });
  if (count > later_.size()) {
    backplane_.flush(now());
  }
  for (const ByteView datagram : later_) {
    shard_.handle_datagram(datagram, time);
  }
  later_.clear();
  send_in_turn(now());
  return count;
}

void ShardThread::exchange(Instant now) {
  const double idle = std::exchange(slept_, {}) / (1.0 * (now - exchanged_at_));
  exchanged_at_ = now;
  busy_ += kBusyGain * (1 - idle - busy_);
  shard_.set_busy(busy_);
  if (punctual_ ? busy_ > kTooBusyForPriority : busy_ < kIdleEnoughForPriority) {
    set_punctual(!punctual_);
  }
  in_rounds_ = busy_ > (in_rounds_ ? kTooIdleForRounds : kBusyEnoughForRounds);
  shard_.set_wall_time(wall_now());

  // Giving memory back takes milliseconds, so it waits until no packet can be due.
  const size_t held = shard_.stats().entries + shard_.stats().tunnels;
  most_held_ = std::max(most_held_, held);
  if (shard_.stats().flows == 0 && 2 * held < most_held_) {
    trim_heap();
    most_held_ = held;
  }

  const std::scoped_lock lock(mutex_);
  stats_ = shard_.stats();
  if (new_settings_) {
    apply(*new_settings_);
    shard_.reload(std::exchange(new_settings_, nullptr), now);
  }
}

// A decoy's kernel acknowledges without waiting for a core, so a shard must not wait either. One
// that hardly sleeps gains nothing by priority, and the kernel would stop it for 50 ms a second.
void ShardThread::set_punctual(bool punctual) {
  punctual_ = punctual;
  const sched_param priority{.sched_priority = punctual ? kRealTimePriority : 0};
  sched_setscheduler(0, punctual ? SCHED_FIFO : SCHED_OTHER, &priority);
}

void ShardThread::apply(const relay::Settings& settings) {
  sources_ = settings.self().egress_addresses;
  resolver_.set_servers(settings.fleet().egress.resolvers);
}

std::unique_ptr<relay::Lookup> ShardThread::resolve(std::string_view name,
                                                    relay::Lookup::Listener& listener) {
  return resolver_.resolve(name, listener);
}

// One destination always sees one of our addresses, since some sites tie a login to it.
std::unique_ptr<relay::Socket> ShardThread::connect(const Endpoint& to,
                                                    relay::Socket::Listener& listener) {
  if (sources_.empty()) {
    return connect_tcp(poller_, to, std::nullopt, listener);
  }
  const size_t first = absl::Hash<IpAddress>()(to.address) % sources_.size();
  for (size_t i = 0; i < sources_.size(); ++i) {
    const IpAddress& source = sources_[(first + i) % sources_.size()];
    if (source.is_v4() == to.address.is_v4()) {
      return connect_tcp(poller_, to, source, listener);
    }
  }
  return nullptr;
}

}  // namespace refract::io
