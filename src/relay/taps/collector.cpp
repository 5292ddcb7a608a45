#include "relay/taps/collector.hpp"

namespace refract::relay {
namespace {

using backplane::kCollectInterval;

constexpr Duration kReviewInterval = 15ms;
// ACKs come in bursts, and a page that is left behind costs another round trip.
constexpr double kMargin = 1.5;
constexpr size_t kMostPages = 16;
constexpr unsigned kFarewells = 4;

}  // namespace

void Collector::note(const backplane::Message& message, const Tap& tap, Instant now) {
  if (message.header.kind != backplane::Kind::kDiverted ||
      message.body.size() > backplane::kLongestHeld) {
    return;
  }
  Source& source = sources_[tap.id];
  ++source.acks;
  source.bytes += sizeof(backplane::PageEntry) + message.body.size();
  if (counted_since_ == kNever) {
    counted_since_ = now;
    wake_at(now + kCollectInterval);
  }
}

void Collector::handle_timer(Instant now) {
  if (counted_since_ <= now - kReviewInterval) {
    review(now);
  }
  wake_at(counted_since_ == kNever ? kNever : counted_since_ + kReviewInterval);
  for (auto& [id, source] : sources_) {
    if (Tap* tap = source.farewells > 0 ? port_.find(id) : nullptr) {
      source.farewells -= source.pages == 0 ? 1 : 0;
      collect(*tap, source, std::max<size_t>(source.pages, 1), now);
      wake_at(now + kCollectInterval);
    }
  }
}

// A lost page would be a run of lost ACKs, so a lossy backplane carries them one by one.
void Collector::review(Instant now) {
  const double rounds = (now - std::exchange(counted_since_, kNever)) / (1.0 * kCollectInterval);
  for (auto& [id, source] : sources_) {
    const Tap* tap = port_.find(id);
    const double acks = static_cast<double>(std::exchange(source.acks, 0)) / rounds;
    const double bytes = static_cast<double>(std::exchange(source.bytes, 0)) / rounds;
    if (tap != nullptr && !tap->is_lossy() && acks >= acks_to_start_ / (source.pages > 0 ? 2 : 1)) {
      source.pages = 1 + static_cast<size_t>(kMargin * bytes / backplane::kMaxBody);
      source.farewells = kFarewells;
      counted_since_ = now;
    } else {
      source.pages = 0;
    }
  }
}

void Collector::collect(Tap& tap, const Source& source, size_t pages, Instant now) {
  for (size_t left = std::min(pages, kMostPages); left > 0; --left) {
    port_.send_padded(tap,
                      backplane::Collect{.goes_on = static_cast<uint8_t>(source.pages > 0),
                                         .is_last = static_cast<uint8_t>(left == 1)},
                      backplane::kHeaderSize + backplane::kMaxBody, now);
  }
}

}  // namespace refract::relay
