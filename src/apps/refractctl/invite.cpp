#include <fmt/chrono.h>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/inviter.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/qr_code.hpp"
#include "io/system/clock.hpp"

namespace refract::ctl {
namespace {

struct InviteOptions {
  Inviter::Settings settings;
  int days = 30;
  size_t count = 1;
  std::string name = "invitation";
};

// Relays know the samples only of the profiles that they were sent, as the bundle's starters are.
Inviter inviter_of(const io::FleetFiles& files, const config::Bundle& bundle,
                   const Inviter::Settings& settings) {
  Inviter inviter(bundle, files.key("publisher"), settings);
  for (const config::Decoy& listed : files.fleet().decoys) {
    const auto decoy = std::ranges::find(bundle.decoys, listed.name, &config::Bundle::Decoy::name);
    if (decoy == bundle.decoys.end()) {
      continue;
    }
    const cover::Profile profile = io::parse_file(
        files.resolve(listed.profile),
        [](const std::string& stored) { return cover::Profile::parse(as_bytes(stored)); });
    if (cover::starter_profile(profile) == decoy->profile) {
      inviter.add(*decoy, profile);
    }
  }
  return inviter;
}

void write_invitation(const std::string& name, const std::string& link) {
  const auto picture = qr_code_of(link);
  // An earlier link's picture must not stay beside this one.
  io::write_files(
      std::array{io::FileWrite{name + ".txt", link + "\n"}, io::FileWrite{name + ".png", picture}});
  fmt::print("{}.txt  {} characters; {}\n", name, link.size(),
             picture ? "its QR code is " + name + ".png"
                     : "too long for a QR code, but try fewer --decoys");
}

void invite(const io::FleetFiles& files, InviteOptions options) {
  const std::optional<config::Bundle> bundle = published(files);
  if (!bundle) {
    throw Error("an invitation stands for a bundle, so first run `refractctl bundle`");
  }
  if (bundle->publisher != crypto::verifying_key(files.key("publisher"))) {
    throw Error("{} is from another publisher; run `refractctl bundle`",
                files.bundle_path().string());
  }
  require_current(files);
  config::check_fresh(*bundle, io::wall_now());
  options.settings.expires =
      std::min<WallTime>(bundle->expires, io::wall_now() + std::chrono::days(options.days));
  Inviter inviter = inviter_of(files, *bundle, options.settings);
  crypto::Random random = io::system_random();
  for (size_t number = 1; number <= options.count; ++number) {
    write_invitation(options.count == 1 ? options.name : fmt::format("{}-{}", options.name, number),
                     inviter.invite(random));
  }
  fmt::print(
      "publisher    {}\nexpires      {:%Y-%m-%d}\n{}\nGive the fingerprint by another way.\n",
      config::fingerprint(bundle->publisher),
      fmt::gmtime(options.settings.expires.time_since_epoch().count()),
      options.settings.is_for_many
          ? "Any number of people may use one link."
          : "Give each person a link of their own; for a post, use --for-many.");
}

}  // namespace

void add_invite(CLI::App& app) {
  const auto options = std::make_shared<InviteOptions>();
  CLI::App* command = app.add_subcommand(
      "invite", "Write a refract:// link that lets a new user in, and its QR code");
  command->add_option("--out", options->name, "Write NAME.txt and NAME.png")
      ->type_name("NAME")
      ->capture_default_str();
  command->add_option("--count", options->count, "Write so many, as NAME-1.txt and so on")
      ->check(CLI::Range(1, 10'000));
  command->add_option("--days", options->days, "How long it is valid")
      ->check(CLI::Range(1, 3650))
      ->capture_default_str();
  command
      ->add_option("--decoys", options->settings.decoys,
                   "How many it names. With fewer it is shorter, and works on fewer networks")
      ->check(CLI::Range(1, 48))
      ->capture_default_str();
  // A crowd that shares one link is then as hard to recognise as with the bundle. Off, since the
  // link is about twice as long. Set it for a post. See journal/decisions/invitations.md.
  command->add_flag("--for-many", options->settings.is_for_many,
                    "Make a longer link, which many people can share");
  command->callback([=] { invite(fleet_files(*command), *options); });
}

}  // namespace refract::ctl
