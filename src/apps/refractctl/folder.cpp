#include "apps/refractctl/folder.hpp"

#include "changes/migration.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

// A backup that has no state, unpacked over a folder, leaves that folder's beside its own files.
// The fleet file may differ, by an edit, and its copy, if a kill came before that was replaced.
bool is_of_another_time(const FleetFiles& files, const State& state) {
  const auto sent = files.read(kSentName);
  return sent && files.read(kReplacedName) != io::content_hash(*sent) && !state.describes(*sent) &&
         !state.describes(files.read(FleetFiles::kFleetName).value_or(""));
}

}  // namespace

config::Fleet last_sent(const FleetFiles& files) try {
  return FleetFiles(files.resolve(kSentName)).fleet();
} catch (const Error&) {
  return {};
}

State parse_state(const FleetFiles& files, std::string_view text) {
  return parse_state(files.key("publisher"), text);
}

State read_state(const FleetFiles& files) {
  const auto text = files.read(FleetFiles::kStateName);
  if (!text) {
    return {};
  }
  // A missing key is another matter than a damaged state.
  const crypto::Key publisher = files.key("publisher");
  try {
    State state = parse_state(publisher, *text);
    if (is_of_another_time(files, state)) {
      throw Error("{} does not describe this folder's files, as after a restore",
                  FleetFiles::kStateName);
    }
    return state;
  } catch (const Error& error) {
    throw Error("{}; run `refractctl recover`, or delete it if no node takes orders", error.what());
  }
}

State read_unchecked_state(const FleetFiles& files) {
  const auto text = files.read(FleetFiles::kStateName);
  const State state = text ? parse_unchecked_state(*text) : State();
  return is_of_another_time(files, state) ? State() : state;
}

State migrated(const FleetFiles& files, const config::Fleet& fleet, State state) {
  migrate_sites(fleet, [&](const std::string& name) { return files.read(name); }, state);
  return state;
}

Switch read_switch(const FleetFiles& files) {
  return Switch::parse(files.read(FleetFiles::kSwitchName).value_or(""));
}

Switch next_switch(const Switch& last, bool stop) {
  return last.then(stop, io::wall_now().time_since_epoch() / 1s);
}

std::string new_mark() { return fmt::format("{:016x}", io::system_random().u64()); }

void tell(const News& news) {
  fmt::print("{}", news.notes);
  fmt::print(stderr, "{}", news.warnings);
}

}  // namespace refract::ctl
