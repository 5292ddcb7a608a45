// refractctl decoy count, and profile count

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/counting.hpp"
#include "apps/refractctl/decoys.hpp"
#include "apps/refractctl/pools.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/profile_version.hpp"
#include "apps/refractctl/site_records.hpp"
#include "config/section.hpp"
#include "io/survey/profile_size.hpp"

namespace refract::ctl {
namespace {

struct CountOptions : Counting {
  // A host, or a file.
  std::string subject;
  std::vector<std::string> addresses;
  uint16_t port = 443;
};

Bytes counted(const Examiner& examiner, cover::Profile profile,
              const std::vector<IpAddress>& addresses, uint16_t port, const CountOptions& options) {
  if (options.logs.empty() && options.tallies.empty()) {
    throw Error("name where the counts come from: --log FILE, or --tally FILE");
  }
  if (!profile.vetting.probed) {
    throw Error("the profile of {} may hold secret paths; run `refractctl profile probe` first",
                profile.host);
  }
  require_readable(examiner.files, examiner.fleet, cover::Profile::kNewestVersion,
                   "a counted site");
  examiner.require_consent(profile.host);
  count_site(profile, examiner.site(profile.host, {addresses.front(), port}), addresses,
             examiner.pem, options);
  return io::store_surveyed(profile);
}

cover::Profile profile_to_count(const io::Path& path) {
  return io::parse_file(
      path, [](const std::string& stored) { return cover::Profile::parse(as_bytes(stored)); });
}

void count_profile(const io::FleetFiles& files, const CountOptions& options) {
  require_not_archive(options.subject);
  require_current(files);
  const cover::Profile profile = profile_to_count(options.subject);
  std::vector<IpAddress> addresses;
  for (const std::string& word : options.addresses) {
    const auto address = IpAddress::parse(config::tidy(word));
    if (!address) {
      throw Error("\"{}\" is not an address", word);
    }
    addresses.push_back(*address);
  }
  addresses = addresses.empty() ? io::addresses_of(profile.host).to_check : addresses;
  io::write_file(options.subject,
                 as_text(counted(Examiner(files), profile, addresses, options.port, options)));
}

void count_decoy(const io::FleetFiles& files, const CountOptions& options) {
  const Examiner examiner(files);
  const std::vector<Holding> nodes = visit(files, examiner.fleet.nodes());
  require_informed(files, examiner.fleet, read_state(files), nodes);
  const config::Decoy& before = listed_decoy(examiner.fleet, options.subject);
  const io::Path path = files.resolve(before.profile);
  const std::string hash = io::content_hash(io::read_file(path));
  const std::string stored(
      as_text(counted(examiner, profile_to_count(path), before.addresses, before.port, options)));
  change_fleet(files, [&](Change& change) {
    const config::Decoy& decoy = listed_decoy(change.fleet, before.name);
    if (decoy.profile != before.profile) {
      throw Error("nothing was changed: {} has got another profile meanwhile", decoy.name);
    }
    NewDecoy listing{.host = decoy.name, .profile = stored};
    std::ranges::transform(decoy.addresses, std::back_inserter(listing.addresses),
                           &IpAddress::to_string);
    list_decoy(files, change, listing);
    change.intent.recounts = decoy.name;
    // It stays in the surveys' care, and they do not take this for another's profile.
    if (auto record = parse_record(read_record(files, change.state, decoy.name));
        record && record->profile == hash) {
      record->profile = io::content_hash(stored);
      put_record(change.files, decoy.name, *record);
    }
  });
}

void add_sources(CLI::App& command, CountOptions& options) {
  command.add_option("--log", options.logs, "The site's access log, gzipped or not")
      ->type_name("FILE");
  command.add_option("--tally", options.tallies, "From `refract-tap --census SECONDS --records`")
      ->type_name("FILE");
  command
      .add_option("--public", options.public_paths,
                  "Paths that anybody may know, though no page names them; one on a line")
      ->type_name("FILE");
  command.add_option("--pause", options.pause, "Seconds between two requests")
      ->check(CLI::Range(0.0, 600.0))
      ->capture_default_str();
}

}  // namespace

void add_count(CLI::App& app) {
  const auto options = std::make_shared<CountOptions>();
  CLI::App* decoy = app.get_subcommand("decoy")->add_subcommand(
      "count", "Have users ask for a listed site's files as often as its real visitors do");
  decoy->add_option("HOST", options->subject)->required()->transform(config::host_name);
  add_sources(*decoy, *options);
  decoy->callback([=] { count_decoy(fleet_files_by_path(*decoy), *options); });

  CLI::App* profile = app.get_subcommand("profile")->add_subcommand(
      "count", "The same as `decoy count`, for a probed profile that is not listed yet");
  profile->add_option("FILE", options->subject, "The profile")->required();
  add_sources(*profile, *options);
  profile->add_option("--address", options->addresses, "By default those in DNS");
  profile->add_option("--port", options->port)->capture_default_str();
  profile->callback([=] { count_profile(fleet_files(*profile), *options); });
}

}  // namespace refract::ctl
