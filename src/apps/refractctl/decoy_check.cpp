// refractctl decoy check

#include "apps/refractctl/captures.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/publish.hpp"
#include "config/section.hpp"
#include "io/survey/decoy_probe.hpp"
#include "io/system/roots.hpp"
#include "tcp/follower.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

// The time that a relay needs for a claim, beyond its round trip to the gate.
constexpr Milliseconds kLeastSlack = 2ms;

struct Options {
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
    fmt::print("{:4}  {}: {}\n", fine ? "ok" : "FAIL", subject, text);
    obstacles_ += fine ? 0 : 1;
  }
  [[nodiscard]] bool clear() const { return obstacles_ == 0; }

 private:
  unsigned obstacles_ = 0;
};

void check_address(const Options& options, const Endpoint& address, const tls::Persona& persona,
                   const tls::TrustStore& roots, Findings& findings) {
  const io::Probe probe = io::probe_decoy(options.host, address, persona, roots);
  const std::string subject = address.to_string();
  const std::string& protocol = probe.session.protocol;
  findings.note(!probe.failure, subject,
                probe.failure.value_or(fmt::format("TLS 1.3 as {}, {}{}", persona.name,
                                                   protocol.empty() ? "http/1.1" : protocol,
                                                   probe.session.retried ? ", on a retry" : "")));
  const Milliseconds slack = probe.round_trip - Milliseconds(options.relay_ms);
  findings.note(
      slack >= kLeastSlack, subject,
      fmt::format("{}its round trip of {:.1f} ms leaves a claim {:.1f} ms, and it needs {}",
                  slack >= kLeastSlack ? "" : "too near: ", Milliseconds(probe.round_trip).count(),
                  slack.count(), kLeastSlack.count()));
  if (probe.syn_proxy) {
    findings.note(false, subject,
                  "a SYN proxy answers for it, and a relay takes over no such connection");
  }
  if (std::cmp_greater(probe.handshake_bytes, tcp::Follower::kMaxBytes)) {
    findings.note(false, subject,
                  fmt::format("its handshake takes {} bytes, and a relay follows only {}",
                              probe.handshake_bytes, tcp::Follower::kMaxBytes));
  }
}

void check_visits(const Options& options, const tls::Persona& persona, Findings& findings) {
  const cover::Learner::Result learned =
      learn_from(options.host, options.captures, options.key_logs);
  for (const auto& [reason, count] : learned.skipped) {
    findings.note(true, "captures", fmt::format("left out: {} {}", count, reason));
  }
  for (const std::string& warning : learned.warnings) {
    findings.note(false, "captures", warning);
  }
  if (const auto flaw = flaw_of(cover::Profile::parse(learned.profile), persona)) {
    findings.note(false, "captures", *flaw);
  }
  if (learned.warnings.empty()) {
    findings.note(
        true, "captures",
        fmt::format("a relay can pass for its TCP, and an offer fits the requests of {} visits",
                    learned.visits));
  }
}

std::vector<IpAddress> addresses_to_check(const Options& options) {
  std::vector<IpAddress> addresses;
  for (const std::string& text : options.addresses) {
    const auto address = IpAddress::parse(config::tidy(text));
    if (!address) {
      throw Error("\"{}\" is not an address", text);
    }
    addresses.push_back(*address);
  }
  return addresses.empty() ? io::addresses_of(options.host) : addresses;
}

// With no fleet file yet, a decoy is judged by the defaults.
void check(const io::FleetFiles& files, Options options) {
  options.host = config::tidy(options.host);
  const config::Fleet fleet = exists(files.fleet_path()) ? files.fleet() : config::Fleet();
  if (std::ranges::count(fleet.opted_out, options.host, &config::Decoy::name) > 0) {
    throw Error("{} cannot be listed: it has opted out", options.host);
  }
  const tls::Persona persona = tls::load_persona(persona_of(files, fleet));
  const tls::TrustStore roots(fleet.roots.empty() ? io::system_roots()
                                                  : io::read_file(files.resolve(fleet.roots)));

  Findings findings;
  for (const IpAddress& address : addresses_to_check(options)) {
    check_address(options, {address, options.port}, persona, roots, findings);
  }
  if (!options.captures.empty()) {
    check_visits(options, persona, findings);
  }
  if (!findings.clear()) {
    throw Error("{} cannot be listed", options.host);
  }
  fmt::print("{} {}.\n", options.host,
             options.captures.empty()
                 ? "is fine so far. Add --capture and --keylog to judge its TCP and its requests"
                 : "can be listed");
}

}  // namespace

void add_decoy_check(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.get_subcommand("decoy")->add_subcommand(
      "check", "Say whether a site can be listed, and if not, why. Run it beside a tap");
  command->add_option("HOST", options->host)->required();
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
  command->callback([=] { check(fleet_files(*command), *options); });
}

}  // namespace refract::ctl
