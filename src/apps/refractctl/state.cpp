#include "apps/refractctl/state.hpp"

#include <sstream>

#include "config/fleet_text.hpp"
#include "io/system/clock.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using io::FleetFiles;

// A node that has missed more changes than this has to be exported again.
constexpr size_t kMostEarlier = 20'000;

std::string id_of(const crypto::Key& publisher, std::string_view body) {
  return to_hex(crypto::derive(publisher, "state", {as_bytes(body)}))
      .substr(0, FleetFiles::kStateIdSize);
}

// A state that has no use for the later fields keeps the text, and so the id, that it had before.
std::string body_of(const State& state) {
  nlohmann::json body = state;
  if (!state.revoked.nodes.empty()) {
    body["removed"] = state.revoked.nodes;
  }
  if (state.revoked.last_unnoted_id != state.last_id) {
    body["last_unnoted_id"] = state.revoked.last_unnoted_id;
  }
  if (!state.revoked.backplane_keys.empty()) {
    body["replaced"] = state.revoked.backplane_keys;
  }
  if (!state.ended_consents.empty()) {
    body["ended_consents"] = state.ended_consents;
  }
  return body.dump(1) + "\n";
}

State decode(std::string_view text) try {
  const auto body = nlohmann::json::parse(text.substr(FleetFiles::kStateIdSize));
  auto state = body.get<State>();
  state.revoked = {body.value("removed", state.revoked.nodes),
                   body.value("last_unnoted_id", state.last_id),
                   body.value("replaced", state.revoked.backplane_keys)};
  state.ended_consents = body.value("ended_consents", state.ended_consents);
  state.id = text.substr(0, FleetFiles::kStateIdSize);
  return state;
} catch (const std::exception&) {
  throw Error("{} is damaged", FleetFiles::kStateName);
}

// A backup that has no state, unpacked over a folder, leaves that folder's beside its own files.
// The fleet file may differ, by an edit, and its copy, if a kill came before that was replaced.
bool is_of_another_time(const FleetFiles& files, const State& state) {
  const auto sent = files.read(kSentName);
  return sent && files.read(kReplacedName) != io::content_hash(*sent) && !state.describes(*sent) &&
         !state.describes(files.read(FleetFiles::kFleetName).value_or(""));
}

}  // namespace

bool State::follows(std::string_view other) const {
  return other.empty() || other == id || std::ranges::count(earlier, other) > 0;
}

bool State::describes(std::string_view fleet_text) const try {
  return io::content_hash(with_handoffs(fleet_text, true)) == files.at(FleetFiles::kFleetName);
} catch (const std::exception&) {
  return false;
}

std::vector<std::string> State::lineage() const {
  std::vector<std::string> ids = earlier;
  if (!id.empty()) {
    ids.push_back(id);
  }
  return ids;
}

void State::advance(const FleetFiles& folder) {
  earlier = lineage();
  earlier.erase(earlier.begin(), earlier.end() - std::min(earlier.size(), kMostEarlier));
  id = id_of(folder.key("publisher"), body_of(*this));
}

std::string State::text() const { return id + "\n" + body_of(*this); }

State parse_state(const FleetFiles& files, std::string_view text) {
  const std::string_view id = text.substr(0, FleetFiles::kStateIdSize);
  const std::string_view body = text.substr(std::min(text.size(), id.size() + 1));
  if (!crypto::same_bytes(as_bytes(id), as_bytes(id_of(files.key("publisher"), body)))) {
    throw Error("{} is damaged, or belongs to another publisher key", FleetFiles::kStateName);
  }
  return decode(text);
}

State read_state(const FleetFiles& files) {
  const auto text = files.read(FleetFiles::kStateName);
  if (!text) {
    return {};
  }
  // A missing key is another matter than a damaged state.
  std::ignore = files.key("publisher");
  try {
    State state = parse_state(files, *text);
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
  const State state = text ? decode(*text) : State();
  return is_of_another_time(files, state) ? State() : state;
}

config::Fleet last_sent(const FleetFiles& files) try {
  return FleetFiles(files.resolve(kSentName)).fleet();
} catch (const Error&) {
  return {};
}

Switch Switch::parse(std::string_view text) {
  std::istringstream words{std::string(text)};
  std::string verb;
  uint64_t serial = 0;
  const bool whole = words >> serial >> verb && (verb == "stopped" || verb == "started");
  // No node may claim a serial that cannot be outdone.
  return whole && serial < INT64_MAX ? Switch{serial, verb == "stopped"} : Switch{};
}

Switch Switch::of(const FleetFiles& files) {
  return parse(files.read(FleetFiles::kSwitchName).value_or(""));
}

Switch Switch::then(bool stop) const {
  return {std::max<uint64_t>(serial + 1, io::wall_now().time_since_epoch() / 1s), stop};
}

std::string Switch::text() const {
  return fmt::format("{} {}\n", serial, stopped ? "stopped" : "started");
}

std::string with_handoffs(std::string_view fleet, bool on, const std::string& file) {
  config::FleetText text(fleet, file);
  text.set("station", {"handoffs", fmt::to_string(on)});
  return text.text();
}

}  // namespace refract::ctl
