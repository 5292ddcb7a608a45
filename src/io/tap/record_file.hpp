#pragma once

#include "io/station/fleet_files.hpp"
#include "tap/record.hpp"

namespace refract::io {

// A tap's record on its disk.
class RecordFile {
 public:
  // Throws Error if the file is damaged.
  explicit RecordFile(Path path);

  static Path path_of(const FleetFiles& files, const config::Tap& tap);

  [[nodiscard]] bool existed() const { return existed_; }
  [[nodiscard]] tap::Record& record() { return record_; }

  // Writes it unless the file has it, whoever changed either, and says whether the disk has it. A
  // failure is logged once, since a full disk must not take a link down.
  bool save();

 private:
  Path path_;
  bool existed_;
  tap::Record record_;
  bool has_failed_ = false;
};

}  // namespace refract::io
