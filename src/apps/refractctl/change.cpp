#include "apps/refractctl/change.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/publish.hpp"
#include "wire/error.hpp"

namespace refract::ctl {

namespace {

std::string stopped(std::string_view fleet, const std::string& file) {
  config::FleetText text(fleet, file);
  text.set("station", {"handoffs", "false"});
  return text.text();
}

}  // namespace

FolderLock::FolderLock(const io::FleetFiles& files, const std::function<void()>& before_waiting)
    : folder_(open(files.resolve(".").c_str(), O_RDONLY | O_CLOEXEC)) {
  if (flock(folder_.get(), LOCK_EX | LOCK_NB) != 0) {
    before_waiting();
    flock(folder_.get(), LOCK_EX);
  }
}

bool try_change(const io::FleetFiles& files, const Edit& edit) {
  const FolderLock lock(files);
  const std::string name = files.fleet_path().string();
  const config::Fleet before = files.fleet();
  config::FleetText text(io::read_text(files.fleet_path()), name);
  edit(text, before);
  config::Fleet fleet;
  std::optional<std::string> bundle;
  try {
    fleet = config::parse_fleet(text.text(), name);
    bundle = renewed_bundle(files, check_fleet(files, fleet, before));
  } catch (const Error& error) {
    throw Error("nothing was changed: {}", error.what());
  }
  io::write_file(files.fleet_path(), text.text());
  files.remove_retired_keys(fleet);
  save_bundle(files, bundle);
  return deliver(files, fleet);
}

void stop_handoffs(const io::FleetFiles& files) {
  const auto stop_nodes = [&] {
    return edit_on_nodes(files,
                         [](std::string_view fleet) { return stopped(fleet, "its fleet file"); });
  };
  // The command that holds the folder may be slow, and may then start them again.
  const FolderLock lock(files, stop_nodes);
  const bool all = stop_nodes();
  try {
    io::write_file(files.fleet_path(),
                   stopped(io::read_text(files.fleet_path()), files.fleet_path().string()));
  } catch (const Error& error) {
    throw Error("{} stopped, but the next `apply` would start them again: {}",
                all ? "the nodes have" : "some nodes have", error.what());
  }
  require_delivered(all);
}

void change_fleet(const io::FleetFiles& files, const Edit& edit) {
  require_delivered(try_change(files, edit));
}

void change_setting(const io::FleetFiles& files, std::string_view target,
                    const config::FleetText::Setting& setting) {
  change_fleet(files,
               [&](config::FleetText& text, const config::Fleet&) { text.set(target, setting); });
}

}  // namespace refract::ctl
