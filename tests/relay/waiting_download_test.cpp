#include "known_bug.hpp"
#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

// An endless download waits for its turn. Its client only stays in touch.
struct WaitingDownload : SessionTest {
  // As measured with nginx on Linux: what the relay's kernel holds, and what must be read in each
  // minute for the server to go on.
  static constexpr size_t kBacklog = 160'000;
  static constexpr size_t kEnough = 370'000;

  WaitingDownload() {
    for (; !context.seats.review(2, now); now += 10ms) {
    }
    context.seats.reseat(*session, now);
    server = &connect();
  }

  size_t read_in_a_minute() {
    const size_t before = sent.size();
    for (int second = 0; second < 60; ++second, now += 1s) {
      const Bytes more = noise(kBacklog - server->unread.size());
      append(sent, more);
      append(server->unread, more);
      if (!more.empty()) {
        server->listener->handle_socket(now);
      }
      swap_records(100);
    }
    return sent.size() - before;
  }

  FakeEgress::Peer* server = nullptr;
  Bytes sent;
};

TEST_F(WaitingDownload, ItsServerIsReadOnAndNoByteIsLost) {
  for (int minute = 0; minute < 5; ++minute) {
    ASSERT_GT(read_in_a_minute(), kEnough) << minute;
  }
  Bytes arrived;
  for (int round = 0; round < 1000 && arrived.size() < sent.size(); ++round) {
    exchange();
    append(arrived, read());
  }
  EXPECT_TRUE(arrived == sent);
}

TEST_F(WaitingDownload, ItLeavesMemoryForThoseWhoseTurnItIs) {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_megabytes = 2;
  context.settings = settings_of(fleet);
  for (int minute = 0; minute < 5; ++minute) {
    read_in_a_minute();
  }
  EXPECT_GT(context.admission.spare_memory(*context.settings), 0);
  EXPECT_EQ(context.admission.pressure(*context.settings), 0);
}

TEST_F(WaitingDownload, ItsServerIsReadOnHoweverLongTheLineIs) {
  for (int minute = 0; minute < 10; ++minute) {
    read_in_a_minute();
  }
  EXPECT_LT(session->tunnel()->buffered(), 5 << 20);
  KNOWN_BUG(1530, { EXPECT_GT(read_in_a_minute(), kEnough); });
}

// An endless download from a near server, whose window is narrow.
struct Download : SessionTest {
  static constexpr size_t kBacklog = 256'000;

  void carry(int records, Duration span) {
    for (size_t before = SIZE_MAX; before != sent;) {
      before = std::exchange(sent, sent + kBacklog - server.unread.size());
      server.unread.resize(kBacklog);
      server.listener->handle_socket(now);
      swap_records(100);
    }
    exchange(records);
    arrived += read().size();
    now += span;
  }
  void carry_at_3_megabits() { carry(8, 333ms); }

  FakeEgress::Peer& server = connect();
  size_t sent = 0;
  size_t arrived = 0;
};

// The answer to a seek comes behind all that the relay and its kernel have taken.
TEST_F(Download, ASeekEarlyInAVideoOnASlowLinkIsAnsweredInTenSeconds) {
  for (const Instant end = now + 1s; now < end;) {
    carry_at_3_megabits();
  }
  const Instant sought = now;
  for (const size_t stale = sent; arrived <= stale && now < sought + 1min;) {
    carry_at_3_megabits();
  }
  EXPECT_LT((now - sought) / 1ms, 10'000);
  EXPECT_EQ(server.rate, 0) << "its window stays narrow";
  KNOWN_BUG(1524, { EXPECT_LT((now - sought) / 1ms, 5000); });
}

TEST_F(Download, AUserWhoKeepsUpAsksForAWiderWindow) {
  for (const Instant end = now + 2s; now < end; now += 250ms) {
    server.unread.resize(100'000);
    server.listener->handle_socket(now);
    exchange(8);
    ASSERT_EQ(read().size(), 100'000);
  }
  EXPECT_NEAR(server.rate, 400'000, 20'000);
}

}  // namespace
}  // namespace refract::relay
