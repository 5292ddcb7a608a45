// What the comparison of whole transcripts leaves out.

#include <gtest/gtest.h>

#include "tcp/rig.hpp"
#include "tcp/transcript.hpp"

namespace refract::tcp::test {
namespace {

using Kind = Transcript::Kind;

// When each sent data in the round trip after a successor has taken Linux's place. Until then the
// client's ACKs are the same for both.
struct Sendings {
  std::vector<Instant> real;
  std::vector<Instant> ours;
};

Sendings succeed_linux(const Transcript& transcript, size_t cut, Control control) {
  constexpr Duration kRoundTrip = 20ms;
  const auto& events = transcript.events;
  Follower follower(*parse_segment(events[0].packet), events[0].at,
                    *parse_segment(events[1].packet), events[1].at);
  follower.handle_segment(*parse_segment(events[2].packet), events[2].at);
  const Legacy legacy = Legacy::of(follower);
  const Segment last = *parse_segment(events[cut].packet);
  const Instant start = events[cut].at;
  RecordingHost host;
  crypto::Random random(cut);
  Connection successor(
      last.destination, last.source, legacy,
      {last.end(), last.ack, *last.timestamps, last.window, last.ip_id, false, start},
      {.control = control}, {}, host, random);
  Sendings sendings;
  bool writing = false;
  for (const auto& event : std::span(events).subspan(cut + 1)) {
    if (event.at > start + kRoundTrip) {
      break;
    }
    host.run(successor, event.at);
    if (event.kind == Kind::kIn) {
      successor.handle_packet(event.packet, event.at);
      successor.write(std::exchange(writing, true) ? 0 : 400'000, event.at);
    } else if (event.kind == Kind::kOut && writing) {
      sendings.real.push_back(event.at);
    }
  }
  host.run(successor, start + kRoundTrip);
  std::ranges::transform(host.sent, std::back_inserter(sendings.ours), &RecordingHost::Sent::at);
  return sendings;
}

// The most segments within 0.3 ms.
double largest_burst(const std::vector<Instant>& times) {
  ptrdiff_t most = 0;
  for (auto from = times.begin(); from != times.end(); ++from) {
    most = std::max(most, std::upper_bound(from, times.end(), *from + 300us) - from);
  }
  return static_cast<double>(most);
}

TEST(Bbr, ASuccessorKeepsNearLinuxsPace) {
  for (const auto& [name, control] : {std::pair{"bbr_download", Control::kBbr},
                                      {"bbr_cruise", Control::kBbr},
                                      {"fq_download", Control::kBbrBehindFq},
                                      {"fq_cruise", Control::kBbrBehindFq}}) {
    const Transcript transcript =
        Transcript::load(REFRACT_SOURCE_DIR "/tests/tcp/transcripts/" + std::string(name) + ".gz");
    int cuts = 0;
    int near = 0;
    for (size_t cut = 30; cut < transcript.events.size() / 2; ++cut) {
      if (transcript.events[cut].kind != Kind::kOut) {
        continue;
      }
      const auto [real, ours] = succeed_linux(transcript, cut, control);
      near += 5 * std::min(ours.size(), real.size()) >= 2 * std::max(ours.size(), real.size());
      EXPECT_LE(largest_burst(ours), 2 * largest_burst(real)) << name << " " << cut;
      ++cuts;
    }
    EXPECT_GT(cuts, 20) << name;
    // It cannot know that Linux was about to drain its queue.
    EXPECT_GE(near, cuts * 95 / 100) << name;
  }
}

TEST(Bbr, ASuccessorPacesFromItsFirstSegment) {
  Rig rig;
  rig.habits.control = Control::kBbr;
  rig.succeed(20'000).write(10 * 1448, rig.host.now);
  rig.wait(30ms);
  ASSERT_EQ(rig.host.sent.size(), 10U);
  // Pairs leave every 2.8 ms at this round trip of 40, and after a silence the first wait is half.
  EXPECT_NEAR((rig.host.sent.back().at - rig.host.sent.front().at) / 1.0ms, 9.8, 0.2);
}

// In milliseconds, if the hello came after 40 and the decoy's answer is acknowledged after `later`.
double first_gap(Duration hello_wait, Duration later) {
  Rig rig;
  Follower follower = rig.follower();
  follower.set_hello_wait(hello_wait);
  const Instant at = rig.host.now += later;
  follower.handle_segment(rig.segment(true, Rig::kHello, 0, Rig::kAnswer, at), at);
  Connection connection(std::move(follower), {.control = Control::kBbr}, {}, rig.host, rig.random);
  connection.write(size_t{12} * 1448, at + 1ms);
  rig.host.run(connection, at + 10ms);
  EXPECT_EQ(rig.host.sent.size(), 11U);
  return (rig.host.sent.back().at - rig.host.sent.front().at) / 1.0ms;
}

// Linux leaves 7% of the handshake's round trip between two pairs.
TEST(Bbr, ALateHelloDoesNotSlowThePace) { EXPECT_NEAR(first_gap(15ms, 25ms), 0.07 * 25, 0.1); }

TEST(Bbr, AQueueDuringTheHandshakeSlowsThePace) {
  EXPECT_NEAR(first_gap(0ms, 10ms), 0.07 * 40, 0.1);
}

TEST(Bbr, IsStoredWithTheHabits) {
  for (const Control control : {Control::kBbr, Control::kBbrBehindFq}) {
    Habits read;
    Bytes stored = Habits{.control = control}.supplement();
    EXPECT_TRUE(read.read_supplement(stored));
    EXPECT_EQ(read, Habits{.control = control});
    stored.back() = 3;
    EXPECT_FALSE(read.read_supplement(stored));
  }
}

}  // namespace
}  // namespace refract::tcp::test
