// refractctl profile learn | show

#include "apps/refractctl/captures.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/profile_version.hpp"
#include "config/section.hpp"
#include "cover/draw.hpp"
#include "cover/learn/public_targets.hpp"
#include "cover/summary.hpp"
#include "io/system/files.hpp"
#include "io/system/yardstick.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

struct LearnOptions {
  std::vector<std::string> captures;
  std::vector<std::string> key_logs;
  std::string host;
  std::string out;
  // Keeps the recorded client's gaps from being scaled by the wrong machine's speed; that gain is
  // not measured. Off, since clients then cannot fit the gaps to their own speed. Turn it on if the
  // browser ran on another machine. See journal/decisions/personas-and-successors.md.
  bool elsewhere = false;
};

void learn(const io::FleetFiles& files, const LearnOptions& options) {
  require_not_archive(options.out);
  const std::string host = config::host_name(options.host);
  const uint8_t version = exists(files.fleet_path()) ? profile_version_of(files, files.fleet())
                                                     : cover::Profile::kNewestVersion;
  // Measured first, before the work of learning has heated the machine.
  const Duration yardstick =
      options.elsewhere ? 0ns : io::Yardstick(io::Yardstick::kThorough).read();
  cover::Learner::Result result = learn_from(host, options.captures, options.key_logs, version);
  cover::Profile profile = cover::Profile::parse(result.profile);
  profile.yardstick_ns = yardstick / 1ns;
  result.profile = profile.store();
  io::write_file(options.out, as_text(result.profile));
  fmt::print("Learned {} visits to {} into {} ({} bytes).\n", result.visits, host, options.out,
             result.profile.size());
  for (const auto& [reason, count] : result.skipped) {
    fmt::print("Left out: {} {}.\n", count, reason);
  }
  for (const cover::Side side : cover::kSides) {
    if (result.stalled[side]) {
      fmt::print(
          "The {}'s machine was short of CPU. Its stalls were taken out, but a capture of an idle "
          "one gives better cover.\n",
          side == cover::Side::kClient ? "browser" : "server");
    }
  }
  for (const std::string& warning : result.warnings) {
    fmt::print("It cannot be listed: {}.\n", warning);
  }
}

double milliseconds(Duration time) { return static_cast<double>(time.count()) / 1e6; }

void print_summary(const cover::Profile& profile) {
  const cover::Summary mean = cover::summarise(profile, 1000);
  fmt::print("host      {}\nid        {:08x}\nprotocol  {}\n", profile.host, profile.id,
             profile.protocol == cover::Protocol::kHttp2 ? "HTTP/2" : "HTTP/1.1");
  fmt::print("visits    {}, of which {} resumed\n", profile.recordings.size(),
             profile.pools[cover::opening_pool(true)].size());
  fmt::print("mean      {} bytes up and {} down, in {:.0f} ms and the time to carry them\n",
             mean.bytes.client, mean.bytes.server, milliseconds(mean.duration));
}

void print_visit(const cover::Profile& profile, const cover::Visit& visit) {
  constexpr std::array kActions{"record", "close_notify", "close", "reset"};
  for (const cover::Side side : cover::kSides) {
    fmt::print("\n{}  at (ms)  action         size  after peer, own  gap (ms)\n",
               side == cover::Side::kClient ? "client" : "server");
    for (size_t i = 0; i < visit.steps[side].size(); ++i) {
      const cover::Step& step = visit.steps[side][i];
      fmt::print("{:5} {:9.3f}  {:12} {:6} {:11} {:4} {:9.3f}{}", i + 1, milliseconds(step.nominal),
                 kActions[static_cast<size_t>(step.action)], step.size, step.after_peer,
                 step.after_own, milliseconds(step.gap), step.joined ? "  joined" : "");
      for (const cover::Part& part : visit.parts) {
        if (side == cover::Side::kClient && part.step == i &&
            part.kind == cover::Part::Kind::kHead) {
          fmt::print("  {}", profile.texts[part.text]);
        }
      }
      fmt::print("\n");
    }
  }
}

void add_learn(CLI::App& profile) {
  const auto options = std::make_shared<LearnOptions>();
  CLI::App& command =
      *profile.add_subcommand("learn", "Learn a profile from a real client's visits to a decoy");
  command
      .add_option("--capture", options->captures,
                  "A pcap or pcapng file of whole packets; best is one from each end")
      ->type_name("FILE")
      ->required();
  command.add_option("--keylog", options->key_logs, "The client's SSLKEYLOGFILE")
      ->type_name("FILE")
      ->required();
  command.add_option("--host", options->host, "The decoy's name, as hellos give it")->required();
  command.add_option("--out", options->out, "The profile to write")->type_name("FILE")->required();
  command.add_flag("--captured-elsewhere", options->elsewhere,
                   "The client ran on a machine of another speed than this one");
  command.callback([&command, options] { learn(fleet_files(command), *options); });
}

void add_show(CLI::App& profile) {
  CLI::App& command =
      *profile.add_subcommand("show", "Describe a profile, or a visit drawn from it");
  const CLI::Option* file = command.add_option("file", "The profile")->required();
  const CLI::Option* seed = command.add_option("--draw", "Also list the visit with this number")
                                ->type_name("N")
                                ->check(CLI::NonNegativeNumber);
  const CLI::Option* paths = command.add_flag("--paths")->description(
      "List only the paths that it would publish, one on a line");
  command.callback([file, seed, paths] {
    const auto loaded = cover::Profile::parse(as_bytes(io::read_file(file->as<std::string>())));
    if (!paths->empty()) {
      for (const std::string& target : cover::targets_of(loaded)) {
        fmt::print("{}\n", target);
      }
      return;
    }
    print_summary(loaded);
    if (!seed->empty()) {
      crypto::Random random(seed->as<uint64_t>());
      print_visit(loaded, draw(loaded, cover::Seed::fresh(loaded, true, random)));
    }
  });
}

}  // namespace

void add_profile(CLI::App& app) {
  CLI::App& profile = *app.add_subcommand("profile", "Learn how a decoy's visitors behave");
  profile.require_subcommand(1);
  add_learn(profile);
  add_show(profile);
}

}  // namespace refract::ctl
