#include "apps/refractctl/handoffs.hpp"

#include "apps/refractctl/change.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

// A node that answers with a failure may still have taken the order, so the folder notes it anyway.
std::vector<Holding> switch_nodes(const FleetFiles& files, const Switch& order) {
  return visit_all(files, [&](Holding& held) {
    held.last_switch = std::max(order, next_switch(held.last_switch, order.stopped));
    send_switch(files, held, held.last_switch);
  });
}

// The fleet file comes first: with `handoffs = false` it orders a stop by itself.
void note(const FleetFiles& files, const Switch& given, const std::vector<Holding>& nodes,
          bool reached_all) try {
  const Switch order = latest_switch(given, nodes);
  const io::Path& path = files.fleet_path();
  io::write_files(
      std::array{files.to_write(FleetFiles::kFleetName,
                                with_handoffs(io::read_text(path), !order.stopped, path.string())),
                 files.to_write(FleetFiles::kSwitchName, order.text())});
} catch (const Error& error) {
  throw Error("{} {}, but this folder could not note it: {}",
              reached_all ? "the nodes have" : "not all nodes have",
              given.stopped ? "stopped" : "started", error.what());
}

}  // namespace

void stop_handoffs(const FleetFiles& files) {
  const auto next_order = [&] { return next_switch(read_switch(files), true); };
  // The command that holds the folder may be slow, and may be a `start`.
  const FolderLock lock(files, [&] { switch_nodes(files, next_order()); });
  const Switch order = next_order();
  const std::vector<Holding> nodes = switch_nodes(files, order);
  size_t missed = 0;
  for (const Holding& held : nodes) {
    if (held.failure) {
      held.report_failure("was not stopped");
      ++missed;
    }
  }
  note(files, order, nodes, missed == 0);
  if (missed > 0) {
    throw Error(
        "{} of {} nodes were not stopped for good; run `refractctl stop` again when they are back, "
        "and copy "
        "{} to any that take no orders",
        missed, nodes.size(), files.fleet_path().string());
  }
}

void start_handoffs(const FleetFiles& files) {
  const FolderLock lock(files);
  const Switch order = next_switch(read_switch(files), false);
  const std::vector<Holding> nodes = switch_nodes(files, order);
  const bool all = report_failures(files, nodes);
  note(files, order, nodes, all);
  if (!all) {
    throw Error("not every node has started; run `refractctl start` again when they are back");
  }
}

}  // namespace refract::ctl
