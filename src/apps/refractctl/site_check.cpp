#include "apps/refractctl/site_check.hpp"

#include "apps/refractctl/publish.hpp"
#include "io/system/roots.hpp"
#include "tcp/follower.hpp"

namespace refract::ctl {
namespace {

using Milliseconds = std::chrono::duration<double, std::milli>;

}  // namespace

Examiner::Examiner(const io::FleetFiles& folder)
    : Examiner(folder, exists(folder.fleet_path()) ? folder.fleet() : config::Fleet()) {}

Examiner::Examiner(io::FleetFiles folder, config::Fleet station)
    : files(std::move(folder)),
      fleet(std::move(station)),
      persona(tls::load_persona(persona_of(files, fleet))),
      pem(fleet.roots.empty() ? io::system_roots() : io::read_file(files.resolve(fleet.roots))),
      roots(pem) {}

std::set<std::string> Examiner::opted_out() const {
  std::set<std::string> hosts;
  for (const std::vector<config::Decoy>& sites : {fleet.opted_out, last_sent(files).opted_out}) {
    std::ranges::transform(sites, std::inserter(hosts, hosts.end()), &config::Decoy::name);
  }
  return hosts;
}

void Examiner::require_consent(const std::string& host) const {
  if (opted_out().contains(host)) {
    throw Error("{} has opted out", host);
  }
}

io::Site Examiner::site(const std::string& host, const Endpoint& address) const {
  return {host, address, persona, roots, [this, host] { require_consent(host); }};
}

std::vector<Finding> Examiner::judge(const io::Probe& probe, double relay_ms) const {
  const std::string& protocol = probe.session.protocol;
  const Milliseconds slack = probe.round_trip - Milliseconds(relay_ms);
  std::vector<Finding> findings{
      {!probe.failure,
       probe.failure.value_or(fmt::format("TLS 1.3 as {}, {}{}", persona.name,
                                          protocol.empty() ? "http/1.1" : protocol,
                                          probe.session.retried ? ", on a retry" : ""))},
      {slack >= kLeastSlack,
       fmt::format("{}its round trip of {:.1f} ms leaves a claim {:.1f} ms, and it needs {}",
                   slack >= kLeastSlack ? "" : "too near: ", Milliseconds(probe.round_trip).count(),
                   slack.count(), kLeastSlack.count())}};
  if (probe.syn_proxy) {
    findings.push_back(
        {false, "a SYN proxy answers for it, and a relay takes over no such connection"});
  }
  if (std::cmp_greater(probe.handshake_bytes, tcp::Follower::kMaxBytes)) {
    findings.push_back(
        {false, fmt::format("its handshake takes {} bytes, and a relay follows only {}",
                            probe.handshake_bytes, tcp::Follower::kMaxBytes)});
  }
  return findings;
}

}  // namespace refract::ctl
