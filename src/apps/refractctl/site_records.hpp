#pragma once

// What the surveys' records mean for a change, whoever makes it.

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/site_survey.hpp"
#include "config/bundle.hpp"

namespace refract::ctl {

// Nothing if it is missing or damaged.
std::optional<SiteRecord> parse_record(const std::optional<std::string>& text);
void put_record(Contents& changed, const std::string& host, const SiteRecord& record);

// A bad file does too: that is check_fleet()'s to report, unless a survey replaces it.
bool file_holds_only_get(const io::Path& stored);

// Leaves a site as it is in force if `text` would newly have users send it what it has not
// consented to. To refuse would hold up the next opt-out.
void keep_ended_consents(const io::FleetFiles& files, const Change& change,
                         config::FleetText& text);

// Of the starters of the sites that are unlisted with such a profile. Clients keep an unlisted site
// unless the bundle has its mark, and it gets all that they send.
std::vector<config::OptOut> marks_of_ended_consents(const io::FleetFiles& files,
                                                    const Release& release,
                                                    const Contents& changed);

// Notes which sites this change unlists without a survey's word, so that surveys leave them so.
void note_unlisted_by_hand(const io::FleetFiles& files, const config::Fleet& in_force,
                           const config::Fleet& proposed, Contents& changed);

}  // namespace refract::ctl
