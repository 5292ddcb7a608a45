#include "io/tap/port_keeper.hpp"

#include <linux/rtnetlink.h>
#include <netinet/in.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "io/station/boot_clock.hpp"
#include "io/tap/attachment.hpp"
#include "io/tap/cards.hpp"

namespace refract::io {
namespace {

// The kernel announces most changes, but none to a card's queues or private flags.
constexpr Duration kLookAgain = 1s;

Descriptor subscribe_to_links() {
  Descriptor changes(
      checked(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), "open a netlink socket"));
  const sockaddr_nl groups{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK};
  checked(bind(changes.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
          "listen for changes to interfaces");
  return changes;
}

// Whether any interface has changed. The messages are not read, so none can be missed.
bool await_change(const Descriptor& changes) {
  pollfd readable{.fd = changes.get(), .events = POLLIN};
  const bool has_changed = poll(&readable, 1, 100) > 0;
  while (recv(changes.get(), nullptr, 0, MSG_DONTWAIT) >= 0) {
  }
  return has_changed;
}

}  // namespace

PortKeeper::PortKeeper(Path folder, Devices& devices, const Maps& maps, const Programs& programs,
                       const Descriptor& socket)
    : folder_(std::move(folder)),
      devices_(devices),
      maps_(maps),
      programs_(programs),
      socket_(socket),
      changes_(subscribe_to_links()) {
  for (uint32_t i = 0; i < devices.size(); ++i) {
    names_[i] = devices[i].name();
    mtus_[i] = devices[i].mtu();
    note_attached(i, devices[i].index());
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void PortKeeper::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), "ports");
  for (Instant due; !stop.stop_requested();) {
    if (await_change(changes_) || boot_now() >= due) {
      keep_all();
      due = boot_now() + kLookAgain;
    }
  }
}

void PortKeeper::keep_all() {
  std::optional<std::string> fault;
  const auto attempt = [&](const auto& step) {
    try {
      step();
    } catch (const std::exception& error) {
      fault = fault.value_or(error.what());
    }
  };
  for (uint32_t i = 0; i < tap::kInterfaceCount; ++i) {
    attempt([&] { keep(i); });
  }
  attempt([&] { note_link_mtu(devices_, maps_); });
  if (fault && fault != trouble()) {
    spdlog::error("{}", *fault);
  }
  trouble_.set(fault);
}

// The interface that has the data path is the port, whatever it is called.
void PortKeeper::note_attached(uint32_t interface, uint32_t index) {
  devices_[interface].follow(index);
  attached_[interface] = index;
  // While that port is down, a default route would take users' addresses out by another.
  if (interface == static_cast<uint32_t>(tap::Interface::kBackplane) && index != 0) {
    const uint32_t port = htonl(index);
    checked(setsockopt(socket_.get(), IPPROTO_IP, IP_UNICAST_IF, &port, sizeof port),
            "send by the backplane port");
  }
}

// A port that has the data path keeps it whatever fails here, since its link may still work.
void PortKeeper::keep(uint32_t interface) {
  const Device& device = devices_[interface];
  if (redirected_to(maps_, interface) != attached_[interface]) {
    note_attached(interface, 0);
  }
  const uint32_t index = device.index();
  const Card card = Card::of(device.name());
  if (std::exchange(names_[interface], card.name) != card.name &&
      card.name != device.given_name()) {
    spdlog::warn("{} is called {} now; correct the fleet file before the daemon's next start",
                 device.given_name(), card.name);
  }
  set_up_card(device, card, interface, mtus_[interface]);
  if (card.mtu < mtus_[interface]) {
    spdlog::warn("{} had MTU {}, and has {} again", card.name, card.mtu, mtus_[interface]);
  }
  HostCheck host;
  check_card(card, interface, count_processors(), host);
  if (!host.faults().empty()) {
    throw Error("{}", host.faults().front());
  }
  if (attached_[interface] != index) {
    attach_again(folder_, device, interface, maps_, programs_);
    note_attached(interface, index);
    spdlog::warn("{} had lost the data path, and has it again", card.name);
  }
}

}  // namespace refract::io
