// refractctl decoy cost

#include <fmt/ranges.h>

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/long_connections.hpp"
#include "apps/refractctl/pools.hpp"
#include "config/catalogue.hpp"
#include "config/section.hpp"
#include "cover/profile.hpp"
#include "rehearsal/costs.hpp"

namespace refract::ctl {
namespace {

using Use = model::Costs::Use;

std::vector<Bytes> chosen_profiles(const io::FleetFiles& files,
                                   const std::vector<std::string>& hosts) {
  const config::Fleet fleet = files.fleet();
  for (const std::string& host : hosts) {
    listed_decoy(fleet, host);
  }
  std::vector<Bytes> profiles;
  for (const config::Decoy& decoy : fleet.decoys) {
    if (profiles.size() < config::kMaxStarters &&
        (hosts.empty() || std::ranges::count(hosts, decoy.name) > 0)) {
      profiles.push_back(io::parse_file(files.resolve(decoy.profile), [](std::string_view stored) {
        cover::Profile::parse(as_bytes(stored));
        return to_bytes(as_bytes(stored));
      }));
    }
  }
  if (profiles.empty()) {
    throw Error("the station lists no decoy; run `refractctl decoy survey` first");
  }
  return profiles;
}

struct Row {
  std::string_view what;
  Use use;
  // Beyond either figure the mix lacks something.
  Use fair;
  std::string detail;
  std::string_view lack;

  [[nodiscard]] std::string price() const {
    if (!std::isfinite(use.seconds)) {
      return "does not get through";
    }
    const std::string others = !std::isfinite(use.most_megabytes) ? "; for some users it fails"
                               : use.most_megabytes > 2 * use.megabytes
                                   ? fmt::format("; some users pay {:.0f} MB", use.most_megabytes)
                                   : "";
    return fmt::format("{:6.1f} MB {}{}", use.megabytes, detail, others);
  }
};

std::vector<Row> rows_of(const model::Costs& costs) {
  const auto& [page, direct, chat, idling, upload] = costs;
  return {
      {"A page of 2 MB",
       page,
       {3 * direct.seconds, 3 * model::kPageMegabytes},
       fmt::format("and {:.1f} s, where {:.1f} s would do with no censor", page.seconds,
                   direct.seconds),
       "pages: sites of many quick requests, such as an API or a map's tiles, beside sites of 100 "
       "KB "
       "to 1 MB a visit"},
      {"A chat",
       chat,
       {3, 50},
       fmt::format("an hour, with nine answers in ten within {:.1f} s", chat.seconds),
       "chats: a site whose visits are under 50 KB, and make a small request every few seconds"},
      {"An idle messenger",
       idling,
       {5, 20},
       fmt::format("an hour, with pushes up to {:.1f} s late", idling.seconds),
       "idling: a site whose light pages keep an event stream open, or poll every second or two"},
      {"Sending 1 MB",
       upload,
       {20, 25},
       fmt::format("and {:.1f} s", upload.seconds),
       "uploads: a site that has consented to uploads, or one of many requests with short "
       "answers"}};
}

void print_long_connections(std::span<const Bytes> profiles) {
  std::array<std::vector<std::string>, census::kKindNames.size()> hosts;
  for (const Bytes& stored : profiles) {
    const cover::Profile profile = cover::Profile::parse(stored);
    const census::Kinds kinds = kinds_of(profile);
    for (size_t kind = 0; kind < hosts.size(); ++kind) {
      if (kinds.supplies(kind)) {
        hosts[kind].push_back(profile.host);
      }
    }
  }
  fmt::print(
      "Its long connections; `decoy candidates` names sites with those that it has none of:\n");
  for (size_t kind = 0; kind < hosts.size(); ++kind) {
    fmt::print("  {:18} {}\n", census::kKindNames[kind],
               hosts[kind].empty() ? fmt::format("none ({})", use_of(kind))
                                   : fmt::format("{}", fmt::join(hosts[kind], ", ")));
  }
}

void print_costs(const io::FleetFiles& files, const std::vector<std::string>& hosts) {
  const std::vector<Bytes> profiles = chosen_profiles(files, hosts);
  fmt::print(
      "A user on 50 Mbit/s down and 10 up, 80 ms from {} decoy(s) that all work, pays about:\n",
      profiles.size());
  std::fflush(stdout);
  const std::vector<Row> rows = rows_of(model::costs_of(profiles));
  for (const Row& row : rows) {
    fmt::print("  {:18} {}\n", row.what, row.price());
  }
  for (const Row& row : rows) {
    if (row.use.seconds > row.fair.seconds || row.use.megabytes > row.fair.megabytes) {
      fmt::print("The mix lacks, for {}.\n", row.lack);
    }
  }
  print_long_connections(profiles);
}

}  // namespace

void add_decoy_cost(CLI::App& app) {
  const auto hosts = std::make_shared<std::vector<std::string>>();
  CLI::App* command = app.get_subcommand("decoy")->add_subcommand(
      "cost", "Say what the bundle's decoys cost a user, and which kind of site they lack");
  command->add_option("HOST", *hosts, "Only these, as for a user who reaches no other")
      ->transform(config::host_name);
  command->callback([=] { print_costs(fleet_files(*command), *hosts); });
}

}  // namespace refract::ctl
