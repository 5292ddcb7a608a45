#include "apps/refractctl/delivery.hpp"

#include <future>
#include <set>

#include "io/station/daemon.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::Json;

struct File {
  std::string name;
  std::string content;
  bool is_profile = false;
  std::string hash = io::content_hash(content);
};

// The files of every tap, or of every relay. The fleet file comes last, since it names the rest.
std::vector<File> files_for(const io::FleetFiles& files, const config::Fleet& fleet, bool relay) {
  std::vector<std::string> names{"keys/backplane.key"};
  for (const uint8_t id : fleet.keys) {
    names.push_back(fmt::format("keys/{}-{}.key", relay ? "relay" : "tag", id));
  }
  if (relay) {
    for (const config::Decoy& decoy : fleet.decoys) {
      names.push_back(decoy.profile);
      std::ranges::copy(decoy.earlier_profiles, std::back_inserter(names));
    }
    if (exists(files.bundle_path())) {
      names.push_back(files.bundle_path().filename());
    }
  }
  std::vector<File> list;
  list.reserve(names.size() + 1);
  for (const std::string& name : names) {
    list.push_back({name, io::read_file(files.resolve(name)),
                    !name.starts_with("keys/") && name != files.bundle_path().filename()});
  }
  list.push_back({std::string(io::FleetFiles::kFleetName), io::read_file(files.fleet_path())});
  return list;
}

using Files = std::vector<const File*>;

// Returns the names of the files that the node lacks. If there are none, it has taken the change.
std::set<std::string> offer(const io::FleetFiles& files, const config::Node& node,
                            const Files& list, const std::set<std::string>& with_content) {
  Json request{{"challenge", ask(files, node, Json::object()).at("challenge")}};
  for (const File* file : list) {
    request["files"].push_back({{"name", file->name}, {"hash", file->hash}});
    if (with_content.contains(file->name)) {
      request["files"].back()["content"] = Json::binary(to_bytes(as_bytes(file->content)));
    }
  }
  return ask(files, node, request).at("needed");
}

// Profiles that would not fit in one message go ahead of the fleet file that names them.
void send(const io::FleetFiles& files, const config::Node& node, const std::vector<File>& list) {
  constexpr size_t kBatchBytes = 16 << 20;
  Files all;
  std::ranges::transform(list, std::back_inserter(all), [](const File& file) { return &file; });
  std::set<std::string> needed = offer(files, node, all, {});
  if (needed.empty()) {
    return;
  }
  Files batch;
  size_t size = 0;
  for (const File& file : list) {
    if (file.is_profile && needed.contains(file.name)) {
      batch.push_back(&file);
      size += file.content.size();
    }
    if (size > kBatchBytes) {
      offer(files, node, batch, needed);
      std::ranges::for_each(std::exchange(batch, {}),
                            [&](const File* sent) { needed.erase(sent->name); });
      size = 0;
    }
  }
  if (!offer(files, node, all, needed).empty()) {
    throw Error("its files changed meanwhile; apply again");
  }
}

// Does it for each exported node at once, and names those for which it failed.
template <typename Nodes>
bool on_each(const io::FleetFiles& files, const Nodes& nodes,
             const std::function<void(const config::Node&)>& change) {
  std::vector<std::pair<std::string, std::future<void>>> sends;
  for (const config::Node& node : nodes) {
    if (files.exported(node)) {
      sends.emplace_back(node.name, std::async(std::launch::async, [&] { change(node); }));
    }
  }
  bool all = true;
  for (auto& [name, sent] : sends) {
    try {
      sent.get();
    } catch (const std::exception& error) {
      fmt::print(stderr, "{} does not have the change: {}\n", name, error.what());
      all = false;
    }
  }
  return all;
}

template <typename Nodes>
bool deliver_to(const io::FleetFiles& files, const Nodes& nodes, const std::vector<File>& list) {
  return on_each(files, nodes, [&](const config::Node& node) { send(files, node, list); });
}

// A copy of the fleet file that nodes were last given.
io::Path sent_path(const io::FleetFiles& files) { return files.resolve(".fleet.sent"); }

std::vector<config::Node> running_nodes(const io::FleetFiles& files) {
  try {
    return files.fleet().nodes();
  } catch (const Error&) {
    if (!exists(sent_path(files))) {
      throw;
    }
    return io::FleetFiles(sent_path(files)).fleet().nodes();
  }
}

}  // namespace

Json ask(const io::FleetFiles& files, const config::Node& node, const Json& request) {
  if (!files.exported(node)) {
    throw Error("not set up; run `refractctl export {} FOLDER`", node.name);
  }
  return io::ask_node(node, files.key(io::FleetFiles::node_key(node)), request);
}

void export_node(const io::FleetFiles& files, std::string_view name, const io::Path& folder) {
  const config::Fleet fleet = files.fleet();
  const config::Node node = fleet.node(name);
  const io::Path key = files.key_path(io::FleetFiles::node_key(node));
  files.make_key(io::FleetFiles::node_key(node));
  std::vector<File> list = files_for(files, fleet, fleet.is_relay(node));
  list.push_back({"keys" / key.filename(), io::read_file(key)});
  for (const File& file : list) {
    io::write_file(folder / file.name, file.content, io::FleetFiles::access(file.name));
  }
}

bool deliver(const io::FleetFiles& files, const config::Fleet& fleet) {
  io::write_file(sent_path(files), io::read_file(files.fleet_path()));
  const bool taps = deliver_to(files, fleet.taps, files_for(files, fleet, false));
  const bool relays = deliver_to(files, fleet.relays, files_for(files, fleet, true));
  return taps && relays;
}

bool edit_on_nodes(const io::FleetFiles& files,
                   const std::function<std::string(std::string_view)>& edit) {
  return on_each(files, running_nodes(files), [&](const config::Node& node) {
    const std::string held = ask(files, node, {{"show", "fleet"}}).at("text");
    send(files, node, {{std::string(io::FleetFiles::kFleetName), edit(held)}});
  });
}

void require_delivered(bool delivered) {
  if (!delivered) {
    throw Error(
        "the change is saved, but not every node has it; run `refractctl apply` when they are "
        "back");
  }
}

}  // namespace refract::ctl
