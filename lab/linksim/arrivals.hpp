#pragma once

#include "linksim/fabric.hpp"
#include "linksim/loss_log.hpp"

namespace refract::linksim {

// Frames that have come from other machines before they are due. They wait by their senders'
// clocks, so a better estimate of one reorders nothing.
class Arrivals {
 public:
  // Call it for each datagram, before its frames are added.
  void note(const LossLog::Stamp& stamp, Instant now) {
    constexpr int kLeastTimePerDrift = 10'000;
    Clock& clock = clocks_.try_emplace(stamp.series, now - stamp.sent, now).first->second;
    clock = {std::min(clock.start + (now - clock.read) / kLeastTimePerDrift, now - stamp.sent),
             now};
  }

  void add(uint64_t series, Duration due, int port, ByteView frame) {
    waiting_[series].emplace(due, Delivery{.port = port, .frame = to_bytes(frame)});
  }

  [[nodiscard]] Instant on_our_clock(uint64_t series, Duration time) const {
    return clocks_.at(series).start + time;
  }

  std::optional<Delivery> poll(Instant now) {
    const auto first =
        std::ranges::min_element(waiting_, {}, std::bind_front(&Arrivals::due, this));
    if (first == waiting_.end() || due(*first) > now) {
      return std::nullopt;
    }
    auto& frames = first->second;
    frames.begin()->second.due = due(*first);
    Delivery delivery = std::move(frames.extract(frames.begin()).mapped());
    if (frames.empty()) {
      waiting_.erase(first);
    }
    return delivery;
  }

  [[nodiscard]] Instant next_timer() const {
    Instant next = kNever;
    for (const auto& each : waiting_) {
      next = std::min(next, due(each));
    }
    return next;
  }

 private:
  struct Clock {
    // By the quickest of its recent datagrams.
    Instant start;
    Instant read;
  };
  using BySeries = std::map<uint64_t, std::multimap<Duration, Delivery>>;

  [[nodiscard]] Instant due(const BySeries::value_type& series) const {
    return on_our_clock(series.first, series.second.begin()->first);
  }

  absl::flat_hash_map<uint64_t, Clock> clocks_;
  BySeries waiting_;
};

}  // namespace refract::linksim
