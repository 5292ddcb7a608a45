#include "io/client/tun.hpp"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <ifaddrs.h>
#include <linux/if_tun.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <net/if.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <cstring>
#include <map>

#include "device/addresses.hpp"

namespace refract::io {
namespace {

constexpr int kParentsMilliseconds = 30'000;

class LinuxTun : public Tun {
 public:
  LinuxTun(asio::io_context& io, int descriptor, std::function<void(ByteView)> arrived,
           std::function<void()> removed)
      : device_(io, fcntl(descriptor, F_DUPFD_CLOEXEC, 0)),
        arrived_(std::move(arrived)),
        removed_(std::move(removed)) {
    device_.non_blocking(true);
    await_packet();
    // The kernel tells of a removal once, and a little before reads begin to fail.
    device_.async_wait(asio::posix::descriptor_base::wait_error, [this](std::error_code cancelled) {
      if (!cancelled) {
        removed_();
      }
    });
  }

  void write(ByteView packet) override {
    std::error_code lost;
    device_.write_some(asio::buffer(packet.data(), packet.size()), lost);
  }

  void make_room() override {
    constexpr int kMostAtOnce = 4;
    for (int count = 0; count < kMostAtOnce; ++count) {
      std::error_code none;
      const size_t size = device_.read_some(asio::buffer(spare_buffer_), none);
      if (none) {
        return;
      }
      asio::post(
          device_.get_executor(),
          [this, packet = to_bytes(ByteView(spare_buffer_).first(size))] { arrived_(packet); });
    }
  }

 private:
  void await_packet() {
    device_.async_read_some(asio::buffer(buffer_), [this](std::error_code error, size_t size) {
      if (error) {
        removed_();
        return;
      }
      arrived_(ByteView(buffer_).first(size));
      await_packet();
    });
  }

  asio::posix::stream_descriptor device_;
  std::function<void(ByteView)> arrived_;
  std::function<void()> removed_;
  Bytes buffer_ = Bytes(64 << 10);
  // The other may hold a packet that has yet to arrive.
  Bytes spare_buffer_ = buffer_;
};

std::multimap<IpAddress, std::string> links_by_address() {
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return {};
  }
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all(first, freeifaddrs);
  std::multimap<IpAddress, std::string> links;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const int family = each->ifa_addr != nullptr ? each->ifa_addr->sa_family : AF_UNSPEC;
    if (family == AF_INET6) {
      const auto* address = reinterpret_cast<const sockaddr_in6*>(each->ifa_addr);
      links.emplace(IpAddress::from_bytes(address->sin6_addr.s6_addr), each->ifa_name);
    } else if (family == AF_INET) {
      const auto* address = reinterpret_cast<const sockaddr_in*>(each->ifa_addr);
      links.emplace(device::address_from(ntohl(address->sin_addr.s_addr)), each->ifa_name);
    }
  }
  return links;
}

// The ends of the TCP sockets that are connected and have had no FIN, by sock_diag(7).
std::vector<std::pair<Endpoint, Endpoint>> reading_sockets(uint8_t family) {
  const int kernel = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (kernel < 0) {
    return {};
  }
  const absl::Cleanup closer = [&] { close(kernel); };
  const struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{.nlmsg_len = sizeof question,
              .nlmsg_type = SOCK_DIAG_BY_FAMILY,
              .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP},
             {.sdiag_family = family,
              .sdiag_protocol = IPPROTO_TCP,
              .idiag_states = 1 << TCP_ESTABLISHED | 1 << TCP_FIN_WAIT1 | 1 << TCP_FIN_WAIT2}};
  send(kernel, &question, sizeof question, MSG_DONTWAIT);
  const auto endpoint = [&](const uint32_t* address, uint16_t port) {
    const ByteView bytes(reinterpret_cast<const uint8_t*>(address), family == AF_INET ? 4 : 16);
    return Endpoint{IpAddress::from_bytes(bytes), ntohs(port)};
  };
  std::vector<std::pair<Endpoint, Endpoint>> sockets;
  alignas(nlmsghdr) ByteArray<32 << 10> room;
  for (ssize_t size = 0; (size = recv(kernel, room.data(), room.size(), MSG_DONTWAIT)) > 0;) {
    for (auto* header = reinterpret_cast<nlmsghdr*>(room.data());
         NLMSG_OK(header, size) && header->nlmsg_type == SOCK_DIAG_BY_FAMILY;
         header = NLMSG_NEXT(header, size)) {
      const inet_diag_sockid& id = static_cast<const inet_diag_msg*>(NLMSG_DATA(header))->id;
      sockets.emplace_back(endpoint(id.idiag_src, id.idiag_sport),
                           endpoint(id.idiag_dst, id.idiag_dport));
    }
  }
  return sockets;
}

}  // namespace

int Tun::receive_descriptor(const Path& socket) {
  asio::io_context io;
  asio::local::stream_protocol::socket parent(io);
  try {
    parent.connect(socket.string());
  } catch (const std::system_error& error) {
    throw Error("cannot connect to {}: {}", socket.string(), error.code().message());
  }
  char byte = 0;
  iovec piece{&byte, 1};
  alignas(cmsghdr) ByteArray<CMSG_SPACE(sizeof(int))> control{};
  msghdr message{};
  message.msg_iov = &piece;
  message.msg_iovlen = 1;
  message.msg_control = control.data();
  message.msg_controllen = control.size();
  pollfd asked{.fd = parent.native_handle(), .events = POLLIN};
  const bool has_come = poll(&asked, 1, kParentsMilliseconds) > 0 &&
                        recvmsg(asked.fd, &message, MSG_CMSG_CLOEXEC) > 0;
  const cmsghdr* header = has_come ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header == nullptr || header->cmsg_type != SCM_RIGHTS) {
    throw Error("no descriptor came from {}", socket.string());
  }
  int descriptor = -1;
  std::memcpy(&descriptor, CMSG_DATA(header), sizeof descriptor);
  return descriptor;
}

void Tun::prepare(int descriptor) {
  struct stat file{};
  if (fstat(descriptor, &file) != 0 || !S_ISCHR(file.st_mode) || file.st_rdev != makedev(10, 200)) {
    throw Error("descriptor {} is not a TUN device", descriptor);
  }
  ifreq request{};
  // Android may forbid the question. Its descriptors are attached.
  if (ioctl(descriptor, TUNGETIFF, &request) == 0) {
    if ((request.ifr_flags & (IFF_TUN | IFF_VNET_HDR)) != IFF_TUN) {
      throw Error(
          "the device must carry bare IP packets: make it with IFF_TUN and IFF_NO_PI alone");
    }
  } else if (errno == EBADFD) {
    std::ranges::copy("refract0", request.ifr_name);
    request.ifr_flags = IFF_TUN | IFF_NO_PI;
    if (ioctl(descriptor, TUNSETIFF, &request) != 0) {
      throw Error("cannot attach to refract0: {}",
                  errno == EBUSY ? "another client is serving it" : std::strerror(errno));
    }
  }
}

std::unique_ptr<Tun> Tun::open(asio::io_context& io, int descriptor,
                               const std::function<void(ByteView)>& arrived,
                               const std::function<void()>& removed) {
  return std::make_unique<LinuxTun>(io, descriptor, arrived, removed);
}

uint32_t Tun::link_of(const IpAddress& source) {
  const auto all = links_by_address();
  return all.count(source) == 1 ? if_nametoindex(all.find(source)->second.c_str()) : 0;
}

std::vector<std::pair<Endpoint, Endpoint>> Tun::readers_through(const IpAddress& own) {
  const auto all = links_by_address();
  const auto device = all.find(own);
  auto sockets = reading_sockets(AF_INET);
  std::ranges::copy(reading_sockets(AF_INET6), std::back_inserter(sockets));
  std::erase_if(sockets, [&](const auto& ends) {
    const auto link = all.find(ends.first.address);
    return device == all.end() || link == all.end() || link->second != device->second ||
           all.contains(ends.second.address);
  });
  return sockets;
}

}  // namespace refract::io
