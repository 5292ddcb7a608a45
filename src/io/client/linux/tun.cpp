#include "io/client/tun.hpp"

#include <fcntl.h>
#include <ifaddrs.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <asio/local/stream_protocol.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>
#include <cstring>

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
  ifaddrs* first = nullptr;
  if (getifaddrs(&first) != 0) {
    return 0;
  }
  const std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> all(first, freeifaddrs);
  std::vector<uint32_t> links;
  for (const ifaddrs* each = first; each != nullptr; each = each->ifa_next) {
    const auto* address = reinterpret_cast<const sockaddr_in6*>(each->ifa_addr);
    if (address != nullptr && each->ifa_addr->sa_family == AF_INET6 &&
        IpAddress::from_bytes(address->sin6_addr.s6_addr) == source) {
      links.push_back(if_nametoindex(each->ifa_name));
    }
  }
  return links.size() == 1 ? links[0] : 0;
}

}  // namespace refract::io
