#include "apps/refractctl/holding.hpp"

#include <future>

#include "wire/error.hpp"

namespace refract::ctl {

using io::FleetFiles;
using io::Json;

std::vector<std::string> names_with_node_keys(const FleetFiles& files) {
  const std::string prefix = FleetFiles::node_key({});
  std::vector<std::string> names;
  std::error_code none;
  for (const io::Path& key : std::filesystem::directory_iterator(files.resolve("keys"), none)) {
    if (const std::string stem = key.stem();
        stem.starts_with(prefix) && key.extension() == ".key") {
      names.push_back(stem.substr(prefix.size()));
    }
  }
  return names;
}

Json ask(const FleetFiles& files, const config::Node& node, const Json& request) {
  if (!files.exported(node)) {
    throw Error("not set up, or its node key is missing; run `refractctl export {} FOLDER`",
                node.name);
  }
  return io::ask_node(node, files.key(FleetFiles::node_key(node)), request);
}

std::string fetch(const FleetFiles& files, const config::Node& node, const std::string& name) {
  return io::content_of(ask(files, node, {{"fetch", name}}));
}

bool Holding::drains() const {
  const auto running = in_force.find(FleetFiles::kFleetName);
  return fleet && running != in_force.end() && running->second == io::content_hash(fleet_text) &&
         std::ranges::any_of(fleet->nodes(), [&](const config::Node& own) {
           return own.name == node.name && own.draining;
         });
}

void Holding::report_failure(std::string_view verdict) const {
  const std::string cause = failure.value_or("");
  fmt::print(stderr, "{} {}: {}\n", node.name,
             cause.starts_with(kOnlyInMemory) ? "has not stored the order" : verdict, cause);
}

Holding look_at(const FleetFiles& files, const config::Node& node) {
  // The challenge first, so that it is no newer than the text.
  const Json reply = ask(files, node, Json::object());
  Holding held{.node = node,
               .challenge = reply.at("challenge"),
               .version = reply.at("version"),
               .state = reply.value("state", ""),
               .last_switch = Switch::parse(reply.value("switch", "")),
               .in_force = reply.value("in_force", io::Hashes()),
               .fleet_text = ask(files, node, {{"show", "fleet"}}).at("text")};
  try {
    held.fleet = config::parse_fleet(held.fleet_text, FleetFiles::kFleetName);
  } catch (const Error&) {
    held.fleet.reset();
  }
  return held;
}

std::vector<Holding> visit(const FleetFiles& files, const std::vector<config::Node>& nodes,
                           const Visit& then) {
  const auto visit_one = [&](const config::Node& node) {
    try {
      Holding held = look_at(files, node);
      if (then) {
        then(held);
      }
      return held;
    } catch (const std::exception& error) {
      return Holding{node, error.what()};
    }
  };
  std::vector<std::future<Holding>> asked(nodes.size());
  std::ranges::transform(nodes, asked.begin(), [&](const config::Node& node) {
    return std::async(std::launch::async, visit_one, node);
  });
  std::vector<Holding> all(nodes.size());
  std::ranges::transform(asked, all.begin(), &std::future<Holding>::get);
  return all;
}

std::vector<Holding> visit_all(const FleetFiles& files, const Visit& then) {
  std::map<std::string, Holding> by_name;
  std::set<std::tuple<std::string, IpAddress, uint16_t>> tried;
  std::vector<config::Node> next;
  const auto note = [&](const config::Fleet& fleet) {
    for (const config::Node& node : fleet.nodes()) {
      const auto known = by_name.find(node.name);
      if ((known == by_name.end() || known->second.failure) &&
          tried.emplace(node.name, node.address, node.port).second) {
        next.push_back(node);
      }
    }
  };
  std::optional<std::string> damage;
  for (const io::Path& path : {files.resolve(kSentName), files.fleet_path()}) {
    try {
      note(FleetFiles(path).fleet());
      damage.reset();
    } catch (const Error& error) {
      damage = error.what();
    }
  }
  if (next.empty() && (damage || !names_with_node_keys(files).empty())) {
    throw Error("this folder names no node: {}", damage.value_or("its fleet file has lost them"));
  }
  while (!next.empty()) {
    const std::vector<Holding> found = visit(files, std::exchange(next, {}), then);
    for (const Holding& held : found) {
      if (Holding& known = by_name.try_emplace(held.node.name, held).first->second; known.failure) {
        known = held;
      }
    }
    for (const Holding& held : found) {
      note(held.fleet.value_or(config::Fleet()));
    }
  }
  std::vector<Holding> all(by_name.size());
  std::ranges::transform(by_name, all.begin(), [](auto& entry) { return std::move(entry.second); });
  return all;
}

Switch latest_switch(Switch order, const std::vector<Holding>& nodes) {
  for (const Holding& held : nodes) {
    order = std::max(order, held.last_switch);
  }
  return order;
}

bool goes_to(config::Role role, std::string_view name) {
  const bool is_tags = name.starts_with("keys/tag-");
  switch (role) {
    case config::Role::kRelay:
      return !is_tags;
    case config::Role::kTap:
      return is_tags || name == FleetFiles::kFleetName || name == FleetFiles::key_file("backplane");
    default:
      return name == FleetFiles::kFleetName;
  }
}

std::optional<std::string> lacking(const io::Hashes& folder, const io::Hashes& in_force,
                                   config::Role role) {
  for (const auto& [name, hash] : folder) {
    const auto held = in_force.find(name);
    if (name != FleetFiles::kFleetName && goes_to(role, name) &&
        (held == in_force.end() || held->second != hash)) {
      return name;
    }
  }
  return std::nullopt;
}

}  // namespace refract::ctl
