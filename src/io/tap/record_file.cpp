#include "io/tap/record_file.hpp"

#include <spdlog/spdlog.h>

namespace refract::io {

RecordFile::RecordFile(Path path) : path_(std::move(path)), existed_(exists(path_)) {
  try {
    record_ = existed_ ? parse_file(path_, &tap::Record::parse) : tap::Record();
    saved_ = existed_ ? record_.to_text() : "";
  } catch (const Error& error) {
    throw Error("{}; delete it, and keep routes off this tap's link for 5 minutes", error.what());
  }
}

bool RecordFile::save() {
  try {
    if (std::string text = record_.to_text(); text != saved_) {
      write_file(path_, text);
      saved_ = std::move(text);
    }
    has_failed_ = false;
  } catch (const std::exception& error) {
    if (!std::exchange(has_failed_, true)) {
      spdlog::error("{}", error.what());
    }
  }
  return !has_failed_;
}

}  // namespace refract::io
