// How the Sender finds losses for a client that has switched SACK off (RFC 6582).

#include "tcp/sender.hpp"

namespace refract::tcp {

void Sender::count_duplicates(int change, int acked) {
  if (board_.count_duplicates(change)) {
    reordering_ = std::min(board_.outstanding() + acked, kMaxReordering);
    reordering_seen_ = true;
  }
}

// One of the acknowledged segments filled the hole. The others had each drawn a duplicate.
void Sender::spend_duplicates(AckNews& news) {
  if (news.acked > 0) {
    news.delivered = std::max(news.acked - board_.duplicates(), 1);
    count_duplicates(1 - news.acked, news.acked);
    news.original_arrived &= !news.acked_resent;
  }
}

void Sender::note_duplicate(AckNews& news) {
  if (!board_.has_sack() && news.is_duplicate()) {
    const int before = board_.duplicates();
    count_duplicates(1, 0);
    news.delivered += std::max(board_.duplicates() - before, 0);
  }
}

// Section 3.2: enough duplicates show the first hole, and each partial ACK the next.
void Sender::blame_first_segment(AckNews& news) {
  const bool shows_hole = phase_ < Phase::kRecovery ? board_.duplicates() >= reordering_
                                                    : phase_ == Phase::kRecovery && news.advanced;
  if (!shows_hole || board_.empty() || board_[0].lost) {
    return;
  }
  if (const int32_t mss = board_[0].mss; board_[0].length() > mss) {
    board_.split(0, mss, mss);
  }
  board_.mark_lost(0, news);
}

// Section 4: duplicates of the recovery point itself may be drawn by our own retransmissions, so
// the episode lasts until something beyond it is acknowledged.
bool Sender::holds_episode() {
  const bool holds = !board_.has_sack() && acked_ == recovery_point_;
  if (holds && !board_.any_resent()) {
    first_resend_stamp_.reset();
  }
  return holds;
}

}  // namespace refract::tcp
