#pragma once

// What keeps an older folder from overwriting a newer one. docs/formats.md has the two files.

#include <nlohmann/json.hpp>
#include <set>

#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// A copy of the fleet file that nodes were last given.
inline constexpr const char* kSentName = ".fleet.sent";
// The hash of that copy, from before a change writes its state until it has replaced the copy.
inline constexpr const char* kReplacedName = ".fleet.replaced";

// What that copy says, or nothing if it is missing or damaged, which holds up no change.
config::Fleet last_sent(const io::FleetFiles& files);

// What shuts a thief out. It only grows, so where two folders have parted, their union holds.
struct Revoked {
  // Each name and id that was listed and is no more. A peer key follows from the two.
  std::set<std::pair<std::string, unsigned>> nodes;
  // Removals up to this id may be missing there, since 0.5.0 and earlier noted none.
  unsigned last_unnoted_id = 0;
  // Hashes of the backplane keys that were replaced.
  std::set<std::string> backplane_keys;

  [[nodiscard]] bool has(const config::Node& node) const {
    return nodes.contains({node.name, node.id});
  }
  bool operator==(const Revoked&) const = default;
};

// Everything that was checked and sent at one time. A node takes only a state that follows its own.
// A counter would not do, since a restored folder overtakes it.
struct State {
  // Made from the rest under the publisher's key, so no node can make one up. Empty for none.
  std::string id;
  // The states that it descends from, oldest first.
  std::vector<std::string> earlier;
  // Those of them that `recover --from` gave up, until what their relays gave users is taken in.
  std::set<std::string> given_up;
  // The relays that may hold one of those, each with its id, or with none if it has not said.
  std::map<std::string, std::string> unheard;
  // Whatever any node is sent. The fleet file's hash is that of its text with handoffs on.
  io::Hashes files;
  // Of each decoy's profile, by host name.
  io::Hashes profiles;
  // Of the last profiles of the sites that were removed or have opted out, newest first.
  std::map<std::string, std::vector<std::string>> former;
  // The marks of the starters that users may hold of profiles that are listed no more.
  std::map<std::string, std::set<std::string>> starters;
  // The sites that have ended a consent to POSTs, each with the marks of its starters until then.
  // This outlives a site's record and its table.
  std::map<std::string, std::set<std::string>> ended_consents;
  // The live station keys, and those that `key retire` has deleted.
  std::vector<uint8_t> keys;
  std::set<uint8_t> retired;
  // Of the newest bundle; 0 before the first.
  uint64_t serial = 0;
  uint8_t bundle_key = 0;
  // Of the persona and the roots in that bundle, if those are the fleet file's. No node has them in
  // any other form.
  std::string persona;
  std::string roots;
  // The highest id that a node has had.
  unsigned last_id = 0;
  // Marks of the profiles that have passed their checks.
  std::set<std::string> sound;
  Revoked revoked;

  // Whether it is that state, or descends from it. Every state descends from none.
  [[nodiscard]] bool follows(std::string_view other) const;
  // Whether that is its fleet file, stopped or not.
  [[nodiscard]] bool describes(std::string_view fleet_text) const;
  // Every id that it follows.
  [[nodiscard]] std::vector<std::string> lineage() const;
  // Makes it a child of what it was.
  void advance(const io::FleetFiles& folder);
  [[nodiscard]] std::string text() const;

  bool operator==(const State&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(State, earlier, given_up, unheard, files, profiles,
                                              former, starters, keys, retired, serial, bundle_key,
                                              persona, roots, last_id, sound)
};

// Throws Error if the text is damaged, or was not made with this folder's publisher key.
State parse_state(const io::FleetFiles& files, std::string_view text);
// The folder's own, which has no id before the first change. Throws Error if the other files are
// not of its time.
State read_state(const io::FleetFiles& files);
// The same without the publisher key, and so only for show. None if the files are of another time.
State read_unchecked_state(const io::FleetFiles& files);

// An order to stop or to start. It is no part of a state, so that a folder of any age can give one.
struct Switch {
  // From the clock, but always above that of the order that it replaces. 0 if there was none.
  uint64_t serial = 0;
  bool stopped = false;

  // Damage reads as no order.
  static Switch parse(std::string_view text);
  static Switch of(const io::FleetFiles& files);
  [[nodiscard]] Switch then(bool stop) const;
  [[nodiscard]] std::string text() const;

  // The later order is the greater.
  auto operator<=>(const Switch&) const = default;
};

// A fleet file's text, with only that setting changed.
std::string with_handoffs(std::string_view fleet, bool on,
                          const std::string& file = io::FleetFiles::kFleetName);

}  // namespace refract::ctl
