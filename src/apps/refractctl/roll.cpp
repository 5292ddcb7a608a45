// Restarts every node by a command of the operator's, in the order that an upgrade needs.

#include <cstdlib>
#include <thread>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/survey.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::Node;
using Nodes = std::vector<Node>;

constexpr Duration kLookAgain = 250ms;
// A tap that starts empty may take 270 s to be ready.
constexpr auto kLongestStart = 330s;

// What a roll that is killed leaves for the next.
struct Progress {
  static constexpr const char* kName = ".roll";

  std::string command;
  // By node: the run that it was in when its turn came.
  std::map<std::string, std::string> runs;
  // The relays that the roll has drained, and must resume.
  std::set<std::string> drained;

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Progress, command, runs, drained)
};

Progress read_progress(const io::FleetFiles& files) try {
  const auto text = files.read(Progress::kName);
  return text ? io::Json::parse(*text).get<Progress>() : Progress{};
} catch (const io::Json::exception&) {
  throw Error("{} is damaged; delete it, and resume any relay that should not be draining",
              files.resolve(Progress::kName).string());
}

class Roll {
 public:
  Roll(io::FleetFiles files, const std::string& command, size_t at_once, Duration wait)
      : files_(std::move(files)), at_once_(at_once), wait_(wait), progress_(read_progress(files_)) {
    if (std::exchange(progress_.command, command) != command) {
      progress_.runs.clear();
    }
  }

  void run() {
    // Or a node that an earlier roll's change has missed would be left as outdated.
    drain_only({});
    const config::Fleet fleet = files_.fleet();
    roll_relays({fleet.relays.begin(), fleet.relays.end()});
    for (const Node& node : fleet.nodes()) {
      if (!fleet.is_relay(node) && is_due(node)) {
        restart(node);
        await_start(node);
      }
    }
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

  // In one change, it resumes the others that it has drained. A relay that was draining stays so.
  void drain_only(const Nodes& relays) {
    std::set<std::string> wanted;
    for (const Node& relay : relays) {
      if (!relay.draining) {
        wanted.insert(relay.name);
      }
    }
    progress_.drained.insert(wanted.begin(), wanted.end());
    save();
    std::ignore = try_change(files_, [&](Change& change) {
      for (const Node& relay : change.fleet.relays) {
        if (progress_.drained.contains(relay.name)) {
          change.text.set(relay.name, {"draining", fmt::to_string(wanted.contains(relay.name))});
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
    const size_t most = std::min(at_once_, std::max<size_t>(serving / 2, 1));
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
      std::ranges::for_each(restart_when_idle(batch), [&](const Node& node) { await_start(node); });
    }
    drain_only({});
  }

  // Returns those that were restarted.
  Nodes restart_when_idle(Nodes waiting) {
    Nodes restarted;
    const Instant deadline = io::now() + wait_;
    while (!waiting.empty()) {
      std::this_thread::sleep_for(kLookAgain);
      std::erase_if(waiting, [&](const Node& relay) {
        const NodeStatus status = status_of(relay);
        if (status.state != "draining" && !status.drains_anyway) {
          leave(relay, fmt::format("it is {}: {}", status.state, status.detail));
        } else if (status.flows + status.streams == 0) {
          restart(restarted.emplace_back(relay));
        } else if (io::now() > deadline) {
          leave(relay, fmt::format("it still had {} streams", status.streams));
        } else {
          return false;
        }
        return true;
      });
    }
    return restarted;
  }

  // A node's name has no character that a shell would act on.
  void restart(const Node& node) const {
    fmt::print("Restarting {}.\n", node.name);
    std::fflush(stdout);
    const std::string script = fmt::format("export NODE={} ROLE={} ADDRESS={}\n{}", node.name,
                                           name_of(files_.fleet().role_of(node)),
                                           node.address.to_string(), progress_.command);
    if (std::system(script.c_str()) != 0) {
      stop_at(node, "the command failed");
    }
  }

  void await_start(const Node& node) const {
    const Instant deadline = io::now() + std::min<Duration>(wait_, kLongestStart);
    NodeStatus status = status_of(node);
    const auto is_new = [&] { return status.run != progress_.runs.at(node.name); };
    for (; !status.is_healthy || !is_new(); status = status_of(node)) {
      if (io::now() > deadline) {
        stop_at(node, status.state == "down" || is_new()
                          ? fmt::format("it is {}: {}", status.state, status.detail)
                          : "the command did not restart it");
      }
      std::this_thread::sleep_for(kLookAgain);
    }
  }

  // A bad upgrade must not spread.
  [[noreturn]] static void stop_at(const Node& node, std::string_view cause) {
    throw Error(
        "stopped at {}, since {}. The same command goes on from there, and resumes any relay "
        "that is still drained",
        node.name, cause);
  }

  io::FleetFiles files_;
  size_t at_once_;
  Duration wait_;
  Progress progress_;
  std::vector<std::string> left_;
};

}  // namespace

void add_roll(CLI::App& app) {
  CLI::App* roll = app.add_subcommand("roll", "Restart or upgrade every node, with no stream lost");
  const CLI::Option* command =
      roll->add_option("COMMAND", "For sh: restarts $NODE, which has a $ROLE and an $ADDRESS")
          ->required();
  const CLI::Option* at_once = roll->add_option("--at-once", "The most relays to drain together")
                                   ->check(CLI::Range(1, 1000))
                                   ->default_val(5);
  const CLI::Option* wait = roll->add_option("--wait", "Seconds for a relay's streams to end")
                                ->check(CLI::Range(1, 86'400))
                                ->default_val(1200);
  roll->callback([=] {
    Roll(fleet_files_by_path(*roll), command->as<std::string>(), at_once->as<size_t>(),
         1s * wait->as<int>())
        .run();
  });
}

}  // namespace refract::ctl
