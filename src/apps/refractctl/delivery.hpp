#pragma once

#include "apps/refractctl/holding.hpp"

namespace refract::ctl {

struct File {
  std::string name;
  std::string content;
  std::string hash = io::content_hash(content);
};

// The sites that have a record, in order.
std::vector<std::string> surveyed_hosts(const io::FleetFiles& files);

// All that nodes are sent for this fleet, but for the fleet file: the keys, profiles, records of
// surveys and bundle. Those in `changed` stand in for the folder's.
std::vector<File> gather(const io::FleetFiles& files, const config::Fleet& fleet,
                         const Contents& changed = {});

// What has been checked, and is now sent.
struct Release {
  State state;
  Switch last_switch;
  std::string fleet_text;
  config::Fleet fleet;
  std::vector<File> files;
  // peer_keys.hpp
  std::vector<File> peer_files;
};

// Brings every node that takes orders up to date, taps first. Names those that it could not, and
// then returns false.
[[nodiscard]] bool deliver(const io::FleetFiles& files, const Release& release);
// Throws Error if not.
void require_delivered(bool delivered);

// Stops or starts a node's handoffs in the fleet file that it has, and changes nothing else.
void send_switch(const io::FleetFiles& files, const Holding& held, const Switch& order);

// Names each node that failed to take an order, and returns whether there was none. A node that the
// folder has no key for does not count, unless it turns out to take orders.
[[nodiscard]] bool report_failures(const io::FleetFiles& files, const std::vector<Holding>& nodes,
                                   std::string_view verdict = "does not have the change");

// Writes all that one node needs, and no key that it does not, into `folder`.
void export_node(const io::FleetFiles& files, std::string_view name, const io::Path& folder);

}  // namespace refract::ctl
