#include "replay/lane.hpp"

#include <sys/socket.h>

#include <numeric>

#include "io/station/boot_clock.hpp"

namespace refract::replay {
namespace {

constexpr uint64_t kMostInFlight = 224;
constexpr size_t kBurst = 16;
// Room for frames that nobody sent, so that they are seen.
constexpr size_t kSpareRooms = 4;
constexpr Duration kGiveUp = 1s;

}  // namespace

void Tally::add(const Tally& other) {
  sent += other.sent;
  bytes += other.bytes;
  intact += other.intact;
  missing += other.missing;
  unexpected += other.unexpected;
  since_sent.add(other.since_sent);
  since_due.add(other.since_due);
}

void Delays::add(Duration delay) {
  ++counts_[std::min<size_t>(delay / kStep, counts_.size() - 1)];
  longest_ = std::max(longest_, delay);
}

void Delays::add(const Delays& other) {
  std::ranges::transform(counts_, other.counts_, counts_.begin(), std::plus{});
  longest_ = std::max(longest_, other.longest_);
}

Duration Delays::percentile(double share) const {
  const uint64_t total = std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
  uint64_t count = 0;
  for (size_t step = 0; step + 1 < counts_.size(); ++step) {
    count += counts_[step];
    if (count >= share * total) {
      return (step + 1) * kStep;
    }
  }
  return longest_;
}

Duration Delays::sum_above(Duration least) const {
  Duration sum{};
  for (size_t step = least / kStep; step < counts_.size(); ++step) {
    sum += counts_[step] * (step * kStep + kStep / 2);
  }
  return sum;
}

void Lane::run(const Schedule& schedule) {
  auto& [west, east] = ends_;
  const Instant end = schedule.start + schedule.length;
  for (Instant now = io::boot_now(); now < end || west.in_flight() + east.in_flight() > 0;
       now = io::boot_now()) {
    if (now >= schedule.start && now < end) {
      send(schedule, now);
    }
    for (const int socket : polled_) {
      const Instant before = io::boot_now();
      recv(socket, nullptr, 0, MSG_DONTWAIT);
      polls_.add(io::boot_now() - before);
    }
    if (schedule.blind) {
      west.settled = west.socket.queued();
      east.settled = east.socket.queued();
    } else {
      receive(west, east);
      receive(east, west);
    }
  }
}

void Lane::send(const Schedule& schedule, Instant now) {
  ByteArray<QueueSocket::kRoom> frame;
  for (size_t i = 0; i < kBurst; ++i) {
    const Instant due = schedule.gap == 0ns
                            ? now
                            : schedule.start + duration_cast<Duration>(tally_.sent * schedule.gap);
    if (due > now || std::max(ends_[0].in_flight(), ends_[1].in_flight()) >= kMostInFlight) {
      break;
    }
    const Trace::Made made = trace_.next(frame.data());
    End& end = ends_[static_cast<size_t>(made.from)];
    if (end.in_flight() == 0) {
      end.last_arrival = now;
      end.socket.rewind();
    }
    Sent& sent = end.sent[end.socket.queued() % QueueSocket::kRing];
    sent = {due, now, end.socket.queue({frame.data(), made.size})};
    ++tally_.sent;
    tally_.bytes += made.size;
  }
  auto& [west, east] = ends_;
  west.socket.expect(east.in_flight() + kSpareRooms);
  east.socket.expect(west.in_flight() + kSpareRooms);
  west.socket.flush();
  east.socket.flush();
}

void Lane::receive(End& from, End& at) {
  std::optional<Instant> now;
  at.socket.receive(
      [&](ByteView frame) { check(from, frame, now ? *now : *(now = io::boot_now())); });
  if (!now && from.in_flight() > 0 && io::boot_now() - from.last_arrival > kGiveUp) {
    tally_.missing += from.in_flight();
    from.settled = from.socket.queued();
  }
}

// A whole direction must keep its order, which is more than each flow needs.
void Lane::check(End& from, ByteView frame, Instant now) {
  for (uint64_t number = from.settled; number < from.socket.queued(); ++number) {
    const Sent& sent = from.sent[number % QueueSocket::kRing];
    if (std::equal(frame.begin(), frame.end(), sent.frame.begin(), sent.frame.end())) {
      tally_.missing += number - std::exchange(from.settled, number + 1);
      ++tally_.intact;
      tally_.since_sent.add(now - sent.at);
      tally_.since_due.add(now - sent.due);
      from.last_arrival = now;
      return;
    }
  }
  ++tally_.unexpected;
}

}  // namespace refract::replay
