// Commands on one node.

#include <absl/strings/str_replace.h>

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/commands.hpp"
#include "apps/refractctl/delivery.hpp"
#include "apps/refractctl/given_up.hpp"
#include "apps/refractctl/publish.hpp"
#include "config/section.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::FleetText;

// A reused id would draw its old node's tokens and flows, so that waits until there is no other.
unsigned next_id(const Change& change) {
  std::set<unsigned> taken{0};
  for (const config::Node& node : change.fleet.nodes()) {
    taken.insert(node.id);
  }
  const unsigned next = std::max(*taken.rbegin(), change.last.last_id) + 1;
  unsigned id = next <= config::kMaxNodeId ? next : 1;
  while (taken.contains(id)) {
    ++id;
  }
  return id;
}

std::string key_file_of(const std::string& name) {
  return io::FleetFiles::key_file(io::FleetFiles::node_key({config::tidy(name)}));
}

// Each --some-option that the help shows becomes the setting some_option.
std::vector<FleetText::Setting> settings_of(const CLI::App& command) {
  std::vector<FleetText::Setting> settings;
  for (const CLI::Option* option : command.get_options()) {
    if (option->nonpositional() && option->count() > 0 && !option->get_group().empty()) {
      const std::string key = absl::StrReplaceAll(option->get_lnames().at(0), {{"-", "_"}});
      const bool list = option->get_expected_max() > 1;
      settings.emplace_back(key, list ? config::quoted_list(option->results())
                                      : config::typed_value(option->results().at(0)));
    }
  }
  return settings;
}

// Whether the node is listed with those already, under whatever id.
bool has_settings(const Change& change, const std::string& kind, const std::string& name,
                  const std::vector<FleetText::Setting>& settings) {
  FleetText text = change.text;
  if (!text.get(kind, name, "id")) {
    return false;
  }
  for (const FleetText::Setting& setting : settings) {
    if (setting.first != "id") {
      text.set(name, setting);
    }
  }
  return config::parse_fleet(text.text(), io::FleetFiles::kFleetName) == change.fleet;
}

// A second relay on a host leaves it by the same addresses, unless it is given others. The first
// must say which NATs there are.
void settle_way_out(Change& change, const std::string& name) {
  const config::Node added =
      config::parse_fleet(change.text.text(), io::FleetFiles::kFleetName).node(name);
  for (const config::Relay& other : change.fleet.relays) {
    for (const char* key : {"egress_addresses", "public_addresses", "nat64_prefixes"}) {
      const auto value =
          other.address == added.address ? change.text.get("relay", other.name, key) : std::nullopt;
      if (value && !change.text.get("relay", name, key)) {
        change.text.set(name, {key, *value});
      }
    }
  }
  if (std::ranges::count(change.fleet.relays, added.address, &config::Node::address) == 0 &&
      !(change.text.get("relay", name, "public_addresses") &&
        change.text.get("relay", name, "nat64_prefixes"))) {
    throw Error(
        "users could reach private hosts through a NAT that {} does not know of. Give "
        "--public-addresses, for every address that a NAT forwards to its host, and "
        "--nat64-prefixes, for every NAT64 that it can reach. Either may be `none`",
        name);
  }
}

void add_node(const CLI::App& add, const std::string& kind) {
  const auto name = add.get_option("NAME")->as<std::string>();
  const io::FleetFiles files = fleet_files(add);
  const bool delivered = try_change(files, [&](Change& change) {
    std::vector<FleetText::Setting> settings{{"name", config::quoted_value(name)},
                                             {"id", std::to_string(next_id(change))}};
    std::ranges::move(settings_of(add), std::back_inserter(settings));
    if (kind == "tap" && add.count("--source-filter") == 0) {
      settings.emplace_back("source_filter", "false");
    }
    if (has_settings(change, kind, name, settings) && change.is_unfinished(files)) {
      return;
    }
    change.text.add(kind, settings);
    if (kind == "relay") {
      settle_way_out(change, name);
    }
    // An earlier node of that name may have left its key, and may have been stolen.
    change.files[key_file_of(name)] = std::nullopt;
  });
  fmt::print("Added {0}. Next: `refractctl export {0} FOLDER`, and copy that to its machine.\n",
             name);
  if (kind == "tap" && !add.get_option("--source-filter")->as<bool>()) {
    fmt::print("It only observes until you run `refractctl tap confirm {} --source-filter`.\n",
               name);
  }
  require_delivered(delivered);
}

// What only the carrier can know of a link.
void add_statements(CLI::App& command) {
  // Puts the tap in service; there is no gain to measure. Off, since with no such filter one forged
  // packet finds a user. Give it once the carrier has confirmed it. See
  // journal/decisions/forged-sources.md.
  command.add_flag("--source-filter")
      ->description("State that the carrier lets in no packet that is forged in a decoy's name");
  // Lets a warden end the outage that a tap causes when it is cut off or slow. Off, since the
  // carrier may have to take a drained link back. Give it once the port is a bond of two cables.
  // See journal/decisions/warden.md.
  command.add_flag("--second-way")
      ->description("State that its backplane port has two independent ways, as a bond has");
}

void confirm_tap(const CLI::App& confirm) {
  if (confirm.count("--source-filter") + confirm.count("--second-way") == 0) {
    throw Error("say what you confirm: --source-filter or --second-way");
  }
  const io::FleetFiles files = fleet_files(confirm);
  const auto name = confirm.get_option("NAME")->as<std::string>();
  const bool delivered = try_change(files, [&](Change& change) {
    const config::Tap& tap = change.fleet.tap(name);
    for (const FleetText::Setting& setting : settings_of(confirm)) {
      change.text.set(tap.name, setting);
    }
  });
  const config::Fleet fleet = files.fleet();
  const config::Tap& tap = fleet.tap(name);
  fmt::print("{} {}. If it falls silent, handoffs wait for it{}.\n", tap.name,
             tap.only_observes() ? "only observes" : "is in service",
             fleet.warden_of(tap) != nullptr ? ", or until its warden has closed its link" : "");
  require_delivered(delivered);
}

void remove_node(const io::FleetFiles& files, const std::string& kind, const std::string& name,
                 bool forces) {
  const std::string leaving = config::tidy(name);
  const auto lists = [&](const config::Fleet& fleet) {
    return std::ranges::any_of(fleet.nodes(), [&](const config::Node& node) {
      return node.name == leaving && name_of(fleet.role_of(node)) == kind;
    });
  };
  const auto edit = [&](Change& change) {
    change.intent.forces = forces;
    // The name may have gone to a node of the other kind since.
    if (std::ranges::count(change.fleet.nodes(), leaving, &config::Node::name) > 0 ||
        !change.lingers(files, lists)) {
      change.text.remove(kind, leaving);
    }
  };
  require_delivered(try_change(files, edit, leaving));
}

// Returns the `add` command, for the options that only this kind has.
CLI::App* add_kind(CLI::App& app, const std::string& kind) {
  CLI::App* group = app.add_subcommand(kind, "Add or remove a " + kind)->require_subcommand(1);
  CLI::App* add = group->add_subcommand("add", "List a new " + kind);
  add->add_option("NAME")->required();
  add->add_option("--address", "Its IPv4 address on the backplane")->required();
  add->add_option("--port", "Its first port on the backplane (7300)");
  add->add_option("--metrics", "ADDRESS:PORT for /metrics and /health (on loopback)");
  add->callback([=] { add_node(*add, kind); });

  CLI::App* remove = group->add_subcommand("remove", "Unlist a " + kind + "; drain it first");
  const CLI::Option* name = remove->add_option("NAME")->required();
  // Removes a warden that cannot open a link, or a relay that may have streams; there is no gain to
  // measure. Off, since that link may then open too soon, and a request be done after its error.
  // Give it if that tap or relay is gone. See journal/decisions/warden.md and
  // journal/bugs/fixed/3470-a-removed-relay-delivers-after-the-error.md.
  const CLI::Option* force =
      kind == "tap"
          ? nullptr
          : remove->add_flag("--force")->description(
                kind == "warden" ? "Even if it holds a link closed"
                                 : "Even if it may have streams: it is surely off, or stolen");
  remove->callback([=] {
    remove_node(fleet_files(*remove), kind, name->as<std::string>(),
                force != nullptr && force->count() > 0);
  });
  return add;
}

// By node's name.
void save_and_export(const io::FleetFiles& files, const std::map<std::string, io::Path>& folders) {
  const FolderLock lock(files);
  const config::Fleet fleet = files.fleet();
  check_fleet(files, fleet, read_unchecked_state(files));
  const State state = read_state(files);
  const std::vector<Holding> nodes = visit(files, fleet.nodes());
  require_current(state, fleet, nodes);
  const auto holding = [&](const std::string& name) -> const Holding& {
    return *std::ranges::find(nodes, fleet.node(name), &Holding::node);
  };
  for (const auto& [name, folder] : folders) {
    require_taken_in(state, fleet, holding(name));
    require_heard(state, holding(name).node.name);
  }
  save_edits(files, lock, nodes);
  for (const auto& [name, folder] : folders) {
    // The folder's key has been replaced since, perhaps because it was stolen.
    if (holding(name).failure == io::kHasAnotherKey) {
      io::write_files(std::array{files.to_write(key_file_of(name), std::nullopt)});
    }
    export_node(files, name, folder);
  }
}

}  // namespace

void add_nodes(CLI::App& app) {
  CLI::App* tap = add_kind(app, "tap");
  tap->add_option("--client-interface", "The link's port towards the clients")->required();
  tap->add_option("--decoy-interface", "The link's port towards the decoys")->required();
  tap->add_option("--backplane-interface", "The port on the backplane")->required();
  tap->add_option("--clients", "The client prefixes that the link can carry (all)")
      ->expected(1, 1024)
      ->take_all();
  tap->add_option("--checkers", "Threads that check tags (1)");
  tap->add_flag("--observe-only")->description("Count tags and start no handoff");
  add_statements(*tap);
  CLI::App* confirm = tap->get_parent()->add_subcommand(
      "confirm", "State what the carrier has confirmed of a tap's link");
  confirm->add_option("NAME")->required();
  add_statements(*confirm);
  confirm->callback([=] { confirm_tap(*confirm); });

  add_kind(app, "warden")
      ->add_option("--taps", "The taps of one route group")
      ->required()
      ->expected(2, config::kMaxWardensTaps);

  CLI::App* relay = add_kind(app, "relay");
  relay->add_option("--shards", "One for each core (1)");
  relay->add_option("--egress-addresses", "Source addresses towards destinations")
      ->expected(1, 1024)
      ->take_all();
  relay->add_option("--public-addresses", "Every address that a NAT forwards to its host, or none")
      ->expected(1, 1024)
      ->take_all();
  relay->add_option("--nat64-prefixes", "The prefix of every NAT64 that it can reach, or none")
      ->expected(1, 1024)
      ->take_all();
  relay->add_flag("--draining")->description("Give it no work until a swap or a resume");

  CLI::App* exported = app.add_subcommand("export", "Write the folder that one node runs from");
  const CLI::Option* node = exported->add_option("NAME")->required();
  const CLI::Option* folder = exported->add_option("FOLDER")->required();
  exported->callback([=] {
    save_and_export(fleet_files(*exported), {{node->as<std::string>(), folder->as<std::string>()}});
  });

  CLI::App* all_new =
      app.add_subcommand("export-new", "Export each node that has yet to be, into FOLDER/NAME");
  const CLI::Option* parent = all_new->add_option("FOLDER")->required();
  all_new->callback([=] {
    const io::FleetFiles files = fleet_files(*all_new);
    std::map<std::string, io::Path> folders;
    for (const config::Node& each : files.fleet().nodes()) {
      if (!files.exported(each)) {
        folders[each.name] = io::Path(parent->as<std::string>()) / each.name;
      }
    }
    save_and_export(files, folders);
    fmt::print("Exported {} node(s).\n", folders.size());
  });
}

}  // namespace refract::ctl
