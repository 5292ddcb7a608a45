#pragma once

#include <list>

#include "tape/user.hpp"

namespace refract::tape {

// A share of the users and their links, in a virtual time of their own. No packet crosses a link
// faster than User::kLeastDelay, so shares can run that far side by side with the station.
class Users {
 public:
  Users(const crowd::Memory& memory, uint64_t seed);

  // The user starts a client, and later loads one page.
  void add(unsigned number, Instant joins, Instant loads);
  // Takes packets as they left the taps, and returns those that will reach the taps.
  std::vector<Packet> run_until(Instant end, std::vector<Packet> from_taps);

  [[nodiscard]] unsigned failed() const { return failed_; }

 private:
  const crowd::Memory& memory_;
  uint64_t seed_;
  sim::Timeline timeline_;
  std::map<unsigned, std::unique_ptr<User>> users_;
  std::list<crowd::Load> loads_;
  std::vector<Packet> to_taps_;
  unsigned failed_ = 0;
};

}  // namespace refract::tape
