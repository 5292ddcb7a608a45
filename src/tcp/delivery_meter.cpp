#include "tcp/delivery_meter.hpp"

namespace refract::tcp {
namespace {

// Only a client that has the same bytes sent over and over gets here.
constexpr size_t kMostSendings = 4096;

}  // namespace

void DeliveryMeter::note_sent(Burst& burst, bool after_silence) {
  if (after_silence) {
    flight_began_ = last_delivery_ = burst.sent;
  }
  if (sendings_.size() == kMostSendings) {
    drop_oldest();
  }
  burst.sending = first_ + sendings_.size();
  sendings_.push_back(
      {burst.end, burst.sent, delivered_, last_delivery_, flight_began_, is_starved()});
}

std::optional<DeliveryMeter::Reading> DeliveryMeter::handle_ack(int delivered, uint32_t sending,
                                                                Micros now,
                                                                Micros least_round_trip) {
  delivered_ += delivered;
  starved_until_ = delivered_ > starved_until_ ? 0 : starved_until_;
  last_delivery_ = delivered > 0 ? now : last_delivery_;
  if (sending - first_ >= sendings_.size()) {
    return std::nullopt;
  }
  const Sending& then = sendings_[sending - first_];
  flight_began_ = then.at;
  // ACKs that come bunched must not make the path seem faster than we sent.
  const Micros span = std::max(then.at - then.flight_began, now - then.last_delivery);
  Reading reading{then.delivered, then.starved};
  if (span >= least_round_trip) {
    reading.rate = ((delivered_ - then.delivered) << kBandwidthShift) / span;
  }
  return reading;
}

void DeliveryMeter::forget(int64_t acked) {
  while (!sendings_.empty() && sendings_.front().end <= acked) {
    drop_oldest();
  }
}

void DeliveryMeter::drop_oldest() {
  sendings_.pop_front();
  ++first_;
}

}  // namespace refract::tcp
