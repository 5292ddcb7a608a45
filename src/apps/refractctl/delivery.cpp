#include "apps/refractctl/delivery.hpp"

#include <absl/strings/str_join.h>

#include <future>

#include "apps/refractctl/given_up.hpp"
#include "apps/refractctl/peer_keys.hpp"
#include "apps/refractctl/pools.hpp"
#include "config/fleet_text.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;
using io::Json;
using Files = std::vector<const File*>;

// A node replaces files in this order, and can start after a power cut at any point. Its state's id
// is never older than its keys, and its bundle never newer.
enum class Turn : uint8_t { kProfile, kState, kKey, kSwitch, kFleet, kBundle };

Turn turn_of(const File* file) {
  static const std::map<std::string, Turn> turns{{FleetFiles::kStateName, Turn::kState},
                                                 {FleetFiles::kPeersName, Turn::kKey},
                                                 {FleetFiles::kSwitchName, Turn::kSwitch},
                                                 {FleetFiles::kFleetName, Turn::kFleet},
                                                 {FleetFiles::kBundleName, Turn::kBundle}};
  const auto found = turns.find(file->name);
  return found != turns.end()              ? found->second
         : file->name.starts_with("keys/") ? Turn::kKey
                                           : Turn::kProfile;
}

Files files_for(config::Role role, const std::vector<File>& by_kind, const std::vector<File>& own) {
  Files list;
  for (const File& file : by_kind) {
    if (goes_to(role, file.name)) {
      list.push_back(&file);
    }
  }
  std::ranges::transform(own, std::back_inserter(list), [](const File& file) { return &file; });
  std::ranges::sort(list, {}, turn_of);
  return list;
}

// Returns the names of the files that the node lacks. If there are none, it has taken the change.
std::set<std::string> offer(const FleetFiles& files, const Holding& held,
                            const std::vector<std::string>& after, const Files& list,
                            const std::set<std::string>& with_content) {
  Json request{{"challenge", held.challenge}, {"after", after}};
  for (const File* file : list) {
    request["files"].push_back({{"name", file->name}, {"hash", file->hash}});
    if (with_content.contains(file->name)) {
      request["files"].back()["content"] = Json::binary(to_bytes(as_bytes(file->content)));
    }
  }
  const Json reply = ask(files, held.node, request);
  if (const std::string cause = reply.value("unsaved", "");
      !cause.empty() && reply.at("needed").empty()) {
    throw Error("{}: {}", kOnlyInMemory, cause);
  }
  return reply.at("needed");
}

// Only `start` undoes a stop, also one that was made in the node's own file.
std::vector<File> own_files(const Release& release, const Holding& held) {
  const Switch order = std::max(release.last_switch, held.last_switch);
  const bool stopped_there = held.fleet && !held.fleet->handoffs && !held.last_switch.stopped;
  const bool on = !order.stopped && !stopped_there;
  if (!on && !order.stopped) {
    fmt::print("{} stays stopped until you run `refractctl start`.\n", held.node.name);
  }
  std::vector<File> list{
      {FleetFiles::kStateName, release.state.text},
      {FleetFiles::kFleetName,
       on == release.fleet.handoffs ? release.fleet_text : with_handoffs(release.fleet_text, on)}};
  if (order != Switch()) {
    list.push_back({FleetFiles::kSwitchName, order.text()});
  }
  std::ranges::move(share_of(release.peer_files, release.fleet, held.node),
                    std::back_inserter(list));
  return list;
}

void send_whole(const FleetFiles& files, const Release& release, Holding& held) {
  constexpr size_t kBatchBytes = 16 << 20;
  const std::vector<std::string> after = release.state.lineage();
  const std::vector<File> own = own_files(release, held);
  const Files all = files_for(release.fleet.role_of(held.node), release.files, own);
  const std::set<std::string> needed = offer(files, held, after, all, {});
  // Profiles that would not fit in one message go ahead of the fleet file that names them.
  bool went_ahead = false;
  Files batch;
  size_t size = 0;
  for (const File* file : all) {
    if (turn_of(file) == Turn::kProfile && needed.contains(file->name)) {
      batch.push_back(file);
      size += file->content.size();
    }
    if (size > kBatchBytes) {
      offer(files, held, after, std::exchange(batch, {}), needed);
      held = look_at(files, held.node);
      size = 0;
      went_ahead = true;
    }
  }
  const std::vector<File> latest = went_ahead ? own_files(release, held) : own;
  const Files rest = files_for(release.fleet.role_of(held.node), release.files, latest);
  const std::set<std::string> left = went_ahead ? offer(files, held, after, rest, {}) : needed;
  if (!left.empty() && !offer(files, held, after, rest, left).empty()) {
    throw Error("its files changed meanwhile; apply again");
  }
}

// In the fleet file that the node has, which it can keep in memory.
void send_drain(const FleetFiles& files, const Release& release, const Holding& held) {
  config::FleetText text(held.fleet_text, "its fleet file");
  text.set(held.node.name, {"draining", "true"});
  const File fleet{FleetFiles::kFleetName, text.text()};
  offer(files, held, release.state.lineage(), {&fleet}, {fleet.name});
}

// No file that a node cannot take may hold up its drain.
void send(const FleetFiles& files, const Release& release, Holding& held) {
  require_taken_in(release.state, release.fleet, held);
  try {
    send_whole(files, release, held);
  } catch (const Error&) {
    if (held.node.draining && !held.drains()) {
      if (const Holding now = look_at(files, held.node); !now.drains()) {
        send_drain(files, release, now);
      }
    }
    throw;
  }
}

}  // namespace

std::vector<std::string> surveyed_hosts(const FleetFiles& files) {
  std::vector<std::string> hosts;
  if (const io::Path folder = files.resolve(record_name("")).parent_path(); exists(folder)) {
    for (const io::Path& record : std::filesystem::directory_iterator(folder)) {
      if (record.extension() == ".json") {
        hosts.push_back(record.stem());
      }
    }
  }
  std::ranges::sort(hosts);
  return hosts;
}

std::vector<File> gather(const FleetFiles& files, const config::Fleet& fleet,
                         const Contents& changed) {
  std::set<std::string> names{FleetFiles::key_file("backplane")};
  for (const uint8_t id : fleet.keys) {
    names.insert(FleetFiles::key_file(fmt::format("tag-{}", id)));
    names.insert(FleetFiles::key_file(fmt::format("relay-{}", id)));
  }
  std::vector<std::string> optional{FleetFiles::kBundleName};
  // A site can be in the surveys' care and have no table.
  std::ranges::transform(surveyed_hosts(files), std::back_inserter(optional), record_name);
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& decoy : *list) {
      names.insert(decoy.profile);
      names.insert(decoy.earlier_profiles.begin(), decoy.earlier_profiles.end());
      optional.push_back(record_name(decoy.name));
      std::ranges::move(pool_files(files, changed, decoy.name), std::back_inserter(optional));
    }
  }
  for (const std::string& name : optional) {
    if (changed.contains(name) ? changed.at(name).has_value() : exists(files.resolve(name))) {
      names.insert(name);
    }
  }
  std::vector<File> list;
  list.reserve(names.size());
  for (const std::string& name : names) {
    if (!FleetFiles::inside(name)) {
      throw Error("{} must lie in the fleet file's folder, or below it", name);
    }
    list.push_back({name, changed.contains(name) ? changed.at(name).value()
                                                 : io::read_file(files.resolve(name))});
  }
  return list;
}

bool deliver(const FleetFiles& files, const Release& release) {
  const config::Fleet& fleet = release.fleet;
  const Visit send_all = [&](Holding& held) { send(files, release, held); };
  std::vector<Holding> nodes = visit(files, {fleet.taps.begin(), fleet.taps.end()}, send_all);
  std::ranges::move(visit(files, {fleet.relays.begin(), fleet.relays.end()}, send_all),
                    std::back_inserter(nodes));
  std::ranges::move(visit(files, {fleet.wardens.begin(), fleet.wardens.end()}, send_all),
                    std::back_inserter(nodes));
  return report_failures(files, nodes);
}

void require_delivered(bool delivered) {
  if (!delivered) {
    throw Error(
        "the change is saved, but not every node has it; run `refractctl apply` when they are "
        "back");
  }
}

void send_switch(const FleetFiles& files, const Holding& held, const Switch& order) {
  const File note{FleetFiles::kSwitchName, order.text()};
  const File fleet{FleetFiles::kFleetName,
                   with_handoffs(held.fleet_text, !order.stopped, "its fleet file")};
  offer(files, held, {held.state}, {&note, &fleet}, {note.name, fleet.name});
}

bool report_failures(const FleetFiles& files, const std::vector<Holding>& nodes,
                     std::string_view verdict) {
  const auto has_key = [&](const Holding& held) { return files.exported(held.node); };
  // A folder with no node key at all has not been given the backplane to speak on.
  const bool may_ask = std::ranges::any_of(nodes, has_key);
  std::vector<std::future<bool>> counts(nodes.size());
  std::ranges::transform(nodes, counts.begin(), [&](const Holding& held) {
    return std::async(std::launch::async, [&] {
      return held.failure && (has_key(held) || (may_ask && io::takes_orders(held.node)));
    });
  });
  bool all = true;
  std::vector<std::string> keyless;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (counts[i].get()) {
      nodes[i].report_failure(verdict);
      all = false;
    } else if (nodes[i].failure) {
      keyless.push_back(nodes[i].node.name);
    }
  }
  if (!keyless.empty() && exists(files.bundle_path())) {
    fmt::print("Left out, for want of a node key: {}.\n", absl::StrJoin(keyless, ", "));
  }
  return all;
}

void export_node(const FleetFiles& files, std::string_view name, const io::Path& folder) {
  const config::Fleet fleet = files.fleet();
  const config::Node node = fleet.node(name);
  const std::string key_file = FleetFiles::key_file(FleetFiles::node_key(node));
  const std::string key = files.read(key_file).value_or(FleetFiles::new_key());
  std::vector<File> own = share_of(peer_files(files, fleet), fleet, node);
  own.push_back({key_file, key});
  for (const char* file :
       {FleetFiles::kStateName, FleetFiles::kSwitchName, FleetFiles::kFleetName}) {
    if (const auto content = files.read(file)) {
      own.push_back({file, *content});
    }
  }
  const std::vector<File> by_kind = gather(files, fleet);
  const FleetFiles target(folder / FleetFiles::kFleetName);
  std::vector<io::FileWrite> writes;
  for (const File* file : files_for(fleet.role_of(node), by_kind, own)) {
    writes.push_back(target.to_write(file->name, file->content));
  }
  io::write_files(writes);
  // Last, since a node counts as exported once this folder has its key.
  if (!files.exported(node)) {
    io::write_files(std::array{files.to_write(key_file, key)});
  }
  target.remove_retired_keys(fleet);
}

}  // namespace refract::ctl
