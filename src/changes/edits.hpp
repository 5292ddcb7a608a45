#pragma once

// A change is judged by how it differs from the fleet that is in force, never by who made it. So a
// command, `set`, an edit by hand and an editor's older copy of the file all meet the same rules.
// These are the rules that ask no node; apps/refractctl/in_force.hpp has the others.

#include <functional>

#include "changes/news.hpp"
#include "changes/state.hpp"
#include "config/fleet_text.hpp"

namespace refract::ctl {

std::vector<std::string> texts_of(const std::vector<IpAddress>& addresses);

// `fleet` is what `text` says.
void opt_out_in(config::FleetText& text, const config::Fleet& fleet, std::string_view host);

// Makes `text` say what the refusals do, where it lacks them through an accident or a merge. To
// refuse would hold up the next site's opt-out. A site that `text` lists and `in_force` does not is
// being listed again, and stays so.
void enforce(const Refusals& refusals, const config::Fleet& in_force, config::FleetText& text,
             Contents& files, News& news);

// What the fleet file does not tell of a change.
struct Intent {
  // New for each change, to mark its refusals with.
  std::string mark;
  // The node or site that the command removes by name. No other may lose its opt-out, or leave
  // while it is in use.
  std::string removes;
  // The sites that a survey or a missing consent unlists. A survey may list them again.
  std::set<std::string> unfit;
  // The site whose new profile has the same visits as its last.
  std::string recounts;
  // That node may go even if it holds a link closed, or may have streams.
  bool forces = false;
  // It is a step of the roll that holds the lock.
  bool is_rolls = false;
};

// Notes what the change refuses, and what it takes back. Throws Error if it would end an opt-out.
void note_refusals(const config::Fleet& in_force, const config::Fleet& proposed,
                   const Intent& intent, Refusals& refusals);

// Whether users may send a site requests other than GET.
enum class Posting : uint8_t {
  kAllowed,
  // No new profile may have them. The one in force stays until a survey has replaced it, since it
  // may be a user's only way to the next.
  kUntilRelearned,
  kForbidden,
};

// What becomes of a site that a change would list.
struct Admission {
  // It keeps the profiles that are in force.
  bool reverts = false;
  bool is_listed = true;

  bool operator==(const Admission&) const = default;
};

struct Candidate {
  Posting posting = Posting::kAllowed;
  // Of the proposed profile, and of the one in force. That is empty if it had no table.
  std::string profile;
  std::string profile_in_force;
  bool was_listed = false;
};

// `posts` tells by its hash whether a profile has requests other than GET.
Admission admit(const Candidate& site, const std::function<bool(const std::string&)>& posts);

// A drained relay that left its host by the same addresses as another gets that one's new ones.
void keep_spares_alike(const config::Fleet& in_force, config::FleetText& text, News& news);

}  // namespace refract::ctl
