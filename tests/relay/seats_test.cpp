#include "relay/tunnels/seats.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "cover/samples.hpp"
#include "crypto/random.hpp"
#include "known_bug.hpp"
#include "relay/taps/queue_meter.hpp"

namespace refract::relay {
namespace {

using Size = tunnel::Seat::Size;

// It asks for the next turn as soon as one has ended.
struct User : Seats::Holder {
  explicit User(Seats& seats) : Holder(seats) {}

  [[nodiscard]] Use use() const override { return used; }
  void handle_seat(Instant /*now*/) override { turns += seat_size() == Size::kTurn ? 1 : 0; }

  Use used{.has_streams = true};
  int turns = 0;
  bool downloads = false;
};

struct SeatsTest : testing::Test {
  void add_users(size_t count) {
    for (size_t i = 0; i < count; ++i) {
      users.emplace_back(seats);
    }
  }

  void run(Duration span, const std::function<double()>& pressure) {
    for (const Instant end = now + span; now < end; now += 15ms) {
      const bool has_changed = seats.review(pressure(), now, scarce);
      for (User& user : users) {
        user.used.sent += user.downloads ? 10'000 : 1;
        if (has_changed) {
          seats.reseat(user, now);
        }
        if (user.used.has_streams) {
          seats.ask(user, now);
        }
      }
    }
  }

  // On a shard that so many large seats fill.
  void run(Duration span, double room) {
    run(span, [&] {
      const auto large = static_cast<double>(seats.rations() ? seats.large() : users.size());
      return std::clamp((large / room - 0.7) / 0.2, 0.0, 2.5);
    });
  }

  Seats seats;
  Seats::Scarce scarce = Seats::Scarce::kRoom;
  std::deque<User> users;
  Instant now{100s};
};

TEST_F(SeatsTest, NeitherABusyShardNorABurstRations) {
  add_users(100);
  run(1min, [] { return 1.0; });
  run(500ms, [] { return 2.5; });
  EXPECT_FALSE(seats.rations());
  EXPECT_EQ(users[0].seat_size(), Size::kLarge);
}

TEST_F(SeatsTest, AShardThatIsALittleShortOfTimeGivesEveryoneATurn) {
  scarce = Seats::Scarce::kTime;
  add_users(100);
  run(2s, [] { return 1.5; });
  run(5s, [] { return 0.8; });
  EXPECT_EQ(std::ranges::count(users, Size::kTurn, &User::seat_size), 100);
  run(6s, [] { return 0.8; });
  EXPECT_EQ(std::ranges::count(users, Size::kLarge, &User::seat_size), 100);
}

TEST_F(SeatsTest, ALineFormsIfTurnsForEveryoneLeaveItLateMostOfTheTime) {
  scarce = Seats::Scarce::kTime;
  add_users(100);
  for (int i = 0; i < 5; ++i) {
    run(1s, [] { return 1.5; });
    run(100ms, [] { return 0.9; });
  }
  EXPECT_GT(seats.in_line(), 90);
}

TEST_F(SeatsTest, TenTimesTooManyUsersFillTheShardAndTakeEqualTurns) {
  add_users(500);
  run(3min, 50);
  EXPECT_NEAR(seats.large(), 41, 4);
  const auto [least, most] = std::ranges::minmax_element(users, {}, &User::turns);
  EXPECT_GE(least->turns, 3);
  EXPECT_LE(most->turns, least->turns + 1);
}

TEST_F(SeatsTest, OnlyThoseWithoutATurnLeaveAndOnlyFromALongLineForRoomElsewhere) {
  const auto leavers = [&] {
    return std::ranges::count_if(
        users, [&](const User& user) { return seats.is_better_off_elsewhere(user, now); });
  };
  add_users(50);
  run(1min, 50);
  seats.note_room_elsewhere(now);
  ASSERT_GT(seats.in_line(), 0);
  EXPECT_EQ(leavers(), 0);
  add_users(450);
  run(10s, 50);
  EXPECT_EQ(leavers(), 0) << "that room may be gone";
  seats.note_room_elsewhere(now);
  EXPECT_EQ(leavers(), 500 - seats.large());
}

TEST_F(SeatsTest, AUserWithNoStreamKeepsItsPlaceOnlyWhileItStaysInTouch) {
  add_users(100);
  run(1min, 50);
  User& holds_back = users.emplace_back(seats);
  User& has_left = users.emplace_back(seats);
  holds_back.used = {.last_contact = now + 1h};
  has_left.used = {.last_contact = now - kLongestDeafness};
  seats.ask(holds_back, now);
  seats.ask(has_left, now);
  run(30s, 50);
  EXPECT_EQ(holds_back.turns, 1);
  EXPECT_EQ(has_left.turns, 0);
}

TEST_F(SeatsTest, AShardThatItsHostStopsSendsAwayThoseWhoHaveNotBegunAPage) {
  scarce = Seats::Scarce::kPunctuality;
  add_users(2);
  run(5s, [] { return 0; });
  EXPECT_EQ(users[0].seat_size(), Size::kLarge);
  EXPECT_FALSE(seats.is_better_off_elsewhere(users[0], now));
  seats.note_room_elsewhere(now);
  users[1].used.has_backlog = true;
  EXPECT_TRUE(seats.is_better_off_elsewhere(users[0], now));
  EXPECT_FALSE(seats.is_better_off_elsewhere(users[1], now));
}

TEST_F(SeatsTest, AShardThatItsHostStopsStillRationsUnderPressure) {
  scarce = Seats::Scarce::kPunctuality;
  add_users(12);
  run(30s, [] { return 1.7; });
  EXPECT_LE(seats.large(), 2);
  EXPECT_GE(seats.in_line(), 10);
}

TEST_F(SeatsTest, AUserWhoStaysAwayKeepsItsPlaceAndHoldsNoSeat) {
  add_users(500);
  run(90s, 50);
  User& user = users.emplace_back(seats);
  user.used = {};
  seats.ask(user, now);
  const tunnel::Seat told = seats.seat_of(user);
  ASSERT_GE(told.away, 15s);
  EXPECT_LT(told.away, told.wait);
  // The line before it leaves, so its turn comes early.
  for (int i = 0; i < 400; ++i) {
    users[i].used.has_streams = false;
    users[i].give_up_seat();
  }
  run(told.away, 50);
  EXPECT_EQ(user.seat_size(), Size::kInLine);
  EXPECT_EQ(user.turns, 0);
  user.used.last_contact = now;
  run(1s, 50);
  EXPECT_EQ(user.turns, 1);
}

TEST_F(SeatsTest, OneWhoDoesNotComeBackLosesIt) {
  add_users(500);
  run(90s, 50);
  User& user = users.emplace_back(seats);
  user.used = {};
  seats.ask(user, now);
  run(90s, 50);
  EXPECT_EQ(user.seat_size(), Size::kSmall);
  EXPECT_EQ(user.turns, 0);
}

TEST_F(SeatsTest, AFullShardLetsNewUsersInOnlyByLightVisits) {
  const auto fits = [&](size_t download) {
    return seats.fits_opener(cover::sample_profile({.download = download, .calls = 1}), {1}, now);
  };
  EXPECT_TRUE(fits(1'000'000));
  add_users(100);
  run(1s, [] { return 1.5; });
  EXPECT_TRUE(fits(2000));
  EXPECT_FALSE(fits(1'000'000));
  run(3100ms, [] { return 0.6; });
  ASSERT_TRUE(seats.rations());
  EXPECT_TRUE(fits(1'000'000));
}

TEST_F(SeatsTest, TheWaitThatIsToldIsAboutRight) {
  add_users(500);
  run(90s, 50);
  User& last = users.emplace_back(seats);
  seats.ask(last, now);
  const Duration told = seats.seat_of(last).wait;
  run(told * 8 / 10, 50);
  EXPECT_EQ(last.turns, 0);
  run(told * 4 / 10, 50);
  EXPECT_EQ(last.turns, 1);
}

TEST_F(SeatsTest, DownloadsWithoutEndGiveWay) {
  add_users(20);
  for (User& user : users) {
    user.downloads = true;
  }
  run(3min, 5);
  EXPECT_GE(std::ranges::min_element(users, {}, &User::turns)->turns, 1);
}

TEST_F(SeatsTest, UsersInMidPageKeepGoingUntilThePressureIsSevereAndThenAreFirstInLine) {
  add_users(200);
  for (size_t i = 100; i < users.size(); ++i) {
    users[i].used.has_backlog = true;
  }
  run(2s, [] { return 1.2; });
  EXPECT_EQ(seats.large(), 100);
  run(3s, [] { return 2.5; });
  EXPECT_LT(seats.large(), 50);
  EXPECT_LT(seats.seat_of(users.back()).wait, seats.seat_of(users.front()).wait);
}

TEST_F(SeatsTest, RationingEndsOnceTheCrowdHasGone) {
  add_users(500);
  run(1min, 50);
  while (users.size() > 10) {
    users.pop_back();
  }
  run(5s, 50);
  EXPECT_EQ(users[0].seat_size(), Size::kLarge);
  EXPECT_EQ(seats.large() + seats.in_line(), 0);
}

TEST_F(SeatsTest, TheLullAfterAnOverloadIsNoRoomForNewUsersPages) {
  run(1s, [] { return 1.5; });
  run(1s, [] { return 0.0; });
  add_users(1);
  EXPECT_EQ(users[0].seat_size(), Size::kSmall);
  run(9s, [] { return 0.0; });
  EXPECT_EQ(users[0].seat_size(), Size::kLarge);
}

TEST_F(SeatsTest, ACrowdIsSeatedOnlyAsFarAsItWouldFitOnceItsLoadShows) {
  constexpr size_t kRoom = 100;
  add_users(2000);
  run(1s, [] { return 1.5; });
  std::deque<size_t> seated(2s / 15ms);
  size_t most = 0;
  run(1min, [&] {
    most = std::max(most, seated.emplace_back(seats.large()));
    seated.pop_front();
    return std::max((static_cast<double>(seated.front()) / kRoom - 0.7) / 0.2, 0.0);
  });
  EXPECT_GE(most, kRoom * 3 / 4);
  EXPECT_LE(most, kRoom * 3 / 2);
  KNOWN_BUG_IN_EACH(762, {
    EXPECT_LE(most, kRoom);
    EXPECT_GE(seats.large(), kRoom * 3 / 4);
  });
}

TEST_F(SeatsTest, SeatsComeBackSoonAfterALongOverload) {
  add_users(1700);
  for (User& user : users) {
    user.downloads = true;
  }
  run(1min, 100);
  run(25s, [] { return 2.0; });
  for (User& user : users) {
    user.downloads = false;
  }
  run(15s, 100);
  EXPECT_GE(seats.large(), 50);
}

TEST_F(SeatsTest, ANoisyHostsLagDoesNotKeepItRationing) {
  add_users(20);
  run(2s, [] { return 1.5; });
  ASSERT_TRUE(seats.rations());
  run(2min, [] { return 0.7; });
  EXPECT_FALSE(seats.rations());
}

TEST_F(SeatsTest, OnlyPressureThatOutlastsTheLargeSeatsExhaustsThem) {
  add_users(100);
  run(5s, [] { return 1.5; });
  EXPECT_FALSE(seats.are_exhausted());
  run(20s, [] { return 1.5; });
  EXPECT_TRUE(seats.are_exhausted());
  run(100ms, [] { return 0.0; });
  EXPECT_FALSE(seats.are_exhausted());
}

TEST_F(SeatsTest, AfterAnyOverloadTheyReturnToTheirFirstState) {
  for (const size_t more_users : {0, 1, 50}) {
    add_users(more_users);
    for (const auto kind : {Seats::Scarce::kRoom, Seats::Scarce::kTime}) {
      for (const Duration span : {1s, 25s, 120s}) {
        scarce = kind;
        run(span, [] { return 2.5; });
        run(5min, [] { return 0.0; });
        EXPECT_FALSE(seats.rations() || seats.are_exhausted())
            << users.size() << " users, " << span / 1s << " s";
        EXPECT_EQ(User(seats).seat_size(), Size::kLarge);
      }
    }
  }
}

TEST_F(SeatsTest, BurstsDoNotKeepThemExhaustedThoughNobodyIsInLine) {
  run(25s, [] { return 2.5; });
  ASSERT_TRUE(seats.are_exhausted());
  for (int burst = 0; burst < 10; ++burst) {
    run(2s, [] { return 0.0; });
    run(30ms, [] { return 1.2; });
    EXPECT_FALSE(seats.are_exhausted());
  }
}

TEST_F(SeatsTest, ASmallSeatHasRoomForABurstAndThenForAChatsFlows) {
  User user(seats);
  int burst = 0;
  for (; user.fits_small_seat(now); ++burst) {
  }
  EXPECT_NEAR(burst, 12, 1);
  now += tunnel::Seat::kFlowGap;
  EXPECT_TRUE(user.fits_small_seat(now));
  EXPECT_FALSE(user.fits_small_seat(now));
}

// The longest that it reports in a minute. `trip` gives a Measure's time, or nothing if it is lost.
Duration longest_queue(const std::function<std::optional<Duration>()>& trip,
                       const std::function<Duration()>& ping) {
  QueueMeter meter;
  Duration longest{};
  std::multimap<Instant, Instant> answers;
  for (Instant now{100s}; now < Instant{160s}; now += 15ms) {
    for (; !answers.empty() && answers.begin()->first <= now; answers.erase(answers.begin())) {
      meter.note_answer(answers.begin()->second, ping(), answers.begin()->first);
    }
    if (const auto takes = meter.sounds(ping(), now) ? trip() : std::nullopt) {
      answers.emplace(now + *takes, now);
    }
    longest = std::max(longest, meter.queue());
  }
  return longest;
}

TEST(QueueMeter, TellsAFullLinkFromAFarOrJitteryOne) {
  crypto::Random random(1);
  const auto jittery = [&] { return 40ms + 1ms * static_cast<int>(random.below(20)); };
  EXPECT_LT(longest_queue(jittery, jittery), 10ms);
  EXPECT_GT(longest_queue([] { return 31ms; }, [] { return 1ms; }), 29ms);
  EXPECT_GT(longest_queue([] { return std::nullopt; }, [] { return 1ms; }), 29ms);
}

TEST(QueueMeter, ALinkThatIsSlowForPingsTooHasNoQueue) {
  for (const Duration delay : {300ms, 700ms, 2000ms}) {
    const auto slow = [&] { return delay; };
    EXPECT_EQ(longest_queue(slow, slow), 0s);
  }
}

}  // namespace
}  // namespace refract::relay
