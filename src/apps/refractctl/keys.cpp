// refractctl key

#include <fmt/ranges.h>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/publish.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

bool bundle_has(const FleetFiles& files, uint8_t key) {
  const std::optional<config::Bundle> bundle = published(files);
  return bundle && bundle->station_key == key;
}

// Whether a relay that answers has a bundle with that key.
bool hands_out(const FleetFiles& files, const Change& change, uint8_t key) {
  return std::ranges::any_of(change.nodes, [&](const Holding& held) {
    return change.fleet.is_relay(held.node) && held.in_force.contains(FleetFiles::kBundleName) &&
           config::open_bundle(fetch(files, held.node, FleetFiles::kBundleName)).station_key == key;
  });
}

// Why a user who connects now might not end up with the newest key, as far as nodes can say.
std::optional<std::string> unfinished(const FleetFiles& files, const Change& change) {
  const uint8_t key = change.fleet.keys.back();
  if (!bundle_has(files, key)) {
    return fmt::format("{} does not hold key {} yet", files.bundle_path().string(), key);
  }
  if (published(files).value().serial < change.last.serial) {
    return fmt::format("users may hold a bundle that {} cannot replace",
                       files.bundle_path().string());
  }
  const io::Hashes hashes = files.hashes();
  for (const Holding& held : change.nodes) {
    if (!files.exported(held.node)) {
      continue;
    }
    if (held.failure) {
      return fmt::format("{} may lack key {}: {}", held.node.name, key, *held.failure);
    }
    if (const auto name = lacking(hashes, held.in_force, change.fleet.role_of(held.node))) {
      return fmt::format("{} does not have the newest {}", held.node.name, *name);
    }
  }
  return std::nullopt;
}

void rotate(const FleetFiles& files, bool copied) {
  change_fleet(files, [&](Change& change) {
    const std::vector<uint8_t>& keys = change.fleet.keys;
    // Nobody has copied a key that is only now listed.
    change.copied = copied && keys.size() == 2;
    if (keys.size() == 1) {
      const unsigned next = keys[0] % UINT8_MAX + 1;
      // A rotation that was given up may have left one, and sent it to a node since stolen.
      if (std::ranges::count(change.last.keys, next) +
                  std::ranges::count(change.in_force.keys, next) ==
              0 &&
          !bundle_has(files, next)) {
        files.remove_station_key(next);
      }
      files.make_station_key(next);
      change.text.set("station", {"keys", fmt::format("[{}, {}]", keys[0], next)});
    } else if (bundle_has(files, keys[1]) && !hands_out(files, change, keys[0])) {
      throw Error(
          "no new key was made: key {} is still live; run `refractctl key retire` first, once "
          "users have had time to fetch key {}",
          keys[0], keys[1]);
    } else {
      fmt::print(
          "This makes no new key, but goes on with the rotation to key {}. If that may be stolen, "
          "retire key {} afterwards and rotate again.\n",
          keys[1], keys[0]);
    }
  });
  const std::vector<uint8_t> keys = files.fleet().keys;
  if (given_key(files, read_state(files)).value_or(keys.back()) != keys.back()) {
    throw Error("the rotation is not finished: the bundle still has key {}", keys.front());
  }
  fmt::print("Keys {0} and {1} are live. Clients get key {1} when they next connect.\n",
             keys.front(), keys.back());
}

void require_replaced(const FleetFiles& files, const Change& change, bool copied) {
  if (const auto cause = unfinished(files, change)) {
    throw Error(
        "nothing was changed: {}; run `refractctl apply`, and give users time to fetch the bundle",
        *cause);
  }
  config::check_fresh(published(files).value(), io::wall_now());
  for (const Holding& held : change.nodes) {
    if (!copied && !files.exported(held.node)) {
      throw Error(
          "nothing was changed: {} has no node key, so it cannot be asked; add --copied if every "
          "such node has had the new key and bundle for long enough",
          held.node.name);
    }
  }
}

void retire(const FleetFiles& files, bool copied) {
  unsigned old = 0;
  change_fleet(files, [&](Change& change) {
    const std::vector<uint8_t>& keys = change.fleet.keys;
    // One that was cut short has left the key in the state, or else its files here.
    const std::vector<uint8_t>& live = keys.size() == 2 ? keys : change.last.keys;
    if (live.size() == 2 && live[1] == keys.back()) {
      require_replaced(files, change, copied);
      old = live[0];
      change.text.set("station", {"keys", fmt::format("[{}]", live[1])});
      change.retires = true;
      return;
    }
    const auto left = std::ranges::find_if(change.last.retired, [&](uint8_t id) {
      return exists(files.key_path(fmt::format("tag-{}", id))) ||
             exists(files.key_path(fmt::format("relay-{}", id)));
    });
    if (left == change.last.retired.end()) {
      throw Error("key {} is the only one; run `refractctl key rotate` first", keys[0]);
    }
    old = *left;
  });
  fmt::print("Key {} is deleted. Bundles that hold it no longer work.\n", old);
}

// Nodes with different keys cannot hear each other, so no handoff may be under way.
void replace_backplane(const FleetFiles& files) {
  change_fleet(files, [&](Change& change) {
    const auto is_on = [](const Holding& held) { return held.fleet && held.fleet->handoffs; };
    if (change.fleet.handoffs || std::ranges::any_of(change.nodes, is_on)) {
      throw Error(
          "handoffs are on; run `refractctl stop` first, and wait until no relay has a flow");
    }
    change.files[FleetFiles::key_file("backplane")] = FleetFiles::new_key();
  });
  std::vector<std::string> keyless;
  for (const config::Node& node : files.fleet().nodes()) {
    if (!files.exported(node)) {
      keyless.push_back(node.name);
    }
  }
  if (!keyless.empty()) {
    throw Error(
        "the new key is made, so do not run this again, but it has not reached {}; copy there {}, "
        "peers.txt, the node's keys/peer-NAME.key and to a relay keys/wills.key, restart every "
        "node, and run `refractctl start`",
        fmt::join(keyless, ", "), files.key_path("backplane").string());
  }
  fmt::print("Every node has the new key. Restart each, and then run `refractctl start`.\n");
}

}  // namespace

void add_keys(CLI::App& app) {
  CLI::App* key = app.add_subcommand("key", "Replace the station key or the backplane's")
                      ->require_subcommand(1);
  CLI::App* rotating =
      key->add_subcommand("rotate", "Add a new key beside the old one, and put it in the bundle");
  const CLI::Option* key_copied =
      rotating->add_flag("--copied")->description("The nodes that take no orders have the new key");
  rotating->callback([=] { rotate(fleet_files(*key), key_copied->count() > 0); });
  key->add_subcommand("replace-backplane",
                      "Give a stopped station a new backplane key, and every node a new peer key")
      ->callback([=] { replace_backplane(fleet_files(*key)); });
  CLI::App* retiring = key->add_subcommand("retire", "Delete the old key");
  // Lets a station with such nodes delete its old key; there is no gain to measure. Off, since a
  // wrong word locks users out. Give it once each of them has the new key and bundle. See
  // journal/bugs/fixed/0094-retire-without-a-bundle.md.
  const CLI::Option* copied =
      retiring->add_flag("--copied")
          ->description("The nodes that take no orders have the new key and bundle");
  retiring->callback([=] { retire(fleet_files(*key), copied->count() > 0); });
}

}  // namespace refract::ctl
