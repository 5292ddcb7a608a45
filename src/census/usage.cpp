#include "census/usage.hpp"

namespace refract::census {
namespace {

constexpr Duration kPeriod = 5s;
// A reader who follows links is seldom active in so many.
constexpr uint32_t kLastingPeriods = 8;
constexpr uint64_t kLargeDownload = 2'000'000;
constexpr uint64_t kLargeUpload = 200'000;

}  // namespace

void Usage::Periods::note(Duration age) {
  if (const auto period = static_cast<uint32_t>(age / kPeriod); period >= next) {
    ++count;
    next = period + 1;
  }
}

void Usage::add(Duration age, uint64_t up, uint64_t down) {
  up_ += up;
  down_ += down;
  if (up + down > 0) {
    either_way_.note(age);
  }
  if (up > 0) {
    upward_.note(age);
  }
}

std::optional<Kind> Usage::kind() const {
  if (either_way_.count >= kLastingPeriods) {
    return 2 * upward_.count >= either_way_.count ? Kind::kTalk : Kind::kStream;
  }
  if (up_ >= kLargeUpload) {
    return Kind::kUpload;
  }
  return down_ >= kLargeDownload ? std::optional(Kind::kDownload) : std::nullopt;
}

void Kinds::add(const Usage& usage) {
  ++all;
  if (const auto kind = usage.kind()) {
    ++counts.at(static_cast<size_t>(*kind));
  }
}

void Kinds::add(const Kinds& more) {
  all += more.all;
  for (size_t kind = 0; kind < counts.size(); ++kind) {
    counts[kind] += more.counts[kind];
  }
}

}  // namespace refract::census
