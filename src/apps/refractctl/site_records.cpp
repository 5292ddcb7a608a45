#include "apps/refractctl/site_records.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "apps/refractctl/opt_outs.hpp"
#include "apps/refractctl/profile_history.hpp"

namespace refract::ctl {
namespace {

std::optional<SiteRecord> record_of(const io::FleetFiles& files, const Contents& changed,
                                    const std::string& host, bool was_removed = false) {
  const std::string name = record_name(host);
  const bool is_aside = was_removed && !exists(files.resolve(name));
  return parse_record(changed.contains(name) ? changed.at(name)
                                             : files.read(is_aside ? name + ".old" : name));
}

// Whether the site's profile goes beyond its consent. With no record, that is the operator's
// affair, unless the site has ended one.
bool exceeds_consent(const io::FleetFiles& files, const Contents& changed, const State& state,
                     const config::Decoy& site, bool was_removed = false) {
  const auto record = record_of(files, changed, site.name, was_removed);
  const bool is_cleared =
      record ? record->consent.posts ||
                   record->profile == io::content_hash(files.read(site.profile).value_or(""))
             : !state.ended_consents.contains(site.name);
  return !is_cleared && !file_holds_only_get(files.resolve(site.profile));
}

io::Descriptor open_records(const io::FleetFiles& files) {
  const io::Path folder = files.resolve(record_name("")).parent_path();
  return io::Descriptor(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
}

bool is_relearning(const io::FleetFiles& files) {
  const io::Descriptor records = open_records(files);
  return flock(records.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

void say_not_listed(const config::Decoy& site) {
  fmt::print("{} is not listed with {}, since it has not consented to requests other than GET.\n",
             site.name, site.profile);
}

void finish_ended_consents(const io::FleetFiles& files, const State& state, config::FleetText& text,
                           Contents& changed) {
  if (state.ended_consents.empty() || is_relearning(files)) {
    return;
  }
  const config::Fleet proposed = config::parse_fleet(text.text(), files.fleet_path().string());
  for (const config::Decoy& site : proposed.decoys) {
    if (!state.ended_consents.contains(site.name) ||
        !exceeds_consent(files, changed, state, site)) {
      continue;
    }
    text.set(site.name, {"unlisted", "true"});
    if (auto record = record_of(files, changed, site.name)) {
      record->listed = false;
      put_record(changed, site.name, *record);
    }
    say_not_listed(site);
  }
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

io::Descriptor lock_for_relearning(const io::FleetFiles& files) {
  io::Descriptor records = open_records(files);
  io::checked(flock(records.get(), LOCK_SH), "lock the surveys' records");
  return records;
}

void keep_ended_consents(const io::FleetFiles& files, const Change& change, config::FleetText& text,
                         Contents& changed) {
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
    if (stays || !exceeds_consent(files, changed, change.state, site, was == nullptr)) {
      continue;
    }
    if (is_known) {
      text.set(site.name, {"profile", config::quoted_value(archive_name(last->second))});
      text.set(site.name, {"earlier_profiles", config::quoted_list(was->earlier_profiles)});
    }
    if (!is_known || was->unlisted) {
      text.set(site.name, {"unlisted", "true"});
    }
    say_not_listed(site);
  }
  finish_ended_consents(files, change.state, text, changed);
}

void note_ended_consents(const io::FleetFiles& files, const config::Fleet& fleet,
                         const Contents& changed, State& state) {
  std::erase_if(state.ended_consents, [&](const auto& ended) {
    return record_of(files, changed, ended.first).value_or(SiteRecord()).consent.posts;
  });
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& site : *list) {
      if ((site.unlisted || state.ended_consents.contains(site.name)) &&
          exceeds_consent(files, changed, state, site)) {
        std::set<std::string>& marks = state.ended_consents[site.name];
        // The starters that came after the end hold no POST.
        if (marks.empty() && state.starters.contains(site.name)) {
          marks = state.starters.at(site.name);
        }
        State noted;
        note_starter(noted, site.name, io::read_file(files.resolve(site.profile)));
        marks.merge(noted.starters[site.name]);
      }
    }
  }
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
