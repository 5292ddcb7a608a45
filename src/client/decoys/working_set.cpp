#include "client/decoys/working_set.hpp"

#include "client/health/shortage.hpp"
#include "wire/error.hpp"

namespace refract::client {
namespace {

// A member that is to rest for longer gives way to another.
constexpr Duration kLongRest = 1500ms;
// For each member that has failed so many more are on trial, up to a limit.
constexpr size_t kMoreTrials = 3;
constexpr size_t kMostTrials = 6;
// After so many failures in a row the next member waits, twice as long each time.
constexpr unsigned kPromptTrials = 24;
constexpr unsigned kMostDoublings = 9;
constexpr unsigned kFewTries = 4;
// A member's visits between two that its challengers take.
constexpr size_t kChallengeEvery = 4;
constexpr Duration kAskAgain = 20s;
// One that has never worked gets its next try no sooner.
constexpr Duration kTryAgain = 30s;
// One that was blocked while others answered sits out the rounds of the search for this long.
constexpr Duration kTryBlockedAgain = 2min;
// A decoy is at fault itself if its win rate is poor while another's is clean. An idle decoy's
// record may date from before an overload, so that takes a poorer rate.
constexpr float kHopelessRate = 0.25F;
constexpr uint64_t kRecentFlows = 16;
constexpr float kCleanRate = 0.95F;
// That rate leaves out the flows of a relay in doubt, so one lucky takeover could seem clean.
constexpr unsigned kCleanRun = 3;
// The kinds with room downward for more than short answers.
constexpr std::array kCarriers{Kind::kCalls,    Kind::kFetches,        Kind::kPosts,
                               Kind::kPages,    Kind::kLightPages,     Kind::kDownloads,
                               Kind::kBursts,   Kind::kSmallDownloads, Kind::kSmallPages,
                               Kind::kRequests, Kind::kLargeFiles};

bool works_as_listed(Decoy& member, const Candidate& candidate) {
  const std::vector<Endpoint>& withdrawn = candidate.withdrawn_endpoints;
  const Addresses& addresses = member.addresses();
  return member.works() && !candidate.is_withdrawn &&
         (withdrawn.empty() ||
          (addresses.current_works() && std::ranges::count(withdrawn, addresses.current()) == 0));
}

}  // namespace

void WorkingSet::adopt(const config::Bundle& bundle) {
  note_round_trips();
  candidates_.set_bundled(bundle);
  drop_unlisted();
}

void WorkingSet::adopt(const std::vector<config::Listing>& listed) {
  note_round_trips();
  candidates_.set_listed(listed);
  drop_unlisted();
}

// Where all are kept no review does, and a new list must not take the last that works away.
void WorkingSet::note_round_trips() {
  for (const Group& group : groups_) {
    for (const auto& member : group.members) {
      if (member->has_worked()) {
        candidate_of(*member).round_trip = member->round_trip();
      }
      if (member->has_worked() && member->addresses().current_works()) {
        candidate_of(*member).served_at = member->endpoint();
      }
    }
  }
}

// A site, address or port that is listed no more is kept until the others could fetch a list that
// has it again.
void WorkingSet::forget_withdrawn() {
  if (!candidates_.any_withdrawn()) {
    return;
  }
  Decoys listed;
  for (const Group& group : groups_) {
    std::ranges::copy_if(group.members, std::back_inserter(listed), [&](const auto& member) {
      return works_as_listed(*member, candidate_of(*member));
    });
  }
  if (can_load_a_page(listed)) {
    candidates_.forget_withdrawn();
    drop_unlisted();
  }
}

// So does one that has moved, has been learned anew, or needs another hello.
void WorkingSet::drop_unlisted() {
  for (size_t kind = 0; kind < kKinds; ++kind) {
    std::erase_if(groups_[kind].members, [&](const auto& member) {
      const auto found = candidates_.by_name().find(member->name());
      if (found == candidates_.by_name().end() ||
          found->second.endpoints() != member->endpoints() ||
          found->second.listing.profile != member->listing().profile) {
        return true;
      }
      found->second.kind = static_cast<Kind>(kind);
      found->second.is_member = candidates_.persona_for(member->profile()) == member->persona;
      return !found->second.is_member;
    });
  }
  // A second list may come before the next review.
  std::erase_if(offered_, [&](const auto& decoy) {
    return std::ranges::none_of(
        groups_, [&](const Group& group) { return std::ranges::count(group.members, decoy) > 0; });
  });
  learned_ = true;
}

void WorkingSet::restore(ByteView stored) { candidates_.restore(stored); }

void WorkingSet::restore(ByteView stored, const config::Bundle& former,
                         const config::Bundle& present) {
  // Or `former` would withdraw what only the later bundle lists.
  candidates_.by_name().clear();
  try {
    adopt(former);
  } catch (const Error&) {
    // A bad bundle must not bar the one that mends it.
    adopt(present);
    restore(stored);
    return;
  }
  restore(stored);
  adopt(present);
}

std::optional<Bytes> WorkingSet::poll_learned() {
  return std::exchange(learned_, false) ? std::optional(candidates_.store()) : std::nullopt;
}

const Decoy* WorkingSet::use_profile(ByteView stored,
                                     std::shared_ptr<const cover::Profile> profile) {
  try {
    if (!profile) {
      profile = std::make_shared<const cover::Profile>(cover::Profile::parse(stored));
    }
    const auto found = candidates_.by_name().find(profile->host);
    const auto persona = candidates_.persona_for(*profile);
    if (found == candidates_.by_name().end() || !persona) {
      return nullptr;
    }
    Candidate& candidate = found->second;
    if (candidate.wants_starter() && profile->id != candidate.profile &&
        profile->recordings.size() <= cover::kStarterRecordings) {
      candidates_.set_starter(candidate, stored);
      drop_unlisted();
      return nullptr;
    }
    const Decoys& members = group_of(candidate.kind).members;
    const auto member = std::ranges::find(members, profile->host, &Decoy::name);
    // A starter that was asked for twice must not take the whole profile's place.
    if (member == members.end() || *persona != (*member)->persona ||
        std::ranges::equal(stored, candidate.listing.profile)) {
      return nullptr;
    }
    (*member)->set_profile(std::move(profile));
    return member->get();
  } catch (const Error&) {
    return nullptr;
  }
}

const Decoy* WorkingSet::use_share(ByteView stored, cover::ShareKind kind, Instant now) try {
  auto share = std::make_shared<const cover::Profile>(cover::Profile::parse(stored));
  const auto member = std::ranges::find(offered_, share->host, &Decoy::name);
  // A share can overtake the bundle that changes the persona.
  if (member == offered_.end() || candidates_.persona_for(*share) != (*member)->persona) {
    return nullptr;
  }
  (*member)->take_share(std::move(share), kind, now);
  return member->get();
} catch (const Error&) {
  return nullptr;
}

std::optional<std::string> WorkingSet::poll_wanted_starter() {
  if (wanted_.empty()) {
    return std::nullopt;
  }
  std::string name = std::move(wanted_.back());
  wanted_.pop_back();
  return name;
}

void WorkingSet::want_spares(Instant now) {
  if (now >= next_spares_) {
    next_spares_ = now + 1s;
    for (Candidate* each : candidates_.missing_spares()) {
      ask_for_starter(*each, now);
    }
    // Relays soon forget the profile of one that is outdated.
    for (auto& [name, each] : candidates_.by_name()) {
      if (each.is_spare()) {
        ask_for_starter(each, now);
      }
    }
  }
}

// Starters are public and repeat themselves, so a decoy that is in use needs a share soon.
Decoys WorkingSet::settled() const {
  if (keeps_all()) {
    return offered_;
  }
  Decoys settled;
  // With only a trickle downward, a profile would hold up the starters that may bring more.
  if (seeks_carrier()) {
    return settled;
  }
  for (const Group& group : groups_) {
    if (!group.members.empty() && is_proven(*group.members.front())) {
      settled.push_back(group.members.front());
    }
  }
  return settled;
}

void WorkingSet::review(Instant now) {
  forget_withdrawn();
  for (const Group& group : groups_) {
    for (const auto& member : group.members) {
      ask_for_starter(candidate_of(*member), now);
      member->expire_shares(now);
      member->expire_verdicts(now);
    }
  }
  offered_.clear();
  if (keeps_all()) {
    for (auto& [name, candidate] : candidates_.by_name()) {
      if (!candidate.is_member) {
        admit(candidate, now);
      }
    }
    for (const Group& group : groups_) {
      std::ranges::copy(group.members, std::back_inserter(offered_));
    }
    return;
  }
  if (!knows_station() && has_run_out()) {
    begin_next_round(now);
  }
  for (size_t kind = 0; kind < kKinds; ++kind) {
    Group& group = groups_[kind];
    drop_failing(static_cast<Kind>(kind), now);
    keep_nearest(group);
    fill(static_cast<Kind>(kind), now);
    // While the best has trouble, its challenger may be all that works.
    const bool sound = !group.members.empty() && is_proven(*group.members.front()) &&
                       group.members.front()->rests_until() <= now &&
                       !group.members.front()->standing().has_failed();
    offered_.insert(offered_.end(), group.members.begin(),
                    sound ? group.members.begin() + 1 : group.members.end());
  }
}

bool WorkingSet::knows_station() const {
  return station_met_at_ || std::ranges::any_of(candidates_.by_name(), [](const auto& entry) {
           return entry.second.round_trip.has_value();
         });
}

// Every decoy at hand has failed, and not for want of a network.
bool WorkingSet::has_run_out() const {
  const auto is_left = [](const auto& entry) {
    const Candidate& each = entry.second;
    return each.is_undecided() && !each.is_member && !each.listing.profile.empty();
  };
  const auto has_failed = [&](const Group& group) {
    return std::ranges::all_of(group.members, [&](const auto& member) {
      return member->only_failed() || candidates_.by_name().at(member->name()).failures > 0;
    });
  };
  return !assessment_.network_seems_down && std::ranges::all_of(groups_, has_failed) &&
         std::ranges::none_of(candidates_.by_name(), is_left);
}

// Until some decoy has worked, one on an untapped route cannot be told from one whose flow the
// station has refused. So each gets another try, after those that have had none.
void WorkingSet::begin_next_round(Instant now) {
  for (auto& [name, candidate] : candidates_.by_name()) {
    if (candidate.failures > 0 &&
        (!candidate.was_blocked || candidate.failed < now - kTryBlockedAgain)) {
      candidate.failures = 0;
      candidate.provisional.clear();
      candidate.is_excused = true;
      candidate.failed = Instant::min();
    }
  }
  std::ranges::for_each(groups_, &Group::resume_trials);
}

// It has worked in this run, or was working when the last one ended.
bool WorkingSet::is_proven(const Decoy& member) const {
  const Candidate& candidate = candidates_.by_name().at(member.name());
  return candidate.round_trip && candidate.failures == 0 && !member.only_failed();
}

// Its best has worked, and is not failing now.
bool WorkingSet::is_sound(const Group& group, Instant now) const {
  return !group.members.empty() && is_proven(*group.members.front()) &&
         group.members.front()->rests_until() < now + kLongRest;
}

// The last of its kind stays, and rests as long as it must. So does one that has worked, until
// another has worked since it failed: before that, the network or the station may be at fault.
void WorkingSet::drop_failing(Kind kind, Instant now) {
  Group& group = group_of(kind);
  for (const auto& member : Decoys(group.members)) {
    const auto has_spare = [&] {
      const Candidate* next = candidates_.likeliest(kind);
      return now >= group.next_admission && next != nullptr &&
             (next->round_trip || next->failed < now - kTryAgain);
    };
    if (member->rests_until() < now + kLongRest || (group.members.size() == 1 && !has_spare())) {
      continue;
    }
    Candidate& candidate = candidate_of(*member);
    if (candidate.round_trip && candidate.failures == 0 &&
        assessment_.last_takeover < member->standing().last_failure) {
      continue;
    }
    if (member->standing().is_provisional) {
      candidate.provisional.push_back(member->id());
    }
    candidate.was_blocked = member->standing().plain_flows == 0 && !assessment_.network_seems_down;
    ++candidate.failures;
    candidate.failed = now;
    if (!candidate.in_bundle && !candidate.is_worth_keeping() && !candidate.is_spare()) {
      candidate.listing.profile = Bytes();
    }
    if (group.members.size() == 1) {
      admit(*candidates_.likeliest(kind), now);
    }
    drop(group, member);
    ++group.failures;
    const unsigned beyond = std::max(group.failures, kPromptTrials) - kPromptTrials;
    const bool again = candidate.failures > 1;
    const unsigned doublings =
        std::min(std::max(beyond, again ? candidate.failures : 0), kMostDoublings);
    group.next_admission = doublings == 0 ? now : now + 1s * (1 << doublings);
  }
}

void WorkingSet::keep_nearest(Group& group) {
  for (const auto& member : Decoys(group.members)) {
    if (!member->works()) {
      continue;
    }
    Candidate& candidate = candidate_of(*member);
    learned_ |= !candidate.round_trip || candidate.failures > 0;
    candidate.round_trip = member->round_trip();
    candidate.failures = 0;
    candidate.provisional.clear();
    const std::shared_ptr<Decoy> best = group.members.front();
    if (member == best) {
      learned_ |= !std::exchange(candidate.is_best, true);
      continue;
    }
    const bool wins =
        !is_proven(*best) || best->is_down() || is_nearer(member->round_trip(), best->round_trip());
    // Both stay until it is known whether the best still works.
    if (!wins && best->standing().has_failed()) {
      continue;
    }
    if (wins) {
      std::iter_swap(group.members.begin(), std::ranges::find(group.members, member));
    }
    if (is_proven(*best)) {
      drop(group, wins ? best : member);
    } else {
      group.failures = 0;
    }
  }
}

void WorkingSet::fill(Kind kind, Instant now) {
  Group& group = group_of(kind);
  // The best is out only for a new address or starter, so it waits for no pause and no trial.
  if (Candidate* best = is_sound(group, now) ? nullptr : candidates_.likeliest(kind);
      best != nullptr && best->is_best) {
    admit(*best, now);
  }
  if (!group.members.empty() && now < group.next_admission) {
    return;
  }
  if (is_sound(group, now)) {
    if (group.members.size() == 1 && group.members.front()->works()) {
      if (Candidate* next =
              candidates_.challenger(kind, group.members.front()->round_trip(), now)) {
        admit(*next, now);
      }
    }
    return;
  }
  const size_t on_trial = std::ranges::count_if(
      group.members, [&](const auto& member) { return member->rests_until() < now + kLongRest; });
  const size_t trials = std::min(1 + kMoreTrials * group.failures, kMostTrials);
  if (on_trial >= trials) {
    return;
  }
  // A starter takes a moment to fetch, so one that is at hand does as well as any that is no
  // likelier.
  Candidate* ready = candidates_.likeliest(kind);
  for (Candidate* other : candidates_.likeliest_without_starter(kind, trials)) {
    if (ready == nullptr || ready->failures > other->failures) {
      admit(*other, now);
    }
  }
  if (ready != nullptr && (group.members.empty() || ready->failures == 0 || ready->round_trip)) {
    admit(*ready, now);
  }
}

void WorkingSet::ask_for_starter(Candidate& candidate, Instant now) {
  if (candidate.wants_starter() && candidate.asked < now - kAskAgain) {
    candidate.asked = now;
    std::erase(wanted_, candidate.listing.name);
    wanted_.push_back(candidate.listing.name);
  }
}

// If it has no starter yet, that is only asked for.
bool WorkingSet::admit(Candidate& candidate, Instant now) {
  ask_for_starter(candidate, now);
  if (candidate.listing.profile.empty()) {
    return false;
  }
  const bool likely =
      candidate.failures == 0 && (candidate.round_trip || candidates_.hope() > 0.5F);
  try {
    auto member = std::make_shared<Decoy>(next_id_++, candidate.listing, random_.fork(), likely,
                                          candidate.withdrawn_endpoints);
    const auto persona = candidates_.persona_for(member->profile());
    if (!persona) {
      throw Error("no persona suits it");
    }
    member->persona = *persona;
    group_of(candidate.kind).members.push_back(std::move(member));
  } catch (const Error&) {
    // Or it was damaged on the disk.
    candidate.listing.profile = Bytes();
    return false;
  }
  if (station_met_at_) {
    group_of(candidate.kind).members.back()->addresses().follow(*station_met_at_);
  }
  candidate.is_member = true;
  return true;
}

void WorkingSet::drop(Group& group, const std::shared_ptr<Decoy>& member) {
  Candidate& candidate = candidate_of(*member);
  candidate.is_member = candidate.is_best = false;
  std::erase(group.members, member);
  learned_ = true;
}

std::shared_ptr<Decoy> WorkingSet::stand_in(const std::shared_ptr<Decoy>& chosen) {
  Group& group = group_of(candidate_of(*chosen).kind);
  const auto challenger = std::ranges::find_if(group.members, [](const auto& member) {
    return !member->has_worked() && !member->only_failed();
  });
  if (keeps_all() || challenger == group.members.end() || !chosen->works() ||
      ++group.visits_since_challenge < kChallengeEvery) {
    return chosen;
  }
  group.visits_since_challenge = 0;
  return *challenger;
}

Duration WorkingSet::round_trip() const {
  return std::ranges::min(
             offered_, {},
             [](const auto& decoy) { return std::pair(!decoy->has_worked(), decoy->round_trip()); })
      ->round_trip();
}

Decoys WorkingSet::served() const {
  Decoys served;
  std::ranges::copy_if(offered_, std::back_inserter(served), [&](const auto& decoy) {
    return decoy->has_worked() || candidates_.by_name().at(decoy->name()).round_trip;
  });
  return served;
}

std::vector<std::string> WorkingSet::ways_under(const config::Bundle& next) const {
  std::vector<std::string> names;
  for (const auto& decoy : served()) {
    const Candidate& each = candidates_.by_name().at(decoy->name());
    if (decoy->works() &&
        ((!each.in_bundle && !each.is_withdrawn) ||
         std::ranges::count(next.decoys, decoy->name(), &config::Bundle::Decoy::name) > 0)) {
      names.push_back(decoy->name());
    }
  }
  return names;
}

unsigned WorkingSet::tries_at_each_pace() const {
  return knows_station() ? kFewTries
                         : std::max<unsigned>(kFewTries, candidates_.by_name().size() / 3);
}

bool WorkingSet::is_dependable(const Decoy& decoy) const {
  const auto outdoes = [&](const auto& other) {
    const bool in_use = other->last_flow + kRecentFlows > decoy.last_flow;
    // No record is clean after a refusal by the station, until it has won again.
    const Standing& standing = other->standing();
    return other->works() && standing.win_rate - standing.chance_share > kCleanRate &&
           standing.takeovers_in_a_row >= kCleanRun &&
           standing.last_takeover > assessment_.last_refusal &&
           decoy.standing().win_rate < (in_use ? Standing::kPoorRate : kHopelessRate);
  };
  return decoy.has_worked() && std::ranges::none_of(offered_, outdoes);
}

bool WorkingSet::has_untried(Kind kind) const {
  return std::ranges::any_of(candidates_.by_name(), [&](const auto& entry) {
    return entry.second.kind == kind && entry.second.is_undecided() && !entry.second.is_member;
  });
}

bool WorkingSet::seeks_carrier() const {
  const auto carries = [&](Kind kind) {
    const Decoys& members = groups_[static_cast<size_t>(kind)].members;
    return !members.empty() && is_proven(*members.front());
  };
  return std::ranges::none_of(kCarriers, carries) &&
         std::ranges::any_of(kCarriers, [&](Kind kind) { return has_untried(kind); });
}

bool WorkingSet::is_searching() const {
  return std::ranges::any_of(candidates_.by_name(), [](const auto& entry) {
    return (entry.second.in_bundle || entry.second.is_spare()) && entry.second.untried() &&
           !entry.second.is_member;
  });
}

void WorkingSet::record(Decoy& decoy, FlowOutcome outcome) {
  if (outcome.progress == Progress::kTakenOver && !knows_station()) {
    begin_next_round(outcome.ended);
  }
  outcome.decoy = decoy.id();
  outcome.site = std::hash<std::string>()(decoy.name());
  outcome.decoy_had_worked = decoy.has_worked();
  record(outcome);
  // It may be no member any more, and still have flows.
  decoy.set_standing(assessment_.standing_of(decoy.id()));
}

void WorkingSet::record(const OutcomeLog::Entry& entry) {
  log_.add(entry);
  reassess();
  if (assessment_.network_is_back || assessment_.station_is_back) {
    std::ranges::for_each(groups_, &Group::resume_trials);
    for (const auto& decoy : offered_) {
      decoy->addresses().forget_outage();
    }
  }
}

void WorkingSet::reassess() {
  assessment_ = assess(log_);
  for (const Group& group : groups_) {
    for (const auto& member : group.members) {
      member->set_standing(assessment_.standing_of(member->id()));
    }
  }
  for (auto& [name, candidate] : candidates_.by_name()) {
    settle(candidate);
  }
}

// The count of its drops outlasts the log, so it keeps only those that have turned out to be just.
void WorkingSet::settle(Candidate& candidate) {
  std::erase_if(candidate.provisional, [&](DecoyId id) {
    const Standing standing = assessment_.standing_of(id);
    if (!standing.has_failed()) {
      --candidate.failures;
      candidate.failed = Instant::min();
    }
    learned_ |= !standing.is_provisional;
    return !standing.is_provisional;
  });
}

void WorkingSet::met_station(const IpAddress& address) {
  station_met_at_ = address;
  for (const auto& decoy : offered_) {
    decoy->addresses().follow(address);
  }
}

void WorkingSet::search_anew() {
  // The clock stands still during a sleep.
  for (const Group& group : groups_) {
    for (const auto& member : group.members) {
      member->expire_shares(kNever);
      member->expire_verdicts(kNever);
    }
  }
  log_ = {};
  reassess();
  std::ranges::for_each(groups_, &Group::resume_trials);
  for (auto& [name, candidate] : candidates_.by_name()) {
    candidate.failures = 0;
    candidate.failed = Instant::min();
    candidate.is_excused = false;
  }
  learned_ = true;
}

void WorkingSet::Group::resume_trials() {
  failures = std::min<unsigned>(failures, kMostTrials);
  next_admission = Instant::min();
}

}  // namespace refract::client
