#pragma once

#include <optional>

#include "tcp/burst.hpp"
#include "tcp/round_trip.hpp"
#include "wire/queue.hpp"

namespace refract::tcp {

// What one ACK told the sender.
struct AckNews {
  bool advanced = false;       // the cumulative acknowledgement moved
  bool not_duplicate = false;  // it carried data or a window update
  bool congested = false;      // it echoed a router's mark
  bool sacked = false;
  bool dsack = false;
  bool dsack_of_probe = false;
  bool acked_resent = false;
  // A first transmission from before the present recovery arrived (RFC 5682).
  bool original_arrived = false;
  bool lost_resend = false;
  bool restart_timer = false;

  int acked = 0;      // segments, cumulatively
  int delivered = 0;  // segments, by any means
  int lost = 0;
  // The highest among the delivered bursts.
  uint32_t sending = 0;
  // Of the newest burst that it covers. Below zero: no sample.
  Micros round_trip = -1;
  // When the first and the last of the newly covered bursts were sent. Zero: no clean sample.
  Micros first_acked = 0;
  Micros last_acked = 0;
  Micros first_sacked = 0;
  Micros last_sacked = 0;
  // The lowest offset that arrived after a higher one.
  int64_t overtaken = INT64_MAX;

  std::optional<uint32_t> echo;
  int64_t recovery_point = 0;

  [[nodiscard]] bool is_duplicate() const { return !advanced && !not_duplicate && !dsack; }
};

// The bursts that are sent and not yet acknowledged, what SACK says of each (RFC 2018), and which
// of them RACK holds to be lost (RFC 8985). Counts are in segments.
class Scoreboard {
 public:
  Scoreboard(const KernelClock& clock, const RoundTrip& round_trip, bool sack)
      : clock_(clock), round_trip_(round_trip), sack_(sack) {}

  [[nodiscard]] bool has_sack() const { return sack_; }

  void prefetch() const { bursts_.prefetch(); }

  [[nodiscard]] bool empty() const { return bursts_.empty(); }
  [[nodiscard]] size_t size() const { return bursts_.size(); }
  const Burst& operator[](size_t index) const { return bursts_[index]; }
  // The first burst that ends after `offset`.
  [[nodiscard]] size_t find(int64_t offset) const;

  [[nodiscard]] int outstanding() const { return outstanding_; }
  [[nodiscard]] int sacked() const { return sacked_; }
  [[nodiscard]] int lost() const { return lost_; }
  [[nodiscard]] int64_t total_lost() const { return total_lost_; }
  [[nodiscard]] int resent() const { return resent_; }
  [[nodiscard]] int in_flight() const {
    return outstanding_ - sacked_ - duplicates_ - lost_ + resent_;
  }
  [[nodiscard]] bool any_resent() const {
    return resent_ > 0 || (!empty() && bursts_.front().ever_resent);
  }
  // Meaningful while sacked() is not zero.
  [[nodiscard]] int64_t highest_sacked() const { return highest_sacked_; }

  void insert(size_t index, const Burst& burst);
  // Changes one burst and keeps the counts right.
  template <typename Change>
  void update(size_t index, Change&& change) {
    count(bursts_[index], -1);
    change(bursts_[index]);
    count(bursts_[index], 1);
  }
  void split(size_t index, int64_t length, int32_t mss);
  void merge_with_next(size_t index);
  void clear();

  void acknowledge(int64_t offset, AckNews& news);
  // Returns how many resent segments a duplicate SACK showed to have been needless.
  int apply_sack(Range block, bool duplicate, AckNews& news);

  // Without SACK each duplicate ACK stands for one segment beyond a hole (RFC 6582). Returns
  // whether there were more of them than segments, which shows reordering.
  bool count_duplicates(int change);
  [[nodiscard]] int duplicates() const { return duplicates_; }
  void forget_duplicates() { duplicates_ = 0; }

  // Marks what was sent a reordering window or more before something that has arrived. Returns
  // how long until the last of the others is overdue, or zero.
  Micros detect_losses(Micros reordering_window, AckNews& news);
  // Whether anything has arrived since the last call.
  bool take_progress() { return std::exchange(progress_, false); }
  void mark_lost(size_t index, AckNews& news);
  void mark_timed_out();
  // After an undo, the next ACK looks for losses afresh.
  void reconsider(bool forget_losses);

 private:
  void count(const Burst& burst, int sign);
  void note_arrival(const Burst& burst);
  bool absorb(size_t index);
  void mark_sacked(size_t index, AckNews& news);
  // Splits a burst at the segment boundary nearest to `offset` on the side of the block.
  void split_near(int64_t offset, bool round_up);

  const KernelClock& clock_;
  const RoundTrip& round_trip_;
  bool sack_;
  Queue<Burst> bursts_;
  int outstanding_ = 0;
  int sacked_ = 0;
  int duplicates_ = 0;
  int lost_ = 0;
  int resent_ = 0;
  uint32_t total_lost_ = 0;
  int64_t highest_sacked_ = 0;

  // The send time and end of the last-sent burst known to have arrived, and the latest round trip.
  std::pair<Micros, int64_t> newest_arrival_;
  Micros arrival_round_trip_ = 0;
  bool progress_ = false;
};

}  // namespace refract::tcp
