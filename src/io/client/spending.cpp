#include "io/client/spending.hpp"

#include <fmt/chrono.h>

#include <sstream>

#include "io/client/embedder.hpp"

namespace refract::io {
namespace {

// The next line comes when the day's bytes have grown by this much, or by a quarter.
constexpr uint64_t kLogStep = 10'000'000;
constexpr size_t kMostDays = 8;

}  // namespace

Spending::Spending(std::string_view stored, std::optional<uint64_t> daily_cap) : cap_(daily_cap) {
  const size_t first_line = std::min(stored.find('\n'), stored.size());
  std::istringstream{std::string(stored.substr(0, first_line))} >> day_ >> today_ >> set_back_from_;
  std::istringstream others{std::string(stored.substr(first_line))};
  std::string day;
  for (uint64_t bytes = 0; by_day_.size() < kMostDays && others >> day >> bytes;) {
    by_day_[day] = bytes;
  }
  by_day_[day_] = today_;
  by_day_.emplace(set_back_from_, today_);
  by_day_.erase("");
}

void Spending::update(const std::string& today, uint64_t spent) {
  if (today < day_) {
    set_back_from_ = day_;
  } else if (today > day_ && today != set_back_from_) {
    today_ = logged_ = 0;
  }
  day_ = today;
  if (today >= set_back_from_) {
    set_back_from_.clear();
  }
  today_ = std::max(today_, by_day_[today]) + spent - std::exchange(run_, spent);
  by_day_[today] = today_;
  while (by_day_.size() > kMostDays) {
    by_day_.erase(by_day_.begin());
  }
  if (std::exchange(was_capped_, is_capped()) != is_capped()) {
    log_warning("{}. {}", describe(),
                is_capped()
                    ? "Connections are refused until midnight, or until you raise --daily-cap"
                    : "Connections are served again");
  } else if (today_ - logged_ >= std::max(kLogStep, logged_ / 4)) {
    log_info("{}", describe());
  } else {
    return;
  }
  logged_ = today_;
}

uint64_t Spending::allowance() const {
  // A cap beyond this could overflow, and is never reached.
  constexpr uint64_t kHighestCap = UINT64_MAX / 2;
  return cap_ && *cap_ < kHighestCap ? run_ + *cap_ - std::min(run_ + *cap_, today_) : UINT64_MAX;
}

uint64_t Spending::next_to_store() const {
  constexpr uint64_t kMostUnstored = 1'000'000;
  return !cap_ ? UINT64_MAX
               : std::min(run_ + kMostUnstored, is_capped() ? UINT64_MAX : allowance());
}

std::string Spending::describe() const {
  return fmt::format(
      "spent {:.1f} MB today{}", static_cast<double>(today_) / 1e6,
      cap_ ? fmt::format(", with a cap of {:g}", static_cast<double>(*cap_) / 1e6) : "");
}

std::string Spending::store() const {
  std::string text =
      fmt::format("{} {}{}{}\n", day_, today_, set_back_from_.empty() ? "" : " ", set_back_from_);
  for (const auto& [day, bytes] : by_day_) {
    text += cap_ && day != day_ ? fmt::format("{} {}\n", day, bytes) : "";
  }
  return text;
}

std::string local_date() { return fmt::format("{:%F}", fmt::localtime(std::time(nullptr))); }

}  // namespace refract::io
