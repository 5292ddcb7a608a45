#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/new_profiles.hpp"
#include "apps/refractctl/profile_version.hpp"
#include "apps/refractctl/status_page.hpp"
#include "apps/refractctl/survey.hpp"
#include "config/fleet_releases.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

void print_table(const std::vector<NodeStatus>& nodes) {
  size_t width = 4;
  for (const NodeStatus& node : nodes) {
    width = std::max(width, node.name.size());
  }
  const auto row = [width](const auto& name, const auto&... cells) {
    std::string line =
        fmt::format("{:{}}  {:6}  {:9}  {:7}  {:>7}  {:>8}  {:>7}  {:>4}  {:>8}  {:>7}  {}", name,
                    width, cells...);
    fmt::print("{}\n", line.erase(line.find_last_not_of(' ') + 1));
  };
  row("NODE", "ROLE", "STATE", "VERSION", "FLOWS", "TAGS", "TUNNELS", "LOAD", "HANDOFFS", "PLAIN",
      "");
  for (const NodeStatus& node : nodes) {
    const std::string_view role = name_of(node.role), state = name_of(node.state);
    const std::string version = absl::CHexEscape(node.version);
    const std::string detail = absl::Utf8SafeCHexEscape(node.detail);
    if (node.is_down()) {
      row(node.name, role, state, "-", "-", "-", "-", "-", "-", "-", detail);
    } else if (node.role == config::Role::kWarden) {
      row(node.name, role, state, version, "-", "-", "-", "-", "-", "-", detail);
    } else if (node.role == config::Role::kTap) {
      row(node.name, role, state, version, node.flows, node.tags, "-", "-", "-", "-", detail);
    } else {
      auto handoffs = node.handoffs;
      row(node.name, role, state, version, node.flows, "-", node.tunnels,
          fmt::format("{:.0f}%", 100 * node.load), handoffs["won"],
          handoffs["refused"] + handoffs["lost"], detail);
    }
  }
}

// The busiest come first.
io::Json use_of_decoys(const io::FleetFiles& files, const std::vector<NodeStatus>& nodes) {
  std::vector<io::Json> rows;
  for (const config::Decoy& decoy : files.fleet().decoys) {
    uint64_t followed = 0;
    uint64_t won = 0;
    for (const NodeStatus& node : nodes) {
      if (const auto use = node.decoys.find(decoy.name); use != node.decoys.end()) {
        followed += use->second.first;
        won += use->second.second;
      }
    }
    const auto age = io::wall_now().time_since_epoch() - 1s * decoy.visits_date();
    rows.push_back({{"name", decoy.name},
                    {"flows", followed},
                    {"won", won},
                    {"age_days", decoy.learned == 0 ? io::Json() : io::Json(age / 24h)}});
  }
  std::ranges::sort(rows, {}, [](const io::Json& row) {
    return std::pair(-row["flows"].get<int64_t>(), row["name"].get<std::string>());
  });
  return rows;
}

void print_decoys(const io::Json& rows) {
  fmt::print("{:>10}  {:>4}  {:>4}  DECOY\n", "FLOWS", "WON", "DAYS");
  for (const io::Json& row : rows) {
    const uint64_t flows = row["flows"];
    fmt::print("{:10}  {:>4}  {:>4}  {}\n", flows,
               flows == 0 ? "-" : fmt::format("{}%", 100 * row["won"].get<uint64_t>() / flows),
               row["age_days"].is_null() ? "-" : row["age_days"].dump(),
               row["name"].get<std::string>());
  }
}

// Relays that were listed with no such statement serve nobody.
void ask_about_nats(const config::Fleet& fleet, const std::vector<NodeStatus>& nodes) {
  // In the middle of an upgrade, nodes before 0.6.0 would refuse a fleet file with the answers.
  if (std::ranges::any_of(nodes, [](const NodeStatus& node) {
        return !node.is_down() &&
               !config::keys_unknown_to(node.version, "[[relay]]\nnat64_prefixes = []").empty();
      })) {
    return;
  }
  const auto ask = [&](auto statement, const char* question, const char* setting) {
    std::vector<std::string> names;
    for (const config::Relay& relay : fleet.relays) {
      if (!(relay.*statement)) {
        names.push_back(relay.name);
      }
    }
    if (!names.empty()) {
      fmt::print(stderr,
                 "warning: {} {}? Until you say, such a relay serves nobody. Answer with "
                 "`refractctl set {} {}`, or with `none` as the value.\n",
                 question, absl::StrJoin(names, ", "), names.size() == 1 ? names[0] : "NAME",
                 setting);
    }
  };
  ask(&config::Relay::public_addresses, "does a NAT forward an address to the host of",
      "public_addresses ADDRESS");
  ask(&config::Relay::nat64_prefixes, "is a NAT64 within reach of", "nat64_prefixes PREFIX");
}

// Routers hash each direction of a flow onto a bundle's members. So if one of N has no tap, one
// in N of the flows whose tags were seen come back past all taps.
void warn_of_untapped_links(const std::vector<NodeStatus>& nodes) {
  // The alert RefractFlowsMissTheTaps has the same share.
  constexpr uint64_t kMostPercent = 2;
  constexpr uint64_t kFewestFlows = 50;
  uint64_t missed = 0;
  uint64_t tagged = 0;
  for (NodeStatus node : nodes) {
    missed += node.reasons["no_gate"];
    tagged += node.handoffs["won"] + node.handoffs["refused"] + node.handoffs["lost"];
  }
  if (missed >= kFewestFlows && 100 * missed > kMostPercent * tagged) {
    fmt::print(stderr,
               "warning: {:.0f}% of tagged flows since the relays started had no working tap on "
               "their way back. If a link is a bundle (LAG or ECMP), tap every member. `refractctl "
               "status --decoys` shows which decoys lose flows.\n",
               100.0 * static_cast<double>(missed) / static_cast<double>(tagged));
  }
}

}  // namespace

void add_status(CLI::App& app) {
  CLI::App* status = app.add_subcommand("status", "Show every node's state and counters");
  CLI::Option* json = status->add_flag("--json")->description("As JSON");
  CLI::Option* decoys =
      status->add_flag("--decoys")->description("Each decoy's use, share of flows won, and age");
  const CLI::Option* serve = status->add_option("--serve", "As a live page on ADDRESS:PORT")
                                 ->expected(0, 1)
                                 ->excludes(json, decoys)
                                 ->default_str("127.0.0.1:9400");
  status->callback([=] {
    const io::FleetFiles files = fleet_files(*status);
    if (serve->count() > 0) {
      const std::string given = serve->as<std::string>();
      const auto listen = Endpoint::parse(given.empty() ? serve->get_default_str() : given);
      if (!listen) {
        throw Error("--serve needs an address and a port, such as 127.0.0.1:9400");
      }
      serve_status_page(files, *listen);
    } else if (json->count() > 0) {
      const std::vector<NodeStatus> nodes = survey(files);
      fmt::print("{}\n",
                 io::Json{{"nodes", nodes}, {"decoys", use_of_decoys(files, nodes)}}.dump(2));
    } else if (decoys->count() > 0) {
      print_decoys(use_of_decoys(files, survey(files)));
    } else {
      const std::vector<NodeStatus> nodes = survey(files);
      print_table(nodes);
      warn_of_untapped_links(nodes);
      warn_of_old_profiles(files, files.fleet());
      note_older_version(files, files.fleet());
      ask_about_nats(files.fleet(), nodes);
    }
  });
}

}  // namespace refract::ctl
