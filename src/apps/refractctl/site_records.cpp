#include "apps/refractctl/site_records.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include "apps/refractctl/opt_outs.hpp"
#include "apps/refractctl/profile_history.hpp"

namespace refract::ctl {
namespace {

// As a record's profile: whichever is listed must be learned again.
constexpr const char* kNoProfile = "none";

// With no record, that is the operator's affair. A survey's own profile keeps to its consent.
bool may_post(const io::FleetFiles& files, const Contents& changed, const config::Decoy& site,
              bool was_removed = false) {
  const std::string name = record_name(site.name);
  const bool is_aside = was_removed && !exists(files.resolve(name));
  const auto record = parse_record(
      changed.contains(name) ? changed.at(name) : files.read(is_aside ? name + ".old" : name));
  return !record || record->consent.posts ||
         record->profile == io::content_hash(files.read(site.profile).value_or(""));
}

io::Descriptor open_records(const io::FleetFiles& files) {
  const io::Path folder = files.resolve(record_name("")).parent_path();
  return io::Descriptor(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
}

bool is_relearning(const io::FleetFiles& files) {
  const io::Descriptor records = open_records(files);
  return flock(records.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
}

std::string text_of(const SiteRecord& record) {
  return nlohmann::json(record).dump(1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

std::optional<SiteRecord> parse_record(const std::optional<std::string>& text) try {
  return text ? std::optional(nlohmann::json::parse(*text).get<SiteRecord>()) : std::nullopt;
} catch (const std::exception&) {
  return std::nullopt;
}

std::optional<std::string> read_record(const io::FleetFiles& files, const State& state,
                                       const std::string& host) {
  std::optional<std::string> text = files.read(record_name(host));
  auto record = parse_record(text);
  if (!record || !record->consent.posts || !state.refusals.stands(No::kConsent, host)) {
    return text;
  }
  record->consent = {};
  record->profile = kNoProfile;
  return text_of(*record);
}

void put_record(Contents& changed, const std::string& host, const SiteRecord& record) {
  changed[record_name(host)] = text_of(record);
}

bool file_holds_only_get(const io::Path& stored) try {
  return holds_only_get(cover::Profile::parse(as_bytes(io::read_file(stored))));
} catch (const Error&) {
  return true;
}

io::Descriptor lock_for_relearning(const io::FleetFiles& files) {
  create_directories(files.resolve(record_name("")).parent_path());
  io::Descriptor records = open_records(files);
  io::checked(flock(records.get(), LOCK_SH), "lock the surveys' records");
  return records;
}

void keep_to_consents(const io::FleetFiles& files, const Change& change, config::FleetText& text,
                      Intent& intent) {
  // Before the folder's first state no profile is known to be new, and the next survey judges all.
  if (change.last.id.empty()) {
    return;
  }
  const config::Fleet proposed = config::parse_fleet(text.text(), files.fleet_path().string());
  const Posting if_ended = is_relearning(files) ? Posting::kUntilRelearned : Posting::kForbidden;
  for (const config::Decoy& site : proposed.decoys) {
    const config::Decoy* was = change.in_force.find_decoy(site.name);
    const auto last = change.last.profiles.find(site.name);
    const bool is_known = was != nullptr && last != change.last.profiles.end();
    const Candidate candidate{
        .posting = change.state.refusals.stands(No::kConsent, site.name) ? if_ended
                   : may_post(files, change.files, site, was == nullptr) ? Posting::kAllowed
                                                                         : Posting::kUntilRelearned,
        .profile = io::content_hash(files.read(site.profile).value_or("")),
        .profile_in_force = is_known ? last->second : "",
        .was_listed = is_known && !was->unlisted};
    const Admission admission = admit(candidate, [&](const std::string& hash) {
      return !file_holds_only_get(
          files.resolve(hash == candidate.profile ? site.profile : archive_name(hash)));
    });
    if (admission.reverts && is_known) {
      text.set(site.name, {"profile", config::quoted_value(archive_name(last->second))});
      text.set(site.name, {"earlier_profiles", config::quoted_list(was->earlier_profiles)});
    }
    if (!admission.is_listed) {
      text.set(site.name, {"unlisted", "true"});
      intent.unfit.insert(site.name);
    }
    if (admission != Admission()) {
      fmt::print(
          "{} is not listed with {}, since it has not consented to requests other than GET.\n",
          site.name, site.profile);
    }
  }
}

void note_ended_consents(const io::FleetFiles& files, const config::Fleet& fleet,
                         const Contents& changed, const std::string& mark, State& state) {
  const auto has_ended = [&](const std::string& host) {
    return state.refusals.stands(No::kConsent, host);
  };
  std::erase_if(state.ended_consents, [&](const auto& site) { return !has_ended(site.first); });
  for (const std::vector<config::Decoy>* list : {&fleet.decoys, &fleet.unlisted}) {
    for (const config::Decoy& site : *list) {
      const bool may_not =
          has_ended(site.name) || (site.unlisted && !may_post(files, changed, site));
      if (!may_not || file_holds_only_get(files.resolve(site.profile))) {
        continue;
      }
      if (!has_ended(site.name)) {
        state.refusals.say(No::kConsent, site.name, mark);
      }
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

}  // namespace refract::ctl
