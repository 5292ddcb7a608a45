#include "tcp/congestion.hpp"

namespace refract::tcp {

void Congestion::sample(HyStart::Sample sample) {
  if (cubic_.sample(sample.round_trip) && window_ < threshold_) {
    sample.window = window_;
    sample.least_delay = cubic_.least_delay();
    if (hystart_.should_exit(sample)) {
      threshold_ = window_;
    }
  }
}

void Congestion::grow(int acked) {
  validated_ = clock_.ticks();
  if (!is_limiting()) {
    return;
  }
  if (window_ < threshold_) {
    const int step = std::min(acked, threshold_ - window_);
    window_ += step;
    acked -= step;
    if (acked == 0) {
      return;
    }
  }
  const int pace = cubic_.acks_per_segment(window_, acked);
  if (credit_ >= pace) {
    credit_ = 0;
    ++window_;
  }
  credit_ += acked;
  window_ += credit_ / pace;
  credit_ %= pace;
}

void Congestion::note_use(bool limited, int outstanding, int64_t acked, int64_t sent) {
  if (acked >= use_until_ || limited || (!limited_ && outstanding > most_outstanding_)) {
    limited_ = limited;
    most_outstanding_ = outstanding;
    use_until_ = sent;
  }
  if (is_limiting()) {
    used_ = 0;
    validated_ = clock_.ticks();
  } else {
    used_ = std::max(used_, outstanding);
  }
}

void Congestion::decay_unused(Ticks timeout, bool by_choice) {
  if (clock_.ticks() - validated_ < timeout) {
    return;
  }
  if (by_choice) {
    if (const int needed = std::max(used_, initial_); needed < window_) {
      threshold_ = kept_threshold();
      window_ = (window_ + needed) / 2;
    }
    used_ = 0;
  }
  validated_ = clock_.ticks();
}

void Congestion::restart(Ticks idle, Ticks timeout) {
  const int floor = std::min(initial_, window_);
  threshold_ = kept_threshold();
  while ((idle -= timeout) > 0 && window_ > floor) {
    window_ /= 2;
  }
  window_ = std::max(window_, floor);
  validated_ = clock_.ticks();
  used_ = 0;
}

void Congestion::inherit(int in_flight) {
  if (in_flight > window_) {
    threshold_ = window_ = in_flight;
  }
}

void Congestion::begin_reduction() {
  prior_window_ = window_;
  prior_threshold_ = kept_threshold();
  if (bbr_ != nullptr) {
    bbr_->note_reduction(window_);
  } else {
    threshold_ = cubic_.reduce(window_);
  }
  credit_ = reduction_delivered_ = reduction_sent_ = 0;
  notice_due_ = true;
}

void Congestion::reduce(int delivered, int in_flight, bool steady) {
  if (delivered <= 0 || bbr_ != nullptr) {
    return;
  }
  reduction_delivered_ += delivered;
  int64_t allowed = 0;
  if (in_flight > threshold_) {
    allowed = (int64_t{threshold_} * reduction_delivered_ + prior_window_ - 1) / prior_window_ -
              reduction_sent_;
  } else {
    allowed = std::min(threshold_ - in_flight,
                       std::max(reduction_delivered_ - reduction_sent_, delivered) + steady);
  }
  // The first retransmission always goes.
  allowed = std::max<int64_t>(allowed, reduction_sent_ == 0);
  window_ = std::max(in_flight + static_cast<int>(allowed), 1);
}

void Congestion::end_reduction() {
  window_ = bbr_ != nullptr ? window_ : threshold_;
  validated_ = clock_.ticks();
}

void Congestion::collapse(int in_flight) {
  window_ = in_flight + 1;
  notice_due_ = true;
  credit_ = 0;
  validated_ = clock_.ticks();
  cubic_.reset();
  hystart_ = {};
}

void Congestion::restart_without_loss() {
  threshold_ = kept_threshold();
  cubic_.reset();
  hystart_ = {};
}

void Congestion::rescale(int from, int to) {
  prior_threshold_ = kept_threshold();
  window_ = static_cast<int>(std::max<int64_t>(int64_t{window_} * from / to, 1));
  threshold_ = kept_threshold();
  credit_ = 0;
  validated_ = clock_.ticks();
}

void Congestion::undo() {
  if (prior_threshold_ != 0 && bbr_ != nullptr) {
    bbr_->note_undo();
  } else if (prior_threshold_ != 0) {
    window_ = std::max(window_, prior_window_);
    notice_due_ &= prior_threshold_ <= threshold_;
    threshold_ = std::max(threshold_, prior_threshold_);
  }
  validated_ = clock_.ticks();
}

}  // namespace refract::tcp
