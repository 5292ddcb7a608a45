#include "changes/migration.hpp"

namespace refract::ctl {
namespace {

// The same in every copy of the folder, so that one copy can take back what all have migrated.
constexpr const char* kStoredMark = "stored";

bool was_unlisted_by_survey(const std::optional<std::string>& record) {
  const auto fields = nlohmann::json::parse(record.value_or(""), nullptr, false);
  return fields.contains("listed") && fields["listed"] == false;
}

}  // namespace

void migrate_state(const nlohmann::json& body, State& state) {
  state.notes_sites = body.contains("refusals");
  if (state.notes_sites) {
    return;
  }
  state.last_unnoted_id = body.value("last_unnoted_id", state.last_id);
  for (const auto& [name, id] :
       body.value("removed", std::vector<std::pair<std::string, uint16_t>>())) {
    state.refusals.say(No::kNode, subject_of({name, id}), kStoredMark);
  }
  for (const std::string& hash : body.value("replaced", std::vector<std::string>())) {
    state.refusals.say(No::kBackplaneKey, hash, kStoredMark);
  }
  for (const auto& [host, marks] : state.ended_consents) {
    state.refusals.say(No::kConsent, host, kStoredMark);
  }
}

void migrate_sites(const config::Fleet& fleet, const ReadFile& read, State& state) {
  if (std::exchange(state.notes_sites, true)) {
    return;
  }
  note_opted_out_tables(fleet, state.refusals);
  for (const config::Decoy& site : fleet.unlisted) {
    if (!was_unlisted_by_survey(read(record_name(site.name)))) {
      state.refusals.say(No::kListing, site.name, kStoredMark);
    }
  }
  if (state.id.empty()) {
    for (const config::Node& node : fleet.nodes()) {
      state.last_unnoted_id = std::max<unsigned>(state.last_unnoted_id, node.id);
    }
  }
}

void note_opted_out_tables(const config::Fleet& fleet, Refusals& refusals) {
  for (const config::Decoy& site : fleet.opted_out) {
    refusals.say(No::kOptOut, site.name, fmt::format("{} {}", site.learned, site.profile));
  }
}

}  // namespace refract::ctl
