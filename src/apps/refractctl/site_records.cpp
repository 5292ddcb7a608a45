#include "apps/refractctl/site_records.hpp"

#include "apps/refractctl/opt_outs.hpp"
#include "apps/refractctl/profile_history.hpp"

namespace refract::ctl {
namespace {

// Whether the site is the surveys', and its profile goes beyond its consent.
bool exceeds_consent(const io::FleetFiles& files, const Contents& changed,
                     const config::Decoy& site, bool was_removed = false) {
  const std::string name = record_name(site.name);
  const bool is_aside = was_removed && !exists(files.resolve(name));
  const auto record = parse_record(
      changed.contains(name) ? changed.at(name) : files.read(is_aside ? name + ".old" : name));
  return record && !record->consent.posts &&
         record->profile != io::content_hash(files.read(site.profile).value_or("")) &&
         !file_holds_only_get(files.resolve(site.profile));
}

}  // namespace

std::optional<SiteRecord> parse_record(const std::optional<std::string>& text) try {
  return text ? std::optional(nlohmann::json::parse(*text).get<SiteRecord>()) : std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;
}

void put_record(Contents& changed, const std::string& host, const SiteRecord& record) {
  changed[record_name(host)] =
      nlohmann::json(record).dump(1, ' ', false, nlohmann::json::error_handler_t::replace);
}

bool file_holds_only_get(const io::Path& stored) try {
  return holds_only_get(cover::Profile::parse(as_bytes(io::read_file(stored))));
} catch (const Error&) {
  return true;
}

void keep_ended_consents(const io::FleetFiles& files, const Change& change,
                         config::FleetText& text) {
  // Before the folder's first state no profile is known to be new, and the next survey judges all.
  if (change.last.id.empty()) {
    return;
  }
  const config::Fleet proposed = config::parse_fleet(text.text(), files.fleet_path().string());
  for (const config::Decoy& site : proposed.decoys) {
    const config::Decoy* was = change.in_force.find_decoy(site.name);
    const auto last = change.last.profiles.find(site.name);
    const bool is_known = was != nullptr && last != change.last.profiles.end();
    const bool stays = is_known && !was->unlisted &&
                       last->second == io::content_hash(files.read(site.profile).value_or(""));
    if (stays || !exceeds_consent(files, change.files, site, was == nullptr)) {
      continue;
    }
    if (is_known) {
      text.set(site.name, {"profile", config::quoted_value(archive_name(last->second))});
      text.set(site.name, {"earlier_profiles", config::quoted_list(was->earlier_profiles)});
    }
    if (!is_known || was->unlisted) {
      text.set(site.name, {"unlisted", "true"});
    }
    fmt::print("{} is not listed with {}, since it has not consented to requests other than GET.\n",
               site.name, site.profile);
  }
}

std::vector<config::OptOut> marks_of_ended_consents(const io::FleetFiles& files,
                                                    const Release& release,
                                                    const Contents& changed) {
  config::Fleet barred;
  State noted;
  noted.starters = release.state.starters;
  for (const config::Decoy& site : release.fleet.unlisted) {
    if (exceeds_consent(files, changed, site)) {
      barred.opted_out.push_back(site);
      note_starter(noted, site.name, io::read_file(files.resolve(site.profile)));
    }
  }
  return opt_outs_of(barred, noted);
}

void note_unlisted_by_hand(const io::FleetFiles& files, const config::Fleet& in_force,
                           const config::Fleet& proposed, Contents& changed) {
  for (const config::Decoy& site : proposed.unlisted) {
    const config::Decoy* was = in_force.find_decoy(site.name);
    const std::string name = record_name(site.name);
    if (was == nullptr || was->unlisted || changed.contains(name)) {
      continue;
    }
    if (auto record = parse_record(files.read(name)); record && !record->listed) {
      record->listed = true;
      put_record(changed, site.name, *record);
    }
  }
}

}  // namespace refract::ctl
