#pragma once

#include "config/fleet.hpp"
#include "config/keys.hpp"
#include "io/system/files.hpp"

namespace refract::io {

// A station's folder: the fleet file, and beside it keys/, the profiles and bundle.txt. Every
// reader throws Error, naming the file and the cause.
class FleetFiles {
 public:
  static constexpr std::string_view kFleetName = "fleet.toml";

  explicit FleetFiles(Path fleet_file) : fleet_file_(std::move(fleet_file)) {}

  [[nodiscard]] config::Fleet fleet() const;
  [[nodiscard]] config::NodeKeys tap_keys(const config::Fleet& fleet) const;
  [[nodiscard]] config::NodeKeys relay_keys(const config::Fleet& fleet) const;

  // keys/NAME.key. A file that others can read is refused.
  [[nodiscard]] crypto::Key key(std::string_view name) const;
  [[nodiscard]] Path key_path(std::string_view name) const;
  // Keeps one that exists: users may hold bundles that depend on it.
  void make_key(std::string_view name) const;
  void replace_key(std::string_view name) const;

  // The name of the key that refractctl shares with one node. `refractctl export` makes it.
  static std::string node_key(const config::Node& node) { return "node-" + node.name; }
  [[nodiscard]] bool exported(const config::Node& node) const {
    return exists(key_path(node_key(node)));
  }
  // Deletes the station keys that the fleet no longer lists.
  void remove_retired_keys(const config::Fleet& fleet) const;

  [[nodiscard]] const Path& fleet_path() const { return fleet_file_; }
  // The newest bundle, which relays hand to their clients. It may not exist yet.
  [[nodiscard]] Path bundle_path() const { return resolve("bundle.txt"); }
  // A path as the fleet file gives it, such as a decoy's profile.
  [[nodiscard]] Path resolve(const Path& path) const { return fleet_file_.parent_path() / path; }

  // Whether a path stays within the folder, so that it can be copied to a node.
  static bool inside(const Path& path) {
    return path.is_relative() && std::ranges::count(path, Path("..")) == 0;
  }

  static Access access(const Path& path) {
    return path.extension() == ".key" ? Access::kPrivate : Access::kPublic;
  }

 private:
  Path fleet_file_;
};

}  // namespace refract::io
