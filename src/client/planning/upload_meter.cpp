#include "client/planning/upload_meter.hpp"

namespace refract::client {
namespace {

constexpr uint64_t kLeastBacklog = 8'000;
// An upload that waits for its destination's window has no backlog for a moment.
constexpr Duration kLongestPause = 3s;
// Each stretch of so many bytes on the wire is judged by itself.
constexpr uint64_t kStretch = 5'000'000;
constexpr double kCostly = 8;
constexpr Duration kRepeatAfter = 10min;

}  // namespace

std::optional<double> UploadMeter::review(const tunnel::Tunnel& tunnel, uint64_t spent,
                                          Instant now) {
  const Reading end{tunnel.counters(), spent};
  // What is spent while the relay is silent, as on refused flows, is not the upload's price.
  if (now - std::min(last_backlog_, tunnel.last_heard()) > kLongestPause) {
    start_.reset();
  }
  if (tunnel.unsent() < kLeastBacklog) {
    return std::nullopt;
  }
  last_backlog_ = now;
  const Reading start = *(start_ = start_.value_or(end));
  if (spent - start.spent < kStretch) {
    return std::nullopt;
  }
  start_ = end;
  const uint64_t sent = end.carried.sent - start.carried.sent;
  // Otherwise the bytes were spent on pages.
  if (sent <= end.carried.user_bytes - start.carried.user_bytes || now < silent_until_) {
    return std::nullopt;
  }
  const double price = static_cast<double>(spent - start.spent) / static_cast<double>(sent);
  if (price < kCostly) {
    return std::nullopt;
  }
  silent_until_ = now + kRepeatAfter;
  return price;
}

}  // namespace refract::client
