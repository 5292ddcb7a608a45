#include "io/tap/record_file.hpp"

#include <spdlog/spdlog.h>

namespace refract::io {
namespace {

bool holds(const Path& path, std::string_view text) try {
  return read_file(path, text.size()) == text;
} catch (const Error&) {
  return false;
}

}  // namespace

RecordFile::RecordFile(Path path) : path_(std::move(path)), existed_(exists(path_)) {
  try {
    record_ = existed_ ? parse_file(path_, &tap::Record::parse) : tap::Record();
  } catch (const Error& error) {
    throw Error("{}; delete it, and keep routes off this tap's link for 5 minutes", error.what());
  }
}

Path RecordFile::path_of(const FleetFiles& files, const config::Tap& tap) {
  return files.resolve(tap.name + ".record");
}

bool RecordFile::save() {
  try {
    // If it were made again, the folder that is to replace it would be put inside it.
    if (const Path folder = absolute(path_).parent_path(); !exists(folder)) {
      throw Error("cannot write {}: its folder has gone", path_.string());
    }
    if (const std::string text = record_.to_text(); !holds(path_, text)) {
      write_file(path_, text);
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
