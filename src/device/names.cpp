#include "device/names.hpp"

namespace refract::device {

void Names::pass_time(Instant now) {
  saved_ = std::min(kMostSaved, saved_ + (now - saved_until_.value_or(now)));
  saved_until_ = now;
}

std::optional<IpAddress> Names::assign(const std::string& name) {
  if (const auto known = address_of(name)) {
    return known;
  }
  if (next_ >= kFirstRationed) {
    if (saved_ < kRationTime) {
      return std::nullopt;
    }
    saved_ -= kRationTime;
  }
  if (next_ == reserved_) {
    if (next_ > kEndOfNames - kReservedAtOnce || !reserve_(next_ + kReservedAtOnce)) {
      return std::nullopt;
    }
    reserved_ += kReservedAtOnce;
  }
  if (entries_.size() == kMost) {
    by_name_.erase(entries_.front().name);
    by_address_.erase(entries_.front().address);
    entries_.pop_front();
  }
  const auto place = entries_.insert(entries_.end(), {name, address_from(next_++)});
  by_name_[place->name] = by_address_[place->address] = place;
  return place->address;
}

std::optional<IpAddress> Names::address_of(const std::string& name) {
  const auto found = by_name_.find(name);
  return found == by_name_.end() ? std::nullopt : std::optional(use(found->second).address);
}

std::optional<std::string> Names::name_at(const IpAddress& address) {
  const auto found = by_address_.find(address);
  return found == by_address_.end() ? std::nullopt : std::optional(use(found->second).name);
}

const Names::Entry& Names::use(Place place) {
  entries_.splice(entries_.end(), entries_, place);
  return *place;
}

}  // namespace refract::device
