#include "device/names.hpp"

#include "tunnel/spelling.hpp"

namespace refract::device {

void Names::pass_time(Instant now) {
  saved_ = std::min(kMostSaved, saved_ + (now - saved_until_.value_or(now)));
  saved_until_ = now;
}

std::optional<IpAddress> Names::assign(const std::string& name) {
  const auto found = by_name_.find(name);
  if (found == by_name_.end()) {
    return add(name, 0);
  }
  const Entry& known = use(found->second);
  const bool is_due = saved_until_ >= known.renewal_due;
  return is_due ? add(name, known.renewals + 1).value_or(known.address) : known.address;
}

std::optional<IpAddress> Names::add(const std::string& name, uint32_t renewals) {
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
    if (const auto newest = by_name_.find(entries_.front().name);
        newest != by_name_.end() && newest->second == entries_.begin()) {
      by_name_.erase(newest);
    }
    by_address_.erase(entries_.front().address);
    entries_.pop_front();
  }
  const auto place = entries_.insert(
      entries_.end(), {name, address_from(next_++), saved_until_.value_or(Instant()), renewals});
  by_name_.erase(name);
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

std::string Names::spelling(const IpAddress& address, Duration life) {
  Entry& entry = *by_address_.at(address);
  entry.renewal_due = std::min(entry.renewal_due, entry.given + life);
  return tunnel::spell(entry.name, entry.renewals);
}

const Names::Entry& Names::use(Place place) {
  entries_.splice(entries_.end(), entries_, place);
  return *place;
}

}  // namespace refract::device
