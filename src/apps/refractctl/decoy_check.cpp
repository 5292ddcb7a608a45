// refractctl decoy check

#include "apps/refractctl/captures.hpp"
#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/site_check.hpp"
#include "apps/refractctl/tried_addresses.hpp"
#include "config/section.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

struct CheckOptions {
  std::string host;
  std::vector<std::string> addresses;
  uint16_t port = 443;
  double relay_ms = 1;
  std::vector<std::string> captures;
  std::vector<std::string> key_logs;
};

class Findings {
 public:
  void note(bool fine, std::string_view subject, std::string_view text) {
    print(fine ? "ok" : "FAIL", subject, text);
    obstacles_ += fine ? 0 : 1;
  }
  static void print(std::string_view verdict, std::string_view subject, std::string_view text) {
    fmt::print("{:4}  {}: {}\n", verdict, subject, text);
  }
  [[nodiscard]] bool clear() const { return obstacles_ == 0; }

 private:
  unsigned obstacles_ = 0;
};

void check_visits(const CheckOptions& options, const tls::Persona& persona,
                  const std::optional<io::Sending>& sending, Findings& findings) {
  const cover::Learner::Result learned =
      learn_from(options.host, options.captures, options.key_logs, cover::Profile::kNewestVersion);
  for (const auto& [reason, count] : learned.skipped) {
    findings.note(true, "captures", fmt::format("left out: {} {}", count, reason));
  }
  for (const std::string& warning : learned.warnings) {
    findings.note(false, "captures", warning);
  }
  cover::Profile profile = cover::Profile::parse(learned.profile);
  if (sending) {
    sending->apply_to(profile.habits);
  }
  if (const auto flaw = flaw_of(profile, persona)) {
    findings.note(false, "captures", *flaw);
  }
  if (findings.clear()) {
    findings.note(
        true, "captures",
        fmt::format("a relay can pass for its TCP, and an offer fits the requests of {} visits",
                    learned.visits));
  }
}

std::vector<IpAddress> addresses_to_check(const CheckOptions& options) {
  std::vector<IpAddress> addresses;
  for (const std::string& text : options.addresses) {
    const auto address = IpAddress::parse(config::tidy(text));
    if (!address) {
      throw Error("\"{}\" is not an address", text);
    }
    addresses.push_back(*address);
  }
  return addresses.empty() ? io::addresses_of(options.host).to_check : addresses;
}

// An address without DF is only warned of, as in a survey: the bit may be cleared on our way alone.
// Returns how the site sends, if that has a name.
std::optional<io::Sending> check_addresses(const Examiner& examiner, const CheckOptions& options,
                                           Findings& findings) {
  const std::vector<IpAddress> addresses = addresses_to_check(options);
  size_t without_df = 0;
  std::optional<io::Sending> named;
  std::vector<std::pair<Endpoint, tcp::Control>> passed;
  for (const IpAddress& address : addresses) {
    const Endpoint server{address, options.port};
    const io::Probe probe = examiner.probe(options.host, server);
    const std::vector<Finding> judged = examiner.judge(probe, options.relay_ms);
    for (const Finding& finding : judged) {
      findings.note(finding.fine, server.to_string(), finding.text);
    }
    if (std::ranges::all_of(judged, &Finding::fine)) {
      const io::Sending sending = try_address(examiner.files, examiner.site(options.host, server));
      findings.note(sending.kind == io::Sending::Kind::kNamed, server.to_string(), sending.text);
      if (sending.kind == io::Sending::Kind::kNamed) {
        passed.emplace_back(server, sending.control);
        if (std::exchange(named, sending).value_or(sending).control != sending.control) {
          findings.note(false, options.host, kMixedControls);
        }
      }
    }
    if (probe.may_fragment) {
      Findings::print("warn", server.to_string(), kMayFragment);
      ++without_df;
    }
  }
  if (without_df == addresses.size()) {
    findings.note(false, options.host, "none of these addresses sets the DF bit");
    return named;
  }
  for (const auto& [server, control] : passed) {
    note_pass(examiner.files, options.host, server, control);
  }
  return named;
}

void check_decoy(const io::FleetFiles& files, const CheckOptions& options) {
  require_current(files);
  const Examiner examiner(files);
  examiner.require_consent(options.host);
  Findings findings;
  const auto sending = check_addresses(examiner, options, findings);
  const config::Decoy* listed = examiner.fleet.find_decoy(options.host);
  const auto played = listed != nullptr ? control_of(files, listed->profile) : std::nullopt;
  if (sending && played && played != sending->control) {
    findings.note(
        false, options.host,
        fmt::format(
            "its listed profile is for {}, so a censor can tell its users' flows; learn it again",
            name_of(*played)));
  }
  if (!options.captures.empty()) {
    check_visits(options, examiner.persona, sending, findings);
  }
  if (!findings.clear()) {
    throw Error("{} cannot be listed", options.host);
  }
  fmt::print(
      "{} {}.\n", options.host,
      options.captures.empty()
          ? "is fine so far. Add --capture and --keylog to judge its windows and its requests"
          : "can be listed");
}

}  // namespace

void add_decoy_check(CLI::App& app) {
  const auto options = std::make_shared<CheckOptions>();
  CLI::App* command = app.get_subcommand("decoy")->add_subcommand(
      "check", "Say whether a site can be listed, and if not, why. Run it beside a tap");
  command->add_option("HOST", options->host)->required()->transform(config::host_name);
  command->add_option("--address", options->addresses, "Its addresses; by default those in DNS");
  command->add_option("--port", options->port)->capture_default_str();
  command->add_option("--relay-ms", options->relay_ms, "The round trip from the taps to the relays")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  CLI::Option* captures =
      command->add_option("--capture", options->captures, "As for `profile learn`")
          ->type_name("FILE");
  CLI::Option* key_logs =
      command->add_option("--keylog", options->key_logs, "As for `profile learn`")
          ->type_name("FILE");
  captures->needs(key_logs->needs(captures));
  command->callback([=] { check_decoy(fleet_files(*command), *options); });
}

}  // namespace refract::ctl
