// refractctl profile probe

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/site_check.hpp"
#include "apps/refractctl/tried_addresses.hpp"
#include "config/section.hpp"
#include "cover/learn/redaction.hpp"
#include "io/survey/crawler.hpp"
#include "io/survey/decoy_probe.hpp"
#include "io/survey/limits_probe.hpp"
#include "io/survey/socket_trial.hpp"
#include "io/system/files.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

struct ProbeOptions {
  std::string file;
  std::string address;
  uint16_t port = 443;
  unsigned seconds = 330;
  // Keeps visits to paths that no link names; that gain is not measured. None by default, since the
  // censor gets the profile, and such a path may be a secret. Name those that scripts put together
  // for every visitor. See journal/bugs/open/0044-local-exposures.md.
  std::string public_paths;
  double pause = 0.5;
};

std::string describe(const cover::Parting& parting) {
  std::string text;
  for (size_t i = 0; i < parting.records.size(); ++i) {
    text += fmt::format("{} bytes, ", parting.records[i]);
    if (i < parting.pauses_ms.size() && parting.pauses_ms[i] != 0) {
      text += fmt::format("{} ms, ", parting.pauses_ms[i]);
    }
  }
  text += parting.resets ? "RST" : "FIN";
  return parting.reads_on_ms == 0
             ? text
             : fmt::format("{}, reads on for {} s", text, parting.reads_on_ms / 1000);
}

void print(const cover::Limits& limits) {
  constexpr std::array<std::string_view, cover::kOddities> kNames{
      "forged record",    "empty record", "overlong record",
      "ChangeCipherSpec", "plain alert",  "plain handshake"};
  for (const auto& [name, timeout] :
       {std::pair("idle", limits.idle), std::pair("unfinished body", limits.unfinished)}) {
    fmt::print("{:17} after {:.1f} s: {}\n", name, timeout.ms / 1e3, describe(timeout.parting));
  }
  fmt::print("{:17} reads on for {} s\n", "after a visit", limits.reads_on_ms / 1000);
  for (size_t odd = 0; odd < cover::kOddities; ++odd) {
    fmt::print("{:17} after {} ignored: {}\n", kNames[odd], limits.odd[odd].ignored,
               describe(limits.odd[odd].parting));
  }
}

std::vector<IpAddress> addresses_to_probe(const std::string& host, const ProbeOptions& options) {
  if (options.address.empty()) {
    return io::addresses_of(host).to_check;
  }
  const auto address = IpAddress::parse(config::tidy(options.address));
  if (!address) {
    throw Error("\"{}\" is not an address", options.address);
  }
  return {*address};
}

// Leaves the profile only what the operator has named as public, or a logged-out visitor finds.
void keep_public(cover::Profile& profile, const io::Site& site, const std::string& roots,
                 const ProbeOptions& options) {
  constexpr size_t kMostFiles = 1000;
  cover::Targets unknown = cover::targets_of(profile);
  const std::string named = options.public_paths.empty() ? "" : io::read_text(options.public_paths);
  for (const absl::string_view line : absl::StrSplit(named, '\n')) {
    unknown.erase(cover::masked(std::string(absl::StripAsciiWhitespace(line))));
  }
  if (unknown.empty()) {
    return;
  }
  try {
    unknown = io::Crawler(site, roots, std::chrono::duration_cast<Duration>(options.pause * 1s))
                  .unnamed(unknown, kMostFiles);
    if (const size_t count = cover::withhold(profile, unknown); count > 0) {
      fmt::print(
          "Left out: {} visit(s) asked for a path that a logged-out visitor does not find.\n",
          count);
    }
  } catch (const Error& error) {
    throw Error(
        "{} path(s), such as {}, were not found as a logged-out visitor and may be secret: {}. "
        "`profile show --paths` lists all; name those that anybody may know with --public",
        unknown.size(), absl::CHexEscape(unknown.empty() ? "" : *unknown.begin()), error.what());
  }
}

void probe(const io::FleetFiles& files, const ProbeOptions& options) {
  require_not_archive(options.file);
  cover::Profile profile = cover::Profile::parse(as_bytes(io::read_file(options.file)));
  require_current(files);
  const Examiner examiner(files);
  examiner.require_consent(profile.host);
  const std::vector<IpAddress> addresses = addresses_to_probe(profile.host, options);
  std::optional<tcp::Control> control;
  for (const IpAddress& address : addresses) {
    const io::Sending sending =
        try_address(examiner.files, examiner.site(profile.host, {address, options.port}));
    if (sending.kind != io::Sending::Kind::kNamed) {
      throw Error("{} cannot be listed: at {}, {}", profile.host, address.to_string(),
                  sending.text);
    }
    if (std::exchange(control, sending.control).value_or(sending.control) != sending.control) {
      throw Error("{} cannot be listed: {}", profile.host, kMixedControls);
    }
    sending.apply_to(profile.habits);
  }
  const io::Site site = examiner.site(profile.host, {addresses.front(), options.port});
  // Before any of its visits is made.
  if (!profile.vetting.probed) {
    keep_public(profile, site, examiner.pem, options);
  }
  if (const auto objection = io::try_sockets(site, profile)) {
    fmt::print("warning: {}\n", *objection);
  }
  io::probe_limits(site, profile, 1s * options.seconds);
  profile.vetting.probed = true;
  profile.version = std::max(profile.version, cover::Profile::kLimitsVersion);
  io::write_file(options.file, as_text(profile.store()));
  fmt::print("{:17} {}\n", "TCP sends as", name_of(profile.habits.control));
  print(profile.limits);
  const auto keepalive = profile.habits.keepalive.count();
  fmt::print("{:17} {}\n", "TCP keep-alive",
             keepalive == 0 ? "none" : fmt::format("after {} s", keepalive));
  fmt::print("{:17} {}\n", "MTU probing", profile.habits.probes_mtu ? "yes" : "none seen");
}

}  // namespace

void add_profile_probe(CLI::App& app) {
  const auto options = std::make_shared<ProbeOptions>();
  CLI::App* command = app.get_subcommand("profile")->add_subcommand(
      "probe",
      "Check a profile's paths and its server's TCP, and add how that server ends connections");
  command->add_option("FILE", options->file, "The profile, before it is listed")->required();
  command->add_option("--address", options->address, "By default those in DNS");
  command->add_option("--port", options->port)->capture_default_str();
  command->add_option("--seconds", options->seconds, "The longest timeout to wait for")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command
      ->add_option("--public", options->public_paths,
                   "Paths that anybody may know, though no page names them; one on a line")
      ->type_name("FILE");
  command
      ->add_option("--pause", options->pause,
                   "Seconds between two requests of the search for paths")
      ->check(CLI::Range(0.0, 600.0))
      ->capture_default_str();
  command->callback([=] { probe(fleet_files(*command), *options); });
}

}  // namespace refract::ctl
