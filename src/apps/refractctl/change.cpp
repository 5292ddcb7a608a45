#include "apps/refractctl/change.hpp"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/file.h>

#include "apps/refractctl/given_up.hpp"
#include "apps/refractctl/in_force.hpp"
#include "apps/refractctl/new_profiles.hpp"
#include "apps/refractctl/opt_outs.hpp"
#include "apps/refractctl/peer_keys.hpp"
#include "apps/refractctl/pools.hpp"
#include "apps/refractctl/profile_history.hpp"
#include "apps/refractctl/publish.hpp"
#include "apps/refractctl/site_records.hpp"
#include "apps/refractctl/stateless.hpp"
#include "apps/refractctl/tried_addresses.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

bool lists(const std::vector<uint8_t>& keys, uint8_t id) {
  return std::ranges::count(keys, id) > 0;
}

std::vector<uint8_t> live_keys(const FleetFiles& files, const State& last) {
  return last.id.empty() ? stateless::live_keys(files) : last.keys;
}

void require_live_keys(const FleetFiles& files, const State& last, const config::Fleet& fleet) {
  for (const uint8_t id : live_keys(files, last)) {
    if (!lists(fleet.keys, id)) {
      throw Error("only `refractctl key retire` takes a key out; list key {} again", id);
    }
  }
}

// Users depend on the station keys, so none is dropped or exchanged by the way.
void note_keys(const FleetFiles& files, const Change& change, Release& release) {
  State& state = release.state;
  if (change.retires) {
    const std::vector<uint8_t> live = live_keys(files, change.last);
    state.retired.insert(live.begin(), live.end());
  } else {
    require_live_keys(files, change.last, release.fleet);
  }
  state.keys = release.fleet.keys;
  std::erase_if(state.retired, [&](uint8_t id) { return lists(state.keys, id); });
  for (const auto& [name, hash] : change.last.files) {
    const bool is_half = name.starts_with("keys/tag-") || name.starts_with("keys/relay-");
    if (is_half && state.files.contains(name) && state.files.at(name) != hash) {
      throw Error("{} is not the key that the nodes were given; run `refractctl recover`", name);
    }
  }
  // An earlier one may have been stolen.
  const std::string backplane = FleetFiles::key_file("backplane");
  const auto old = change.last.files.find(backplane);
  if (old == change.last.files.end() || old->second == state.files.at(backplane)) {
    return;
  }
  if (!change.files.contains(backplane)) {
    throw Error(
        "{} is not the key that the nodes were given; run `refractctl recover`, or `key "
        "replace-backplane` again if that was cut short",
        backplane);
  }
  state.refusals.say(No::kBackplaneKey, old->second, change.intent.mark);
}

// Deletions go with the fleet file that calls for them: a site's record that stayed would have a
// survey undo the change. So they are noted first, under the hash of the file that is replaced.
// That file may be edited by hand before the next command, so each also has a mark of what the new
// one says of its owner.
constexpr const char* kDeletionsName = ".deletions";

// Of the node that has this key, or the site that has this record.
std::string mark_of_owner(const config::Fleet& fleet, std::string_view file) {
  for (const config::Node& node : fleet.nodes()) {
    if (FleetFiles::key_file(FleetFiles::node_key(node)) == file) {
      return "listed";
    }
  }
  for (const std::vector<config::Decoy>* list :
       {&fleet.decoys, &fleet.unlisted, &fleet.opted_out}) {
    for (const config::Decoy& decoy : *list) {
      if (record_name(decoy.name) == file) {
        return decoy.opted_out ? "opted-out" : io::content_hash(decoy.profile);
      }
    }
  }
  return "absent";
}

std::vector<io::FileWrite> replace_fleet_file(const FleetFiles& files, const Release& release,
                                              const Contents& changed) {
  const std::string& text = release.fleet_text;
  const std::string old = io::read_file(files.fleet_path());
  std::vector<io::FileWrite> writes;
  std::string note = io::content_hash(old) + "\n";
  for (const auto& [name, content] : changed) {
    if (!content && exists(files.resolve(name))) {
      writes.push_back(files.to_write(name, std::nullopt));
      note += fmt::format("{} {}\n", mark_of_owner(release.fleet, name), name);
    }
  }
  const bool deletes = !writes.empty();
  if (text != old) {
    writes.insert(writes.begin(), files.to_write(FleetFiles::kFleetName, text));
  }
  if (text != old && deletes) {
    writes.insert(writes.begin(), files.to_write(kDeletionsName, note));
    writes.push_back(files.to_write(kDeletionsName, std::nullopt));
  }
  return writes;
}

void finish_deletions(const FleetFiles& files) {
  const auto note = files.read(kDeletionsName);
  if (!note) {
    return;
  }
  config::Fleet fleet;
  try {
    fleet = files.fleet();
  } catch (const Error&) {
    // The note waits until the fleet file is mended.
    return;
  }
  const std::vector<std::string> lines = absl::StrSplit(*note, '\n', absl::SkipEmpty());
  std::vector<io::FileWrite> writes;
  if (!note->starts_with(io::content_hash(io::read_file(files.fleet_path())))) {
    for (size_t i = 1; i < lines.size(); ++i) {
      const std::pair<std::string, std::string> line =
          absl::StrSplit(lines[i], absl::MaxSplits(' ', 1));
      if (const auto& [mark, name] = line; mark == mark_of_owner(fleet, name)) {
        writes.push_back(files.to_write(name, std::nullopt));
      }
    }
  }
  writes.push_back(files.to_write(kDeletionsName, std::nullopt));
  io::write_files(writes);
}

// Cut short anywhere, this leaves a folder that the next command checks and sends. The bundle
// comes after the state, so that the state knows of every bundle. Pools come before it, since
// only the old state tells which batches are stale.
std::vector<io::FileWrite> writes_of(const FleetFiles& files, const Release& release,
                                     const Contents& changed) {
  std::vector<io::FileWrite> writes = replace_fleet_file(files, release, changed);
  const auto write = [&](const std::string& file, const std::optional<std::string>& content) {
    if (files.read(file) != content) {
      writes.push_back(files.to_write(file, content));
    }
  };
  const auto write_changed = [&](bool pools) {
    for (const auto& [file, content] : changed) {
      if (content && file.starts_with("pools/") == pools) {
        write(file, content);
      }
    }
  };
  write_changed(true);
  const auto sent = files.read(kSentName);
  const bool replaces_sent = sent && sent != release.fleet_text;
  if (replaces_sent) {
    write(kReplacedName, io::content_hash(*sent));
  }
  write(FleetFiles::kStateName, release.state.text);
  if (release.last_switch != Switch()) {
    write(FleetFiles::kSwitchName, release.last_switch.text());
  }
  write(kSentName, release.fleet_text);
  if (replaces_sent || exists(files.resolve(kReplacedName))) {
    writes.push_back(files.to_write(kReplacedName, std::nullopt));
  }
  write_changed(false);
  return writes;
}

struct Prepared {
  Release release;
  std::vector<io::FileWrite> writes;
  bool signs = false;
  // The bundle has the older of two keys.
  bool holds_back = false;
};

// A bundle gets a new key only once every node has that: a user behind a tap that lacks it would be
// locked out.
Prepared prepare(const FleetFiles& files, const Change& change, bool nodes_have_keys) {
  const std::string name = files.fleet_path().string();
  Prepared next{{change.state, latest_switch(read_switch(files), change.nodes)}};
  Release& release = next.release;
  State& state = release.state;
  config::FleetText text = change.text;
  Contents changed = change.files;
  Intent intent = change.intent;
  keep_to_consents(files, change, text, intent);
  const std::set<std::string> relearned =
      keep_replaced_profiles(files, change, text, state, changed);
  hold_new_taps_back(files, change, text);
  News news;
  keep_spares_alike(change.in_force, text, news);
  tell(news);
  release.fleet_text = text.text();
  config::Fleet& fleet = release.fleet = config::parse_fleet(release.fleet_text, name);
  for (const auto& [relay, id] : state.unheard) {
    if (std::ranges::count(fleet.relays, relay, &config::Node::name) == 0) {
      require_heard(state, relay);
    }
  }
  require_safe(files, change, release);
  note_refusals(change.in_force, fleet, intent, state.refusals);
  note_former_starters(files, fleet, change.state, state);
  if (fleet.handoffs == release.last_switch.stopped) {
    // False is an order to stop, unless the nodes have been started since it was written.
    if (!fleet.handoffs && !read_switch(files).stopped) {
      release.last_switch = next_switch(release.last_switch, true);
    } else {
      fleet.handoffs = !fleet.handoffs;
      release.fleet_text = with_handoffs(release.fleet_text, fleet.handoffs, name);
      fmt::print("Handoffs stay {}, as the last `refractctl {}` left them.\n",
                 fleet.handoffs ? "on" : "off", fleet.handoffs ? "start" : "stop");
    }
  }

  const uint8_t given = given_key(files, state).value_or(fleet.keys.front());
  const uint8_t key = nodes_have_keys || !lists(fleet.keys, given) ? fleet.keys.back() : given;
  next.holds_back = key != fleet.keys.back();
  config::Bundle station = check_fleet(files, fleet, key, state.sound);
  station.opt_outs = opt_outs_of(fleet, state);
  check_new_profiles(files, fleet, change.state);
  check_new_addresses(files, fleet, change.last, change.nodes);
  close_stale_batches(files, fleet, relearned, change.state.sound, state.sound, changed);
  follow_removed_sites(files, change.in_force, fleet, changed);
  revoke_node_keys(files, change.in_force, fleet, Moves::kProposed, changed);
  const auto lacks_opt_out = [&](const std::optional<config::Fleet>& held) {
    return held && !std::ranges::includes(opt_outs_of(*held, state), station.opt_outs);
  };
  const bool has_new_opt_out = lacks_opt_out(last_sent(files)) ||
                               std::ranges::any_of(change.nodes, lacks_opt_out, &Holding::fleet);
  note_ended_consents(files, fleet, changed, intent.mark, state);
  station.opt_outs = marks_for_bundle(fleet, state);
  const bool is_handed_out = std::ranges::any_of(change.nodes, [&](const Holding& held) {
    return fleet.is_relay(held.node) && held.in_force.contains(FleetFiles::kBundleName);
  });
  if (const auto bundle = next_bundle(files, fleet, station, state, change.bundle_life,
                                      {has_new_opt_out, is_handed_out})) {
    changed[FleetFiles::kBundleName] = bundle;
    next.signs = true;
  }
  release.files = gather(files, fleet, changed);

  state.files = {
      {FleetFiles::kFleetName, io::content_hash(with_handoffs(release.fleet_text, true))}};
  for (const File& file : release.files) {
    state.files[file.name] = file.hash;
    if (file.name == FleetFiles::kBundleName) {
      const config::Bundle bundle = config::open_bundle(file.content);
      state.serial = std::max(state.serial, bundle.serial);
      state.bundle_key = bundle.station_key;
      state.persona = bundle.persona == station.persona ? io::content_hash(bundle.persona) : "";
      state.roots = bundle.roots == station.roots ? io::content_hash(bundle.roots) : "";
    }
  }
  note_keys(files, change, release);
  for (const config::Fleet* listing : {&change.fleet, &std::as_const(fleet)}) {
    for (const config::Node& node : listing->nodes()) {
      state.last_id = std::max<unsigned>(state.last_id, node.id);
    }
  }
  if (state != change.last) {
    state.advance(files.key("publisher"));
  }

  next.writes = writes_of(files, release, changed);
  return next;
}

Prepared save(const FleetFiles& files, const Change& change, bool nodes_have_keys) {
  Prepared next;
  try {
    next = prepare(files, change, nodes_have_keys);
    next.release.peer_files = peer_files(files, next.release.fleet, change.files);
    std::ranges::move(keep_copies(files, next.release.peer_files), std::back_inserter(next.writes));
    // An editor takes no lock, and the checks can take minutes.
    if (files.fleet_text() != change.file_as_read) {
      throw Error("{} was edited meanwhile; run this again", files.fleet_path().string());
    }
  } catch (const Error& error) {
    throw Error("nothing was changed: {}", error.what());
  }
  io::write_files(next.writes);
  if (next.signs) {
    fmt::print("Signed a new {}.\n", files.bundle_path().string());
  }
  return next;
}

// A relay that takes orders hands a new bundle out at once, before anyone could copy its key to the
// nodes that take none.
bool outruns_copying(const FleetFiles& files, const config::Fleet& fleet) {
  const auto takes_orders = [&](const config::Node& node) { return files.exported(node); };
  return std::ranges::any_of(fleet.relays, takes_orders) &&
         !std::ranges::all_of(fleet.nodes(), takes_orders);
}

Change begin(const FleetFiles& files, std::vector<Holding> nodes,
             const std::set<std::string>& forgone) {
  const std::string name = files.fleet_path().string();
  const std::string as_read = files.fleet_text();
  config::FleetText text(as_read, name);
  const State last = read_state(files);
  require_current(last, files.fleet(), nodes);
  config::Fleet in_force = fleet_in_force(files, last, nodes);
  State state = migrated(files, in_force, last);
  Contents taken;
  News news;
  heed_given_up(files, nodes, state);
  enforce(state.refusals, in_force, text, taken, news);
  take_in_given_up(files, nodes, forgone, text, state, taken, news);
  tell(news);
  return {config::parse_fleet(text.text(), name),
          std::move(in_force),
          last,
          std::move(nodes),
          as_read,
          text,
          taken,
          state,
          {new_mark()}};
}

// Whether the folder has been edited since its last change, or that change was cut short.
bool has_unsaved_edits(const FleetFiles& files, const std::vector<Holding>& nodes) {
  const State last = read_state(files);
  config::Fleet fleet = files.fleet();
  const config::Fleet in_force = fleet_in_force(files, last, nodes);
  fleet.handoffs = in_force.handoffs;
  const auto is_saved = [&](const File& file) {
    return last.files.contains(file.name) && last.files.at(file.name) == file.hash;
  };
  return fleet != in_force ||
         (!last.id.empty() && !(last.describes(io::read_text(files.fleet_path())) &&
                                std::ranges::all_of(gather(files, fleet), is_saved)));
}

}  // namespace

FolderLock::FolderLock(const FleetFiles& files, const std::function<void()>& before_waiting)
    : folder_(open(files.resolve(".").c_str(), O_RDONLY | O_CLOEXEC)) {
  if (flock(folder_.get(), LOCK_EX | LOCK_NB) != 0) {
    before_waiting();
    // Also says why the folder did not open.
    const io::Path path = files.resolve(".");
    folder_ = io::Descriptor(
        io::checked(open(path.c_str(), O_RDONLY | O_CLOEXEC), "open " + path.string()));
    io::checked(flock(folder_.get(), LOCK_EX), "lock " + path.string());
  }
}

FolderLock::FolderLock(const FleetFiles& files) : FolderLock(files, [] {}) {
  finish_deletions(files);
}

bool Change::lingers(const FleetFiles& folder,
                     const std::function<bool(const config::Fleet&)>& holds) const {
  const io::Path sent = folder.resolve(kSentName);
  return (exists(sent) && holds(FleetFiles(sent).fleet())) ||
         std::ranges::any_of(nodes,
                             [&](const Holding& held) { return held.fleet && holds(*held.fleet); });
}

bool Change::is_unfinished(const FleetFiles& folder) const {
  const auto is_behind = [&](const Holding& held) {
    return !held.failure && held.state != last.id;
  };
  return std::ranges::any_of(nodes, is_behind) || has_unsaved_edits(folder, nodes);
}

void require_current(const State& state, const config::Fleet& fleet,
                     const std::vector<Holding>& nodes) {
  for (const Holding& held : nodes) {
    if (!state.follows(held.state)) {
      throw Error(
          "nothing was changed: {} holds a change that this folder has not seen, as after a "
          "restore; run `refractctl recover`",
          held.node.name);
    }
    // One that has no state can still be seen to have a key of its own.
    const uint8_t key = held.fleet.value_or(fleet).keys.back();
    if (held.state.empty() && !lists(fleet.keys, key) && !lists(state.keys, key) &&
        !state.retired.contains(key)) {
      throw Error(
          "nothing was changed: {0} has station key {1}, and this folder has not; if the folder is "
          "the older, copy in a relay's files and a tap's keys, and if not, stop {0} and export it "
          "again",
          held.node.name, key);
    }
  }
}

void require_current(const FleetFiles& files) {
  if (exists(files.fleet_path())) {
    const config::Fleet fleet = files.fleet();
    // Before the state is read, since a change that is under way writes that first.
    const std::vector<Holding> nodes = visit(files, fleet.nodes());
    require_current(read_unchecked_state(files), fleet, nodes);
  }
}

void require_informed(const FleetFiles& files, const config::Fleet& fleet, const State& state,
                      const std::vector<Holding>& nodes) {
  require_current(state, fleet, nodes);
  if (std::ranges::any_of(nodes, [&](const Holding& held) { return files.exported(held.node); }) &&
      std::ranges::all_of(nodes, [](const Holding& held) { return held.failure.has_value(); })) {
    throw Error(
        "no node answers, so this folder may lack a site's opt-out; try again once `refractctl "
        "status` shows one running");
  }
  for (const std::string& host : state.refusals.standing(No::kOptOut)) {
    if (std::ranges::count(fleet.opted_out, host, &config::Decoy::name) == 0) {
      throw Error("{} has lost the opt-out of {}; run `refractctl apply`", FleetFiles::kFleetName,
                  host);
    }
  }
}

bool try_change(const FleetFiles& files, const Edit& edit, std::string_view leaving,
                const std::set<std::string>& forgone) {
  const FolderLock lock(files);
  std::vector<config::Node> staying = files.fleet().nodes();
  std::erase_if(staying, [&](const config::Node& node) { return node.name == leaving; });
  Change change = begin(files, visit(files, staying), forgone);
  change.intent.removes = leaving;
  edit(change);
  Prepared saved = save(files, change, false);
  bool delivered = deliver(files, saved.release);
  if (saved.holds_back && !change.copied && outruns_copying(files, saved.release.fleet)) {
    fmt::print(
        "The bundle does not get key {} yet. Copy that key and the fleet file to each node that "
        "has no node key, and run `refractctl key rotate --copied`.\n",
        saved.release.fleet.keys.back());
  } else if (saved.holds_back && delivered) {
    saved = save(files, begin(files, visit(files, staying), forgone), true);
    delivered = deliver(files, saved.release);
  }
  for (const uint8_t id : saved.release.state.retired) {
    files.remove_station_key(id);
  }
  return delivered;
}

void save_edits(const FleetFiles& files, const FolderLock&, const std::vector<Holding>& nodes) {
  if (has_unsaved_edits(files, nodes)) {
    save(files, begin(files, nodes, {}), false);
    fmt::print("Saved this folder's edits. `refractctl apply` sends them to running nodes.\n");
  }
}

void change_fleet(const FleetFiles& files, const Edit& edit) {
  require_delivered(try_change(files, edit));
}

}  // namespace refract::ctl
