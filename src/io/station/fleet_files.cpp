#include "io/station/fleet_files.hpp"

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

config::Fleet FleetFiles::fleet() const {
  return config::parse_fleet(read_text(fleet_file_), fleet_file_.string());
}

config::NodeKeys FleetFiles::tap_keys(const config::Fleet& fleet) const {
  return node_keys(*this, fleet, "tag");
}

config::NodeKeys FleetFiles::relay_keys(const config::Fleet& fleet) const {
  return node_keys(*this, fleet, "relay");
}

Path FleetFiles::key_path(std::string_view name) const {
  return resolve("keys") / fmt::format("{}.key", name);
}

void FleetFiles::make_key(std::string_view name) const {
  if (!exists(key_path(name))) {
    replace_key(name);
  }
}

void FleetFiles::replace_key(std::string_view name) const {
  write_file(key_path(name), to_hex(system_random().key()) + "\n", Access::kPrivate);
}

void FleetFiles::remove_retired_keys(const config::Fleet& fleet) const {
  for (unsigned id = 0; id <= UINT8_MAX; ++id) {
    if (std::ranges::find(fleet.keys, id) == fleet.keys.end()) {
      remove(key_path(fmt::format("tag-{}", id)));
      remove(key_path(fmt::format("relay-{}", id)));
    }
  }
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
