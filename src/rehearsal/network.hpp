#pragma once

// Virtual time, and just enough of TCP for the client's scheduler to meet slow start and loss.

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "crypto/random.hpp"
#include "wire/time.hpp"

namespace refract::client {

class Agenda {
 public:
  void at(Instant when, std::function<void()> action) {
    actions_.emplace(std::max(when, now_), std::move(action));
  }
  [[nodiscard]] Instant now() const { return now_; }
  [[nodiscard]] Instant next() const { return actions_.empty() ? kNever : actions_.begin()->first; }
  void move_to(Instant when) { now_ = std::max(now_, when); }
  void run_next() {
    move_to(next());
    actions_.extract(actions_.begin()).mapped()();
  }

 private:
  Instant now_{1h};
  std::multimap<Instant, std::function<void()>> actions_;
};

// One direction of the user's link, with its queue.
struct Link {
  double bits_per_second = 50e6;
  double loss = 0;
  Duration queue = 100ms;
  // SYNs and ACKs wait in the queue too, which shows a throttled uplink. Off, since the planner was
  // fitted without. Set it to rehearse a narrow uplink. See journal/decisions/own-line.md.
  bool queues_all = false;
  Instant free_at{};
  uint64_t bytes = 0;
  // Otherwise a lost packet's repeat takes none of the link's time, so an overloaded link carries
  // more than it can. The client's tests were staged on that; whatever measures should set it.
  bool repeats_take_time = false;

  [[nodiscard]] Duration time_for(size_t size) const {
    return Duration(static_cast<int64_t>(size * 8e9 / bits_per_second));
  }
  // When the packet leaves the queue; nothing if it is lost.
  std::optional<Instant> carry(size_t size, Instant now, crypto::Random& random) {
    if (free_at > now + queue || random.unit() < loss) {
      return std::nullopt;
    }
    bytes += size;
    return free_at = std::max(free_at, now) + time_for(size);
  }
};

// How long a packet without data waits. One that finds the queue full counts as late, and not as
// lost, since the next acknowledges as much.
inline Duration carry_bare(Link& link, size_t size, Instant now) {
  link.bytes += size;
  if (link.queues_all && link.free_at <= now + link.queue) {
    link.free_at = std::max(link.free_at, now) +
                   std::chrono::round<Duration>(1s * (size * 8.0 / link.bits_per_second));
  }
  return link.queues_all ? link.free_at - now : 0ns;
}

// One direction of a connection. An empty delivery is its end.
class Pipe : public std::enable_shared_from_this<Pipe> {
 public:
  Pipe(Agenda& agenda, Link& link, Link& back, Duration round_trip, crypto::Random& random)
      : agenda_(agenda), link_(link), back_(back), round_trip_(round_trip), random_(random) {}

  std::function<void(ByteView)> deliver;
  // Called when the window has room and nothing is queued.
  std::function<void()> hungry = [] {};
  bool frozen = false;
  // If not 0, the bytes a second that pass after a first burst.
  double policed_rate = 0;

  void write(ByteView bytes) { queue_.insert(queue_.end(), bytes.begin(), bytes.end()); }
  void close() { closing_ = true; }
  [[nodiscard]] size_t queued() const { return queue_.size(); }

  void pump() {
    for (; in_flight_ == 0 && agenda_.now() - last_sent_ > round_trip_ + 200ms &&
           window_ > kInitialWindow;
         last_sent_ += round_trip_ + 200ms) {
      window_ = std::max(window_ / 2, kInitialWindow);
    }
    while (in_flight_ < window_ && !closed_ && !frozen) {
      if (policed_until_ > agenda_.now() + kPolicersBurst) {
        if (!std::exchange(is_policed_, true)) {
          agenda_.at(policed_until_ - kPolicersBurst, [self = shared_from_this()] {
            self->is_policed_ = false;
            self->pump();
          });
        }
        return;
      }
      if (queue_.size() < kSegment) {
        hungry();
      }
      if (queue_.empty() && !closing_) {
        return;
      }
      const auto end = queue_.begin() + static_cast<ptrdiff_t>(std::min(queue_.size(), kSegment));
      closed_ = queue_.empty();
      transmit(Bytes(queue_.begin(), end));
      queue_.erase(queue_.begin(), end);
    }
  }

 private:
  static constexpr size_t kSegment = 1448;
  static constexpr size_t kHeaders = 52;
  static constexpr double kInitialWindow = 10;
  static constexpr Duration kPolicersBurst = 600ms;

  void transmit(Bytes segment) {
    const Instant now = last_sent_ = agenda_.now();
    if (policed_rate > 0) {
      policed_until_ = std::max(policed_until_, now) +
                       std::chrono::round<Duration>(1s * segment.size() / policed_rate);
    }
    const auto left = link_.carry(segment.size() + kHeaders, now, random_);
    if (!left && link_.repeats_take_time) {
      link_.free_at = std::max(link_.free_at, now) + link_.time_for(segment.size() + kHeaders);
    }
    const Instant arrival =
        (left ? *left : std::max(now, link_.free_at) + round_trip_ * 3 / 2) + round_trip_ / 2;
    link_.bytes += left ? 0 : segment.size() + kHeaders;
    const Duration ack_waits = carry_bare(back_, kHeaders * 2 / 3, now);
    last_arrival_ = std::max(last_arrival_, arrival);
    ++in_flight_;
    agenda_.at(last_arrival_, [self = shared_from_this(), segment = std::move(segment)] {
      self->deliver(segment);
    });
    agenda_.at((left ? arrival : now + round_trip_ / 2) + round_trip_ / 2 + ack_waits,
               [self = shared_from_this(), lost = !left, now] { self->acknowledged(lost, now); });
  }

  // HyStart: slow start ends once round trips grow.
  void sample(Duration round_trip) {
    shortest_ = std::min(shortest_, round_trip);
    delayed_ =
        round_trip > shortest_ + std::clamp<Duration>(shortest_ / 8, 4ms, 16ms) ? delayed_ + 1 : 0;
    if (window_ >= 16 && delayed_ >= std::max(8.0, window_ / 2)) {
      threshold_ = std::min(threshold_, window_);
    }
  }

  void acknowledged(bool lost, Instant sent) {
    if (!lost) {
      sample(agenda_.now() - sent);
    }
    if (lost && sent > last_cut_) {
      last_cut_ = agenda_.now();
      threshold_ = window_ = std::max(2.0, 0.7 * window_);
    } else if (in_flight_ * 2 >= window_ && sent > last_cut_) {
      window_ += window_ < threshold_ ? 1 : 0.6 / window_;
    }
    --in_flight_;
    pump();
  }

  Agenda& agenda_;
  Link& link_;
  Link& back_;
  Duration round_trip_;
  crypto::Random& random_;
  std::deque<uint8_t> queue_;
  double window_ = kInitialWindow;
  double threshold_ = 1e9;
  double in_flight_ = 0;
  Instant last_sent_{};
  Instant last_arrival_{};
  Instant last_cut_{};
  Duration shortest_ = 1h;
  double delayed_ = 0;
  Instant policed_until_{};
  bool is_policed_ = false;
  bool closing_ = false;
  bool closed_ = false;
};

}  // namespace refract::client
