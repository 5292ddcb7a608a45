#pragma once

// What the surveys' records mean for a change, whoever makes it.

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/site_survey.hpp"

namespace refract::ctl {

// Nothing if it is missing or damaged.
std::optional<SiteRecord> parse_record(const std::optional<std::string>& text);
void put_record(Contents& changed, const std::string& host, const SiteRecord& record);

// A bad file does too: that is check_fleet()'s to report, unless a survey replaces it.
bool file_holds_only_get(const io::Path& stored);

// Held by the survey that ends a consent. Until that has its result, the site stays listed: it may
// be a user's only way to the profile that replaces its POSTs.
[[nodiscard]] io::Descriptor lock_for_relearning(const io::FleetFiles& files);

// Leaves a site as it is in force if `text` would newly have users send it what it has not
// consented to, and unlists one whose consent was ended by a survey that did not finish. To refuse
// would hold up the next opt-out.
void keep_ended_consents(const io::FleetFiles& files, const Change& change, config::FleetText& text,
                         Contents& changed);

// Notes the starters of the sites whose profiles go beyond their consent, and forgets the sites
// that have consented again.
void note_ended_consents(const io::FleetFiles& files, const config::Fleet& fleet,
                         const Contents& changed, State& state);

// Notes which sites this change unlists without a survey's word, so that surveys leave them so.
void note_unlisted_by_hand(const io::FleetFiles& files, const config::Fleet& in_force,
                           const config::Fleet& proposed, Contents& changed);

}  // namespace refract::ctl
