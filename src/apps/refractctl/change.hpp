#pragma once

#include <functional>

#include "config/fleet_text.hpp"
#include "io/station/descriptor.hpp"
#include "io/station/fleet_files.hpp"

namespace refract::ctl {

// Held from reading the fleet file until the nodes have it. Two commands at once would each write
// or send the file without the other's change.
class FolderLock {
 public:
  explicit FolderLock(
      const io::FleetFiles& files, const std::function<void()>& before_waiting = [] {});

 private:
  io::Descriptor folder_;
};

using Edit = std::function<void(config::FleetText&, const config::Fleet&)>;

// Edits the fleet file if the result is valid, and leaves it alone if not. Then it renews the
// bundle and sends the change to the nodes. Returns false if one of them did not take it.
[[nodiscard]] bool try_change(const io::FleetFiles& files, const Edit& edit);

// Has every node stop handoffs in the fleet file that it runs, and then notes that in ours. So no
// flaw in our folder can hold it up.
void stop_handoffs(const io::FleetFiles& files);

// These throw Error instead.
void change_fleet(const io::FleetFiles& files, const Edit& edit);
void change_setting(const io::FleetFiles& files, std::string_view target,
                    const config::FleetText::Setting& setting);

}  // namespace refract::ctl
