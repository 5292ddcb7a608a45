#include "sim/world/relay_node.hpp"

#include <fmt/format.h>

#include "sim/world/origin.hpp"
#include "sim/world/tap_node.hpp"

namespace refract::sim {
namespace {

// What a paused process's socket buffer holds.
constexpr size_t kMostWaiting = 4096;
// The longest pause that must have no new stream refused.
constexpr Duration kHarmlessPause = 3s;

}  // namespace

RelayNode::RelayNode(World& world, unsigned number)
    : Node(world, world.scenario.relay_stalls, world.scenario.taps + number),
      number_(number),
      random_(world.dice.fork()),
      alarm_(world.timeline, [this] { wake(); }) {
  reload();
  boot();
}

void RelayNode::reload() {
  const Station& station = world_.station;
  settings_ = std::make_shared<relay::Settings>(station.fleet, station.fleet.relays[number_].name,
                                                station.relay_keys);
  for (size_t i = 0; i < station.sites.size(); ++i) {
    settings_->catalogue().add_decoy(station.fleet.decoys[i], station.sites[i].profile);
  }
  call([this](Instant now) { core_->reload(settings_, now); });
}

void RelayNode::boot() {
  reset_clock();
  backplane::Sink& sink = *this;
  relay::Egress& egress = *this;
  core_.emplace(settings_, 0, sink, egress, random_, world_.wall_time(), local_now());
  if (world_.scenario.wardens) {
    kept_word_ = kept_word_ ? kept_word_ : std::make_shared<relay::RouteGroup::KeptWord>();
    core_->keep_word_in(kept_word_);
  }
  // Or a few users would seldom be enough for taps to hold their ACKs. Those Collects take
  // 13 Mbit/s for each tap, which no real shard spends on so few, so not where the link has a
  // limit.
  if ((world_.dice.chance(0.3) && world_.scenario.capacity.backplane_megabits == 0) ||
      world_.scenario.always_collects) {
    core_->collector().start_at(0.1);
  }
  alarm_.set(world_.now());
}

MutableBytes RelayNode::datagram(const Endpoint& to, size_t size) {
  work_.owed += Work::kPerMessage;
  return outlet_.datagram(to, size);
}

void RelayNode::handle_datagram(ByteView datagram) {
  if (waiting_.size() < kMostWaiting) {
    call([this, copy = to_bytes(datagram)](Instant now) {
      const size_t flows = core_->stats().flows;
      core_->handle_datagram(copy, now);
      work_.owed += core_->stats().flows > flows ? Work::kPerFlow : Work::kPerMessage;
    });
  }
}

void RelayNode::call(std::function<void(Instant)> action) {
  if (!core_) {
    return;
  }
  if (resumes() > world_.now()) {
    waiting_.push_back(std::move(action));
    return alarm_.set(std::max({resumes(), paused_until_, works_until_}));
  }
  if (world_.now() < std::max(paused_until_, works_until_) || !waiting_.empty()) {
    waiting_.push_back(std::move(action));
    return;
  }
  action(local_now());
  flush();
  alarm_.set(to_global(core_->next_timer()));
  if (world_.scenario.capacity.relay_slowness > 0) {
    take_time();
  }
}

// The shard does its work in an instant, and then stands still for as long as that would have
// taken.
void RelayNode::take_time() {
  const Duration takes = work_.settle(world_.scenario.capacity.relay_slowness, world_.now());
  core_->set_busy(work_.busy());
  works_until_ = world_.now() + takes;
  alarm_.set(takes > 0s || !waiting_.empty() ? works_until_ : to_global(core_->next_timer()));
}

// As a shard's thread does: all that waits, and then a slice of what is due.
void RelayNode::work_off() {
  constexpr Duration kSlice = 100us;
  core_->set_wall_time(world_.wall_time());
  for (const auto& action : std::exchange(waiting_, {})) {
    action(local_now());
  }
  for (const Duration end = work_.owed + kSlice;
       core_->next_timer() <= local_now() && work_.owed < end;) {
    core_->handle_timer(local_now());
  }
  flush();
  take_time();
}

// After a pause, timers may run before the waiting datagrams are read, or after.
void RelayNode::wake() {
  if (resumes() > world_.now()) {
    return alarm_.set(resumes());
  }
  if (core_ && world_.scenario.capacity.relay_slowness > 0) {
    return work_off();
  }
  const auto run_timers = [this](Instant now) {
    core_->set_wall_time(world_.wall_time());
    if (core_->next_timer() <= now) {
      core_->handle_timer(now);
    }
  };
  auto waiting = std::exchange(waiting_, {});
  if (waiting.empty() || world_.dice.chance(0.5)) {
    call(run_timers);
  }
  for (auto& action : waiting) {
    call(std::move(action));
  }
}

std::unique_ptr<relay::Socket> RelayNode::connect(const Endpoint& to, tunnel::ExitKey /*key*/,
                                                  relay::Socket::Listener& listener) {
  return world_.origin->accept(number_of(to.address) + to.port - kOriginPort, *this, listener);
}

void RelayNode::kill(Duration lasting) {
  conclude();
  dying_ = true;
  core_.reset();
  dying_ = false;
  waiting_.clear();
  for (Connection& connection : world_.judge.connections()) {
    connection.keepers.erase(this);
  }
  world_.note_lost_memory();
  alarm_.set(kNever);
  dead_until_ = failed_until_ = world_.now() + lasting;
  world_.timeline.after(lasting, [this] { boot(); });
}

void RelayNode::pause(Duration lasting) {
  paused_until_ = world_.now() + lasting;
  note_absence(paused_until_);
  if (world_.scenario.plant == Plant::kLastingRefusal) {
    world_.station.fleet.relays[number_].draining = true;
    reload();
  }
  alarm_.set(paused_until_);
}

void RelayNode::stop(Duration lasting) {
  stop_clock(lasting);
  pause(lasting);
}

void RelayNode::cut(Duration lasting, Ways ways) {
  const Instant until = world_.now() + lasting;
  cut_until(until, ways);
  note_absence(until);
}

// Two absences are one if there was no time to ping the taps in between.
void RelayNode::note_absence(Instant until) {
  if (world_.now() > away_until_ + 3 * backplane::kPingInterval) {
    away_from_ = world_.now();
  }
  away_until_ = until;
  failed_until_ = until - away_from_ > kHarmlessPause ? until : failed_until_;
}

bool RelayNode::healthy() const {
  return core_ && world_.now() > std::max({paused_until_, mute_until, deaf_until});
}

void RelayNode::conclude() {
  if (!core_) {
    return;
  }
  const relay::Stats& stats = core_->stats();
  for (size_t i = 0; i < stats.outcomes.size(); ++i) {
    const auto& [outcome, reason] = relay::kOutcomeNames[i];
    world_.judge.count(fmt::format("relay: {}{}{}", outcome, reason.empty() ? "" : ", ", reason),
                       stats.outcomes[i]);
  }
  world_.judge.count("tunnels at the end", stats.tunnels);
  world_.judge.count("relays with tunnels at the end", stats.tunnels > 0 ? 1 : 0);
  world_.judge.count("flows at the end", stats.flows);
  world_.judge.count("tunnels in line at the end", stats.in_line);
  uint64_t& most = world_.report.counts["tunnels on the busiest relay"];
  most = std::max<uint64_t>(most, stats.tunnels);
}

}  // namespace refract::sim
