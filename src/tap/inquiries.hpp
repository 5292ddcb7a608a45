#pragma once

#include <map>

#include "tap/entries.hpp"

namespace refract::tap {

// Asks the other taps how a watch ended, when this one may have missed that or its relay cannot
// tell (rule C). The data path takes the answers.
class Inquiries {
 public:
  Inquiries(Shared& shared, Courier& courier) : shared_(shared), courier_(courier) {}

  void note(const Entry& entry, Instant now);
  // `alone_at` is when this tap last heard nobody.
  void send(Instant alone_at, Instant now);

 private:
  [[nodiscard]] bool is_open(const Entry& entry, Instant now) const;

  Shared& shared_;
  Courier& courier_;
  std::map<const Entry*, Instant> due_;
};

}  // namespace refract::tap
