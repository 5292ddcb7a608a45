#include "apps/refractctl/tried_addresses.hpp"

#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/site_survey.hpp"
#include "io/survey/verdict.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;
using Listed = std::set<std::tuple<std::string, IpAddress, uint16_t>>;

io::Path note_of(const FleetFiles& files, const std::string& host, const Endpoint& address) {
  // A profile's host may be any text.
  if (host.empty() || host.starts_with('.') || host.find('/') != std::string::npos) {
    throw Error("\"{}\" is not a host name", host);
  }
  return files.resolve(
      fmt::format("passed/{}/{}-{}", host, address.address.to_string(), address.port));
}

// Whether users may have what the fleet file lists as it stands.
bool is_in_force(const FleetFiles& files, const State& last) {
  return last.id.empty() ? exists(files.bundle_path())
                         : last.describes(io::read_text(files.fleet_path()));
}

Listed listed_already(const FleetFiles& files, const State& last,
                      const std::vector<Holding>& nodes) {
  Listed listed;
  const auto add = [&](const config::Fleet& fleet) {
    for (const config::Decoy& decoy : fleet.decoys) {
      for (const IpAddress& address : decoy.addresses) {
        listed.emplace(decoy.name, address, decoy.port);
      }
    }
  };
  add(last_sent(files));
  if (is_in_force(files, last)) {
    add(files.fleet());
  }
  for (const Holding& held : nodes) {
    if (held.fleet) {
      add(*held.fleet);
    }
  }
  return listed;
}

bool changes_control(const FleetFiles& files, const config::Decoy& decoy, const State& last) {
  const auto hash = last.profiles.find(decoy.name);
  const std::string old = hash == last.profiles.end() ? "" : archive_name(hash->second);
  // Versions that kept no copy knew only CUBIC.
  return old != decoy.profile && control_of(files, decoy.profile).value_or(tcp::Control::kCubic) !=
                                     control_of(files, old).value_or(tcp::Control::kCubic);
}

Checked require_pass(const Examiner& examiner, const std::string& host, const Endpoint& server,
                     tcp::Control control) try {
  Checked checked = check_address(examiner, host, server, SurveyOptions().relay_ms);
  if (checked.sending.control != control) {
    throw Error("its profile is for {}, and {}", name_of(control), checked.sending.text);
  }
  return checked;
} catch (const Error& error) {
  throw Error(
      "{0} has not shown at {1} that a relay can take its connections over: {2}. `refractctl decoy "
      "check "
      "{0} --address {3} --port {4}` must pass first",
      host, server.to_string(), error.what(), server.address.to_string(), server.port);
}

}  // namespace

io::Sending try_address(const FleetFiles& files, const io::Site& site) {
  const io::Path note = note_of(files, site.host, site.address);
  io::Sending sending = io::try_loss(site);
  if (!exists(files.fleet_path())) {
    return sending;
  }
  const bool named = sending.kind == io::Sending::Kind::kNamed;
  if (sending.kind == io::Sending::Kind::kOther ||
      (named && exists(note) && !has_passed(files, site.host, site.address, sending.control))) {
    remove_all(note.parent_path());
  }
  return sending;
}

Checked check_address(const Examiner& examiner, const std::string& host, const Endpoint& server,
                      double relay_ms) {
  const io::Probe probe = examiner.probe(host, server);
  for (const Finding& finding : examiner.judge(probe, relay_ms)) {
    if (!finding.fine) {
      throw Error("at {}, {}", server.address.to_string(), finding.text);
    }
  }
  const io::Sending sending = try_address(examiner.files, examiner.site(host, server));
  const std::string text = fmt::format("at {}, {}", server.address.to_string(), sending.text);
  if (sending.kind == io::Sending::Kind::kOther) {
    throw io::Unfit("{}", text);
  }
  if (sending.kind == io::Sending::Kind::kUnknown) {
    throw Error("{}", text);
  }
  return {probe, sending};
}

void note_pass(const FleetFiles& files, const std::string& host, const Endpoint& address,
               tcp::Control control) {
  if (exists(files.fleet_path()) && !has_passed(files, host, address, control)) {
    io::write_file(note_of(files, host, address), name_of(control));
  }
}

bool has_passed(const FleetFiles& files, const std::string& host, const Endpoint& address,
                tcp::Control control) {
  const io::Path note = note_of(files, host, address);
  return exists(note) && io::read_file(note) == name_of(control);
}

std::optional<tcp::Control> control_of(const FleetFiles& files, const std::string& profile) try {
  return cover::Profile::parse(as_bytes(io::read_file(files.resolve(profile)))).habits.control;
} catch (const Error&) {
  return std::nullopt;
}

void check_new_addresses(const FleetFiles& files, const config::Fleet& fleet, const State& last,
                         const std::vector<Holding>& nodes) {
  const Listed listed = listed_already(files, last, nodes);
  std::optional<Examiner> examiner;
  for (const config::Decoy& decoy : fleet.decoys) {
    std::vector<IpAddress> added = decoy.addresses;
    if (!changes_control(files, decoy, last)) {
      std::erase_if(added, [&](const IpAddress& address) {
        return listed.contains({decoy.name, address, decoy.port});
      });
    }
    const auto control = added.empty() ? std::nullopt : control_of(files, decoy.profile);
    size_t without_df = 0;
    for (const IpAddress& address : added) {
      if (has_passed(files, decoy.name, {address, decoy.port}, control.value())) {
        continue;
      }
      if (!examiner) {
        examiner.emplace(files, fleet);
      }
      if (require_pass(*examiner, decoy.name, {address, decoy.port}, *control).may_fragment) {
        ++without_df;
      }
    }
    if (without_df == decoy.addresses.size()) {
      throw Error("{} cannot be listed: at each of its addresses, {}", decoy.name, kMayFragment);
    }
    for (const IpAddress& address : added) {
      note_pass(files, decoy.name, {address, decoy.port}, control.value());
    }
  }
}

}  // namespace refract::ctl
