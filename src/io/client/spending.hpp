#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace refract::io {

// The bytes that the client has put on the wire today, over all its runs, and the user's cap on
// them.
class Spending {
 public:
  // `stored` is from store(), or empty.
  Spending(std::string_view stored, std::optional<uint64_t> daily_cap);

  // `spent` is all that this run has spent. Logs what the user should know.
  void update(const std::string& today, uint64_t spent);
  void set_cap(std::optional<uint64_t> daily_cap) { cap_ = daily_cap; }
  [[nodiscard]] std::optional<uint64_t> cap() const { return cap_; }
  [[nodiscard]] uint64_t today() const { return today_; }
  // What this run may have spent in all before it must stop for the day.
  [[nodiscard]] uint64_t allowance() const;
  // What it may have spent in all before the count is stored again.
  [[nodiscard]] uint64_t next_to_store() const;

  [[nodiscard]] std::string describe() const;
  // A line with the date, the bytes, and any date that the clock was set back from. Other dates'
  // counts follow only under a cap, since they show when the client was used.
  [[nodiscard]] std::string store() const;

 private:
  [[nodiscard]] bool is_capped() const { return cap_ && today_ >= *cap_; }

  std::optional<uint64_t> cap_;
  std::string day_;
  // A later date that the clock has shown. No day passes as it is set back, or right again.
  std::string set_back_from_;
  uint64_t today_ = 0;
  // Of the latest dates that it has seen, since the clock may come back to any.
  std::map<std::string, uint64_t> by_day_;
  uint64_t run_ = 0;
  uint64_t logged_ = 0;
  bool was_capped_ = false;
};

// By the user's own time zone, as 2027-01-31.
std::string local_date();

}  // namespace refract::io
