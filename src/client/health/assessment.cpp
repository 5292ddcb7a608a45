#include "client/health/assessment.hpp"

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "client/planning/forecast.hpp"

namespace refract::client {
namespace {

using Entries = std::deque<OutcomeLog::Entry>;
using Verdict = Addresses::Verdict;

// After a blocked decoy the next one answers sooner than this.
constexpr Duration kShortestOutage = 1500ms;
// An idle client hears its relay at least this often.
constexpr Duration kLongestQuiet = 10s;

// That is about a minute, or 8.5 for a decoy whose route has never been seen to cross a tap.
constexpr unsigned kMostRestDoublings = 9;
constexpr unsigned kMostRestDoublingsIfUntapped = 12;
constexpr float kLatestRace = 0.2F;
constexpr float kLatestFlow = 0.04F;

constexpr Duration kLeastPause = 3ms;
constexpr float kMostPauseDoublings = 10.9F;
// A page starts a dozen flows to one decoy at once. If that alone has lost its route, they must not
// stop all others for seconds. So while another is served, only this many count.
constexpr unsigned kMostTogether = 2;
// A relay that refused flows until it seemed dead has refused at least so many more.
constexpr float kFalseAlarm = 2;
// For each flow in a row that has been taken over.
constexpr float kRelief = 0.02F;
// This long after the last refusal, the pause begins to halve.
constexpr Duration kHold = 4s;
constexpr Duration kHalfLife = 500ms;
static_assert(kHold > kLeastPause * (1 << static_cast<int>(kMostPauseDoublings)));

// The share of plain flows is that of about so many flows, and begins as if so many had been taken.
constexpr float kShareMemory = 100;
constexpr float kTakenAtFirst = 6;
// Rounds of plain flows are put down to chance if at least this share of runs would be as long.
constexpr float kLeastChance = 0.01F;
// Replacing plain flows may little more than double a station's load.
constexpr float kMostPlainShare = 0.52F;

// This many flows in a row fail before the user is told.
constexpr unsigned kFailuresToReport = 4;
// After this many that reached no decoy, those that are yet to be tried are little hope.
constexpr unsigned kHopeless = 8;
// The flow that got furthest speaks for the network until so many have got less far. Other decoys
// may just be blocked, so it takes far more unless one that had got as far is among them.
constexpr unsigned kToOutweigh = 12;
constexpr unsigned kToOutweighByOthers = 64;

bool is_takeover(const FlowOutcome* flow) {
  return flow != nullptr && flow->progress == Progress::kTakenOver;
}

// Flows that were under way together fail for one cause. `last` is when the latest round ended.
bool is_new_round(const FlowOutcome& flow, Instant& last) {
  return flow.started >= last && (last = flow.ended, true);
}

// How many more flows have stayed plain of late than kMostPlainShare allows. It tells a station
// that refuses flows, and does not say so, from a path that loses some.
class Excess {
 public:
  void add_alarm(Instant now) { add(kFalseAlarm, now); }
  // Returns whether it counts.
  bool add_plain(const FlowOutcome& flow) {
    run_ = is_new_round(flow, round_ended_) ? 1 : run_ + 1;
    last_started_ = flow.started;
    add(run_ <= kMostOfAStall ? 1 : 0, flow.ended);
    return run_ <= kMostOfAStall;
  }
  void add_takeover(const FlowOutcome& flow) {
    if (flow.started < last_started_ + kAmid) {
      add(std::max(run_ - kMostOfAStall, 0.0F), flow.ended);
    }
    run_ = 0;
    add(-kMostPlainShare / (1 - kMostPlainShare), flow.ended);
  }
  [[nodiscard]] bool shows_refusal() const { return flows_ > kByChance; }

 private:
  // A stall takes all the flows that began together, so only a few of those count, unless one
  // amid them was taken over.
  static constexpr float kMostOfAStall = 4;
  static constexpr Duration kAmid = 20ms;
  static constexpr float kByChance = 9;
  // So a few lucky takeovers do not end a refusal.
  static constexpr float kMost = kByChance + 6;
  // A client that has backed off starts too few flows to learn that it was only unlucky.
  static constexpr Duration kOneFades = 10s;

  void add(float flows, Instant now) {
    const float left = flows_ - ratio(std::max(now - updated_, 0ns), kOneFades);
    updated_ = std::max(updated_, now);
    flows_ = std::clamp(std::max(left, 0.0F) + flows, 0.0F, kMost);
  }

  float flows_ = 0;
  float run_ = 0;
  Instant last_started_{};
  Instant round_ended_{};
  Instant updated_{};
};

// Failures in a row at one level, by their places in the log.
class Streak {
 public:
  // An outage takes the failures of so many decoys.
  explicit Streak(size_t fewest_decoys) : fewest_decoys_(fewest_decoys) {}

  void add(size_t place, const FlowOutcome& flow, bool shows_outage) {
    since_ = std::min(since_, flow.ended);
    failed_.insert(flow.decoy);
    is_general_ |= shows_outage;
    places_.push_back(place);
  }
  // Something has worked. If that ends an outage, its failures are struck from `counts`.
  bool end(Instant now, std::vector<bool>& counts) {
    const bool was_outage =
        is_general() && since_ < now - kShortestOutage && failed_.size() >= fewest_decoys_;
    for (const size_t place : was_outage ? std::span(places_) : std::span<size_t>()) {
      counts[place] = false;
    }
    outage_ended_ = was_outage ? now : outage_ended_;
    places_.clear();
    failed_.clear();
    since_ = kNever;
    is_general_ = false;
    return was_outage;
  }

  // A flow that began in an outage may report only after it.
  [[nodiscard]] bool began_in_outage(const FlowOutcome& flow) const {
    return flow.started < outage_ended_;
  }
  [[nodiscard]] bool is_general() const { return is_general_ && since_ != kNever; }
  [[nodiscard]] Instant since() const { return since_; }
  [[nodiscard]] const std::vector<size_t>& places() const { return places_; }

 private:
  size_t fewest_decoys_;
  std::vector<size_t> places_;
  absl::flat_hash_set<DecoyId> failed_;
  Instant since_ = kNever;
  // It is not only of decoys that did not work anyway. With nothing known to work, any may be.
  bool is_general_ = true;
  Instant outage_ended_ = Instant::min();
};

// For each place in the log.
struct Blame {
  std::vector<bool> counts;
  std::vector<bool> is_provisional;
  // From there on the failures since the last takeover say something of the network or the station.
  size_t general_from = SIZE_MAX;
};

// Failed handshakes.
void find_network_outages(const Entries& log, Blame& blame, Assessment& result) {
  Streak streak(1);
  absl::flat_hash_map<size_t, bool> answers;
  for (size_t place = 0; place < log.size(); ++place) {
    const auto* flow = std::get_if<FlowOutcome>(&log[place]);
    const auto* heard = std::get_if<DecoyHeard>(&log[place]);
    result.network_is_back = (heard != nullptr || is_takeover(flow)) &&
                             streak.end(heard != nullptr ? heard->at : flow->ended, blame.counts);
    if (flow != nullptr && reached_decoy(flow->progress)) {
      answers[flow->site] = true;
    } else if (flow != nullptr && flow->verdict == Verdict::kDown &&
               !streak.began_in_outage(*flow)) {
      blame.counts[place] = true;
      streak.add(place, *flow, std::exchange(answers[flow->site], false));
    }
  }
  for (const size_t place : streak.places()) {
    blame.is_provisional[place] = true;
  }
  result.awaits_answer = streak.since() != kNever;
  result.network_seems_down = streak.is_general();
}

// Flows that were not taken over, for whatever cause.
void find_station_outages(const Entries& log, Blame& blame, Assessment& result) {
  // After one decoy's refusal, it may be only the client's own pause that lets nothing work.
  Streak streak(2);
  std::vector<bool> stands(log.size(), true);
  absl::flat_hash_map<DecoyId, bool> works;
  for (size_t place = 0; place < log.size(); ++place) {
    const auto* flow = std::get_if<FlowOutcome>(&log[place]);
    result.station_is_back = is_takeover(flow) && streak.end(flow->ended, stands);
    if (is_takeover(flow)) {
      works[flow->decoy] = true;
      blame.general_from = SIZE_MAX;
    } else if (flow != nullptr && streak.began_in_outage(*flow)) {
      stands[place] = false;
    } else if (flow != nullptr && !flow->by_chance) {
      const bool is_deaf =
          std::max(streak.since(), flow->relay_last_heard) < flow->ended - kLongestQuiet;
      streak.add(place, *flow, std::exchange(works[flow->decoy], false) || is_deaf);
      blame.general_from = std::min(blame.general_from, streak.is_general() ? place : SIZE_MAX);
    }
  }
  for (size_t place = 0; place < log.size(); ++place) {
    const auto* flow = std::get_if<FlowOutcome>(&log[place]);
    if (flow != nullptr && flow->verdict == Verdict::kNoStation) {
      blame.counts[place] = stands[place];
      blame.is_provisional[place] = std::ranges::binary_search(streak.places(), place);
    }
  }
}

// One lost race says little about a decoy that has worked. One that never has is most likely on an
// untapped route, and each try costs a whole visit. But where many flows stay plain anyway, its
// first few show little.
Duration rest_after(const FlowOutcome& flow, unsigned failures, float plain_share) {
  if (flow.decoy_had_worked && failures == 1 && flow.verdict == Verdict::kNoStation) {
    return 0s;
  }
  const bool is_untapped = !flow.decoy_had_worked && flow.verdict == Verdict::kNoStation;
  if (is_untapped && plain_share > 0) {
    constexpr float kUnlikely = 0.1F;
    failures -=
        std::min(failures, static_cast<unsigned>(std::log(kUnlikely) / std::log(plain_share)));
  }
  const unsigned doublings = flow.decoy_had_worked ? failures : 3 + 2 * failures;
  return 125ms * (1 << std::min(doublings,
                                is_untapped ? kMostRestDoublingsIfUntapped : kMostRestDoublings));
}

// A decoy with a poor win rate is not chosen, and so could never mend it. So it gets another chance
// once its last loss is old, or once an overload in which others lost too is over. And it is
// poor only beside what the path allows any decoy.
void give_other_chances(const Entries& log, Assessment& result) {
  constexpr Duration kLossLife = 1min;
  constexpr unsigned kWinsAfterOverload = 4;
  absl::flat_hash_map<DecoyId, Instant> last_loss;
  // Since the last run of wins.
  absl::flat_hash_set<DecoyId> losers;
  unsigned wins = 0;
  for (const OutcomeLog::Entry& entry : log) {
    const auto* flow = std::get_if<FlowOutcome>(&entry);
    if (flow != nullptr && flow->lost_race) {
      last_loss[flow->decoy] = flow->ended;
      losers.insert(flow->decoy);
      wins = 0;
    } else if (is_takeover(flow) && ++wins == kWinsAfterOverload) {
      for (const DecoyId decoy : losers) {
        last_loss[decoy] = losers.size() > 1 ? Instant::min() : last_loss[decoy];
      }
      losers.clear();
    }
  }
  for (const auto& [decoy, lost] : last_loss) {
    Standing& standing = result.decoys[decoy];
    standing.has_another_chance =
        lost + kLossLife < result.last_takeover ||
        standing.win_rate >= Standing::kPoorRate * (1 - result.plain_share);
  }
}

void rate_decoys(const Entries& log, const Blame& blame, Assessment& result) {
  // When each last changed. Flows that began before then were under way together.
  struct Counted {
    Instant race = Instant::min();
    Instant chance = Instant::min();
    Instant plain = Instant::min();
    Instant handshake = Instant::min();
  };
  absl::flat_hash_map<DecoyId, Counted> all_counted;
  for (size_t place = 0; place < log.size(); ++place) {
    const auto* flow = std::get_if<FlowOutcome>(&log[place]);
    if (flow == nullptr) {
      continue;
    }
    Standing& standing = result.decoys[flow->decoy];
    Counted& counted = all_counted[flow->decoy];
    const auto is_new = [&](Instant& last) { return is_new_round(*flow, last); };
    standing.rounds_by_chance += flow->by_chance && is_new(counted.chance) ? 1 : 0;
    if ((is_takeover(flow) || flow->lost_race) && is_new(counted.race)) {
      standing.win_rate += kLatestRace * ((flow->lost_race ? 0.0F : 1.0F) - standing.win_rate);
    }
    if (is_takeover(flow) || flow->by_chance) {
      standing.chance_share +=
          kLatestFlow * ((flow->by_chance ? 1.0F : 0.0F) - standing.chance_share);
    }
    if (flow->progress == Progress::kNotTakenOver) {
      standing.takeovers_in_a_row = 0;
    }
    const bool is_down = flow->verdict == Verdict::kDown;
    if (is_takeover(flow)) {
      standing = {.win_rate = standing.win_rate,
                  .chance_share = standing.chance_share,
                  .last_takeover = flow->ended,
                  .takeovers_in_a_row = standing.takeovers_in_a_row + 1};
      result.last_takeover = flow->ended;
    } else if (blame.counts[place] && is_new(is_down ? counted.handshake : counted.plain)) {
      const unsigned failures = ++(is_down ? standing.failed_handshakes : standing.plain_flows);
      standing.is_provisional |= blame.is_provisional[place];
      standing.last_failure = flow->ended;
      standing.rests_until = std::max(
          standing.rests_until, flow->ended + rest_after(*flow, failures, result.plain_share));
    }
  }
}

// Plain flows count once their decoy has been taken over again. Otherwise a lost route or a relay's
// crash would seem more and more like chance.
void find_plain_share(const Entries& log, Assessment& result) {
  float taken = kTakenAtFirst;
  float plain = 0;
  absl::flat_hash_map<DecoyId, float> runs;
  for (const OutcomeLog::Entry& entry : log) {
    const auto* flow = std::get_if<FlowOutcome>(&entry);
    if (is_takeover(flow)) {
      const float run = std::exchange(runs[flow->decoy], 0);
      const float kept = std::exp(-(run + 1) / kShareMemory);
      plain = kept * plain + run;
      taken = kept * taken + 1;
      result.plain_rounds = 0;
    } else if (flow != nullptr && (flow->refused || flow->by_chance)) {
      runs[flow->decoy] += flow->was_crowded ? 0 : 1;
      result.plain_rounds += is_new_round(*flow, result.round_ended) ? 1 : 0;
    }
  }
  result.plain_share = result.is_refusing ? 0 : std::min(plain / (plain + taken), kMostPlainShare);
}

float doublings_at(const Assessment& result, Instant now) {
  const float halvings = std::max(ratio(now - result.held - kHold, kHalfLife), 0.0F);
  return std::max(result.doublings - halvings, 0.0F);
}

void set_pace(const Entries& log, Assessment& result) {
  // Since the last refusal.
  unsigned takeovers = 0;
  DecoyId last_loser = 0;
  // Flows that were under way when the first of them was refused.
  struct Together {
    Instant known = Instant::min();
    unsigned flows = 0;
  };
  absl::flat_hash_map<DecoyId, Together> refused_together;
  // Of decoys that have not been refused since.
  absl::flat_hash_map<DecoyId, Instant> last_served;
  Excess excess;
  // At the last refusal.
  bool was_crowded = false;
  const auto refuse = [&](float flows, Instant at) {
    result.doublings = std::min(doublings_at(result, at) + flows, kMostPauseDoublings);
    result.held = at;
    takeovers = 0;
  };
  for (const OutcomeLog::Entry& entry : log) {
    const auto* flow = std::get_if<FlowOutcome>(&entry);
    if (const auto* alarm = std::get_if<FalseAlarm>(&entry)) {
      excess.add_alarm(alarm->at);
      refuse(kFalseAlarm, alarm->at);
    } else if (flow != nullptr &&
               (flow->refused || flow->by_chance || (flow->lost_race && flow->was_crowded))) {
      // A relay that says it is crowded is the likelier cause, whatever the decoy's record.
      Together& together = refused_together[flow->decoy];
      together = flow->started < together.known ? together : Together{flow->ended};
      last_served.erase(flow->decoy);
      const bool is_alone = std::ranges::any_of(
          last_served, [&](const auto& other) { return other.second > flow->started; });
      const float flows = ++together.flows > kMostTogether && is_alone ? 0 : 1;
      const bool counts = flows > 0 && excess.add_plain(*flow);
      was_crowded = flow->was_crowded;
      if (was_crowded || excess.shows_refusal()) {
        refuse(was_crowded || counts ? flows : 0, flow->ended);
      }
      result.last_refusal = flow->by_chance ? result.last_refusal : flow->ended;
    } else if (flow != nullptr && flow->lost_race && flow->decoy != last_loser) {
      // Each may seem at fault beside a lucky third, but while several lose the refusals go on.
      result.doublings = doublings_at(result, flow->ended);
      result.held = flow->ended;
    } else if (is_takeover(flow)) {
      last_served[flow->decoy] = flow->ended;
      excess.add_takeover(*flow);
      const bool is_over = !was_crowded && !excess.shows_refusal();
      const float relief = is_over ? 1 : std::min(kRelief * static_cast<float>(++takeovers), 1.0F);
      result.doublings -= relief * doublings_at(result, flow->ended);
    }
    if (flow != nullptr && flow->lost_race) {
      last_loser = flow->decoy;
    }
    if (flow != nullptr && reached_decoy(flow->progress)) {
      result.patience = std::max(Assessment::kLeastPatience, 2 * flow->longest_wait);
    }
  }
  result.is_refusing = excess.shows_refusal();
}

// How far flows get, among failures of which many may be those of blocked decoys.
class Furthest {
 public:
  void add(const FlowOutcome& flow) {
    const auto before = std::exchange(by_site_[flow.site], flow.progress);
    if (flow.progress < best_.progress) {
      best_.runner_up = std::max(best_.runner_up, flow.progress);
      best_.is_disputed |= before >= best_.progress;
      if (++best_.lesser >= (best_.is_disputed ? kToOutweigh : kToOutweighByOthers)) {
        best_ = {best_.runner_up};
      }
    } else {
      best_ = {flow.progress};
    }
  }
  [[nodiscard]] Progress progress() const { return best_.progress; }

 private:
  struct Best {
    Progress progress = Progress::kUnreachable;
    // Of the flows since then.
    unsigned lesser = 0;
    Progress runner_up = Progress::kUnreachable;
    bool is_disputed = false;
  };

  Best best_;
  absl::flat_hash_map<size_t, Progress> by_site_;
};

void find_reach(const Entries& log, const Blame& blame, Assessment& result) {
  size_t first = log.size();
  while (first > 0 && !is_takeover(std::get_if<FlowOutcome>(&log[first - 1]))) {
    --first;
  }
  if (first > 0) {
    result.reach = Progress::kTakenOver;
  }
  Furthest furthest;
  unsigned failures = 0;
  Instant unreachable_since = kNever;
  absl::flat_hash_map<size_t, Instant> last_unreachable;
  const auto is_stale = [&](const FlowOutcome& flow) {
    constexpr Duration kTimedOut = 20s;
    return (flow.started < unreachable_since && flow.longest_wait <= Assessment::kLeastPatience) ||
           (flow.ended - flow.last_answer > kTimedOut &&
            last_unreachable[flow.site] > flow.last_answer);
  };
  for (size_t place = first; place < log.size(); ++place) {
    const auto* flow = std::get_if<FlowOutcome>(&log[place]);
    if (flow == nullptr || flow->by_chance) {
      continue;
    }
    if (flow->progress == Progress::kUnreachable) {
      unreachable_since = std::min(unreachable_since, flow->started);
      last_unreachable[flow->site] = std::max(last_unreachable[flow->site], flow->started);
    } else if (result.reach == Progress::kUnreachable && is_stale(*flow)) {
      // It got so far before the network went, and has only now timed out.
      continue;
    }
    // Otherwise it only ended a round in which another of the decoy's addresses had answered.
    if (reached_decoy(flow->progress) || flow->verdict != Verdict::kNoStation) {
      furthest.add(*flow);
    }
    ++failures;
    using enum FlowOutcome::Hope;
    if (place >= blame.general_from &&
        (flow->hope == kNone ? ++result.failures_in_a_row >= kFailuresToReport
                             : flow->hope == kUntriedDecoys && failures >= kHopeless &&
                                   !reached_decoy(furthest.progress()))) {
      result.reach = furthest.progress();
    }
  }
}

}  // namespace

Standing Assessment::standing_of(DecoyId decoy) const {
  const auto found = decoys.find(decoy);
  return found == decoys.end() ? Standing() : found->second;
}

bool Assessment::may_be_chance(DecoyId decoy, Instant started) const {
  const unsigned before = std::max(plain_rounds, standing_of(decoy).rounds_by_chance);
  const unsigned rounds = before > 0 && started < round_ended ? before : before + 1;
  return std::pow(plain_share, static_cast<float>(rounds)) >= kLeastChance;
}

Duration Assessment::pause(Instant now) const {
  return kLeastPause * (1 << static_cast<int>(doublings_at(*this, now)));
}

Assessment assess(const OutcomeLog& log) {
  const Entries& entries = log.entries();
  Assessment result;
  Blame blame{std::vector<bool>(entries.size()), std::vector<bool>(entries.size())};
  find_network_outages(entries, blame, result);
  find_station_outages(entries, blame, result);
  set_pace(entries, result);
  find_plain_share(entries, result);
  rate_decoys(entries, blame, result);
  give_other_chances(entries, result);
  find_reach(entries, blame, result);
  return result;
}

}  // namespace refract::client
