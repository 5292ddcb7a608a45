#include "io/station/fleet_files.hpp"

#include <gtest/gtest.h>

namespace refract::io {
namespace {

class RunningRelay : public testing::Test {
 protected:
  RunningRelay() {
    fleet.taps.push_back({{.name = "tap0", .id = 1}});
    fleet.relays.push_back({{.name = "relay0", .id = 2}});
    for (const char* name : {"backplane", "relay-1", "relay-2", "wills", "peer-relay0"}) {
      files.make_key(name);
    }
    write_peers(line("tap0", crypto::Key{8}));
    running = files.keys_of(fleet, fleet.relays[0]);
  }
  ~RunningRelay() override { remove_all(folder); }

  static std::string line(std::string_view name, const crypto::Key& key) {
    return fmt::format("{} {}\n", name, to_hex(crypto::public_key(key)));
  }

  void write_peers(const std::string& others) const {
    write_file(folder / "peers.txt", line("relay0", files.key("peer-relay0")) + others);
  }

  [[nodiscard]] config::NodeKeys reload() const {
    config::NodeKeys keys = files.keys_of(fleet, fleet.relays[0]);
    EXPECT_FALSE(keys.keep_backplane_of(running)) << "nothing waits for a restart";
    return keys;
  }

  void expect_running_keys() const {
    const config::NodeKeys keys = reload();
    EXPECT_EQ(std::tie(keys.own, keys.wills, keys.peers),
              std::tie(running.own, running.wills, running.peers));
  }

  Path folder = Path(testing::TempDir()) / fmt::format("refract-fleet-{}", getpid());
  FleetFiles files{folder / "fleet.toml"};
  config::Fleet fleet{.keys = {1}};
  config::NodeKeys running;
};

TEST_F(RunningRelay, KeepsItsKeysWhileAFileIsMissing) {
  for (const char* name : {"peers.txt", "keys/peer-relay0.key", "keys/wills.key"}) {
    SCOPED_TRACE(name);
    rename(folder / name, folder / "aside");
    expect_running_keys();
    rename(folder / "aside", folder / name);
  }
}

TEST_F(RunningRelay, KeepsItsKeysWhileAPeersLineIsMissingAndStillTakesAStationKey) {
  write_peers("");
  expect_running_keys();
  fleet.keys = {2};
  EXPECT_EQ(reload().station.at(0).private_key, files.key("relay-2"));
}

TEST_F(RunningRelay, TakesKeysThatAreCopiedOneByOneOnlyOnceTheyMatch) {
  write_file(files.key_path("peer-relay0"), FleetFiles::new_key(), Access::kPrivate);
  expect_running_keys();
  write_peers(line("tap0", crypto::Key{16}));
  EXPECT_EQ(reload().own, files.key("peer-relay0"));
  EXPECT_EQ(reload().peers.at(1), crypto::public_key(crypto::Key{16}));
}

}  // namespace
}  // namespace refract::io
