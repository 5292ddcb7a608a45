#pragma once

#include <list>

#include "cover/draw.hpp"
#include "relay/rate_limit.hpp"
#include "tunnel/seat.hpp"
#include "wire/absence.hpp"

namespace refract::relay {

// Shares a shard that is too small for its users' pages.
//
// To refuse a flow saves little, since its client starts another. So a shard under pressure tells
// its clients to keep to a small seat, which carries a chat, and hands a few large seats round. It
// finds their number as TCP finds its window: fewer while the pressure lasts, and more once it is
// over. With no pressure it does not ration, and every seat is large.
//
// A line costs time too: each page first spends a few flows on its small seat. So a shard that is
// short only of time first gives everyone a turn, in which pages take fewer flows.
class Seats {
 public:
  enum class Scarce : uint8_t {
    kRoom,
    kTime,
    // As kTime, and its host stops it too. So with or without pressure, those who have not begun a
    // page leave if they can.
    kPunctuality,
  };

  // A tunnel.
  class Holder {
   public:
    struct Use {
      // Counts of bytes.
      uint64_t sent = 0;
      uint64_t received = 0;
      bool has_backlog = false;
      bool has_streams = false;
      Instant last_contact = Instant::min();

      // A client holds a page's streams back until its turn, and only stays in touch.
      [[nodiscard]] bool may_wait(Instant now) const {
        return has_streams || last_contact > now - kLongestDeafness;
      }
    };

    explicit Holder(Seats& seats) : seats_(seats) {}
    Holder(const Holder&) = delete;
    Holder& operator=(const Holder&) = delete;
    virtual ~Holder() { give_up_seat(); }

    [[nodiscard]] tunnel::Seat::Size seat_size() const {
      using enum tunnel::Seat::Size;
      return seats_.mode_ == Mode::kAmple ? kLarge : seats_.rations() ? size_ : kTurn;
    }
    // Counts a new flow. False if a small seat has no room for it.
    bool fits_small_seat(Instant now);
    void give_up_seat();

   private:
    friend Seats;

    [[nodiscard]] virtual Use use() const = 0;
    // Its turn has begun or ended.
    virtual void handle_seat(Instant now) = 0;
    // It is in line, and would not hear of a turn.
    [[nodiscard]] bool is_away(Instant now) const;
    [[nodiscard]] bool starts_many(Instant now) const;

    Seats& seats_;
    tunnel::Seat::Size size_ = tunnel::Seat::Size::kSmall;
    // In the list for that size.
    std::list<Holder*>::iterator place_;
    Instant since_;
    // Counts those who have joined the line.
    int64_t number_ = 0;
    // When it last asked, and for how long it was then told that it may stay away.
    Instant asked_;
    Duration away_{};
    // What it had used when its turn began, and when it last got on.
    Use at_first_;
    Use at_last_;
    Instant got_on_;
    RateLimit flows_;
  };

  // Call it every few milliseconds, with Admission::pressure(). True if all seats have
  // changed: then call reseat() for every tunnel.
  [[nodiscard]] bool review(double pressure, Instant now, Scarce scarce = Scarce::kRoom);
  // One that is in the middle of a page when rationing begins has the first turn.
  void reseat(Holder& holder, Instant now);
  // Puts a small seat in line.
  void ask(Holder& holder, Instant now);
  [[nodiscard]] tunnel::Seat seat_of(const Holder& holder) const;
  // Whether a new user may come in by that visit. Its client tries one decoy after another, so a
  // shard that is full waits for a light one, and has room for many times as many users.
  [[nodiscard]] bool fits_opener(const cover::Profile& profile, cover::Seed seed,
                                 Instant now) const;
  // A tap has a shard with room, and this one's line is of its own making.
  void note_room_elsewhere(Instant now);
  // Whether its next stream would be served much sooner there. Only a user who is about to add load
  // is moved, so the moves end as the line does.
  [[nodiscard]] bool is_better_off_elsewhere(const Holder& holder, Instant now) const;

  [[nodiscard]] bool rations() const { return mode_ == Mode::kRationing; }
  // Large seats can give way no further, and the pressure has outlasted their turns.
  [[nodiscard]] bool are_exhausted() const { return spell_.exhausted_for > mean_turn_; }
  // Both are 0 unless it rations.
  [[nodiscard]] size_t large() const { return large_.size(); }
  [[nodiscard]] size_t in_line() const { return line_.size(); }

 private:
  enum class Mode : uint8_t { kAmple, kTurnForAll, kRationing };

  // What holds for one stay in a mode. Each begins with a new one.
  struct Spell {
    // When there last were too many large seats, or too few.
    Instant unsettled;
    // By how much the time over 1 exceeds the time under it, while everyone has a turn.
    Duration strain{};
    // How many large seats there are, and for how long that has been the least.
    double count = 1;
    Duration exhausted_for{};
  };

  [[nodiscard]] Mode next_mode(Instant now) const;
  // False once there is no more need.
  bool ration(double pressure, Duration elapsed, Instant now);
  void adapt(double pressure, Duration elapsed, Instant now);
  void end_turns(Instant now);
  [[nodiscard]] bool is_over(Holder& holder, Instant now) const;
  [[nodiscard]] bool has_seats_for_all(Instant now) const;
  void begin_turns(Duration elapsed, Instant now);
  void move(Holder& holder, tunnel::Seat::Size size, Instant now);

  Mode mode_ = Mode::kAmple;
  Scarce scarce_ = Scarce::kRoom;
  Spell spell_;
  // The highest recent pressure, which fades.
  double peak_ = 0;
  // Both have the oldest first.
  std::list<Holder*> large_;
  std::list<Holder*> line_;
  int64_t numbers_ = 0;
  Duration mean_turn_ = 5s;
  // How many may begin at once.
  double turns_due_ = 1;
  Instant reviewed_;
  Instant next_poll_;
  Instant room_until_ = Instant::min();
  // When the pressure was last over 1, and for how long it has been without a break.
  Instant overloaded_;
  Duration overloaded_for_{};
};

}  // namespace refract::relay
