#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>

#include "config/fleet.hpp"
#include "config/folder.hpp"
#include "config/keys.hpp"
#include "io/system/files.hpp"

namespace refract::io {

using config::content_hash;
using config::Hashes;

// A station's folder: the fleet file, and beside it keys/, the profiles and bundle.txt. Every
// reader throws Error, naming the file and the cause.
class FleetFiles : public config::Folder {
 public:
  explicit FleetFiles(Path fleet_file) : fleet_file_(std::move(fleet_file)) {}

  [[nodiscard]] std::string fleet_text() const;
  [[nodiscard]] config::Fleet fleet() const;
  // Only the backplane key, and those halves of the station keys.
  [[nodiscard]] config::NodeKeys tap_keys(const config::Fleet& fleet) const;
  [[nodiscard]] config::NodeKeys relay_keys(const config::Fleet& fleet) const;
  // All of a node's. One that has yet to get its peer key has a random one: it is heard by nobody,
  // but runs, so that it can be sent the right one.
  [[nodiscard]] config::NodeKeys keys_of(const config::Fleet& fleet,
                                         const config::Node& node) const;
  // What a node then lacks, and what to do about it.
  [[nodiscard]] std::optional<std::string> lacking_key(const config::Node& node) const;

  // keys/NAME.key. A file that others can read is refused.
  [[nodiscard]] crypto::Key key(std::string_view name) const;
  [[nodiscard]] Path key_path(std::string_view name) const { return resolve(key_file(name)); }
  // The text of a key file that nobody has yet.
  static std::string new_key();
  // Keeps one that exists: users may hold bundles that depend on it.
  void make_key(std::string_view name) const;
  void make_station_key(uint8_t id) const;

  // The name of the key that refractctl shares with one node. `refractctl export` makes it.
  static std::string node_key(const config::Node& node) { return "node-" + node.name; }
  [[nodiscard]] bool exported(const config::Node& node) const {
    return exists(key_path(node_key(node)));
  }
  // The name of the key by which other nodes know this one.
  static std::string peer_key(const config::Node& node) { return "peer-" + node.name; }
  // Deletes both halves of a station key, and any draft of them that a killed program left.
  void remove_station_key(uint8_t id) const;
  // Those that the fleet no longer lists.
  void remove_retired_keys(const config::Fleet& fleet) const;

  // Empty if the folder has no state, or a damaged one.
  [[nodiscard]] std::string state_id() const;
  // Of the fleet file, the bundle, the backplane key and the listed station keys, where they exist.
  [[nodiscard]] Hashes hashes() const;
  // A file by the name that it has in every folder. Nothing if it does not exist.
  [[nodiscard]] std::optional<std::string> read(std::string_view name) const;
  [[nodiscard]] FileWrite to_write(std::string_view name, std::optional<std::string> content) const;

  // Files that a node has taken and could not store, by name. They stand in for the folder's, for
  // every copy of this object.
  using Unsaved = std::map<std::string, std::string, std::less<>>;
  [[nodiscard]] std::shared_ptr<const Unsaved> unsaved() const { return unsaved_->load(); }
  void set_unsaved(Unsaved files) { *unsaved_ = std::make_shared<const Unsaved>(std::move(files)); }

  [[nodiscard]] const Path& fleet_path() const { return fleet_file_; }
  // The newest bundle, which relays hand to their clients. It may not exist yet.
  [[nodiscard]] Path bundle_path() const { return resolve(kBundleName); }
  // A path as the fleet file gives it, such as a decoy's profile.
  [[nodiscard]] Path resolve(const Path& path) const { return fleet_file_.parent_path() / path; }

  // Whether a path stays within the folder, so that it can be copied to a node.
  static bool inside(const Path& path) {
    return path.is_relative() && std::ranges::count(path, Path("..")) == 0;
  }

 private:
  [[nodiscard]] Path path_of(std::string_view name) const {
    return name == kFleetName ? fleet_file_ : resolve(name);
  }
  [[nodiscard]] std::map<std::string, crypto::Key> peers() const;
  [[nodiscard]] config::NodeKeys with_peer_keys(config::NodeKeys keys, const config::Fleet& fleet,
                                                const config::Node& node) const;
  void remove_station_keys(const std::function<bool(unsigned)>& is_retired) const;

  using SharedUnsaved = std::atomic<std::shared_ptr<const Unsaved>>;

  Path fleet_file_;
  std::shared_ptr<SharedUnsaved> unsaved_ =
      std::make_shared<SharedUnsaved>(std::make_shared<const Unsaved>());
};

}  // namespace refract::io
