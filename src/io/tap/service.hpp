#pragma once

#include <list>

#include "io/station/daemon.hpp"
#include "io/station/fleet_files.hpp"
#include "io/station/monitor.hpp"
#include "io/tap/record_file.hpp"
#include "io/tap/workers.hpp"

namespace refract::io {

// A running tap. It takes over the data path that an earlier daemon left in `pin_folder`, if there
// is one, and leaves it running when it goes.
class TapService {
 public:
  TapService(FleetFiles files, std::string_view name, const Path& pin_folder, const Daemon& daemon);

  // Throws Error, and changes nothing, if the files are bad. Returns whether a setting waits for a
  // restart.
  bool reload();
  // Than `max_flows` asks for. A restart keeps the table, unless the tap starts empty.
  [[nodiscard]] bool has_table_of_another_size() const;
  // Call it now and then, but not during a reload.
  void tend();

 private:
  Maps open_maps(const Path& pin_folder);
  void save_record();
  void collect(Metrics& metrics) const;
  [[nodiscard]] std::optional<std::string> trouble() const;

  FleetFiles files_;
  config::Tap self_;
  // As last applied.
  config::Fleet fleet_;
  config::Tap running_;
  // For the monitor's threads.
  RecordFile record_file_;
  config::NodeKeys keys_;
  Devices devices_;
  Descriptor lock_;
  Descriptor socket_;
  Maps maps_;
  Programs programs_;
  std::list<CheckerThread> checkers_;
  std::optional<PortKeeper> ports_;
  std::optional<HousekeepingThread> housekeeping_;
  std::optional<Monitor> monitor_;
};

}  // namespace refract::io
