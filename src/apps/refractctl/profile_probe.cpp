// refractctl profile probe

#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/site_check.hpp"
#include "config/section.hpp"
#include "io/survey/decoy_probe.hpp"
#include "io/survey/limits_probe.hpp"
#include "io/system/files.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

struct Options {
  std::string file;
  std::string address;
  uint16_t port = 443;
  unsigned seconds = 330;
};

std::string describe(const cover::Parting& parting) {
  std::string text;
  for (const uint16_t size : parting.records) {
    text += fmt::format("{} bytes, ", size);
  }
  return text + (parting.resets ? "RST" : "FIN");
}

void print(const cover::Limits& limits) {
  constexpr std::array<std::string_view, cover::kOddities> kNames{
      "forged record",    "empty record", "overlong record",
      "ChangeCipherSpec", "plain alert",  "plain handshake"};
  for (const auto& [name, timeout] :
       {std::pair("idle", limits.idle), std::pair("unfinished body", limits.unfinished)}) {
    fmt::print("{:17} after {:.1f} s: {}\n", name, timeout.ms / 1e3, describe(timeout.parting));
  }
  for (size_t odd = 0; odd < cover::kOddities; ++odd) {
    fmt::print("{:17} after {} ignored: {}\n", kNames[odd], limits.odd[odd].ignored,
               describe(limits.odd[odd].parting));
  }
}

void probe(const io::FleetFiles& files, const Options& options) {
  require_not_archive(options.file);
  cover::Profile profile = cover::Profile::parse(as_bytes(io::read_file(options.file)));
  const Examiner examiner(files);
  examiner.require_consent(profile.host);
  const auto address = options.address.empty() ? io::addresses_of(profile.host).to_check.front()
                                               : IpAddress::parse(config::tidy(options.address));
  if (!address) {
    throw Error("\"{}\" is not an address", options.address);
  }
  io::probe_limits(examiner.site(profile.host, {*address, options.port}), profile,
                   1s * options.seconds);
  profile.version = cover::Profile::kNewestVersion;
  io::write_file(options.file, as_text(profile.store()));
  print(profile.limits);
  const auto keepalive = profile.habits.keepalive.count();
  fmt::print("{:17} {}\n", "TCP keep-alive",
             keepalive == 0 ? "none" : fmt::format("after {} s", keepalive));
}

}  // namespace

void add_profile_probe(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.get_subcommand("profile")->add_subcommand(
      "probe", "Add the server's timeouts, and what it does with odd records, to a profile");
  command->add_option("FILE", options->file, "The profile, before it is listed")->required();
  command->add_option("--address", options->address, "By default the first in DNS");
  command->add_option("--port", options->port)->capture_default_str();
  command->add_option("--seconds", options->seconds, "The longest timeout to wait for")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command->callback([=] { probe(fleet_files(*command), *options); });
}

}  // namespace refract::ctl
