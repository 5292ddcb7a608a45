// refractctl decoy candidates

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/long_connections.hpp"
#include "apps/refractctl/site_check.hpp"
#include "census/candidates.hpp"
#include "config/catalogue.hpp"

namespace refract::ctl {
namespace {

struct CandidateOptions {
  std::vector<std::string> files;
  double relay_ms = 1;
  size_t most = 100;
};

std::vector<census::Census> read_censuses(const std::vector<std::string>& files) {
  std::vector<census::Census> censuses;
  for (const std::string& file : files) {
    census::Census census = io::parse_file(file, census::Census::parse);
    if (census.servers.empty()) {
      spdlog::warn("{} holds no server; count for longer, or see to its --clients", file);
    } else if (std::ranges::count(censuses, census) > 0) {
      throw Error("{} is the same census as an earlier file", file);
    }
    censuses.push_back(std::move(census));
  }
  if (const double overlap = census::overlap_of(censuses); overlap < 0.8) {
    spdlog::warn(
        "the taps counted together for only {:.0f}% of the time, so sites whose two directions "
        "cross different taps may seem one-way",
        100 * overlap);
  }
  return censuses;
}

std::string figures_of(const census::Candidate& site) {
  const size_t more = site.addresses.size() - 1;
  const std::string shares = shares_of(site.kinds);
  return fmt::format(
      "{} connections, {:.0f}% both ways, {}at {}{}{}", site.connections, 100 * site.both_ways,
      site.round_trip ? fmt::format("{:.1f} ms{}, ", *site.round_trip / 1.0ms,
                                    site.by_two_clocks ? " by two clocks" : "")
                      : "",
      site.addresses.front().to_string(), more > 0 ? fmt::format(" and {} more", more) : "",
      shares.empty() ? "" : "; " + shares);
}

// For each kind of long connection that no listed decoy has, the busiest of the `fit` that do.
void print_lacks(const io::FleetFiles& files, const config::Fleet& fleet,
                 std::span<const census::Candidate> fit) {
  constexpr size_t kMostNamed = 5;
  std::array<bool, census::kKindNames.size()> has{};
  // Clients begin with those of the bundle.
  for (const config::Decoy& decoy :
       std::span(fleet.decoys).first(std::min(fleet.decoys.size(), config::kMaxStarters))) {
    const census::Kinds kinds = io::parse_file(
        files.resolve(decoy.profile),
        [](std::string_view stored) { return kinds_of(cover::Profile::parse(as_bytes(stored))); });
    for (size_t kind = 0; kind < has.size(); ++kind) {
      has[kind] |= kinds.supplies(kind);
    }
  }
  for (size_t kind = 0; kind < has.size(); ++kind) {
    std::vector<std::string_view> names;
    for (const census::Candidate& site : fit) {
      if (site.kinds.supplies(kind) && names.size() < kMostNamed) {
        names.push_back(site.name);
      }
    }
    if (!has[kind]) {
      fmt::print("# The station lacks {} ({}). {}.\n", census::kKindNames[kind], use_of(kind),
                 names.empty() ? "No candidate showed any"
                               : fmt::format("They were seen at {}", fmt::join(names, ", ")));
    }
  }
}

void print_candidates(const io::FleetFiles& files, const CandidateOptions& options) {
  const config::Fleet fleet = exists(files.fleet_path()) ? files.fleet() : config::Fleet();
  const auto least = duration_cast<Duration>(options.relay_ms * 1ms) + kLeastSlack;
  size_t named = 0;
  size_t left_out = 0;
  std::vector<census::Candidate> fit;
  for (const census::Candidate& site : find_candidates(read_censuses(options.files), least)) {
    const config::Decoy* known = fleet.find_decoy(site.name);
    const std::string obstacle = known == nullptr   ? site.obstacle
                                 : known->opted_out ? "opted out"
                                 : known->unlisted  ? "unlisted"
                                                    : "listed already";
    if (obstacle.empty()) {
      fit.push_back(site);
    }
    if (obstacle.empty() && named++ < options.most) {
      fmt::print("{:32} # {}\n", site.name, figures_of(site));
    } else if (!obstacle.empty() && left_out++ < options.most) {
      fmt::print("# {:32} {}: {}\n", site.name, obstacle, figures_of(site));
    }
  }
  std::fflush(stdout);
  if (named == 0) {
    throw Error("of the {} site(s) that were counted, none is new and worth a survey", left_out);
  }
  print_lacks(files, fleet, fit);
  fmt::print("# {} of {} sites are worth a survey{}.\n", named, named + left_out,
             named > options.most ? "; --most names more of them" : "");
}

}  // namespace

void add_decoy_candidates(CLI::App& app) {
  const auto options = std::make_shared<CandidateOptions>();
  CLI::App* command = app.get_subcommand("decoy")->add_subcommand(
      "candidates", "Print the sites that are worth a survey, as a file for `decoy survey --file`");
  command
      ->add_option("CENSUS", options->files,
                   "What `refract-tap --census` printed, from every tap of one route group")
      ->required();
  command->add_option("--relay-ms", options->relay_ms, "The round trip from the taps to the relays")
      ->check(CLI::Range(0.0, 1000.0))
      ->capture_default_str();
  command->add_option("--most", options->most, "How many sites to name")
      ->check(CLI::Range(1, 100'000))
      ->capture_default_str();
  command->callback([=] { print_candidates(fleet_files(*command), *options); });
}

}  // namespace refract::ctl
