#include "client/decoys/addresses.hpp"

namespace refract::client {
namespace {

// Chromium's.
constexpr Duration kHeadStart = 300ms;
// An address that has worked may lose one SYN.
constexpr Duration kSecondSyn = 1500ms;
constexpr int kLives = 3;

}  // namespace

std::vector<Endpoint> endpoints_of(const config::Bundle::Decoy& listing,
                                   std::span<const Endpoint> others) {
  std::vector<Endpoint> all;
  all.reserve(listing.addresses.size() + others.size());
  for (const IpAddress& address : listing.addresses) {
    all.push_back({address, listing.port});
  }
  all.insert(all.end(), others.begin(), others.end());
  return all;
}

template <typename Wanted>
bool Addresses::bring_forward(Wanted wanted) {
  const auto found = std::ranges::find_if(turns_, wanted);
  if (found != turns_.end()) {
    std::rotate(turns_.begin(), found, found + 1);
  }
  return found != turns_.end();
}

Addresses::Addresses(const std::vector<Endpoint>& endpoints) {
  turns_.reserve(endpoints.size());
  for (const Endpoint& endpoint : endpoints) {
    turns_.push_back({endpoint});
  }
  // As browsers do, prefer IPv6.
  bring_forward([](const Turn& turn) { return !turn.is_v4(); });
}

void Addresses::met_station(const Endpoint& endpoint) {
  if (!current_works() || endpoint == current()) {
    bring_forward([&](const Turn& turn) { return turn.endpoint == endpoint; });
    forget_round();
    turns_.front().lives = kLives;
    has_own_news_ = true;
    last_served_ = endpoint;
  }
}

void Addresses::forget_round() {
  std::ranges::for_each(turns_, [](Turn& turn) { turn.tried = false; });
  answered_in_round_ = false;
}

void Addresses::forget_outage() {
  if (last_served_ && !current_works()) {
    ++turns_passed_;
    met_station(*last_served_);
  }
}

void Addresses::follow(const IpAddress& address) {
  if (!has_own_news_) {
    bring_forward([&](const Turn& turn) { return turn.is_v4() == address.is_v4(); });
  }
}

void Addresses::kept_waiting(const Try& tried, Duration waited) {
  const bool rival =
      std::any_of(turns_.begin() + 1, turns_.end(), [](const Turn& turn) { return !turn.tried; });
  if (rival && tried == next_try() && waited > (current_works() ? kSecondSyn : kHeadStart)) {
    pass_turn();
  }
}

Addresses::Verdict Addresses::broke_down(const Try& tried) {
  return tried == next_try() ? pass_turn() : Verdict::kTryAnother;
}

Addresses::Verdict Addresses::met_no_station(const Try& tried) {
  if (tried != next_try()) {
    return Verdict::kTryAnother;
  }
  if (current_works() && --turns_.front().lives > 0) {
    return Verdict::kNoStation;
  }
  answered_in_round_ = true;
  for (Turn& turn : turns_) {
    turn.tried |= turn.is_v4() == turns_.front().is_v4();
  }
  return pass_turn();
}

Addresses::Verdict Addresses::pass_turn() {
  ++turns_passed_;
  const bool was_v4 = turns_.front().is_v4();
  turns_.front() = {.endpoint = current(), .tried = true};
  has_own_news_ = true;
  std::ranges::rotate(turns_, turns_.begin() + 1);
  if (bring_forward([&](const Turn& turn) { return !turn.tried && turn.is_v4() != was_v4; }) ||
      bring_forward([](const Turn& turn) { return !turn.tried; })) {
    return Verdict::kTryAnother;
  }
  std::ranges::for_each(turns_, [](Turn& turn) { turn.tried = false; });
  return std::exchange(answered_in_round_, false) ? Verdict::kNoStation : Verdict::kDown;
}

}  // namespace refract::client
