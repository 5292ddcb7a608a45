// Commands on the list of decoys.

#include <absl/strings/str_split.h>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "config/section.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::FleetText;

struct Listing {
  std::string host;
  std::vector<std::string> addresses;
  io::Path profile;
  // Empty leaves a listed decoy's port as it is.
  std::string port;
};

std::vector<std::string> profiles_before(const std::string& newest, const config::Decoy& decoy) {
  constexpr size_t kKept = 3;
  std::vector<std::string> earlier = decoy.earlier_profiles;
  earlier.insert(earlier.begin(), decoy.profile);
  std::erase(earlier, newest);
  earlier.resize(std::min(earlier.size(), kKept));
  return earlier;
}

void list_decoys(const io::FleetFiles& files, const std::vector<Listing>& listings) {
  change_fleet(files, [&](FleetText& text, const config::Fleet& fleet) {
    for (const Listing& listing : listings) {
      const std::string host = config::tidy(listing.host);
      if (std::ranges::count(fleet.opted_out, host, &config::Decoy::name) > 0) {
        throw Error("nothing was changed: {} has opted out", host);
      }
      // Named by content, so that a refused change overwrites no profile in use.
      const std::string stored = io::read_file(listing.profile);
      const std::string path = fmt::format(
          "profiles/{}.profile", to_hex(ByteView(crypto::hash(as_bytes(stored))).first(8)));
      io::write_file(files.resolve(path), stored);
      std::vector<FleetText::Setting> settings{
          {"name", config::quoted_value(host)},
          {"addresses", config::quoted_list(listing.addresses)},
          {"profile", config::quoted_value(path)}};
      if (!listing.port.empty()) {
        settings.emplace_back("port", config::typed_value(listing.port));
      }
      const auto old = std::ranges::find(fleet.decoys, host, &config::Decoy::name);
      if (old == fleet.decoys.end()) {
        text.add("decoy", settings);
      } else {
        text.set(host, {"earlier_profiles", config::quoted_list(profiles_before(path, *old))});
        std::ranges::for_each(settings, [&](const auto& setting) { text.set(host, setting); });
      }
    }
  });
}

std::vector<Listing> read_list(const io::Path& path) {
  std::vector<Listing> listings;
  const std::string text = io::read_text(path);
  size_t number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    const std::vector<std::string> words = absl::StrSplit(
        line.substr(0, line.find('#')), absl::ByAnyChar(" \t,;\""), absl::SkipEmpty());
    if (words.empty()) {
      continue;
    }
    if (words.size() < 2) {
      throw Error("{}:{}: expected a host name and its addresses", path.string(), number);
    }
    for (const std::string& word : std::span(words).subspan(1)) {
      if (!IpAddress::parse(word)) {
        throw Error("{}:{}: \"{}\" is not an address", path.string(), number, word);
      }
    }
    const std::string host = config::tidy(words[0]);
    listings.push_back(
        {host, {words.begin() + 1, words.end()}, path.parent_path() / (host + ".profile")});
  }
  if (listings.empty()) {
    throw Error("{} lists no decoy", path.string());
  }
  return listings;
}

}  // namespace

void add_decoys(CLI::App& app) {
  CLI::App* decoy =
      app.add_subcommand("decoy", "List, unlist and check decoys")->require_subcommand(1);

  CLI::App* add = decoy->add_subcommand(
      "add", "List a decoy, or give a listed one new addresses and a new profile");
  const auto listing = std::make_shared<Listing>();
  add->add_option("HOST", listing->host)->required();
  add->add_option("--address", listing->addresses, "Its IPv4 and IPv6 addresses")->required();
  add->add_option("--profile", listing->profile, "From `refractctl profile learn`")->required();
  add->add_option("--port", listing->port, "Its port (443)");
  add->callback([=] { list_decoys(fleet_files(*add), {*listing}); });

  CLI::App* import = decoy->add_subcommand("import", "Add every decoy of a list, or none");
  const CLI::Option* list =
      import->add_option("FILE", "Lines of HOST ADDRESS..., with each HOST.profile beside it")
          ->required();
  import->callback([=] { list_decoys(fleet_files(*import), read_list(list->as<std::string>())); });

  CLI::App* remove = decoy->add_subcommand("remove", "Unlist a decoy");
  const CLI::Option* removed = remove->add_option("HOST")->required();
  remove->callback([=] {
    const io::FleetFiles files = fleet_files(*remove);
    change_fleet(files, [&](FleetText& text, const config::Fleet&) {
      text.remove("decoy", removed->as<std::string>());
      if (exists(files.bundle_path()) && !files.fleet().decoys.empty() &&
          config::parse_fleet(text.text(), "").decoys.empty()) {
        throw Error(
            "nothing was changed: it is the last decoy; add another first, or run `refractctl "
            "stop`");
      }
    });
  });

  CLI::App* opt_out =
      decoy->add_subcommand("opt-out", "Stop using a site, and refuse to list it again");
  const CLI::Option* site = opt_out->add_option("HOST")->required();
  opt_out->callback([=] {
    change_setting(fleet_files(*opt_out), site->as<std::string>(), {"opted_out", "true"});
  });
}

}  // namespace refract::ctl
