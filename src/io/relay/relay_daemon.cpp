#include "io/relay/relay_daemon.hpp"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <thread>

#include "config/bundle.hpp"
#include "io/relay/heap.hpp"
#include "io/relay/kept_word.hpp"
#include "io/relay/memory.hpp"
#include "io/relay/preflight.hpp"
#include "io/relay/shard_thread.hpp"
#include "io/relay/way_out.hpp"
#include "io/station/daemon.hpp"
#include "io/station/host_check.hpp"
#include "io/station/monitor.hpp"
#include "io/system/clock.hpp"
#include "io/system/os.hpp"
#include "wire/invariant.hpp"

namespace refract::io {
namespace {

using Shards = std::vector<std::unique_ptr<ShardThread>>;

// What only a restart can change waits for one. Refusing the file would refuse every later change
// with it, the drain that precedes a restart among them. Returns whether any does.
bool keep_identity(const relay::Settings& running, config::Fleet& fleet, config::NodeKeys& keys) {
  const auto identity = [](auto& self) {
    return std::tie(self.id, self.address, self.port, self.shards, self.metrics);
  };
  const config::Relay& old = running.self();
  if (keys.keep_backplane_of(running.keys()) || identity(fleet.relay(old.name)) != identity(old)) {
    spdlog::warn("{}'s new id, addresses, shards or backplane key apply at its next start",
                 old.name);
    identity(*std::ranges::find(fleet.relays, old.name, &config::Relay::name)) = identity(old);
    return true;
  }
  return false;
}

// A relay does without the batches that it cannot read, and leaves their flows plain.
void read_pool(const FleetFiles& files, const std::string& host, relay::Catalogue& catalogue,
               const relay::Catalogue* known) try {
  using cover::PoolIndex;
  const PoolIndex index = PoolIndex::parse(files.read(PoolIndex::file_of(host)).value_or(""));
  std::vector<relay::Catalogue::Batch> pool;
  for (const PoolIndex::Batch& batch : index.batches()) {
    const std::string stored = files.read(PoolIndex::file_of(host, batch.slot)).value_or("");
    pool.push_back({batch, to_bytes(as_bytes(stored))});
  }
  for (const std::string& fault : catalogue.add_pool(host, pool, known)) {
    spdlog::warn("leaves out {}", fault);
  }
} catch (const Error& error) {
  spdlog::warn("leaves out the pool of {}: {}", host, error.what());
}

std::shared_ptr<relay::Settings> read_settings(const FleetFiles& files, const std::string& name,
                                               const config::Fleet& fleet,
                                               const config::NodeKeys& keys,
                                               const relay::Settings* running) {
  auto settings = std::make_shared<relay::Settings>(fleet, name, keys);
  const size_t index =
      std::ranges::find(fleet.relays, name, &config::Relay::name) - fleet.relays.begin();
  settings->catalogue() = relay::Catalogue({index, fleet.relays.size()});
  const relay::Catalogue* known = running != nullptr ? &running->catalogue() : nullptr;
  for (const config::Decoy& decoy : fleet.decoys) {
    parse_file(files.resolve(decoy.profile), [&](const std::string& stored) {
      settings->catalogue().add_decoy(decoy, to_bytes(as_bytes(stored)), known);
    });
  }
  // After those, so that a listed profile wins an id that an earlier one has too.
  for (const config::Decoy& decoy : fleet.decoys) {
    for (const std::string& earlier : decoy.earlier_profiles) {
      parse_file(files.resolve(earlier), [&](const std::string& stored) {
        settings->catalogue().add_profile(to_bytes(as_bytes(stored)), known);
      });
    }
  }
  for (const config::Decoy& decoy : fleet.decoys) {
    read_pool(files, decoy.name, settings->catalogue(), known);
  }
  if (exists(files.bundle_path())) {
    parse_file(files.bundle_path(), [&](const std::string& text) {
      // A user who took it before the key is here could not come back.
      const config::Bundle bundle = config::open_bundle(text);
      const crypto::Key* key = settings->station_key(bundle.station_key);
      if (key != nullptr && crypto::public_key(*key) == bundle.relay_public) {
        settings->set_bundle(text);
      } else {
        spdlog::warn("hands out no bundle until it has that bundle's key {}", bundle.station_key);
      }
    });
  }
  // Only this thread loads profiles.
  settings->fit_into(memory_for_users(machine_memory(), held_by_this_thread()));
  return settings;
}

// With a source address that the host lacks, every stream from it would fail. One that is in use
// already is not judged again, so that its loss holds up no other change.
void check_egress(const config::Relay& self, const std::vector<IpAddress>& in_use) {
  HostCheck host;
  for (const IpAddress& address : self.egress_addresses) {
    if (std::ranges::count(in_use, address) == 0) {
      host.need_address(address);
    }
  }
  host.finish(self.name);
}

config::Fleet read_fleet(const FleetFiles& files, const RelayOptions& options) {
  config::Fleet fleet = files.fleet();
  auto& self =
      *std::ranges::find(fleet.relays, fleet.relay(options.name).name, &config::Relay::name);
  for (const Prefix& named : options.public_addresses) {
    (self.public_addresses ? *self.public_addresses : self.public_addresses.emplace())
        .push_back(named);
  }
  return fleet;
}

std::shared_ptr<relay::Settings> read_settings(const FleetFiles& files,
                                               const RelayOptions& options) {
  const config::Fleet fleet = read_fleet(files, options);
  return read_settings(files, options.name, fleet, files.keys_of(fleet, fleet.relay(options.name)),
                       nullptr);
}

void check_priority() {
  rlimit limit{};
  checked(getrlimit(RLIMIT_RTPRIO, &limit), "read the limit on real-time priority");
  if (limit.rlim_cur < ShardThread::kRealTimePriority) {
    spdlog::warn("no real-time priority (LimitRTPRIO), so other programs can make packets late");
  }
}

relay::Stats total(const Shards& shards) {
  relay::Stats sum{.taps_up = SIZE_MAX, .is_cut_off = false};
  for (const auto& shard : shards) {
    sum += shard->stats();
  }
  return sum;
}

// Keeps the shards from serving while the host is behind a NAT whose address is not named. The
// relay goes on running, so that the operator can name it.
class NatWatch {
 public:
  void look(const config::Relay& self, const Shards& shards) {
    const std::optional<std::string> found = unnamed_nat(self);
    for (const auto& shard : shards) {
      shard->set_behind_unnamed_nat(found.has_value());
    }
    if (found && found != cause()) {
      spdlog::error("{}", *found);
    }
    const std::scoped_lock lock(mutex_);
    cause_ = found;
  }

  [[nodiscard]] std::optional<std::string> cause() const {
    const std::scoped_lock lock(mutex_);
    return cause_;
  }

 private:
  mutable std::mutex mutex_;
  std::optional<std::string> cause_;
};

std::optional<std::string> trouble(const Shards& shards) {
  for (size_t index = 0; index < shards.size(); ++index) {
    // By then the taps have given its flows to others, or ended them.
    if (const Duration age = shards[index]->age_of_stats(); age > backplane::kOrphanLife) {
      return fmt::format("shard {} has stood still for {} s; restart the relay", index, age / 1s);
    }
  }
  const relay::Stats stats = total(shards);
  if (stats.is_cut_off) {
    return "no tap answers in time";
  }
  if (stats.outage == relay::Outage::kUplink) {
    return "it can connect to no decoy, so its uplink seems dead, or they ban it; users go to "
           "other relays";
  }
  if (stats.outage == relay::Outage::kIpv4 || stats.outage == relay::Outage::kIpv6) {
    return fmt::format(
        "it can connect to no decoy over IPv{}; users go to other relays, if any is better",
        stats.outage == relay::Outage::kIpv4 ? 4 : 6);
  }
  if (stats.outage == relay::Outage::kResolver) {
    return "its resolver answers for no decoy's name; users go to other relays, if any is better";
  }
  return std::nullopt;
}

// An idle relay has no other cause to find out.
bool try_uplink(const std::atomic<std::shared_ptr<const relay::Settings>>& published) {
  // A round of probes, and the wait before it.
  constexpr Duration kLongestTrial = 6s;
  for (const Instant began = now(); now() < began + kLongestTrial;) {
    const std::shared_ptr<const relay::Settings> settings = published;
    settings->last_trial() = std::max<Instant>(settings->last_trial(), began);
    std::this_thread::sleep_for(50ms);
    if (settings->last_success().load() >= began) {
      return true;
    }
  }
  return false;
}

void report(const relay::Stats& stats, Metrics& metrics) {
  for (size_t i = 0; i < stats.outcomes.size(); ++i) {
    const auto [outcome, reason] = relay::kOutcomeNames[i];
    metrics.counter("refract_relay_handoffs_total", "Tagged and orphaned flows, by their fate",
                    stats.outcomes[i],
                    {{"outcome", std::string(outcome)}, {"reason", std::string(reason)}});
  }
  for (size_t i = 0; i < stats.endings.size(); ++i) {
    metrics.counter("refract_relay_endings_total", "Owned flows, by how they ended",
                    stats.endings[i], {{"ending", std::string(relay::kEndingNames[i])}});
  }
  metrics.histogram("refract_relay_claim_seconds",
                    "From the offer passing the up tap to the gate closing",
                    relay::Histogram::kBounds, stats.claim_time.counts, stats.claim_time.sum);
  metrics.histogram("refract_relay_lateness_seconds", "How late packets were built",
                    relay::Histogram::kBounds, stats.lateness.counts, stats.lateness.sum);
  metrics.counter("refract_relay_sent_away_total",
                  "New streams that a long line sent to a shard with room", stats.sent_away);
  metrics.counter("refract_relay_decoy_reactions_total", "Reactions of decoys that taps have timed",
                  stats.decoy_reactions);
  metrics.counter("refract_relay_queue_readings_total",
                  "Taps' readings of queues on the way to decoys", stats.queue_readings);
  metrics.counter("refract_relay_cover_bytes_total", "Bytes of records", stats.cover_bytes);
  metrics.counter("refract_relay_useful_bytes_total", "Bytes of streams", stats.useful_bytes);
  metrics.counter("refract_relay_bad_datagrams_total", "Datagrams not authentic or not fresh",
                  stats.bad_datagrams);
  metrics.counter(
      "refract_relay_own_failures_total",
      "Streams for which it lacked a port, a descriptor, a route or its resolver's answer",
      stats.own_failures);
  metrics.gauge("refract_relay_flows", "Flows being followed or spoken for", stats.flows);
  metrics.gauge("refract_relay_entries", "Flows in the table, TIME-WAIT included", stats.entries);
  metrics.gauge("refract_relay_tunnels", "Tunnels", stats.tunnels);
  metrics.gauge("refract_relay_users",
                "Tunnels that have served, and were in touch within a minute", stats.users);
  metrics.gauge("refract_relay_pressure", "On the worst shard; over 1 is too much", stats.pressure);
  metrics.gauge("refract_relay_rationing_shards", "Shards where pages take turns", stats.rationing);
  metrics.gauge("refract_relay_large_seats", "Tunnels whose turn it is", stats.large_seats);
  metrics.gauge("refract_relay_tunnels_in_line", "Tunnels that wait for a turn", stats.in_line);
  metrics.gauge("refract_relay_streams", "Streams", stats.streams);
  metrics.gauge("refract_relay_buffered_bytes", "Bytes held for clients", stats.buffered);
  metrics.gauge("refract_relay_reserved_bytes", "Counted against max_megabytes", stats.reserved());
  metrics.gauge("refract_relay_taps_up", "Taps that every shard hears", stats.taps_up);
  metrics.gauge("refract_relay_load", "The load of the busiest shard, from 0 to 1", stats.load);
}

void report_taps(const config::Fleet& fleet, const relay::Stats& stats, Metrics& metrics) {
  for (const config::Tap& tap : fleet.taps) {
    metrics.gauge("refract_relay_tap_silent", "1 while a shard keeps missing its answers",
                  stats.silent_taps.count(tap.id), {{"tap", tap.name}});
  }
  for (const config::Tap& tap : fleet.taps) {
    metrics.gauge("refract_relay_tap_narrow", "1 while only short datagrams pass to it or back",
                  stats.narrow_taps.count(tap.id), {{"tap", tap.name}});
  }
}

void report(const relay::Catalogue& catalogue, Metrics& metrics) {
  for (const relay::Catalogue::Decoy& decoy : catalogue.decoys()) {
    const Metrics::Labels name{{"decoy", decoy.listed.name}};
    // Also a count of zero, or a restart would end the alert for a blocked decoy.
    metrics.counter("refract_relay_decoy_followed_total",
                    "Tagged flows to a decoy that were followed", decoy.use->followed, name);
    metrics.counter("refract_relay_decoy_won_total", "Those that were taken over", decoy.use->won,
                    name);
    if (decoy.listed.learned != 0) {
      metrics.gauge("refract_relay_decoy_learned_seconds",
                    "When its visits were first listed, since 1970", decoy.listed.visits_date(),
                    name);
    }
  }
}

}  // namespace

void check_relay(const FleetFiles& files, const RelayOptions& options) {
  const auto settings = read_settings(files, options);
  check_host(settings->fleet(), settings->self());
}

void run_relay(const FleetFiles& files, const RelayOptions& options) {
  const std::string& name = options.name;
  use_huge_pages();
  // Taps ask the kernel at the control port whether a quiet relay still runs (tap/liveness.hpp).
  Daemon daemon(files, Daemon::Keyless::kListens);
  std::shared_ptr<const relay::Settings> settings = read_settings(files, options);
  check_egress(settings->self(), {});
  // For the monitor's threads.
  std::atomic<std::shared_ptr<const relay::Settings>> published = settings;
  // Every stream takes a descriptor.
  os::raise_descriptor_limit();
  check_priority();
  crypto::Random random = system_random();
  SourcePorts ports(random);
  reserve_huge_pages(settings->self().shards, settings->memory_limit() >> 20);
  std::vector<IpAddress> taps;
  std::ranges::transform(settings->fleet().taps, std::back_inserter(taps), &config::Tap::address);
  PortQueues queues(settings->self().address, taps);
  Shards shards;
  for (unsigned index = 0; index < settings->self().shards; ++index) {
    shards.push_back(std::make_unique<ShardThread>(settings, index, ports,
                                                   queues.open_for_next_shard(), options.rounds));
  }
  if (!options.run_folder.empty()) {
    shards.front()->keep_word_in(map_kept_word(options.run_folder, settings->self().id));
  }
  NatWatch nat;
  nat.look(settings->self(), shards);
  drop_privileges({});
  for (const auto& shard : shards) {
    shard->start();
  }
  const Monitor monitor(
      settings->self().metrics, daemon,
      [&](Metrics& metrics) {
        const relay::Stats stats = total(shards);
        report(stats, metrics);
        report_taps(published.load()->fleet(), stats, metrics);
        report(published.load()->catalogue(), metrics);
        metrics.gauge("refract_relay_memory_limit_bytes",
                      "max_megabytes, or what the machine allows",
                      published.load()->memory_limit());
      },
      [&] {
        const std::optional<std::string> of_nat = nat.cause();
        return of_nat ? of_nat : trouble(shards);
      });
  spdlog::info("{} runs {} shard(s) from port {} of {}", name, shards.size(), settings->self().port,
               settings->self().address.to_string());

  const config::Node self = settings->self();
  // If the kernel cannot be asked, the last finding stands.
  const auto look_for_nat = [&] {
    std::ignore = completes([&] { nat.look(settings->self(), shards); });
  };
  daemon.on_uplink_trial([&] { return try_uplink(published); });
  daemon.run(
      self,
      [&] {
        const bool is_removed =
            std::ranges::count(files.fleet().relays, self.id, &config::Relay::id) == 0;
        if (is_removed && !settings->is_removed().exchange(true)) {
          spdlog::warn("the fleet no longer has {}'s id, so it resets its streams", name);
        }
        config::Fleet fleet = read_fleet(files, options);
        config::NodeKeys keys = files.keys_of(fleet, fleet.relay(name));
        check_egress(fleet.relay(name), settings->self().egress_addresses);
        const bool waits = keep_identity(*settings, fleet, keys);
        published = settings = read_settings(files, name, fleet, keys, settings.get());
        settings->is_removed() = is_removed;
        for (const auto& shard : shards) {
          shard->reload(settings);
        }
        look_for_nat();
        return waits;
      },
      look_for_nat);
}

}  // namespace refract::io
