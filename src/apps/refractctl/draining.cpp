// `drain`, `resume`, `relay swap` and `roll`, which take the steps that changes/maintenance.hpp
// decides on.

#include "apps/refractctl/draining.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/survey.hpp"
#include "io/system/clock.hpp"

namespace refract::ctl {
namespace {

constexpr const char* kNoteName = ".roll";

// Under the folder's lock. The same command after some days is another upgrade.
void edit_note(const io::FleetFiles& files, const std::function<void(Note&)>& edit) try {
  const io::Path path = files.resolve(kNoteName);
  Note note = io::Json::parse(files.read(kNoteName).value_or("{}")).get<Note>();
  if (exists(path) && last_write_time(path) < std::chrono::file_clock::now() - 72h) {
    note.upgrade.clear();
  }
  const Note old = note;
  edit(note);
  if (note != old) {
    const auto text = note == Note() ? std::nullopt : std::optional(io::Json(note).dump() + "\n");
    io::write_files(std::array{files.to_write(kNoteName, text)});
  }
} catch (const io::Json::exception&) {
  throw Error("{} is damaged; delete it, and resume any node that should not be draining",
              kNoteName);
}

io::Descriptor lock_out_rolls(const io::FleetFiles& files) {
  const io::Path path = files.resolve(".roll.lock");
  io::Descriptor lock(io::checked(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0644),
                                  "open " + path.string()));
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    throw Error("a `refractctl roll`, or its command, is still running in this folder");
  }
  return lock;
}

// A node's name has no character that a shell would act on. The shell holds the roll's lock, even
// if the roll is killed, and hands it to nothing that it starts.
void run_for(const io::FleetFiles& files, const Job& job, const Step& step) {
  const config::Fleet fleet = files.fleet();
  const config::Node node = fleet.node(step.nodes.at(0));
  const bool restarts = step.action == Do::kRestart;
  const std::string detach = fmt::format(
      "refract-tap --fleet /var/lib/refract/{0}/fleet.toml --name {0} --detach", node.name);
  const std::string script =
      fmt::format("export NODE={} ROLE={} ADDRESS={} ROUTES={} DETACH='{}'\n{{ :\n{}\n}} 9<&-",
                  node.name, name_of(fleet.role_of(node)), node.address.to_string(),
                  step.action == Do::kRoute ? "on" : "off",
                  job.detaches && fleet.role_of(node) == config::Role::kTap ? detach : "true",
                  restarts ? job.command : job.routes);
  if (std::system(script.c_str()) != 0) {
    if (restarts) {
      const FolderLock lock(files);
      edit_note(files, [&](Note& note) { note.forget_command(node.name); });
    }
    throw Error("stopped at {}, since the command{} failed. The same command goes on from there",
                node.name, restarts ? "" : " for routes");
  }
}

void carry_out(const io::FleetFiles& files, const Job& job) {
  Progress progress;
  const bool rolls = job.kind == Job::kRoll;
  bool delivered = true;
  for (Step step{Do::kWait}; step.action != Do::kEnd;) {
    std::this_thread::sleep_for(250ms);
    std::optional<FolderLock> lock(files);
    Statuses nodes;
    for (NodeStatus& node : survey(files, step.action == Do::kTry ? step.nodes.at(0) : "")) {
      nodes[node.name] = node;
    }
    edit_note(files, [&](Note& note) {
      progress.note = note;
      step = next_step(job, files.fleet(), nodes, io::now(), progress);
      note = progress.note;
    });
    lock.reset();
    if (step.action == Do::kFail) {
      throw Error("{}", step.message);
    }
    fmt::print("{}{}", step.message, step.message.empty() ? "" : "\n");
    std::fflush(stdout);
    if (step.action == Do::kDrain || step.action == Do::kResume) {
      delivered = set_draining(files, step.nodes, step.action == Do::kDrain, rolls);
    } else if (step.action == Do::kApply) {
      delivered = try_change(files, [&](Change& change) { change.intent.is_rolls = rolls; });
    } else if (step.action == Do::kRestart || step.action == Do::kRoute ||
               step.action == Do::kUnroute) {
      run_for(files, job, step);
    }
  }
  require_delivered(delivered || rolls);
}

}  // namespace

void require_no_command_for(const io::FleetFiles& files, const std::string& name) {
  edit_note(files, [&](const Note& note) {
    if (note.restarting.contains(name)) {
      lock_out_rolls(files);
    }
  });
}

bool set_draining(const io::FleetFiles& files, const std::vector<std::string>& names, bool drains,
                  bool by_roll) {
  return try_change(files, [&](Change& change) {
    change.intent.is_rolls = by_roll;
    edit_note(files, [&](Note& note) {
      for (const std::string& given : names) {
        const std::string name = change.fleet.node(given).name;
        if (!by_roll && !drains) {
          require_no_command_for(files, name);
        }
        if (note.allows(name, drains, by_roll)) {
          change.text.set(name, {"draining", fmt::to_string(drains)});
        }
      }
    });
  });
}

void add_draining(CLI::App& app) {
  const auto job = std::make_shared<Job>();
  const auto add = [job](CLI::App& parent, Job::Kind kind, const char* name, const char* help) {
    return parent.add_subcommand(name, help)->callback([job, kind, &parent] {
      const io::FleetFiles files = fleet_files_by_path(parent);
      const io::Descriptor lock = kind == Job::kRoll ? lock_out_rolls(files) : io::Descriptor();
      io::checked(kind == Job::kRoll ? dup2(lock.get(), 9) : 0, "hand the lock to the shell");
      job->kind = kind;
      carry_out(files, *job);
    });
  };
  CLI::App* swap = add(*app.get_subcommand("relay"), Job::kSwap, "swap",
                       "Move new streams to a spare relay at once, and let the old ones end");
  swap->add_option("OLD", job->node)->required();
  swap->add_option("NEW", job->spare)->required();

  CLI::App* drain =
      add(app, Job::kDrain, "drain", "Give a node no new work, and wait until it is idle");
  drain->add_option("NAME", job->node)->required();
  drain->add_option("--wait", job->wait_seconds, "Seconds (1200)")->check(CLI::Range(0, 86'400));

  CLI::App* resume = app.add_subcommand("resume", "End a node's drain");
  resume->add_option("NAME", job->node)->required();
  resume->callback(
      [=] { require_delivered(set_draining(fleet_files(*resume), {job->node}, false)); });

  CLI::App* roll =
      add(app, Job::kRoll, "roll", "Restart or upgrade all nodes, with no stream lost");
  roll->add_option("COMMAND", job->command,
                   "For sh: restarts $NODE, which has a $ROLE and an $ADDRESS")
      ->required();
  roll->add_option("--at-once", job->at_once, "The most relays to drain together (5)")
      ->check(CLI::Range(1, 1000));
  roll->add_option("--wait", job->wait_seconds, "Seconds for streams and flows to end (1200)")
      ->check(CLI::Range(1, 86'400));
  // Takes each tap out of service, so that it can start empty; there is no gain to measure. Off,
  // since a tap that keeps its table needs none of that. Give it when the changelog or
  // `refract-tap --check` asks for it. See journal/bugs/fixed/2046-upgrade-of-a-lone-tap.md.
  CLI::Option* detach = roll->add_flag(
      "--detach", job->detaches,
      "Drain each tap too, and start it empty: COMMAND runs $DETACH while a node is stopped");
  roll->add_option("--routes", job->routes,
                   "For sh: turns the routes over tap $NODE $ROUTES, off or on")
      ->type_name("COMMAND")
      ->needs(detach);
}

}  // namespace refract::ctl
