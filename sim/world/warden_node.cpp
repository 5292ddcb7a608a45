#include "sim/world/warden_node.hpp"

namespace refract::sim {
namespace {

using namespace backplane;
using Duty = warden::Link::Duty;

constexpr size_t kMostWaiting = 256;

template <typename Body, typename Edit>
void rewrite(Bytes& datagram, const config::NodeKeys& keys, Edit edit) {
  Message message = message_in(datagram);
  if (message.header.kind == Body::kKind) {
    Header& header = message.header;
    Body body = message.as<Body>().value();
    edit(body);
    const PairKey key = keys.pair_key(header.from.node, header.to.node);
    header.mac = mac_of(key.mac, header, bytes_of(body).data());
    SpanWriter(datagram).bytes(bytes_of(header)).bytes(bytes_of(body));
  }
}

}  // namespace

WardenNode::WardenNode(World& world, unsigned group) : Node(world), group_(group) { boot(); }

void WardenNode::boot() {
  const Station& station = world_.station;
  Sink& sink = *this;
  reset_clock();
  core_.emplace(station.fleet, station.fleet.wardens[group_].name, station.tap_keys,
                world_.dice.fork(), sink);
  hook_.note_new_warden();
  alarm_.set(world_.now());
}

void WardenNode::reload() {
  if (core_) {
    core_->set_fleet(world_.station.fleet, world_.station.tap_keys);
  }
}

void WardenNode::kill(Duration lasting) {
  if (core_) {
    core_.reset();
    received_.clear();
    restart_hook(0s);
    world_.timeline.after(lasting, [this] { boot(); });
  }
}

void WardenNode::note_hanging_up(bool is_heard) {
  stalled_until_ = is_heard ? world_.now() : stalled_until_;
  restart_hook(0s);
}

void WardenNode::restart_hook(Duration lasting) {
  ++connections_;
  has_lost_hook_ = true;
  answer_.reset();
  hook_back_at_ = std::max(hook_back_at_, world_.now() + lasting);
}

bool WardenNode::vouches_for(unsigned tap) const {
  return core_ && link(tap).duty() == Duty::kInUse;
}

void WardenNode::handle_datagram(ByteView datagram) {
  if (core_ && received_.size() < kMostWaiting) {
    tamper(received_.emplace_back(to_bytes(datagram)));
    settle();
  }
}

void WardenNode::settle() {
  if (!core_ || world_.now() < paused_until_) {
    return alarm_.set(core_ ? paused_until_ : kNever);
  }
  const Instant now = local_now();
  exchange_with_hook(now);
  for (const Bytes& datagram : std::exchange(received_, {})) {
    core_->handle_datagram(datagram, now);
  }
  core_->handle_timer(now);
  for (Bytes& datagram : std::exchange(sent_, {})) {
    tamper(datagram);
    const Header header = message_in(datagram).header;
    world_.judge.count("warden: watches answered", header.kind == Kind::kStandInReply ? 1 : 0);
    world_.backplane->send(*this, {node_address(header.to.node)}, std::move(datagram));
  }
  alarm_.set(to_global(core_->next_timer()));
}

void WardenNode::exchange_with_hook(Instant now) {
  if (world_.now() < stalled_until_) {
    if (world_.scenario.plant == Plant::kOutdatedHook) {
      core_->handle_status(last_answers_[asked_], now);
      asked_ = core_->take_order(now).value_or(warden::Order{}).tap;
    }
    return;
  }
  if (std::exchange(has_lost_hook_, false)) {
    core_->lose_hook(now);
  }
  if (const auto answer = std::exchange(answer_, std::nullopt)) {
    core_->handle_status(last_answers_[asked_] = *answer, now);
  }
  const bool is_free = hook_back_at_ <= world_.now() && !hook_.is_busy();
  if (const auto order = is_free ? core_->take_order(now) : std::nullopt) {
    asked_ = order->tap;
    hook_.obey(order->verb, world_.station.fleet.tap(order->tap).id - 1,
               [this, connection = connections_](const warden::LinkStatus& status) {
                 if (connection == connections_) {
                   answer_ = status;
                   settle();
                 }
               });
  }
}

void WardenNode::tamper(Bytes& datagram) {
  const Plant plant = world_.scenario.plant;
  const config::NodeKeys& keys = world_.station.tap_keys;
  const Header header = message_in(datagram).header;
  if (plant == Plant::kNoRecall || plant == Plant::kEarlyRecall) {
    rewrite<WardenPing>(datagram, keys, [&](WardenPing& ping) {
      withheld_[header.to.node] = ping.recall;
      ping.recall = plant == Plant::kEarlyRecall &&
                    core_->wards().at(header.to.node).is_stood_in(local_now());
    });
    rewrite<WardenPong>(datagram, keys,
                        [&](WardenPong& pong) { pong.recalled = withheld_[header.from.node]; });
  } else if (plant == Plant::kFalseVouch) {
    rewrite<WardenPing>(datagram, keys, [&](WardenPing& ping) {
      ping.vouched_through = core_->wards().at(header.to.node).ponged_at;
    });
  } else if (plant == Plant::kUntoldRelays) {
    rewrite<Briefing>(datagram, keys, [](Briefing& briefing) { briefing.doubted = {}; });
  }
}

}  // namespace refract::sim
