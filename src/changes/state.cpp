#include "changes/state.hpp"

#include <sstream>

#include "changes/migration.hpp"
#include "config/fleet_text.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

using config::Folder;

// A node that has missed more changes than this has to be exported again.
constexpr size_t kMostEarlier = 20'000;

std::string id_of(const crypto::Key& publisher, std::string_view body) {
  return to_hex(crypto::derive(publisher, "state", {as_bytes(body)}))
      .substr(0, Folder::kStateIdSize);
}

}  // namespace

bool State::follows(std::string_view other) const {
  return other.empty() || other == id || std::ranges::count(earlier, other) > 0;
}

bool State::includes(const std::string& other) const {
  return follows(other) && !given_up.contains(other);
}

bool State::describes(std::string_view fleet_text) const try {
  return config::content_hash(with_handoffs(fleet_text, true)) == files.at(Folder::kFleetName);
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

void State::heed(const State& other) {
  refusals.merge(other.refusals);
  for (const auto marks : {&State::starters, &State::ended_consents}) {
    for (const auto& [host, theirs] : other.*marks) {
      (this->*marks)[host].insert(theirs.begin(), theirs.end());
    }
  }
  std::erase_if(ended_consents,
                [&](const auto& site) { return !refusals.stands(No::kConsent, site.first); });
}

void State::advance(const crypto::Key& publisher) {
  earlier = lineage();
  earlier.erase(earlier.begin(), earlier.end() - std::min(earlier.size(), kMostEarlier));
  const std::string body = nlohmann::json(*this).dump(1) + "\n";
  id = id_of(publisher, body);
  text = id + "\n" + body;
}

State parse_unchecked_state(std::string_view text) try {
  const auto body = nlohmann::json::parse(text.substr(Folder::kStateIdSize));
  auto state = body.get<State>();
  migrate_state(body, state);
  state.id = text.substr(0, Folder::kStateIdSize);
  state.text = text;
  return state;
} catch (const std::exception&) {
  throw Error("{} is damaged", Folder::kStateName);
}

State parse_state(const crypto::Key& publisher, std::string_view text) {
  const std::string_view id = text.substr(0, Folder::kStateIdSize);
  const std::string_view body = text.substr(std::min(text.size(), id.size() + 1));
  if (!crypto::same_bytes(as_bytes(id), as_bytes(id_of(publisher, body)))) {
    throw Error("{} is damaged, or belongs to another publisher key", Folder::kStateName);
  }
  return parse_unchecked_state(text);
}

Switch Switch::parse(std::string_view text) {
  std::istringstream words{std::string(text)};
  std::string verb;
  uint64_t serial = 0;
  const bool whole = words >> serial >> verb && (verb == "stopped" || verb == "started");
  // No node may claim a serial that cannot be outdone.
  return whole && serial < INT64_MAX ? Switch{serial, verb == "stopped"} : Switch{};
}

Switch Switch::then(bool stop, uint64_t now) const { return {std::max(serial + 1, now), stop}; }

std::string Switch::text() const {
  return fmt::format("{} {}\n", serial, stopped ? "stopped" : "started");
}

std::string with_handoffs(std::string_view fleet, bool on, const std::string& file) {
  config::FleetText text(fleet, file);
  text.set("station", {"handoffs", fmt::to_string(on)});
  return text.text();
}

}  // namespace refract::ctl
