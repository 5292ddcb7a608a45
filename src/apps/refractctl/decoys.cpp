// Commands on the list of decoys.

#include "apps/refractctl/decoys.hpp"

#include <fmt/ranges.h>

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/new_profiles.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/site_lists.hpp"
#include "apps/refractctl/site_records.hpp"
#include "config/section.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::FleetText;

// A site that is listed or removed by hand is no longer the surveys' to change.
void forget_survey(Change& change, std::string_view host) {
  change.files[record_name(io::Path(host).filename().string())] = std::nullopt;
}

void list_decoys(const io::FleetFiles& files, const std::vector<Listing>& listings) {
  change_fleet(files, [&](Change& change) {
    for (const Listing& listing : listings) {
      const std::string profile = io::read_file(listing.profile);
      if (profile.empty()) {
        throw Error("nothing was changed: {} is empty", listing.profile.string());
      }
      list_decoy(files, change, {listing.host, listing.addresses, profile, listing.port});
      require_vetted(files, change.fleet, listing.host, listing.profile);
      if (exists(files.resolve(record_name(listing.host)))) {
        fmt::print("Once {} is listed by hand, surveys only check it, unless you name it.\n",
                   listing.host);
      }
      forget_survey(change, listing.host);
      // This command is the operator's word that the site has consented.
      if (change.state.refusals.stands(No::kConsent, listing.host) &&
          !file_holds_only_get(listing.profile)) {
        change.state.refusals.take_back(No::kConsent, listing.host);
      }
    }
  });
}

void remove_decoy(const io::FleetFiles& files, const std::string& host) {
  const auto lists = [&](const config::Fleet& fleet) { return fleet.find_decoy(host) != nullptr; };
  const auto is_bundled = [&] {
    return std::ranges::count(published(files).value_or(config::Bundle()).decoys, host,
                              &config::Bundle::Decoy::name) > 0;
  };
  change_fleet(files, [&](Change& change) {
    change.intent.removes = host;
    // A site can be in the surveys' care and have no table.
    if (lists(change.fleet) || !(exists(files.resolve(record_name(host))) ||
                                 change.lingers(files, lists) || is_bundled())) {
      change.text.remove("decoy", host);
    }
    if (given_key(files, change.last) && !change.fleet.decoys.empty() &&
        config::parse_fleet(change.text.text(), "").decoys.empty()) {
      throw Error(
          "nothing was changed: it is the last decoy; add another first, or run `refractctl stop`");
    }
    forget_survey(change, host);
  });
}

// Whether two names may be of one site: one lies under the other, with "www." left aside.
bool are_akin(std::string_view one, std::string_view other) {
  const auto dotted = [](std::string_view name) {
    return fmt::format(".{}", name.substr(name.starts_with("www.") ? 4 : 0));
  };
  return dotted(one).ends_with(dotted(other)) || dotted(other).ends_with(dotted(one));
}

// Throws Error if the site may still be visited.
void require_left_alone(const io::FleetFiles& files, const std::string& host) {
  const config::Fleet fleet = files.fleet();
  const config::Decoy* table = fleet.find_decoy(host);
  if (table == nullptr) {
    throw Error("another command has removed the opt-out of {}", host);
  }
  const std::string& name = table->name;
  std::vector<std::string> akin;
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& decoy : *list) {
      if (are_akin(name, decoy.name)) {
        akin.push_back(decoy.name);
      }
    }
  }
  if (!akin.empty()) {
    throw Error("{} has opted out, but not {}; if that is the same site, opt it out too", name,
                fmt::join(akin, " or "));
  }
  if (fleet.decoys.empty() && !table->profile.empty() &&
      given_key(files, read_unchecked_state(files))) {
    throw Error(
        "{} has opted out, but no decoy is left over which to tell clients, so those that are not "
        "connected now go on trying it; list another, and give users the new bundle",
        name);
  }
}

void opt_out(const io::FleetFiles& files, const std::string& host) {
  change_fleet(files, [&](Change& change) {
    if (change.fleet.find_decoy(host) == nullptr) {
      fmt::print("No decoy has that name. None can be listed under it from now on.\n");
    }
    opt_out_in(change.text, change.fleet, host);
    // Also if it had opted out before, since another folder may have taken that back.
    change.state.refusals.say(No::kOptOut, host, change.intent.mark);
    forget_survey(change, host);
  });
  require_left_alone(files, host);
}

}  // namespace

void list_decoy(const io::FleetFiles& files, Change& change, const NewDecoy& decoy) {
  const config::Decoy* old = change.fleet.find_decoy(decoy.host);
  if (old != nullptr && old->opted_out) {
    throw Error("nothing was changed: {} has opted out", decoy.host);
  }
  std::vector<FleetText::Setting> settings{{"name", config::quoted_value(decoy.host)},
                                           {"addresses", config::quoted_list(decoy.addresses)}};
  if (!decoy.profile.empty()) {
    // Named by content, so that a refused change overwrites no profile in use.
    const std::string path = archive_name(io::content_hash(decoy.profile));
    io::write_file(files.resolve(path), decoy.profile);
    settings.emplace_back("profile", config::quoted_value(path));
    if (old == nullptr || old->profile != path) {
      settings.emplace_back("learned", std::to_string(io::wall_now().time_since_epoch() / 1s));
    }
  }
  if (!decoy.port.empty()) {
    settings.emplace_back("port", config::typed_value(decoy.port));
  }
  if (old == nullptr) {
    change.text.add("decoy", settings);
    return;
  }
  if (old->unlisted) {
    settings.emplace_back("unlisted", "false");
  }
  std::ranges::for_each(settings,
                        [&](const auto& setting) { change.text.set(old->name, setting); });
}

void add_decoys(CLI::App& app) {
  CLI::App* decoy =
      app.add_subcommand("decoy", "List, unlist and check decoys")->require_subcommand(1);

  CLI::App* add = decoy->add_subcommand(
      "add", "List a decoy, or give a listed one new addresses and a new profile");
  const auto listing = std::make_shared<Listing>();
  add->add_option("HOST", listing->host)->required()->transform(config::host_name);
  add->add_option("--address", listing->addresses, "Its IPv4 and IPv6 addresses")->required();
  add->add_option("--profile", listing->profile, "From `refractctl profile learn`")->required();
  add->add_option("--port", listing->port, "Its port (443)");
  add->callback([=] { list_decoys(fleet_files(*add), {*listing}); });

  CLI::App* import = decoy->add_subcommand("import", "Add every decoy of a list, or none");
  const CLI::Option* list =
      import->add_option("FILE", "Lines of HOST ADDRESS..., with each HOST.profile beside it")
          ->required();
  import->callback(
      [=] { list_decoys(fleet_files(*import), read_listings(list->as<std::string>())); });

  CLI::App* remove = decoy->add_subcommand("remove", "Unlist a decoy");
  const CLI::Option* removed = remove->add_option("HOST")->required()->transform(config::host_name);
  remove->callback([=] { remove_decoy(fleet_files(*remove), removed->as<std::string>()); });

  CLI::App* opting_out =
      decoy->add_subcommand("opt-out", "Stop using a site, and refuse to list it again");
  const CLI::Option* site =
      opting_out->add_option("HOST")->required()->transform(config::host_name);
  opting_out->callback([=] { opt_out(fleet_files(*opting_out), site->as<std::string>()); });
}

}  // namespace refract::ctl
