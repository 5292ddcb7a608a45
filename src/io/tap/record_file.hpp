#pragma once

#include "io/system/files.hpp"
#include "tap/record.hpp"

namespace refract::io {

// A tap's record on its disk.
class RecordFile {
 public:
  // Throws Error if the file is damaged.
  explicit RecordFile(Path path);

  [[nodiscard]] bool existed() const { return existed_; }
  [[nodiscard]] tap::Record& record() { return record_; }

  // Writes it if it has changed, and says whether the disk has it. A failure is logged once, since
  // a full disk must not take a link down.
  bool save();

 private:
  Path path_;
  bool existed_;
  tap::Record record_;
  std::string saved_;
  bool has_failed_ = false;
};

}  // namespace refract::io
