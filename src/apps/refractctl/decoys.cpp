// Commands on the list of decoys.

#include "apps/refractctl/decoys.hpp"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/site_survey.hpp"
#include "config/section.hpp"
#include "io/system/clock.hpp"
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

// A site that is listed or removed by hand is no longer the surveys' to change.
void forget_survey(const io::FleetFiles& files, std::string_view host) {
  std::error_code no_such_name;
  remove(record_path(files, io::Path(config::tidy(host)).filename().string()), no_such_name);
}

void list_decoys(const io::FleetFiles& files, const std::vector<Listing>& listings) {
  const bool delivered = try_change(files, [&](FleetText& text, const config::Fleet& fleet) {
    for (const Listing& listing : listings) {
      const std::string profile = io::read_file(listing.profile);
      if (profile.empty()) {
        throw Error("nothing was changed: {} is empty", listing.profile.string());
      }
      list_decoy(files, text, fleet,
                 {config::tidy(listing.host), listing.addresses, profile, listing.port});
    }
  });
  std::ranges::for_each(listings,
                        [&](const Listing& listing) { forget_survey(files, listing.host); });
  require_delivered(delivered);
}

std::vector<Listing> read_list(const io::Path& path) {
  std::vector<Listing> listings;
  read_lines(path, [&](const std::vector<std::string>& words) {
    if (words.size() < 2) {
      throw Error("expected a host name and its addresses");
    }
    for (const std::string& word : std::span(words).subspan(1)) {
      if (!IpAddress::parse(word)) {
        throw Error("\"{}\" is not an address", word);
      }
    }
    const std::string host = config::tidy(words[0]);
    listings.push_back(
        {host, {words.begin() + 1, words.end()}, path.parent_path() / (host + ".profile")});
  });
  if (listings.empty()) {
    throw Error("{} lists no decoy", path.string());
  }
  return listings;
}

void remove_decoy(const io::FleetFiles& files, const std::string& host) {
  const bool surveyed = exists(record_path(files, config::tidy(host)));
  const bool delivered = try_change(files, [&](FleetText& text, const config::Fleet& fleet) {
    // A survey may have unlisted it for now.
    if (!surveyed ||
        std::ranges::count(fleet.decoys, config::tidy(host), &config::Decoy::name) +
                std::ranges::count(fleet.opted_out, config::tidy(host), &config::Decoy::name) >
            0) {
      text.remove("decoy", host);
    }
    if (exists(files.bundle_path()) && !fleet.decoys.empty() &&
        config::parse_fleet(text.text(), "").decoys.empty()) {
      throw Error(
          "nothing was changed: it is the last decoy; add another first, or run `refractctl stop`");
    }
  });
  forget_survey(files, host);
  require_delivered(delivered);
}

}  // namespace

void list_decoy(const io::FleetFiles& files, FleetText& text, const config::Fleet& fleet,
                const NewDecoy& decoy) {
  if (std::ranges::count(fleet.opted_out, decoy.host, &config::Decoy::name) > 0) {
    throw Error("nothing was changed: {} has opted out", decoy.host);
  }
  const auto old = std::ranges::find(fleet.decoys, decoy.host, &config::Decoy::name);
  std::vector<FleetText::Setting> settings{{"name", config::quoted_value(decoy.host)},
                                           {"addresses", config::quoted_list(decoy.addresses)}};
  if (!decoy.profile.empty()) {
    // Named by content, so that a refused change overwrites no profile in use.
    const crypto::Key hash = crypto::hash(as_bytes(decoy.profile));
    const std::string path = fmt::format("profiles/{}.profile", to_hex(ByteView(hash).first(8)));
    io::write_file(files.resolve(path), decoy.profile);
    settings.emplace_back("profile", config::quoted_value(path));
    if (old == fleet.decoys.end() || old->profile != path) {
      settings.emplace_back("learned", std::to_string(io::wall_now().time_since_epoch() / 1s));
    }
    if (old != fleet.decoys.end()) {
      settings.emplace_back("earlier_profiles", config::quoted_list(profiles_before(path, *old)));
    }
  }
  if (!decoy.port.empty()) {
    settings.emplace_back("port", config::typed_value(decoy.port));
  }
  if (old == fleet.decoys.end()) {
    text.add("decoy", settings);
  } else {
    std::ranges::for_each(settings, [&](const auto& setting) { text.set(decoy.host, setting); });
  }
}

void read_lines(const io::Path& path, const std::function<void(std::vector<std::string>)>& handle) {
  std::string text = io::read_text(path);
  // What a spreadsheet puts in a cell that it cannot compute begins no comment.
  for (const std::string error : {"N/A", "REF!", "VALUE!", "NAME?", "NUM!", "DIV/0!"}) {
    absl::StrReplaceAll({{"#" + error, error}}, &text);
  }
  size_t number = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    ++number;
    std::vector<std::string> words = absl::StrSplit(line.substr(0, line.find('#')),
                                                    absl::ByAnyChar(" \t,;\""), absl::SkipEmpty());
    try {
      if (!words.empty()) {
        handle(std::move(words));
      }
    } catch (const Error& error) {
      throw Error("{}:{}: {}", path.string(), number, error.what());
    }
  }
}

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
  remove->callback([=] { remove_decoy(fleet_files(*remove), removed->as<std::string>()); });

  CLI::App* opt_out =
      decoy->add_subcommand("opt-out", "Stop using a site, and refuse to list it again");
  const CLI::Option* site = opt_out->add_option("HOST")->required();
  opt_out->callback([=] {
    change_setting(fleet_files(*opt_out), site->as<std::string>(), {"opted_out", "true"});
  });
}

}  // namespace refract::ctl
