#pragma once

// The one way in which the operator's folder changes, and with it the nodes.

#include <functional>

#include "apps/refractctl/delivery.hpp"
#include "changes/edits.hpp"
#include "io/station/descriptor.hpp"

namespace refract::ctl {

// Held from reading the fleet file until the nodes have it. Two commands at once would each write
// or send the file without the other's change.
class FolderLock {
 public:
  // Also finishes the deletions of a command that was killed.
  explicit FolderLock(const io::FleetFiles& files);
  // Writes nothing, so that no fault of the folder holds up a stop.
  FolderLock(const io::FleetFiles& files, const std::function<void()>& before_waiting);

 private:
  io::Descriptor folder_;
};

struct Change {
  // As things were. The fleet already has what was taken in from a branch that was given up.
  const config::Fleet fleet;
  // That fleet may have been edited by hand, and this has not; see changes/edits.hpp.
  const config::Fleet in_force;
  const State last;
  const std::vector<Holding> nodes;
  const std::string file_as_read;

  // As they shall be.
  config::FleetText text;
  Contents files;
  State state;
  Intent intent;
  // Has a bundle signed, even if it says nothing new.
  std::optional<std::chrono::days> bundle_life;
  // Without this, no station key leaves the fleet file.
  bool retires = false;
  // The operator's word that the nodes that take no orders have the newest key.
  // It lets a station with such nodes change its key; there is no gain to measure. Off, since a
  // wrong word locks users out. Give it once the key has been copied to each of them. See
  // journal/bugs/fixed/0161-rotate-passes-a-keyless-tap.md.
  bool copied = false;

  // Whether that holds of the fleet file that was last sent, or of any node's. A command that was
  // killed has left those behind the folder's own.
  [[nodiscard]] bool lingers(const io::FleetFiles& folder,
                             const std::function<bool(const config::Fleet&)>& holds) const;
  // Whether the state, or a node that answers, lacks what is in the folder, as after a kill.
  [[nodiscard]] bool is_unfinished(const io::FleetFiles& folder) const;
};

using Edit = std::function<void(Change&)>;

// Makes the change if the result is valid and no node is ahead of the folder, and else leaves all
// as it is. Then it renews the bundle and sends everything to the nodes. Returns false if one of
// them did not take it. A node that is `leaving` has no say: it may have been stolen. What
// cannot be taken in from the `forgone` relays is lost; see given_up.hpp.
[[nodiscard]] bool try_change(const io::FleetFiles& files, const Edit& edit,
                              std::string_view leaving = "",
                              const std::set<std::string>& forgone = {});

// This throws Error instead.
void change_fleet(const io::FleetFiles& files, const Edit& edit);

// Makes a change of whatever was edited by hand, and sends nothing. No file may leave the folder
// before a state describes it, or a restore would take it back.
void save_edits(const io::FleetFiles& files, const FolderLock& lock,
                const std::vector<Holding>& nodes);

// Throws Error if one of the nodes holds what the folder has not seen.
void require_current(const State& state, const config::Fleet& fleet,
                     const std::vector<Holding>& nodes);
// The same for a command that changes nothing, but visits a site or sends users to it. A restored
// folder does not know which sites have opted out since.
void require_current(const io::FleetFiles& files);
// For one that visits much, and may run unattended: also if no node answers, or an editor's older
// copy of the fleet file has lost an opt-out.
void require_informed(const io::FleetFiles& files, const config::Fleet& fleet, const State& state,
                      const std::vector<Holding>& nodes);

}  // namespace refract::ctl
