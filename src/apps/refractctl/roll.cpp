// Restarts every node by a command of the operator's, in the order that an upgrade needs.

#include <cstdlib>
#include <thread>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/draining.hpp"
#include "apps/refractctl/survey.hpp"
#include "config/route_groups.hpp"
#include "io/system/clock.hpp"
#include "wire/backplane/durations.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::Node;
using Nodes = std::vector<Node>;

constexpr Duration kLookAgain = 250ms;
// A tap that starts empty may take 270 s to be ready.
constexpr auto kLongestStart = 330s;

struct RollOptions {
  std::string command;
  size_t at_once = 5;
  int wait_seconds = 1200;
  // Takes each tap out of service, so that it can start empty; there is no gain to measure. Off,
  // since a tap that keeps its table needs none of that. Give it when the changelog or
  // `refract-tap --check` asks for an empty start. See
  // journal/bugs/fixed/2046-upgrade-of-a-lone-tap.md.
  bool detaches = false;
  // Empty where wardens move the routes.
  std::string routes;
};

// What a roll that is killed leaves for the next.
struct Progress {
  static constexpr const char* kName = ".roll";

  std::string command;
  // By node: the run that it was in when its turn came.
  std::map<std::string, std::string> runs;
  // The nodes that the roll has drained, and must resume.
  std::set<std::string> drained;
  // The taps whose routes it may have moved, and must bring back.
  std::set<std::string> unrouted;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(Progress, command, runs, drained, unrouted)
};

Progress read_progress(const io::FleetFiles& files) try {
  const auto text = files.read(Progress::kName);
  return text ? io::Json::parse(*text).get<Progress>() : Progress{};
} catch (const io::Json::exception&) {
  throw Error("{} is damaged; delete it, and resume any node that should not be draining",
              files.resolve(Progress::kName).string());
}

class Roll {
 public:
  Roll(io::FleetFiles files, const RollOptions& options)
      : files_(std::move(files)),
        options_(options),
        wait_(1s * options.wait_seconds),
        progress_(read_progress(files_)) {
    if (std::exchange(progress_.command, options.command) != options.command) {
      progress_.runs.clear();
    }
  }

  void run() {
    require_routes_to_move();
    // Or a node that an earlier roll's change has missed would be left as outdated.
    drain_only({});
    const config::Fleet fleet = files_.fleet();
    roll_relays({fleet.relays.begin(), fleet.relays.end()});
    for (const config::Tap& tap : fleet.taps) {
      options_.detaches ? roll_emptied(fleet, tap) : roll_in_place(tap);
    }
    std::ranges::for_each(fleet.wardens, [&](const Node& warden) { roll_in_place(warden); });
    std::filesystem::remove(files_.resolve(Progress::kName));
    if (!left_.empty()) {
      throw Error("these were left as they were:\n{}", fmt::join(left_, "\n"));
    }
  }

 private:
  [[nodiscard]] NodeStatus status_of(const Node& node) const {
    return ask_between_changes(files_, node.name);
  }

  void save() const {
    io::write_file(files_.resolve(Progress::kName), io::Json(progress_).dump() + "\n");
  }

  void leave(const Node& node, std::string_view why) {
    left_.push_back(fmt::format("{}: {}", node.name, why));
  }

  // Whether that came true in time.
  [[nodiscard]] static bool await(Duration longest, const std::function<bool()>& holds) {
    for (const Instant deadline = io::now() + longest; !holds();) {
      if (io::now() > deadline) {
        return false;
      }
      std::this_thread::sleep_for(kLookAgain);
    }
    return true;
  }

  void require_routes_to_move() const {
    const config::Fleet fleet = files_.fleet();
    for (const config::Tap& tap : fleet.taps) {
      const bool has_router = options_.detaches && !options_.routes.empty();
      if (!has_router && progress_.unrouted.contains(tap.name)) {
        throw Error("an earlier roll left the routes off {}; give --detach and --routes again",
                    tap.name);
      }
      if (!has_router && options_.detaches && fleet.warden_of(tap) == nullptr) {
        throw Error("{} has no warden to move its routes, so --detach needs --routes", tap.name);
      }
    }
  }

  bool is_due(const Node& node) {
    const NodeStatus status = status_of(node);
    // One that an earlier roll has restarted may be down because of that.
    if (status.state == "down" && !progress_.runs.contains(node.name)) {
      leave(node, "it is down: " + status.detail);
      return false;
    }
    const bool has_restarted =
        progress_.runs.try_emplace(node.name, status.run).first->second != status.run ||
        status.state == "down";
    save();
    if (has_restarted) {
      await_start(node);
    }
    return !has_restarted;
  }

  // In one change, it resumes the others that it has drained. A node that was draining stays so.
  void drain_only(const Nodes& nodes) {
    std::set<std::string> wanted;
    for (const Node& node : nodes) {
      if (!node.draining) {
        wanted.insert(node.name);
      }
    }
    progress_.drained.insert(wanted.begin(), wanted.end());
    save();
    std::ignore = try_change(files_, [&](Change& change) {
      for (const Node& node : change.fleet.nodes()) {
        if (progress_.drained.contains(node.name)) {
          change.text.set(node.name, {"draining", fmt::to_string(wanted.contains(node.name))});
        }
      }
    });
    progress_.drained = wanted;
    save();
  }

  // At least half of those that serve go on serving.
  void roll_relays(const Nodes& all) {
    const auto serving = static_cast<size_t>(std::ranges::count_if(survey(files_), [](auto& node) {
      return node.role == "relay" && (node.state == "ready" || node.state == "stopped");
    }));
    const size_t most = std::min(options_.at_once, std::max<size_t>(serving / 2, 1));
    for (auto next = all.begin(); next != all.end();) {
      Nodes batch;
      for (; next != all.end() && batch.size() < most; ++next) {
        if (!is_due(*next)) {
          continue;
        }
        if (serving > 1 || next->draining) {
          batch.push_back(*next);
        } else {
          leave(*next, "no other relay serves; add a spare, and use `refractctl relay swap`");
        }
      }
      drain_only(batch);
      std::ranges::for_each(when_idle(batch, [&](const Node& relay) { restart(relay); }),
                            [&](const Node& relay) { await_start(relay); });
    }
    drain_only({});
  }

  void roll_in_place(const Node& node) {
    if (is_due(node)) {
      restart(node);
      await_start(node);
    }
  }

  void roll_emptied(const config::Fleet& fleet, const config::Tap& tap) {
    try {
      if (is_due(tap) && start_empty(fleet, tap)) {
        await_start(tap);
      }
    } catch (const CannotDrain& cause) {
      leave(tap, cause.what());
    }
    drain_only({});
    move_routes(tap, true);
    // It drains no second link.
    if (const config::Warden* warden = fleet.warden_of(tap); warden != nullptr && !tap.draining) {
      std::ignore = await(std::min<Duration>(wait_, kLongestStart), [&] {
        NodeStatus status = status_of(*warden);
        return status.links[tap.name] != "closed" && status.links[tap.name] != "returning";
      });
    }
  }

  // Returns whether the tap became idle, and so was restarted.
  bool start_empty(const config::Fleet& fleet, const config::Tap& tap) {
    const auto is_peer = [&](const config::Tap& other) {
      return other.name != tap.name && covers(other, tap);
    };
    const auto can_take_over = [&](const config::Tap& other) {
      return is_peer(other) && !other.draining && status_of(other).is_healthy;
    };
    // A lone tap's flows keep their routes until they end, or their decoys would be heard.
    const bool is_alone = std::ranges::none_of(fleet.taps, is_peer);
    if (is_alone) {
      await_relays_memory(tap);
      drain_only({tap});
    } else if (std::ranges::any_of(fleet.taps, can_take_over)) {
      move_routes(tap, false);
      drain_only({tap});
      move_users_off(files_, fleet, tap);
    } else {
      throw CannotDrain("no other tap of its route group is ready");
    }
    const auto replace = [&](const Node&) {
      if (is_alone) {
        move_routes(tap, false);
      }
      restart(tap, true);
    };
    return !when_idle({tap}, replace).empty();
  }

  // Only relays can tell a lone tap of its flows, and one that has restarted has forgotten some.
  void await_relays_memory(const config::Tap& tap) const {
    const auto cannot_tell = [](const NodeStatus& node) {
      return node.role == "relay" && node.uptime <= backplane::kLongLinger;
    };
    fmt::print(
        "{} has no tap to catch up from, so it serves on until every relay has run for {} s.\n",
        tap.name, backplane::kLongLinger / 1s);
    std::fflush(stdout);
    if (!await(std::min<Duration>(wait_, kLongestStart),
               [&] { return std::ranges::none_of(survey(files_), cannot_tell); })) {
      throw CannotDrain(
          "a relay is down or has just restarted, so an empty start would serve nobody for "
          "minutes");
    }
  }

  void move_routes(const Node& tap, bool on) {
    if (options_.routes.empty() || (on && !progress_.unrouted.contains(tap.name))) {
      return;
    }
    progress_.unrouted.insert(tap.name);
    save();
    run_for(tap, on ? "ROUTES=on" : "ROUTES=off", options_.routes, "the command for routes failed");
    if (on) {
      progress_.unrouted.erase(tap.name);
      save();
    }
  }

  // Returns those that became idle.
  Nodes when_idle(Nodes waiting, const std::function<void(const Node&)>& act) {
    Nodes idle;
    const Instant deadline = io::now() + wait_;
    while (!waiting.empty()) {
      std::this_thread::sleep_for(kLookAgain);
      std::erase_if(waiting, [&](const Node& node) {
        const NodeStatus status = status_of(node);
        if (status.state != "draining" && !status.drains_anyway) {
          leave(node, fmt::format("it is {}: {}", status.state, status.detail));
        } else if (status.flows_to_lose() + status.streams == 0) {
          act(idle.emplace_back(node));
        } else if (io::now() > deadline) {
          leave(node, fmt::format("it still had {} flows and {} streams", status.flows_to_lose(),
                                  status.streams));
        } else {
          return false;
        }
        return true;
      });
    }
    return idle;
  }

  void restart(const Node& node, bool detaches = false) const {
    fmt::print("Restarting {}.\n", node.name);
    std::fflush(stdout);
    const std::string detach = fmt::format(
        "refract-tap --fleet /var/lib/refract/{0}/fleet.toml --name {0} --detach", node.name);
    run_for(node, fmt::format("DETACH='{}'", detaches ? detach : "true"), options_.command,
            "the command failed");
  }

  // A node's name has no character that a shell would act on.
  void run_for(const Node& node, std::string_view variable, std::string_view command,
               std::string_view failure) const {
    const std::string script = fmt::format("export NODE={} ROLE={} ADDRESS={} {}\n{}", node.name,
                                           name_of(files_.fleet().role_of(node)),
                                           node.address.to_string(), variable, command);
    if (std::system(script.c_str()) != 0) {
      stop_at(node, failure);
    }
  }

  void await_start(const Node& node) const {
    NodeStatus status;
    const auto is_new = [&] { return status.run != progress_.runs.at(node.name); };
    if (!await(std::min<Duration>(wait_, kLongestStart), [&] {
          status = status_of(node);
          return status.is_healthy && is_new();
        })) {
      stop_at(node, status.state == "down" || is_new()
                        ? fmt::format("it is {}: {}", status.state, status.detail)
                        : "the command did not restart it");
    }
  }

  // A bad upgrade must not spread.
  [[noreturn]] static void stop_at(const Node& node, std::string_view cause) {
    throw Error(
        "stopped at {}, since {}. The same command goes on from there, and resumes any node "
        "that is still drained",
        node.name, cause);
  }

  io::FleetFiles files_;
  RollOptions options_;
  Duration wait_;
  Progress progress_;
  std::vector<std::string> left_;
};

}  // namespace

void add_roll(CLI::App& app) {
  CLI::App* roll = app.add_subcommand("roll", "Restart or upgrade every node, with no stream lost");
  const auto options = std::make_shared<RollOptions>();
  roll->add_option("COMMAND", options->command,
                   "For sh: restarts $NODE, which has a $ROLE and an $ADDRESS")
      ->required();
  roll->add_option("--at-once", options->at_once, "The most relays to drain together")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  roll->add_option("--wait", options->wait_seconds, "Seconds for a node's streams and flows to end")
      ->check(CLI::Range(1, 86'400))
      ->capture_default_str();
  CLI::Option* detach = roll->add_flag(
      "--detach", options->detaches,
      "Drain each tap too, and start it empty: COMMAND runs $DETACH while a node is stopped");
  roll->add_option("--routes", options->routes,
                   "For sh: turns the routes over tap $NODE $ROUTES, off or on")
      ->type_name("COMMAND")
      ->needs(detach);
  roll->callback([=] { Roll(fleet_files_by_path(*roll), *options).run(); });
}

}  // namespace refract::ctl
