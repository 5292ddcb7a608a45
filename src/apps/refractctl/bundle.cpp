#include <absl/strings/escaping.h>
#include <fmt/chrono.h>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/publish.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

void print(const config::Bundle& bundle) {
  fmt::print("publisher    {}\nserial       {}\nexpires      {:%Y-%m-%d}\nstation key  {}\n",
             config::fingerprint(bundle.publisher), bundle.serial,
             fmt::gmtime(bundle.expires.time_since_epoch().count()), bundle.station_key);
  for (const config::Bundle::Decoy& decoy : bundle.decoys) {
    // Anyone can sign a bundle, so its text must not reach the terminal as control codes.
    fmt::print("decoy        {}\n", absl::CHexEscape(decoy.name));
  }
  for (const config::OptOut& mark : bundle.opt_outs) {
    fmt::print("opted out    {}\n", to_hex(mark));
  }
}

}  // namespace

void add_bundle(CLI::App& app) {
  CLI::App* bundle = app.add_subcommand("bundle", "Sign bundle.txt, the one line that users need");
  const CLI::Option* days = bundle->add_option("--days", "How long it is valid")
                                ->check(CLI::Range(1, 3650))
                                ->default_val(kBundleLife.count());
  CLI::App* show =
      bundle->add_subcommand("show", "Check a bundle or an invitation, and print what it holds");
  const CLI::Option* file = show->add_option("FILE")->required();

  bundle->callback([=] {
    if (show->parsed()) {
      print(config::open_bundle(io::read_text(file->as<std::string>())));
      return;
    }
    const io::FleetFiles files = fleet_files(*bundle);
    const bool delivered = try_change(files, [&](Change& change) {
      // With none, it can still tell users that the last has opted out.
      if (change.fleet.decoys.empty() && (change.fleet.opted_out.empty() || !published(files))) {
        throw Error(
            "a bundle needs a decoy; list one with `refractctl decoy survey` or `decoy add`");
      }
      change.bundle_life = std::chrono::days(days->as<int>());
    });
    print(published(files).value());
    fmt::print("Give users {}, and the publisher's fingerprint by another way.\n",
               files.bundle_path().string());
    require_delivered(delivered);
  });
}

}  // namespace refract::ctl
