#pragma once

// The names of the files in a station's folder, and of their contents.

#include <fmt/format.h>

#include <map>
#include <string>

#include "crypto/key.hpp"

namespace refract::config {

// How refractctl and a node name a file's content.
inline std::string content_hash(std::string_view content) {
  return to_hex(crypto::hash(as_bytes(content)));
}

// By a file's name in the folder.
using Hashes = std::map<std::string, std::string, std::less<>>;

struct Folder {
  static constexpr const char* kFleetName = "fleet.toml";
  static constexpr const char* kBundleName = "bundle.txt";
  // Which state of the station the folder holds. Its first line is that state's id.
  static constexpr const char* kStateName = "state.txt";
  static constexpr size_t kStateIdSize = 32;
  // The last order to stop or to start.
  static constexpr const char* kSwitchName = "switch.txt";
  // A line for each node: its name, and the public half of its peer key.
  static constexpr const char* kPeersName = "peers.txt";

  static std::string key_file(std::string_view name) { return fmt::format("keys/{}.key", name); }
};

}  // namespace refract::config
