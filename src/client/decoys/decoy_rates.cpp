#include "client/decoys/decoy_rates.hpp"

namespace refract::client {
namespace {

constexpr Duration kPeriod = 640ms;
// A flow crawls if it brings less than this share of its forecast, and under so many bytes in a
// round trip. That is half of TCP's first window, which takes a loss of over 5% to explain.
constexpr float kCrawlingShare = 0.25F;
constexpr float kCrawlingWindow = 7000;
// On one link, flows are seldom this many times as fast as others that have bytes to send.
constexpr float kClearlyFaster = 4;
constexpr float kMostInVain = 2.5F;
// A rate is forgotten unless it is seen again within this time.
constexpr Duration kRateLife = 1min;

// In a second.
float crawling_rate(const Decoy& decoy) {
  return kCrawlingWindow / ratio(std::max<Duration>(decoy.round_trip(), 80ms), 1s);
}

float early_room(const Decoy& decoy) {
  return decoy.deck().mean([](const Card& card) { return total(card.forecast.down, 1s); });
}

// What one decoy's flows did in a period.
struct Showing {
  Decoy* decoy = nullptr;
  // Of the fastest, in a second.
  float rate = 0;
  bool lagged = false;

  [[nodiscard]] bool crawled() const { return lagged && rate < crawling_rate(*decoy); }
};

}  // namespace

void DecoyRates::review(const Flows& flows, const Decoys& decoys, Instant now) {
  if (now - began_ < kPeriod) {
    return;
  }
  for (const auto& decoy : decoys) {
    if (decoy->rate_holds_until() < now) {
      decoy->set_rate(INFINITY, kNever);
    }
  }
  judge(flows, now);
  began_ = now;
  periods_.clear();
  for (const SocketId socket : flows.sockets()) {
    if (const Flow& flow = *flows.find(socket); flow.proved()) {
      Forecast room;
      flow.project(now, room);
      periods_[socket].promised = total(room.down, kPeriod);
    }
  }
}

void DecoyRates::judge(const Flows& flows, Instant now) {
  absl::btree_map<DecoyId, Showing> showings;
  float fastest = 0;
  for (const auto& [socket, period] : periods_) {
    const auto brought = static_cast<float>(period.brought);
    const float rate = brought / ratio(now - began_, 1s);
    fastest = std::max(fastest, rate);
    if (const Flow* flow = flows.find(socket)) {
      Showing& showing = showings[flow->decoy().id()];
      showing.decoy = &flow->decoy();
      showing.rate = std::max(showing.rate, rate);
      // One that brings nothing is frozen, or cut off.
      showing.lagged |= brought > 0 && brought < kCrawlingShare * period.promised &&
                        period.promised > crawling_rate(flow->decoy());
    }
  }
  suspect_.reset();
  size_t suspects = 0;
  for (const auto& [id, showing] : showings) {
    Decoy& decoy = *showing.decoy;
    const bool is_known = decoy.rate() < INFINITY;
    if (showing.crawled() &&
        fastest > std::max(kClearlyFaster * showing.rate, crawling_rate(decoy))) {
      decoy.set_rate(showing.rate, now + kRateLife);
      in_vain_.add(-in_vain_.at(now), now);
    } else if (showing.crawled() && !is_known) {
      suspect_ = id;
      ++suspects;
    } else if (is_known && showing.rate > crawling_rate(decoy)) {
      decoy.set_rate(INFINITY, kNever);
    }
  }
  // Where several crawl, it is most likely the link.
  if (suspects > 1) {
    in_vain_.add(2 * kMostInVain - in_vain_.at(now), now);
  }
  if (in_vain_.at(now) > kMostInVain) {
    suspect_.reset();
  }
}

std::shared_ptr<Decoy> DecoyRates::take_comparison(const Decoys& playable) {
  std::shared_ptr<Decoy> best;
  for (const auto& decoy : suspect_ ? playable : Decoys()) {
    const float least = best ? early_room(*best) : crawling_rate(*decoy);
    if (decoy->id() != suspect_ && decoy->is_counted_on() && early_room(*decoy) > least) {
      best = decoy;
    }
  }
  suspect_.reset();
  in_vain_.add(best ? 1 : 0, began_);
  return best;
}

}  // namespace refract::client
