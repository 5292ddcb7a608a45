#pragma once

#include "client/decoy.hpp"

namespace refract::client {

// The decoys that the client plays visits to.
class WorkingSet {
 public:
  explicit WorkingSet(crypto::Random& random) : random_(random) {}

  // Throws Error, and changes nothing, if none of them is of use.
  void adopt(const std::vector<config::Bundle::Decoy>& listed);
  // Null if it is bad or for no listed decoy.
  const Decoy* use_profile(ByteView stored);

  [[nodiscard]] const Decoys& decoys() const { return decoys_; }

  // Decoys that used to work have more likely failed for want of a relay than by their own fault.
  void pardon();
  // As in Decoy.
  void forget_failures() { std::ranges::for_each(decoys_, &Decoy::forget_failures); }
  void forget_network() { std::ranges::for_each(decoys_, &Decoy::forget_network); }

 private:
  crypto::Random& random_;
  Decoys decoys_;
};

}  // namespace refract::client
