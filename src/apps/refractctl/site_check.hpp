#pragma once

#include <set>

#include "io/station/fleet_files.hpp"
#include "io/survey/decoy_probe.hpp"
#include "io/survey/tls_link.hpp"

namespace refract::ctl {

// The time that a relay needs for a claim, beyond its round trip to the gate.
inline constexpr std::chrono::milliseconds kLeastSlack = 2ms;

struct Finding {
  bool fine = false;
  std::string text;
};

// It rules out a new site only if that has no other address.
inline constexpr std::string_view kMayFragment =
    "it sends data without the DF bit, and a relay takes over no such connection";

inline constexpr std::string_view kMixedControls =
    "its addresses differ in their congestion control, and a profile holds only one";

// Meets sites as the station's clients would. With no fleet file yet, it goes by the defaults.
struct Examiner {
  explicit Examiner(const io::FleetFiles& folder);
  Examiner(io::FleetFiles folder, config::Fleet station);

  // Even since `fleet` was read.
  [[nodiscard]] std::set<std::string> opted_out() const;
  // Throws Error if the site is among those.
  void require_consent(const std::string& host) const;
  // It is met only until it opts out.
  [[nodiscard]] io::Site site(const std::string& host, const Endpoint& address) const;
  [[nodiscard]] io::Probe probe(const std::string& host, const Endpoint& address) const {
    return io::probe_decoy(site(host, address));
  }
  // Whether relays so far from the taps could take over connections to it.
  [[nodiscard]] std::vector<Finding> judge(const io::Probe& probe, double relay_ms) const;

  io::FleetFiles files;
  config::Fleet fleet;
  tls::Persona persona;
  std::string pem;
  tls::TrustStore roots;
};

}  // namespace refract::ctl
