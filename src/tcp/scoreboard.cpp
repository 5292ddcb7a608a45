#include "tcp/scoreboard.hpp"

namespace refract::tcp {

size_t Scoreboard::find(int64_t offset) const {
  return std::ranges::upper_bound(bursts_, offset, {}, &Burst::end) - bursts_.begin();
}

void Scoreboard::count(const Burst& burst, int sign) {
  const int segments = sign * burst.segments;
  outstanding_ += segments;
  sacked_ += burst.sacked ? segments : 0;
  lost_ += burst.lost ? segments : 0;
  resent_ += burst.resent ? segments : 0;
}

void Scoreboard::insert(size_t index, const Burst& burst) {
  count(burst, 1);
  if (index == size()) {
    bursts_.push_back(burst);
  } else {
    bursts_.insert(index, burst);
  }
}

void Scoreboard::split(size_t index, int64_t length, int32_t mss) {
  Burst front;
  update(index, [&](Burst& rest) {
    front = rest.take_front(length);
    rest.cut_into_segments(mss);
  });
  front.cut_into_segments(mss);
  insert(index, front);
}

void Scoreboard::merge_with_next(size_t index) {
  const Burst next = bursts_[index + 1];
  count(next, -1);
  bursts_.erase(index + 1);
  Burst& burst = bursts_[index];
  burst.end = next.end;
  burst.push |= next.push;
  burst.fin = next.fin;
  burst.ever_resent |= next.ever_resent;
}

void Scoreboard::clear() {
  bursts_.clear();
  outstanding_ = sacked_ = duplicates_ = lost_ = resent_ = 0;
}

void Scoreboard::note_arrival(const Burst& burst) {
  const Micros round_trip = clock_.micros() - burst.sent;
  // Too soon for the copy, so it was the original that arrived.
  if (!sack_ || (burst.ever_resent && round_trip < round_trip_.least())) {
    return;
  }
  progress_ = true;
  arrival_round_trip_ = round_trip;
  newest_arrival_ = std::max(newest_arrival_, {burst.sent, burst.end});
}

void Scoreboard::acknowledge(int64_t offset, AckNews& news) {
  const int64_t frontier = sacked_ > 0 ? highest_sacked_ : INT64_MIN;
  while (!empty() && bursts_.front().start < offset) {
    Burst burst = bursts_.front();
    if (burst.end <= offset) {
      count(bursts_.pop_front(), -1);
    } else {
      update(0, [&](Burst& rest) {
        rest.start = offset;
        rest.cut_into_segments(rest.mss);
        burst.segments -= rest.segments;
      });
      if (burst.segments == 0) {
        return;
      }
    }
    news.acked += burst.segments;
    news.acked_resent |= burst.ever_resent;
    if (burst.sacked) {
      continue;
    }
    news.delivered += burst.segments;
    news.sending = std::max(news.sending, burst.sending);
    if (!burst.ever_resent) {
      news.last_acked = burst.sent;
      news.first_acked = news.first_acked == 0 ? burst.sent : news.first_acked;
      news.original_arrived |= burst.end <= news.recovery_point;
      if (burst.start < frontier) {
        news.overtaken = std::min(news.overtaken, burst.start);
      }
    }
    const bool echo_is_older = news.echo && static_cast<int32_t>(*news.echo - burst.sent_stamp) < 0;
    if (!burst.ever_resent || !echo_is_older) {
      note_arrival(burst);
    }
  }
}

bool Scoreboard::count_duplicates(int change) {
  const int most = std::max(outstanding_ - std::max(lost_, 1), 0);
  const int counted = std::max(duplicates_ + change, 0);
  duplicates_ = std::min(counted, most);
  return counted > most;
}

void Scoreboard::split_near(int64_t offset, bool round_up) {
  const size_t index = find(offset);
  if (index == size() || bursts_[index].sacked) {
    return;
  }
  const Burst& burst = bursts_[index];
  const int64_t length =
      (offset - burst.start + (round_up ? burst.mss - 1 : 0)) / burst.mss * burst.mss;
  if (length > 0 && length < burst.length()) {
    split(index, length, burst.mss);
  }
}

int Scoreboard::apply_sack(Range block, bool duplicate, AckNews& news) {
  split_near(block.start, true);
  split_near(block.end, false);
  int needless = 0;
  for (size_t i = find(block.start); i < size() && bursts_[i].end <= block.end; ++i) {
    const Burst& burst = bursts_[i];
    if (burst.start < block.start) {
      continue;
    }
    if (duplicate && burst.ever_resent) {
      needless += burst.segments;
      news.overtaken = burst.sacked ? std::min(news.overtaken, burst.start) : news.overtaken;
    }
    if (!burst.sacked) {
      mark_sacked(i, news);
    }
    if (duplicate) {
      update(i, [](Burst& twice) { twice.resent = false; });
    }
    i -= absorb(i);
  }
  absorb(find(block.end));
  return needless;
}

// SACKed neighbours become one burst, which frees room in the socket's buffer.
bool Scoreboard::absorb(size_t index) {
  if (index == 0 || index >= size()) {
    return false;
  }
  Burst& before = bursts_[index - 1];
  const Burst& burst = bursts_[index];
  if (!before.sacked || !burst.sacked || before.resent || burst.resent || before.mss != burst.mss) {
    return false;
  }
  before.segments += burst.segments;
  before.end = burst.end;
  before.fin = burst.fin;
  before.ever_resent |= burst.ever_resent;
  bursts_.erase(index);
  return true;
}

void Scoreboard::mark_sacked(size_t index, AckNews& news) {
  const Burst& burst = bursts_[index];
  note_arrival(burst);
  if (!burst.ever_resent) {
    if (sacked_ > 0 && burst.start < highest_sacked_) {
      news.overtaken = std::min(news.overtaken, burst.start);
    }
    news.original_arrived |= burst.end <= news.recovery_point;
    news.last_sacked = burst.sent;
    news.first_sacked = news.first_sacked == 0 ? burst.sent : news.first_sacked;
  }
  news.sacked = true;
  news.delivered += burst.segments;
  news.sending = std::max(news.sending, burst.sending);
  highest_sacked_ = sacked_ > 0 ? std::max(highest_sacked_, burst.end) : burst.end;
  update(index, [](Burst& arrived) {
    // A copy of something never given up on, such as a probe, is still on its way.
    arrived.resent &= !arrived.lost;
    arrived.lost = false;
    arrived.sacked = true;
  });
}

void Scoreboard::mark_lost(size_t index, AckNews& news) {
  const Burst& burst = bursts_[index];
  if (burst.sacked || (burst.lost && !burst.resent)) {
    return;
  }
  news.lost += burst.segments;
  total_lost_ += burst.segments;
  news.lost_resend |= burst.resent;
  update(index, [](Burst& missing) {
    missing.lost = true;
    missing.resent = false;
  });
}

Micros Scoreboard::detect_losses(Micros reordering_window, AckNews& news) {
  Micros wait = 0;
  for (size_t i = 0; i < size(); ++i) {
    const Burst& burst = bursts_[i];
    if (burst.sacked || (burst.lost && !burst.resent) ||
        std::pair(burst.sent, burst.end) >= newest_arrival_) {
      continue;
    }
    const Micros left = burst.sent + arrival_round_trip_ + reordering_window - clock_.micros();
    if (left <= 0) {
      mark_lost(i, news);
    }
    wait = std::max(wait, left);
  }
  return wait;
}

void Scoreboard::mark_timed_out() {
  // A first burst that is SACKed and yet unacknowledged means that the client has dropped it.
  const bool reneged = bursts_.front().sacked;
  duplicates_ = 0;
  AckNews unused;
  for (size_t i = 0; i < size(); ++i) {
    if (reneged) {
      update(i, [](Burst& burst) { burst.sacked = false; });
    }
    if (reneged || i == 0 || bursts_[i].sent + arrival_round_trip_ <= clock_.micros()) {
      mark_lost(i, unused);
    }
  }
}

void Scoreboard::reconsider(bool forget_losses) {
  progress_ = true;
  if (forget_losses) {
    for (Burst& burst : bursts_) {
      burst.lost = false;
    }
    lost_ = 0;
  }
}

}  // namespace refract::tcp
