#pragma once

// What keeps an older folder from overwriting a newer one. docs/reference/formats.md has the two
// files.

#include <set>

#include "changes/refusals.hpp"
#include "config/folder.hpp"

namespace refract::ctl {

// Files by name. Nothing stands for one that is deleted.
using Contents = std::map<std::string, std::optional<std::string>>;

// A site has a record for as long as surveys look after it, listed or not.
inline std::string record_name(std::string_view host) {
  return fmt::format("surveys/{}.json", host);
}

// Everything that was checked and sent at one time. A node takes only a state that follows its own.
// A counter would not do, since a restored folder overtakes it.
struct State {
  // Made from the rest under the publisher's key, so no node can make one up. Empty for none.
  std::string id;
  // The file that has that id.
  std::string text;
  // The states that it descends from, oldest first.
  std::vector<std::string> earlier;
  // Those of them that `recover --from` gave up, until what their relays gave users is taken in.
  std::set<std::string> given_up;
  // The relays that may hold one of those, each with its id, or with none if it has not said.
  std::map<std::string, std::string> unheard;
  // Whatever any node is sent. The fleet file's hash is that of its text with handoffs on.
  config::Hashes files;
  // Of each decoy's profile, by host name.
  config::Hashes profiles;
  // Of the last profiles of the sites that were removed or have opted out, newest first.
  std::map<std::string, std::vector<std::string>> former;
  // The marks of the starters that users may hold of profiles that are listed no more.
  std::map<std::string, std::set<std::string>> starters;
  // For each site whose consent has ended, the marks of its starters until then.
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
  Refusals refusals;
  // Removals of nodes up to this id may be missing there; see migration.hpp.
  unsigned last_unnoted_id = 0;
  // False until migrate_sites() has added the refusals that only older files tell of.
  bool notes_sites = false;

  // Whether it is that state, or descends from it. Every state descends from none.
  [[nodiscard]] bool follows(std::string_view other) const;
  // The same, unless that state's changes were given up.
  [[nodiscard]] bool includes(const std::string& other) const;
  // Whether that is its fleet file, stopped or not.
  [[nodiscard]] bool describes(std::string_view fleet_text) const;
  // Every id that it follows.
  [[nodiscard]] std::vector<std::string> lineage() const;
  // Takes in what another branch has refused, and the starters that this takes from users.
  void heed(const State& other);
  // Makes it a child of what it was.
  void advance(const crypto::Key& publisher);

  bool operator==(const State&) const = default;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE_WITH_DEFAULT(State, earlier, given_up, unheard, files, profiles,
                                              former, starters, ended_consents, keys, retired,
                                              serial, bundle_key, persona, roots, last_id, sound,
                                              refusals, last_unnoted_id)
};

// Throws Error if the text is damaged, or was not made with this key.
State parse_state(const crypto::Key& publisher, std::string_view text);
// The same without the key, and so only for show.
State parse_unchecked_state(std::string_view text);

// An order to stop or to start. It is no part of a state, so that a folder of any age can give one.
struct Switch {
  // From the clock, but always above that of the order that it replaces. 0 if there was none.
  uint64_t serial = 0;
  bool stopped = false;

  // Damage reads as no order.
  static Switch parse(std::string_view text);
  // `now` is in seconds since 1970.
  [[nodiscard]] Switch then(bool stop, uint64_t now) const;
  [[nodiscard]] std::string text() const;

  // The later order is the greater.
  auto operator<=>(const Switch&) const = default;
};

// A fleet file's text, with only that setting changed.
std::string with_handoffs(std::string_view fleet, bool on,
                          const std::string& file = config::Folder::kFleetName);

}  // namespace refract::ctl
