// How the Sender carries out an MtuSearch.

#include "tcp/sender.hpp"

namespace refract::tcp {

void Sender::probe_mtu(int32_t headers) {
  headers_ = headers;
  mtu_search_ = std::make_unique<MtuSearch>(mss_);
}

void Sender::fall_back_to(int32_t mss) {
  mtu_search_->settle_at(mss);
  mss_ = std::min(mss_, mss);
}

// RFC 4821 section 7.4: enough must follow the trial to show its loss without a timeout.
std::optional<int> Sender::try_longer_segment() {
  constexpr int kLeastWindow = 11;
  const std::optional<int32_t> size = mtu_search_->next_size();
  if (!size || phase_ != Phase::kOpen || congestion_.window() < kLeastWindow ||
      out_.sack_option_size() > 0) {
    return 0;
  }
  const int64_t needed = *size + int64_t{reordering_ + 1} * half_window(mss_);
  if (written_ - sent_ < needed || window_ < needed) {
    return 0;
  }
  if (sent_ + needed > window_end() || board_.in_flight() + 2 > congestion_.window()) {
    return std::nullopt;
  }
  for (size_t left = unsent_.size(); left > 1 && unsent_.front().length() < *size; --left) {
    top_up(*size);
  }
  mtu_search_->trial = {sent_, sent_ + *size};
  send_first(*size, *size);
  congestion_.adjust(-1);
  return 1;
}

void Sender::accept_mtu_trial() {
  const int32_t longer = mtu_search_->succeed();
  congestion_.rescale(half_window(mss_) + headers_, longer + headers_);
  mss_ = longer;
}

// Its loss says nothing about congestion.
void Sender::reject_mtu_trial() {
  mtu_search_->fail();
  congestion_.adjust(1);
  resend_long_segments();
}

}  // namespace refract::tcp
