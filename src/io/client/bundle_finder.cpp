#include "io/client/bundle_finder.hpp"

#include <absl/strings/ascii.h>

#include <fstream>

#include "config/bundle.hpp"
#include "config/bundle_text.hpp"

namespace refract::io {
namespace {

// By its start alone, so that a damaged bundle is found, and its damage named.
bool is_bundle(const std::filesystem::directory_entry& file) {
  const std::string extension = absl::AsciiStrToLower(file.path().extension().string());
  std::error_code ignored;
  if ((extension != ".txt" && extension != ".bundle") || !file.is_regular_file(ignored)) {
    return false;
  }
  std::string start(4096, ' ');
  std::ifstream(file.path(), std::ios::binary).read(start.data(), std::ssize(start));
  return config::looks_like_bundle(start) || config::bundle_within(start);
}

}  // namespace

std::optional<std::string> read_bundle_in(const Path& folder) {
  std::vector<Path> found;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    if (is_bundle(file)) {
      found.push_back(file.path());
    }
  }
  if (found.empty()) {
    return std::nullopt;
  }
  if (found.size() > 1) {
    std::ranges::sort(found);
    throw Error("{} and {} in {} are both bundles. Keep only the newest there",
                found[0].filename().string(), found[1].filename().string(), folder.string());
  }
  return read_text(found[0], config::kMaxMailedBundle);
}

}  // namespace refract::io
