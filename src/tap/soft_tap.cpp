#include "tap/soft_tap.hpp"

#include "tap/path/compose.hpp"

namespace refract::tap {
namespace {

constexpr size_t kRingSize = 2048;

}  // namespace

Bytes backplane_frame(const Endpoint& to, ByteView datagram) {
  Bytes frame(kOuterSize);
  append(frame, datagram);
  raw::store_be16(&frame[12], frame::kIpv4Type);
  write_ipv4(&frame[kIpOffset], frame::kUdp, frame.size() - kIpOffset, 0,
             raw::load<uint32_t>(to.address.raw().data()));
  raw::store_be16(&frame[kUdpOffset + 2], to.port);
  raw::store_be16(&frame[kUdpOffset + 4], frame.size() - kUdpOffset);
  return frame;
}

SoftTap::SoftTap(const config::Fleet& fleet, std::string_view name, config::NodeKeys keys,
                 crypto::Random random, Sink& sink, Instant now, WallTime wall,
                 const std::optional<std::string>& record)
    : self_(fleet.tap(name)),
      keys_(std::move(keys)),
      random_(std::move(random)),
      sink_(sink),
      born_(now),
      wall_at_birth_(wall),
      memory_(Geometry::for_flows(self_.max_flows)),
      path_(
          memory_.get(), [this](uint32_t, const HelloCopy& copy) { return take_hello(copy); },
          [this](Interface to, ByteView frame) { send(to, frame); }) {
  start_empty(*tables().shared, self_, Geometry::for_flows(self_.max_flows), random_, now);
  if (record) {
    record_ = Record::parse(*record);
    recall(*tables().shared, record_);
  }
  set_fleet(fleet);
  start_daemon(now);
}

void SoftTap::set_fleet(const config::Fleet& fleet) {
  self_ = fleet.tap(self_.name);
  fleet_ = fleet;
  record_.list(fleet);
  if (daemon_) {
    daemon_->housekeeping.set_taps(fleet_.taps);
  }
  apply_fleet(tables(), fleet, self_, keys_);
}

void SoftTap::start_daemon(Instant now) {
  note_attached(*tables().shared, now);
  daemon_.reset(new Daemon{{tables(), keys_, random_.fork(), sink_},
                           {tables(), sink_, now},
                           {*tables().shared, sink_, now}});
  daemon_->housekeeping.set_taps(fleet_.taps);
}

void SoftTap::handle_frame(Side from, ByteView frame, Instant now) {
  path_.handle_frame(from == Side::kClient ? Interface::kClient : Interface::kDecoy, frame, now);
}

void SoftTap::handle_datagram(ByteView datagram, Instant now) {
  path_.handle_frame(Interface::kBackplane, backplane_frame({self_.address, self_.port}, datagram),
                     now);
}

Instant SoftTap::next_timer() const {
  if (!daemon_) {
    return kNever;
  }
  return std::min({daemon_->housekeeping.next_timer(), daemon_->liveness.next_timer(),
                   daemon_->ring.empty() ? kNever : daemon_->ring.front().time});
}

void SoftTap::handle_timer(Instant now) {
  if (!daemon_) {
    return;
  }
  const WallTime wall = wall_at_birth_ + std::chrono::floor<std::chrono::seconds>(now - born_);
  for (const HelloCopy& copy : daemon_->ring) {
    daemon_->checker.handle_copy(copy, now, wall);
  }
  daemon_->ring.clear();
  while (daemon_->checker.has_backlog()) {
    daemon_->checker.check_batch(now, wall);
  }
  if (now >= std::min(daemon_->housekeeping.next_timer(), daemon_->liveness.next_timer())) {
    record_.age(now);
    list_running_shards(*tables().shared, fleet_, self_);
    daemon_->liveness.handle_timer(now);
    daemon_->housekeeping.handle_timer(now);
  }
}

void SoftTap::handle_probe_answer(uint16_t relay, bool is_listening, Instant now, Duration took) {
  if (daemon_) {
    daemon_->liveness.handle_answer({relay, is_listening, took}, now);
    daemon_->housekeeping.handle_timer(now);
  }
}

bool SoftTap::take_hello(const HelloCopy& copy) {
  if (!daemon_ || daemon_->ring.size() == kRingSize) {
    return false;
  }
  daemon_->ring.push_back(copy);
  return true;
}

void SoftTap::send(Interface to, ByteView frame) {
  if (to == Interface::kBackplane) {
    send_datagram_in(frame, sink_);
  } else {
    sink_.frame(to == Interface::kClient ? Side::kClient : Side::kDecoy, frame);
  }
}

}  // namespace refract::tap
