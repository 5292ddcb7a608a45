#include "io/warden/service.hpp"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "io/station/backplane_port.hpp"
#include "io/station/boot_clock.hpp"
#include "io/station/socket_address.hpp"
#include "io/system/clock.hpp"

namespace refract::io {
namespace {

using warden::Link;
using Routing = warden::LinkStatus::Routing;
using Ward = warden::Warden::Ward;

Descriptor open_backplane(const config::Node& self) {
  Descriptor bound = bind_backplane({self.address, self.port});
  constexpr int kBuffer = 1 << 20;
  checked(setsockopt(bound.get(), SOL_SOCKET, SO_RCVBUF, &kBuffer, sizeof kBuffer),
          "size a socket's buffer");
  return bound;
}

const char* state_of(const Link& link) {
  switch (link.duty()) {
    case Link::Duty::kInUse:
      return link.status().routing == Routing::kUnknown ? "unknown" : "open";
    case Link::Duty::kStandingIn:
      return "closed";
    case Link::Duty::kRecalling:
      return link.status().carries() ? "taken_back" : "returning";
    default:
      return "unknown";
  }
}

}  // namespace

WardenService::WardenService(FleetFiles files, std::string_view name, Path hook,
                             const Daemon& daemon)
    : files_(std::move(files)),
      self_(files_.fleet().warden(name)),
      socket_(open_backplane(self_)),
      hook_(std::move(hook)),
      warden_(files_.fleet(), name, files_.keys_of(files_.fleet(), self_), system_random(), *this) {
  monitor_.emplace(
      self_.metrics, daemon, [this](Metrics& metrics) { collect(metrics); },
      [this] { return trouble(); });
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

bool WardenService::reload() {
  const config::Fleet fleet = files_.fleet();
  const config::Warden& listed = fleet.warden(self_.name);
  const config::NodeKeys keys = files_.keys_of(fleet, listed);
  const std::scoped_lock lock(mutex_);
  warden_.set_fleet(fleet, keys);
  const auto place = [](const config::Node& node) {
    return std::tuple(node.id, node.address, node.port, node.metrics);
  };
  return place(listed) != place(self_);
}

MutableBytes WardenService::datagram(const Endpoint& to, size_t size) {
  return outgoing_.emplace_back(to, Bytes(size)).second;
}

void WardenService::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "warden");
  constexpr size_t kBatch = 64;
  std::vector<ByteArray<backplane::kMaxDatagram>> rooms(kBatch);
  std::vector<ByteView> datagrams;
  while (!stop.stop_requested()) {
    std::array<pollfd, 2> waiting{{{socket_.get(), POLLIN}, {hook_.fd(), POLLIN}}};
    poll(waiting.data(), waiting.size(), backplane::kPingInterval / 3ms);
    datagrams.clear();
    for (auto& room : rooms) {
      const ssize_t size = recv(socket_.get(), room.data(), room.size(), 0);
      if (size < 0) {
        break;
      }
      datagrams.emplace_back(room.data(), size);
    }
    const std::scoped_lock lock(mutex_);
    // However long we are paused, each answer then held at some time after its question was sent.
    hook_.exchange(warden_, boot_now());
    const Instant now = boot_now();
    for (const ByteView each : datagrams) {
      warden_.handle_datagram(each, now);
    }
    if (warden_.next_timer() <= now) {
      warden_.handle_timer(now);
      log_changes();
    }
    for (const auto& [endpoint, bytes] : outgoing_) {
      const SocketAddress to = SocketAddress::of(endpoint);
      sendto(socket_.get(), bytes.data(), bytes.size(), 0, &to.any, to.size());
    }
    outgoing_.clear();
  }
}

void WardenService::log_changes() {
  for (const auto& [id, ward] : warden_.wards()) {
    const std::string& refusal = ward.link.refusal();
    const std::string news =
        state_of(ward.link) + (refusal.empty() ? "" : "; the hook refuses: " + refusal);
    if (std::exchange(logged_[id], news) != news) {
      spdlog::info("the link of {}: {}", ward.listed.name, news);
    }
  }
}

void WardenService::collect(Metrics& metrics) {
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, ward] : warden_.wards()) {
    const std::string& tap = ward.listed.name;
    for (const std::string_view state : {"unknown", "open", "closed", "returning", "taken_back"}) {
      metrics.gauge("refract_warden_link", "1 for the state that a tap's link is in.",
                    state == state_of(ward.link) ? 1 : 0,
                    {{"tap", tap}, {"state", std::string(state)}});
    }
    metrics.gauge("refract_warden_stands_in", "1 while it answers watches in that tap's place.",
                  ward.is_stood_in(boot_now()) ? 1 : 0, {{"tap", tap}});
    metrics.counter("refract_warden_closings_total", "Times that a link was closed.",
                    ward.link.closings(), {{"tap", tap}});
    metrics.counter("refract_warden_take_backs_total", "Times that the carrier took a link back.",
                    ward.link.take_backs(), {{"tap", tap}});
  }
  const warden::Warden::Counts& counts = warden_.counts();
  metrics.counter("refract_warden_stand_ins_total", "Watches that it has answered.",
                  counts.stand_ins);
  metrics.counter("refract_warden_bad_datagrams_total", "Forged, replayed or malformed.",
                  counts.bad_datagrams);
  metrics.gauge("refract_warden_relays_up", "Relays that report to it.", counts.relays_up);
}

std::optional<std::string> WardenService::trouble() {
  const std::scoped_lock lock(mutex_);
  if (!hook_.failure().empty()) {
    return "the hook: " + hook_.failure();
  }
  return warden_.trouble(boot_now());
}

}  // namespace refract::io
