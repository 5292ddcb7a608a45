#include "warden/warden.hpp"

#include <fmt/format.h>

#include "wire/backplane/unpack.hpp"

namespace refract::warden {

using namespace backplane;
using Duty = Link::Duty;

static_assert(config::kMaxWardensTaps <= TapSet::kMost);

Warden::Warden(const config::Fleet& fleet, std::string_view name, const config::NodeKeys& keys,
               crypto::Random random, Sink& sink)
    : self_(fleet.warden(name)),
      random_(std::move(random)),
      identity_{.boot = random_.u64() | 1, .id = {self_.id}},
      sink_(sink) {
  set_fleet(fleet, keys);
}

void Warden::set_fleet(const config::Fleet& fleet, const config::NodeKeys& keys) {
  self_ = fleet.warden(self_.name);
  std::erase_if(wards_, [&](const auto& known) {
    return std::ranges::none_of(fleet.taps, [&](const config::Tap& tap) {
      return tap.id == known.first && tap.name == known.second.listed.name &&
             self_.looks_after(tap);
    });
  });
  for (const config::Tap& tap : fleet.taps) {
    if (self_.looks_after(tap)) {
      Ward& ward = wards_.try_emplace(tap.id, Ward{.link = Link(random_.u64() | 1)}).first->second;
      ward.listed = tap;
      ward.peer.id = {tap.id};
      ward.peer.endpoint = {tap.address, tap.port};
      ward.peer.key = keys.pair_key(identity_.id.node, tap.id);
    }
  }
  std::erase_if(relays_, [&](const auto& known) {
    return std::ranges::count(fleet.relays, known.first, &config::Node::id) == 0;
  });
  for (const config::Relay& listed : fleet.relays) {
    Relay& relay = relays_[listed.id];
    relay.first_shard = {listed.address, listed.port};
    relay.key = keys.pair_key(identity_.id.node, listed.id);
  }
  counts_.relays = relays_.size();
}

void Warden::handle_datagram(ByteView datagram, Instant now) {
  const auto message = only_message(datagram);
  const uint16_t sender = message ? message->header.from.node : 0;
  const auto ward = wards_.find(sender);
  const auto relay = relays_.find(sender);
  const bool is_sound = ward != wards_.end()
                            ? handle_tap(ward->second, *message)
                            : relay != relays_.end() && handle_shard(relay->second, *message, now);
  counts_.bad_datagrams += is_sound ? 0 : 1;
}

bool Warden::handle_tap(Ward& ward, const Message& message) {
  const auto pong = message.as<WardenPong>();
  if (message.header.kind != Kind::kWardenPong || !pong ||
      !is_authentic(identity_, ward.peer.key, message.header, message.body.data()) ||
      !ward.peer.accept_answer(identity_, message.header, *pong)) {
    return false;
  }
  ward.pong = *pong;
  ward.ponged_at = message.header.time;
  return true;
}

bool Warden::handle_shard(Relay& relay, const Message& message, Instant now) {
  const Header& header = message.header;
  if (header.from.shard >= config::kMaxShards ||
      !is_authentic(identity_, relay.key, header, message.body.data())) {
    return false;
  }
  Correspondent& shard = relay.shards[header.from.shard];
  shard.id = header.from;
  shard.key = relay.key;
  shard.endpoint = relay.first_shard;
  shard.endpoint.port += header.from.shard;
  const bool is_fresh = shard.channel.is_fresh(identity_, header);
  // Even a stale report is answered, since that is how a restarted peer gets fresh again.
  if (const auto report = header.kind == Kind::kReport ? message.as<Report>() : std::nullopt) {
    if (is_fresh) {
      shard.channel.learn(report->boot, report->floor);
    }
    if (is_fresh && header.from.shard == 0) {
      relay.vote = *report;
      relay.voted_at = now;
    }
    brief(shard, report->boot, header.time, now);
    return true;
  }
  auto asked = header.kind == Kind::kStandIn ? message.as<StandIn>() : std::nullopt;
  if (!asked || !is_fresh) {
    return false;
  }
  // After a pause of ours, the last count of the votes is too old.
  if (const auto ward = wards_.find(asked->tap);
      ward != wards_.end() && ward->second.is_stood_in(now) && now < next_tick_ + kReportLife) {
    ++counts_.stand_ins;
    asked->closed_for = now - ward->second.link.since();
    shard.send(identity_, sink_,
               {.kind = Kind::kStandInReply, .to_boot = shard.channel.boot, .time = now},
               bytes_of(*asked));
  }
  return true;
}

void Warden::brief(Correspondent& shard, uint64_t boot, Instant echo, Instant now) {
  Briefing briefing{.boot = identity_.boot, .floor = shard.channel.floor(), .echo = echo};
  for (const auto& [id, ward] : wards_) {
    if (const Duty duty = ward.link.duty(); duty != Duty::kUnknown) {
      (duty == Duty::kInUse ? briefing.vouched : briefing.doubted).add(id);
    }
    if (ward.is_stood_in(now)) {
      briefing.stood_in.add(id);
    }
    if (const LinkStatus& status = ward.link.status();
        status.routing == LinkStatus::Routing::kTakenBack && status.is_up) {
      briefing.taken_back.add(id);
    }
  }
  shard.send(identity_, sink_, {.kind = Kind::kBriefing, .to_boot = boot, .time = now},
             bytes_of(briefing));
}

template <typename Test>
size_t Warden::votes(Instant now, Test test) const {
  return std::ranges::count_if(relays_, [&](const auto& relay) {
    return now < relay.second.voted_at + kReportLife && test(relay.second.vote);
  });
}

// Only over half of the listed relays can have a link closed, so a warden in a small part of the
// backplane does nothing.
Facts Warden::facts_of(const Ward& ward, Instant now) const {
  const uint16_t id = ward.listed.id;
  const size_t lacking = votes(now, [&](const Report& vote) { return vote.lacked.has(id); });
  const size_t hearing = votes(now, [&](const Report& vote) { return vote.prompt.has(id); });
  const bool answers = now < ward.pong.echo + kReportLife;
  return {.is_lacked = 2 * lacking > relays_.size(),
          .is_sound = answers && hearing > lacking,
          .holds_back = answers && ward.pong.holds_back != 0,
          .recalled = ward.pong.recalled,
          .is_draining = ward.listed.draining,
          .has_second_way = ward.listed.second_way};
}

void Warden::review(Instant now) {
  counts_.relays_up = votes(now, [](const Report&) { return true; });
  std::map<uint16_t, Facts> all;
  for (const auto& [id, ward] : wards_) {
    all[id] = facts_of(ward, now);
  }
  for (auto& [id, ward] : wards_) {
    Facts facts = all.at(id);
    bool another_is_drained = false;
    for (const auto& [other_id, other] : wards_) {
      const LinkStatus& status = other.link.status();
      if (other_id != id) {
        const Facts& theirs = all.at(other_id);
        const bool serves =
            other.link.duty() == Duty::kInUse && status.carries() && theirs.is_sound;
        facts.may_close |= serves && !self_.draining;
        facts.may_drain |= serves && !theirs.holds_back;
        facts.another_is_missing |= !status.carries();
        facts.group_waits |= other.link.stops_group(now);
        another_is_drained |= status.is_closed() && status.is_up;
      }
    }
    facts.may_drain &= !another_is_drained;
    ward.link.review(facts, now);
    const Instant since = ward.link.since();
    ward.is_known_closed =
        ward.link.duty() == Duty::kStandingIn &&
        2 * votes(now, [&](const Report& vote) { return vote.briefed > since; }) > relays_.size();
  }
}

void Warden::handle_timer(Instant now) {
  if (now < next_tick_) {
    return;
  }
  next_tick_ = now + kPingInterval;
  review(now);
  for (auto& [id, ward] : wards_) {
    const bool is_in_use = ward.link.duty() == Duty::kInUse;
    ward.peer.send(identity_, sink_,
                   WardenPing{.boot = identity_.boot,
                              .floor = ward.peer.channel.floor(),
                              .vouched_through = is_in_use ? ward.ponged_at : Instant{},
                              .recall = ward.link.recall(now)},
                   now);
  }
}

// The links take turns.
std::optional<Order> Warden::take_order(Instant now) {
  auto next = wards_.upper_bound(asked_);
  for (size_t left = asking_ ? 0 : wards_.size(); left > 0; --left, ++next) {
    next = next == wards_.end() ? wards_.begin() : next;
    if (const auto verb = next->second.link.take_order(now)) {
      asking_ = asked_ = next->first;
      asked_at_ = now;
      return Order{*verb, next->second.listed.name};
    }
  }
  return std::nullopt;
}

// What the other links may do depends on this one, so all are reviewed before the next order.
void Warden::handle_status(LinkStatus status, Instant now) {
  if (const auto ward = wards_.find(std::exchange(asking_, std::nullopt).value_or(0));
      ward != wards_.end()) {
    ward->second.link.handle_status(std::move(status), now);
    review(now);
  }
}

void Warden::lose_hook(Instant now) {
  asking_.reset();
  for (auto& [id, ward] : wards_) {
    ward.link.lose_hook(now);
  }
}

std::optional<std::string> Warden::trouble(Instant now) const {
  constexpr auto kLongestWait = 2s;
  if (asking_ && asked_at_ + kLongestWait <= now) {
    return fmt::format("the hook has not answered for {} s", (now - asked_at_) / 1s);
  }
  for (const auto& [id, ward] : wards_) {
    const LinkStatus& status = ward.link.status();
    const std::string& tap = ward.listed.name;
    if (status.routing == LinkStatus::Routing::kUnknown) {
      return fmt::format("the hook cannot tell how the link of {} stands: {}", tap, status.remark);
    }
    if (!ward.link.refusal().empty()) {
      return fmt::format("the hook refuses an order for {}: {}", tap, ward.link.refusal());
    }
    if (!status.remark.empty()) {
      return fmt::format("the hook warns of the link of {}: {}", tap, status.remark);
    }
  }
  if (2 * counts_.relays_up <= counts_.relays) {
    return fmt::format("it hears {} of {} relays, and needs over half", counts_.relays_up,
                       counts_.relays);
  }
  return std::nullopt;
}

}  // namespace refract::warden
