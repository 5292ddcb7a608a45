#include "replay/play.hpp"

#include <future>

#include "io/station/boot_clock.hpp"
#include "io/station/fleet_files.hpp"
#include "io/system/clock.hpp"
#include "replay/lane.hpp"
#include "replay/listener.hpp"
#include "replay/small_programs.hpp"

namespace refract::replay {
namespace {

using Lanes = std::vector<std::unique_ptr<Lane>>;

// Opening or closing a socket waits some tens of milliseconds for the kernel.
template <typename Work>
void for_each_at_once(size_t count, Work work) {
  std::vector<std::future<void>> running;
  running.reserve(count);
  for (uint32_t queue = 0; queue < count; ++queue) {
    running.push_back(std::async(std::launch::async, work, queue));
  }
  for (auto& done : running) {
    done.get();
  }
}

std::vector<Script> scripts_for(const std::string& trace, const Decoys& decoys,
                                crypto::Random& random) {
  return trace == "standard"   ? standard_scripts(decoys, random)
         : trace == "flights"  ? standard_scripts(decoys, random, 5)
         : trace == "smallest" ? smallest_scripts(decoys, random)
         : trace == "flood"    ? flood_scripts(decoys, random)
         : trace == "unlisted" ? unlisted_scripts(random)
                               : captured_scripts(trace, decoys, random);
}

Marks make_marks(const IpAddress& decoy, const config::NodeKeys& keys, uint16_t relay,
                 crypto::Random& random) {
  const crypto::Key station = crypto::public_key(keys.station.at(0).private_key);
  const crypto::TokenMint mint(keys.backplane);
  Marks marks;
  for (int i = 0; i < 256; ++i) {
    marks.tags.push_back(crypto::make_tag(station, decoy, {}, io::wall_now(), random));
    marks.tokens.push_back(crypto::make_tag(mint.issue({relay}, io::wall_now(), random), decoy));
  }
  return marks;
}

nlohmann::json microseconds(const Delays& delays) {
  const auto at = [&](double share) {
    return static_cast<double>(delays.percentile(share) / 1.0us);
  };
  return {{"p50", at(0.5)}, {"p99", at(0.99)}, {"p99.9", at(0.999)}, {"max", at(1)}};
}

nlohmann::json summarise(const Lanes& lanes, std::set<FlowId> reported, double seconds) {
  Tally total;
  uint64_t flows = 0;
  nlohmann::json tails;
  nlohmann::json polling;
  uint64_t hellos = 0;
  std::array<uint64_t, 2> marked{};
  std::array<uint64_t, 2> found{};
  for (const auto& each : lanes) {
    const Lane& lane = *each;
    total.add(lane.tally());
    tails.push_back(microseconds(lane.tally().since_sent)["p99"]);
    polling.push_back(lane.polling() / 1.0s / seconds);
    flows += lane.trace().flows_seen();
    hellos += lane.trace().hellos();
    for (const auto& [flow, token] : lane.trace().marked()) {
      ++marked[token];
      found[token] += reported.erase(flow);
    }
  }
  return {{"sent", total.sent},
          {"intact", total.intact},
          {"missing", total.missing},
          {"unexpected", total.unexpected},
          {"frames_per_second", total.sent / seconds},
          {"gbps", total.bytes * 8e-9 / seconds},
          {"since_sent", microseconds(total.since_sent)},
          {"since_due", microseconds(total.since_due)},
          {"p99_by_lane", tails},
          {"polling_by_lane", polling},
          {"flows", flows},
          {"hellos", hellos},
          {"tags", marked[0]},
          {"tags_found", found[0]},
          {"tokens", marked[1]},
          {"tokens_found", found[1]},
          {"false_tags", reported.size()}};
}

void run_on_cpu(int cpu) {
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(cpu, &one);
  io::checked(sched_setaffinity(0, sizeof one, &one), fmt::format("move to processor {}", cpu));
}

}  // namespace

nlohmann::json play(const PlayOptions& options) {
  const io::FleetFiles files(options.fleet_file);
  const config::Fleet fleet = files.fleet();
  const config::NodeKeys keys = files.tap_keys(fleet);
  const config::Decoy& decoy = fleet.decoys.at(fleet.decoys.size() - 1);
  const Decoys decoys{{decoy.addresses.at(0), decoy.port}, {decoy.addresses.at(1), decoy.port}};
  crypto::Random random(options.seed);
  const std::vector<Script> scripts = scripts_for(options.trace, decoys, random);
  std::map<IpAddress, Marks> marks;
  for (const IpAddress& address : decoy.addresses) {
    marks[address] = make_marks(address, keys, fleet.relays.at(0).id, random);
  }

  const io::Device west(options.west);
  const io::Device east(options.east);
  const std::array sinks{SocketRedirect(west), SocketRedirect(east)};
  const size_t count = options.cpus.size();
  const Mix mix{std::max<size_t>(options.flows / count, 1),
                options.hellos_per_second / options.frames_per_second, options.tagged};
  Lanes lanes(count);
  for_each_at_once(count, [&](uint32_t queue) {
    lanes[queue] =
        std::make_unique<Lane>(west, east, queue, Trace(scripts, marks, mix, queue, options.seed));
    Lane& lane = *lanes[queue];
    for (size_t i = queue; i < options.polled.size(); i += count) {
      lane.poll_by(options.polled[i]);
    }
    if (!options.blind) {
      sinks[0].add(queue, lane.socket(Side::kClient));
      sinks[1].add(queue, lane.socket(Side::kDecoy));
    }
  });

  std::optional<Listener> listener;
  if (options.relay) {
    listener.emplace(fleet, files.keys_of(fleet, fleet.relays.at(0)));
  }
  const auto until_due = duration_cast<Duration>(
      options.at * 1s - std::chrono::system_clock::now().time_since_epoch());
  const Schedule schedule{io::boot_now() + std::max<Duration>(until_due, 200ms),
                          duration_cast<Duration>(options.seconds * 1s),
                          options.unpaced ? 0s : count / options.frames_per_second * 1s,
                          options.blind};
  fmt::print("started\n");
  std::fflush(stdout);
  {
    std::vector<std::jthread> threads;
    threads.reserve(count);
    for (size_t queue = 0; queue < count; ++queue) {
      threads.emplace_back([&, queue] {
        run_on_cpu(options.cpus[queue]);
        std::this_thread::sleep_for(schedule.start - 200ms - io::boot_now());
        lanes[queue]->run(schedule);
      });
    }
    if (listener) {
      listener->run_until(schedule.start + schedule.length + 100ms);
    }
  }
  nlohmann::json summary =
      summarise(lanes, listener ? listener->tagged() : std::set<FlowId>(), options.seconds);
  for_each_at_once(count, [&](uint32_t queue) { lanes[queue].reset(); });
  return summary;
}

}  // namespace refract::replay
