#include "wire/backplane/packer.hpp"

#include <gmock/gmock.h>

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
    std::ranges::copy(bytes_of(Header{.kind = kind, .number = static_cast<uint32_t>(mark)}),
                      message.begin());
    message[kHeaderSize] = 0x45;
    message[kHeaderSize + 33] = flags;
  }

  // The marks in each datagram that has left by then.
  std::vector<Marks> sent_by(Instant now) {
    flush(now);
    return std::exchange(sent_, {});
  }

 private:
  void send(std::span<const Datagram> datagrams) override {
    for (const Datagram& each : datagrams) {
      EXPECT_EQ(each.bytes().size(), each.size);
      Marks& marks = sent_.emplace_back();
      for (const ByteView message : each.messages()) {
        marks.push_back(static_cast<int>(raw::load<uint32_t>(&message[offsetof(Header, number)])));
      }
    }
  }

  std::vector<Marks> sent_;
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

TEST_F(PackerTest, MessagesLeaveEarlyButInOrderWhenTooManyWait) {
  std::vector<Marks> marks;
  for (int i = 0; i < static_cast<int>(kMostHeld) + 10; ++i) {
    write(marks.emplace_back(1, i)[0], Instant(1ms * i));
  }
  EXPECT_EQ(sent_by(Instant(1h)), marks);
}

}  // namespace
}  // namespace refract::backplane
