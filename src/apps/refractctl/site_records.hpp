#pragma once

// What the surveys' records mean for a change, whoever makes it.

#include "apps/refractctl/change.hpp"
#include "apps/refractctl/site_survey.hpp"

namespace refract::ctl {

// Nothing if it is missing or damaged.
std::optional<SiteRecord> parse_record(const std::optional<std::string>& text);
// A record says what its site has consented to, and the state whether that has ended. This is the
// record's text as the two have it together.
std::optional<std::string> read_record(const io::FleetFiles& files, const State& state,
                                       const std::string& host);
void put_record(Contents& changed, const std::string& host, const SiteRecord& record);

// A bad file does too: that is check_fleet()'s to report, unless a survey replaces it.
bool file_holds_only_get(const io::Path& stored);

// Held by the survey that ends a consent. Until that has its result, the site stays listed: it may
// be a user's only way to the profile that replaces its POSTs.
[[nodiscard]] io::Descriptor lock_for_relearning(const io::FleetFiles& files);

// Has `text` list each site only as admit() allows. To refuse would hold up the next opt-out.
void keep_to_consents(const io::FleetFiles& files, const Change& change, config::FleetText& text,
                      Intent& intent);

// Notes the starters of the sites whose profiles go beyond their consent, so that clients can be
// told to drop them.
void note_ended_consents(const io::FleetFiles& files, const config::Fleet& fleet,
                         const Contents& changed, const std::string& mark, State& state);

}  // namespace refract::ctl
