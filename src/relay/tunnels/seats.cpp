#include "relay/tunnels/seats.hpp"

#include <cmath>
#include <utility>

#include "wire/backplane/durations.hpp"

namespace refract::relay {
namespace {

using Size = tunnel::Seat::Size;

// A client starts about so many flows for a page before it can have heard that its seat is small.
constexpr Duration kFlowBurst = 12 * tunnel::Seat::kFlowGap;

// Longer than the lag that a stall leaves behind.
constexpr Duration kOnset = 600ms;
// Pages that began on large seats take about this long to end.
constexpr Duration kMostStrain = 3s;
// A longer time between two reviews was a stall.
constexpr Duration kLongestStep = 50ms;
// Rationing ends after this long with no pressure, and with seats for all who ask.
constexpr Duration kCalm = 3s;

// The mean pressure to aim for. Nearer to 1, every burst makes claims lose their races.
constexpr double kTarget = 0.55;
// A pressure that has stayed under 1 for this long does no harm, and may not be the seats' doing.
constexpr Duration kBurstMemory = 10s;
// The share by which the seats change in a second, for each unit of pressure off the target.
constexpr double kGain = 0.15;
// A link shows next to no pressure until it is nearly full, and a turn's load comes seconds late.
// So at that gain the seats would swing, and it falls to this share as recent peaks near
// kNearlyFull.
constexpr double kLeastGain = 0.25;
constexpr double kNearlyFull = 0.4;
constexpr Duration kPeakMemory = 3s;
// Seats that nobody has taken yet say nothing of the load. They grow to so many for each taken one.
constexpr double kMostLead = 1.6;
// Above the first pressure no turn begins. If the second lasts, turns are cut short too.
constexpr double kBurst = 1;
constexpr double kSevere = 1.6;
constexpr Duration kSevereOnset = 3s;
constexpr double kSevereFall = 0.3;
// A turn's load shows only a second or two later, so turns begin little faster than they end.
constexpr double kPace = 1.3;
// The long turns of an overload must not set the pace at which its seats come back.
constexpr Duration kSlowestPace = 4s;
// Less than one seat is a turn now and then.
constexpr double kFewest = 0.25;

// A turn is over once it has carried nothing of bulk for this long. Until it has carried a page's
// first objects, it may be waiting for handshakes.
constexpr Duration kIdle = 1500ms;
constexpr Duration kIdleAtFirst = 3s;
constexpr uint64_t kFirstObjects = 100'000;
// Nearly every page fits into one turn.
constexpr Duration kLongestTurn = 15s;
constexpr Duration kPollInterval = 100ms;
// A client that listens is heard this often.
constexpr Duration kPresence = 3s;
// One listening visit lasts about as long.
constexpr Duration kShortestAway = 15s;
// So long after an overload, a new user gets in only by a visit of at most so many bytes.
constexpr Duration kFullMemory = 3s;
constexpr uint64_t kLightOpener = 40'000;
// A user who leaves needs a new tunnel, and sites see another address.
constexpr Duration kWorthLeaving = 5s;

uint64_t carried(const Seats::Holder::Use& use) { return use.sent + use.received; }

}  // namespace

bool Seats::Holder::fits_small_seat(Instant now) {
  got_on_ = starts_many(now) ? now : got_on_;
  const bool fits = flows_.paid_until() <= now;
  if (fits) {
    flows_.spend(tunnel::Seat::kFlowGap, kFlowBurst, now);
  }
  return fits;
}

bool Seats::Holder::starts_many(Instant now) const {
  return flows_.paid_until() > now - kFlowBurst + 2 * tunnel::Seat::kFlowGap;
}

bool Seats::Holder::is_away(Instant now) const {
  return away_ > 0s && now < asked_ + away_ + kLongestDeafness &&
         std::max(asked_, use().last_contact) < now - kPresence;
}

void Seats::Holder::give_up_seat() {
  if (const Size size = std::exchange(size_, Size::kSmall); size != Size::kSmall) {
    (size == Size::kTurn ? seats_.large_ : seats_.line_).erase(place_);
  }
}

bool Seats::review(double pressure, Instant now, Scarce scarce) {
  const Duration elapsed = std::min(now - std::exchange(reviewed_, now), kLongestStep);
  scarce_ = scarce;
  overloaded_for_ = pressure > 1 ? overloaded_for_ + elapsed : 0s;
  overloaded_ = pressure > 1 ? now : overloaded_;
  if (mode_ == Mode::kTurnForAll) {
    spell_.strain = std::max<Duration>(spell_.strain + (pressure > 1 ? elapsed : -elapsed), 0s);
  }
  const Mode next = !rations()                       ? next_mode(now)
                    : ration(pressure, elapsed, now) ? mode_
                                                     : Mode::kAmple;
  if (next == mode_) {
    return false;
  }
  mode_ = next;
  spell_ = {.unsettled = now};
  return true;
}

Seats::Mode Seats::next_mode(Instant now) const {
  const bool is_short = overloaded_for_ >= kOnset;
  if ((is_short && scarce_ == Scarce::kRoom) || spell_.strain >= kMostStrain) {
    return Mode::kRationing;
  }
  return is_short ? Mode::kTurnForAll : now - kBurstMemory < overloaded_ ? mode_ : Mode::kAmple;
}

bool Seats::ration(double pressure, Duration elapsed, Instant now) {
  adapt(pressure, elapsed, now);
  if (now >= next_poll_) {
    next_poll_ = now + kPollInterval;
    end_turns(now);
  }
  if (pressure <= kBurst || large_.empty()) {
    begin_turns(elapsed, now);
  }
  if (!has_seats_for_all(now)) {
    spell_.unsettled = now;
  }
  return now - spell_.unsettled < kCalm;
}

void Seats::adapt(double pressure, Duration elapsed, Instant now) {
  const double seconds = elapsed / 1.0s;
  const auto taken = static_cast<double>(large_.size());
  const double target = now - overloaded_ < kBurstMemory ? kTarget : 1;
  const bool is_severe = pressure > kSevere && overloaded_for_ >= kSevereOnset;
  peak_ = std::max(std::min(pressure, kTarget), peak_ * (1 - elapsed / (1.0 * kPeakMemory)));
  // An overload that lasts is no swing, nor is a long time without one.
  const bool may_swing = overloaded_for_ < kSevereOnset && now - overloaded_ < 3 * kBurstMemory;
  const double gain = kGain * (may_swing ? std::max(kLeastGain, 1 - peak_ / kNearlyFull) : 1);
  const double change = (is_severe ? -kSevereFall : gain * (target - pressure)) * seconds;
  if (change < 0) {
    spell_.unsettled = now;
    spell_.count = std::max(kFewest, std::min(spell_.count, 2 * (taken + 1)) * (1 + change));
  } else if (spell_.count < (line_.empty() ? 1 : kMostLead * (taken + 1))) {
    // Of shards that share a link, the one with the longer line gains on the others.
    spell_.count += (spell_.count + std::sqrt(line_.size())) * change;
  }
  spell_.exhausted_for = spell_.count == kFewest ? spell_.exhausted_for + elapsed : 0s;
  while (is_severe && static_cast<double>(large_.size()) > std::ceil(spell_.count)) {
    Holder& newest = *large_.back();
    move(newest, Size::kInLine, now);
    newest.number_ = line_.front()->number_ - 1;
    line_.splice(line_.begin(), line_, newest.place_);
    newest.handle_seat(now);
  }
}

void Seats::end_turns(Instant now) {
  for (auto next = large_.begin(); next != large_.end();) {
    if (Holder& holder = **next++; is_over(holder, now)) {
      mean_turn_ += (std::min(now - holder.since_, kLongestTurn) - mean_turn_) / 16;
      move(holder, Size::kSmall, now);
      holder.handle_seat(now);
    }
  }
}

bool Seats::is_over(Holder& holder, Instant now) const {
  const Holder::Use use = holder.use();
  const bool has_yet_to_hear = use.sent == holder.at_first_.sent && use.may_wait(now);
  if (has_yet_to_hear || use.has_backlog ||
      carried(use) >= carried(holder.at_last_) + tunnel::Seat::kBulk) {
    holder.at_last_ = use;
    holder.got_on_ = now;
  }
  const bool has_begun = carried(use) >= carried(holder.at_first_) + kFirstObjects;
  return now - holder.got_on_ >= (has_begun ? kIdle : kIdleAtFirst) ||
         (now - holder.since_ >= kLongestTurn && !line_.empty());
}

bool Seats::has_seats_for_all(Instant now) const {
  double free = std::ceil(spell_.count) - static_cast<double>(large_.size());
  for (auto next = line_.begin(); next != line_.end() && free >= 0; ++next) {
    free -= (*next)->is_away(now) ? 0 : 1;
  }
  return free >= 0;
}

void Seats::begin_turns(Duration elapsed, Instant now) {
  const Duration turn = std::min(mean_turn_, kSlowestPace);
  const auto turns_in = [&](Duration span) { return kPace * spell_.count * (span / (1.0 * turn)); };
  turns_due_ = std::min(turns_due_ + turns_in(elapsed), 1 + turns_in(kPollInterval));
  for (auto next = line_.begin(); next != line_.end() &&
                                  static_cast<double>(large_.size()) < spell_.count &&
                                  turns_due_ >= 1;) {
    Holder& first = **next++;
    if (first.is_away(now)) {
      continue;
    }
    const bool still_waits = first.use().may_wait(now);
    turns_due_ -= still_waits ? 1 : 0;
    move(first, still_waits ? Size::kTurn : Size::kSmall, now);
    first.handle_seat(now);
  }
}

void Seats::move(Holder& holder, Size size, Instant now) {
  if (holder.size_ == Size::kTurn) {
    holder.flows_ = {};
  }
  holder.give_up_seat();
  holder.size_ = size;
  holder.since_ = holder.got_on_ = now;
  holder.away_ = 0s;
  if (size == Size::kTurn) {
    holder.at_first_ = holder.at_last_ = holder.use();
    holder.place_ = large_.insert(large_.end(), &holder);
  } else if (size == Size::kInLine) {
    holder.number_ = ++numbers_;
    holder.place_ = line_.insert(line_.end(), &holder);
  }
}

void Seats::reseat(Holder& holder, Instant now) {
  const bool has_turn = rations() && (holder.starts_many(now) || holder.use().has_backlog);
  move(holder, has_turn ? Size::kTurn : Size::kSmall, now);
  spell_.count = std::max(spell_.count, static_cast<double>(large_.size()));
  holder.handle_seat(now);
}

void Seats::ask(Holder& holder, Instant now) {
  if (holder.seat_size() == Size::kSmall) {
    move(holder, Size::kInLine, now);
  }
  if (holder.seat_size() == Size::kInLine) {
    const Duration away = std::min(seat_of(holder).wait * 3 / 4, tunnel::Seat::kLongestAway);
    holder.away_ = away >= kShortestAway ? away : 0s;
    holder.asked_ = now;
  }
}

tunnel::Seat Seats::seat_of(const Holder& holder) const {
  if (holder.seat_size() != Size::kInLine) {
    return {holder.seat_size()};
  }
  const int64_t turns = holder.number_ - line_.front()->number_ + 1;
  return {Size::kInLine, std::chrono::round<Duration>(mean_turn_ * turns / spell_.count),
          holder.away_};
}

bool Seats::fits_opener(const cover::Profile& profile, cover::Seed seed, Instant now) const {
  if (!rations() || now - overloaded_ >= kFullMemory) {
    return true;
  }
  const cover::Visit visit = cover::draw(profile, seed);
  return visit.offset(cover::Side::kClient) + visit.offset(cover::Side::kServer) <= kLightOpener;
}

void Seats::note_room_elsewhere(Instant now) { room_until_ = now + 3 * backplane::kRoomInterval; }

bool Seats::is_better_off_elsewhere(const Holder& holder, Instant now) const {
  if (now >= room_until_) {
    return false;
  }
  const bool is_stalled = scarce_ == Scarce::kPunctuality;
  if (!rations()) {
    return is_stalled && !holder.starts_many(now) && !holder.use().has_backlog;
  }
  return holder.seat_size() >= Size::kSmall &&
         (is_stalled || mean_turn_ * line_.size() / spell_.count >= kWorthLeaving);
}

}  // namespace refract::relay
