#include "io/station/fleet_files.hpp"

#include <regex>
#include <sstream>

#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

config::NodeKeys node_keys(const FleetFiles& files, const config::Fleet& fleet,
                           std::string_view half) {
  config::NodeKeys keys{files.key("backplane")};
  for (const uint8_t id : fleet.keys) {
    keys.station.push_back({id, files.key(fmt::format("{}-{}", half, id))});
  }
  return keys;
}

}  // namespace

std::string FleetFiles::fleet_text() const {
  const auto held = unsaved();
  return held->contains(kFleetName) ? held->at(kFleetName) : read_text(fleet_file_);
}

config::Fleet FleetFiles::fleet() const {
  return config::parse_fleet(fleet_text(), fleet_file_.string());
}

config::NodeKeys FleetFiles::tap_keys(const config::Fleet& fleet) const {
  return node_keys(*this, fleet, "tag");
}

config::NodeKeys FleetFiles::relay_keys(const config::Fleet& fleet) const {
  return node_keys(*this, fleet, "relay");
}

std::map<std::string, crypto::Key> FleetFiles::peers() const {
  std::map<std::string, crypto::Key> found;
  std::istringstream words(read(kPeersName).value_or(""));
  for (std::string name; words >> name;) {
    std::string digits;
    words >> digits;
    const std::optional<Bytes> bytes = from_hex(digits);
    if (!bytes || bytes->size() != sizeof(crypto::Key)) {
      throw Error("{} is damaged; delete it, and run `refractctl apply`",
                  resolve(kPeersName).string());
    }
    found[name] = Reader(*bytes).array<32>();
  }
  return found;
}

config::NodeKeys FleetFiles::with_peer_keys(config::NodeKeys keys, const config::Fleet& fleet,
                                            const config::Node& node) const {
  const auto lacks = [&](const std::string& what) { keys.lacking = keys.lacking.value_or(what); };
  const auto key_or_random = [&](const std::string& name) {
    if (exists(key_path(name))) {
      return key(name);
    }
    lacks(key_file(name));
    return system_random().key();
  };
  keys.own = key_or_random(peer_key(node));
  if (fleet.is_relay(node)) {
    keys.wills = key_or_random("wills");
  }
  const std::map<std::string, crypto::Key> known = peers();
  for (const config::Node& peer : fleet.nodes()) {
    if (const auto found = known.find(peer.name); found != known.end()) {
      keys.peers[peer.id] = found->second;
    } else {
      lacks(fmt::format("a {} that lists {}", kPeersName, peer.name));
    }
  }
  if (const auto own = known.find(node.name);
      own != known.end() && own->second != crypto::public_key(keys.own)) {
    lacks(fmt::format("the {} that goes with its {}", kPeersName, key_file(peer_key(node))));
  }
  return keys;
}

config::NodeKeys FleetFiles::keys_of(const config::Fleet& fleet, const config::Node& node) const {
  const config::Role role = fleet.role_of(node);
  return with_peer_keys(role == config::Role::kRelay ? relay_keys(fleet)
                        : role == config::Role::kTap ? tap_keys(fleet)
                                                     : config::NodeKeys{},
                        fleet, node);
}

std::optional<std::string> FleetFiles::lacking_key(const config::Node& node) const {
  if (const auto what = with_peer_keys({}, fleet(), node).lacking) {
    return fmt::format("it lacks {}; run `refractctl apply`, or copy that here", *what);
  }
  return std::nullopt;
}

std::string FleetFiles::new_key() { return to_hex(system_random().key()) + "\n"; }

void FleetFiles::make_key(std::string_view name) const {
  if (!exists(key_path(name))) {
    write_file(key_path(name), new_key(), Access::kPrivate);
  }
}

void FleetFiles::make_station_key(uint8_t id) const {
  make_key(fmt::format("tag-{}", id));
  make_key(fmt::format("relay-{}", id));
}

void FleetFiles::remove_station_keys(const std::function<bool(unsigned)>& is_retired) const {
  const std::regex pattern(R"((?:tag|relay)-(\d{1,3})\.key(?:\.\w{6})?)");
  std::vector<FileWrite> removals;
  for (const Path& path : std::filesystem::directory_iterator(resolve("keys"))) {
    const std::string name = path.filename();
    if (std::smatch id; std::regex_match(name, id, pattern) && is_retired(std::stoul(id[1]))) {
      removals.push_back({path});
    }
  }
  write_files(removals);
}

void FleetFiles::remove_station_key(uint8_t id) const {
  remove_station_keys([&](unsigned found) { return found == id; });
}

void FleetFiles::remove_retired_keys(const config::Fleet& fleet) const {
  remove_station_keys([&](unsigned id) { return std::ranges::count(fleet.keys, id) == 0; });
}

std::string FleetFiles::state_id() const {
  const std::string text = read(kStateName).value_or("");
  const std::string id = text.substr(0, text.find('\n'));
  return id.size() == kStateIdSize && from_hex(id) ? id : "";
}

Hashes FleetFiles::hashes() const {
  std::vector<std::string> names{kFleetName, kBundleName, key_file("backplane")};
  for (const uint8_t id : fleet().keys) {
    names.push_back(key_file(fmt::format("tag-{}", id)));
    names.push_back(key_file(fmt::format("relay-{}", id)));
  }
  Hashes found;
  for (const std::string& name : names) {
    if (const auto content = read(name)) {
      found[name] = content_hash(*content);
    }
  }
  return found;
}

std::optional<std::string> FleetFiles::read(std::string_view name) const {
  if (const auto held = unsaved(); held->contains(name)) {
    return held->find(name)->second;
  }
  return exists(path_of(name)) ? std::optional(read_file(path_of(name))) : std::nullopt;
}

FileWrite FleetFiles::to_write(std::string_view name, std::optional<std::string> content) const {
  return {path_of(name), std::move(content),
          name.ends_with(".key") ? Access::kPrivate : Access::kPublic};
}

crypto::Key FleetFiles::key(std::string_view name) const {
  using std::filesystem::perms;
  const Path path = key_path(name);
  const std::optional<Bytes> bytes = from_hex(read_text(path, 1024));
  if ((std::filesystem::status(path).permissions() & perms::others_all) != perms::none) {
    throw Error("{0} is open to other users; run: chmod 600 {0}", path.string());
  }
  if (!bytes || bytes->size() != sizeof(crypto::Key)) {
    throw Error("{} is not a key: a key is 64 hexadecimal digits", path.string());
  }
  return Reader(*bytes).array<32>();
}

}  // namespace refract::io
