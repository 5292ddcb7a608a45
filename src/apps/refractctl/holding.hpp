#pragma once

// Asking nodes what they hold.

#include "apps/refractctl/folder.hpp"
#include "io/station/control.hpp"

namespace refract::ctl {

// Whether or not the fleet file lists them.
std::vector<std::string> names_with_node_keys(const io::FleetFiles& files);

// Throws Error if the folder has no key for the node, or it does not answer.
io::Json ask(const io::FleetFiles& files, const config::Node& node, const io::Json& request);

// One of the node's files. Throws as ask() does.
std::string fetch(const io::FleetFiles& files, const config::Node& node, const std::string& name);

// How the failure of a node begins that obeys an order, but could not store it.
inline constexpr std::string_view kOnlyInMemory =
    "it obeys, but would forget that at a restart until it can write";

struct Holding {
  config::Node node;
  // Why it did not answer. The rest is then empty.
  std::optional<std::string> failure;
  // An order that quotes this is taken only if no other has come since.
  std::string challenge;
  std::string version;
  std::string state;
  Switch last_switch;
  io::Hashes in_force;
  std::string fleet_text;
  // Nothing if that text is damaged.
  std::optional<config::Fleet> fleet;

  // Whether the fleet file that it runs has it draining.
  [[nodiscard]] bool drains() const;
  // On standard error.
  void report_failure(std::string_view verdict) const;
};

// Throws as ask() does.
Holding look_at(const io::FleetFiles& files, const config::Node& node);

// Looks at all at once, and hands each answer to `then`, on a thread of its own. What that throws
// becomes the node's failure.
using Visit = std::function<void(Holding&)>;
std::vector<Holding> visit(const io::FleetFiles& files, const std::vector<config::Node>& nodes,
                           const Visit& then = {});

// The same for a folder of any age and in any shape: every node that it lists or last listed, and
// every node that one of those lists. A node that has moved is found at any of its addresses.
std::vector<Holding> visit_all(const io::FleetFiles& files, const Visit& then = {});

// The latest of this order and the nodes' own.
Switch latest_switch(Switch order, const std::vector<Holding>& nodes);

// Whether a file of the state goes to relays, or to taps.
bool goes_to(config::Role role, std::string_view name);

// The first of a folder's keys and bundle that a node of that kind should have in force, and has
// not.
std::optional<std::string> lacking(const io::Hashes& folder, const io::Hashes& in_force,
                                   config::Role role);

}  // namespace refract::ctl
