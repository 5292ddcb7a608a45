#include "wire/backplane/packer.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "wire/backplane/unpack.hpp"

namespace refract::backplane {
namespace {

using testing::ElementsAre;
using Marks = std::vector<int>;

class PackerTest : public testing::Test, protected Packer {
 protected:
  void write(int mark, Instant due = kAtOnce, size_t size = 1548, uint16_t tap = 1,
             Kind kind = Kind::kEmit, uint8_t flags = 0) {
    hold_until(due);
    const MutableBytes message = datagram({.port = tap}, size);
    std::ranges::fill(message, 0);
    std::ranges::copy(bytes_of(Header{.kind = kind,
                                      .size = static_cast<uint16_t>(size - kHeaderSize),
                                      .number = static_cast<uint32_t>(mark)}),
                      message.begin());
    written_at_[mark] = message.data();
    message[kHeaderSize] = 0x45;
    message[kHeaderSize + 33] = flags;
  }

  // The marks in each datagram that has left by then.
  std::vector<Marks> sent_by(Instant now) {
    flush(now);
    return std::exchange(sent_, {});
  }

  // Messages that did not leave from where they were written.
  int moved = 0;

 private:
  void send(std::span<const Datagram> datagrams) override {
    for (const Datagram& each : datagrams) {
      Marks& marks = sent_.emplace_back();
      size_t size = 0;
      for_each_message(each.bytes, [&](const Message& message) {
        marks.push_back(static_cast<int>(message.header.number));
        size += kHeaderSize + message.body.size();
        moved += written_at_[marks.back()] + kHeaderSize == message.body.data() ? 0 : 1;
      });
      EXPECT_EQ(each.bytes.size(), size);
    }
  }

  std::vector<Marks> sent_;
  std::map<int, const uint8_t*> written_at_;
};

TEST_F(PackerTest, MessagesLeaveAtTheirOwnTimesAndJoinOnlyThen) {
  join_up_to(kMaxJoined);
  write(1, Instant(3ms));
  write(2, Instant(2ms));
  write(3);
  write(4, Instant(3ms));
  EXPECT_THAT(sent_by(Instant(1ms)), ElementsAre(Marks{3}));
  EXPECT_EQ(next_timer(), Instant(2ms));
  EXPECT_THAT(sent_by(Instant(2ms)), ElementsAre(Marks{2}));
  EXPECT_THAT(sent_by(Instant(3ms)), ElementsAre(Marks{1, 4}));
  EXPECT_EQ(next_timer(), kNever);
}

TEST_F(PackerTest, RefusesAMessageThatNoDatagramHolds) {
  EXPECT_THROW(datagram({}, kMaxJoined + 1), std::runtime_error);
  EXPECT_EQ(next_timer(), kNever);
}

TEST_F(PackerTest, ADatagramHoldsNoMoreThanTheWayToItsTapCarries) {
  const auto pack = [&](size_t room) {
    join_up_to(room);
    for (int mark = 0; const size_t size : {1548, 1548, 100, 100, 100, 100, 100}) {
      write(mark++, kAtOnce, size);
    }
    return sent_by({});
  };
  EXPECT_EQ(pack(0).size(), 7);
  EXPECT_THAT(pack(kMaxDatagram), ElementsAre(Marks{0}, Marks{1, 2, 3, 4}, Marks{5, 6}));
  EXPECT_THAT(pack(3200), ElementsAre(Marks{0, 1, 2}, Marks{3, 4, 5, 6}));
}

TEST_F(PackerTest, OnlyOneTapsEmitsJoinAndNoneOvertakes) {
  join_up_to(kMaxJoined);
  write(1, kAtOnce, 100);
  write(2, kAtOnce, 100, 2);
  write(3, kAtOnce, 100);
  write(4, kAtOnce, 100, 1, Kind::kRelease);
  write(5, kAtOnce, 100);
  write(6, kAtOnce, 100, 1, Kind::kEmit, 0x04);
  write(7, kAtOnce, 100, 2);
  EXPECT_THAT(sent_by({}), ElementsAre(Marks{1, 3}, Marks{2, 7}, Marks{4}, Marks{5}, Marks{6}));
}

TEST_F(PackerTest, EmitsOfOneRoundAreWrittenIntoTheirDatagram) {
  join_up_to(kMaxJoined);
  set_round(200us);
  flush(Instant(1ms));
  write(1, Instant(1250us));
  write(2, Instant(1450us));
  write(3, Instant(1420us));
  write(4, Instant(1600us));
  write(5, Instant(100us));
  write(6, Instant(1100us));
  EXPECT_THAT(sent_by(Instant(1200us)), ElementsAre(Marks{5, 6}));
  EXPECT_THAT(sent_by(Instant(1400us)), ElementsAre(Marks{1, 3}));
  EXPECT_THAT(sent_by(Instant(1600us)), ElementsAre(Marks{2, 4}));
  EXPECT_EQ(moved, 0);
}

TEST_F(PackerTest, NoMessageOvertakesWhenRoundsEnd) {
  set_round(200us);
  write(1, Instant(1250us));
  set_round(0us);
  write(2, Instant(1260us));
  write(3, Instant(1500us));
  EXPECT_THAT(sent_by(Instant(1260us)), ElementsAre());
  EXPECT_THAT(sent_by(Instant(1400us)), ElementsAre(Marks{1}, Marks{2}));
  EXPECT_EQ(next_timer(), Instant(1500us));
}

TEST_F(PackerTest, InRoundsTooOnlyEmitsJoinAndNoneIsEarlyOrOvertakes) {
  struct Written {
    Instant due;
    uint16_t tap;
    bool is_emit, is_reset, has_left;
  };
  join_up_to(kMaxJoined);
  set_round(200us);
  auto dice = [random = std::minstd_rand()]() mutable { return static_cast<int>(random()); };
  std::vector<Written> all;
  for (Instant now(1s); now < Instant(1100ms); now += 1us * (dice() % 600)) {
    for (auto left = now < Instant(1090ms) ? dice() % 16 : 0; left > 0; --left) {
      const Written next{dice() % 9 == 0 ? kAtOnce : now - 200us + 1us * (dice() % 900),
                         static_cast<uint16_t>(dice() % 2), dice() % 5 != 0, dice() % 9 == 0};
      write(static_cast<int>(all.size()), next.due, dice() % 2 == 0 ? 100 : 1548, next.tap,
            next.is_emit ? Kind::kEmit : Kind::kPing, next.is_reset ? 0x04 : 0);
      all.push_back(next);
    }
    for (const Marks& marks : sent_by(now)) {
      for (const int mark : marks) {
        Written& sent = all[mark];
        ASSERT_FALSE(std::exchange(sent.has_left, true));
        ASSERT_LE(sent.due, now + 2 * kSlack);
        ASSERT_TRUE(mark == marks[0] || (all[marks[0]].is_emit && sent.is_emit && !sent.is_reset &&
                                         sent.tap == all[marks[0]].tap));
        ASSERT_TRUE(std::all_of(all.begin(), all.begin() + mark, [&](const Written& earlier) {
          return earlier.has_left || earlier.tap != sent.tap || earlier.due > sent.due;
        }));
      }
    }
  }
  EXPECT_TRUE(std::ranges::all_of(all, &Written::has_left));
}

TEST_F(PackerTest, MessagesLeaveEarlyButInOrderWhenTooManyWait) {
  std::vector<Marks> marks;
  for (int i = 0; i < static_cast<int>(kMostHeld) + 10; ++i) {
    write(marks.emplace_back(1, i)[0], Instant(1ms * i));
  }
  EXPECT_EQ(sent_by(Instant(1h)), marks);
}

}  // namespace
}  // namespace refract::backplane
