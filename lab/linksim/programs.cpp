#include "linksim/programs.hpp"

#include <net/if.h>
#include <sys/socket.h>

namespace refract::linksim {
namespace {

// A larger datagram would need a run of free pages.
constexpr size_t kFullBatch = 60'000;
constexpr int kBufferBytes = 128 << 20;

}  // namespace

sockaddr_un unix_address(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) {
    throw Error("the path '{}' is too long for a socket", path);
  }
  std::ranges::copy(path, address.sun_path);
  return address;
}

int local_port(const std::string& name) {
  const size_t mark = name.find('#');
  return mark == std::string::npos ? static_cast<int>(if_nametoindex(name.c_str()))
                                   : kFirstProgramPort + std::stoi(name.substr(mark + 1));
}

std::string program_path(const std::string& control, int port) {
  return fmt::format("{}.program{}", control, port - kFirstProgramPort);
}

BatchSocket::BatchSocket(const std::string& path, std::function<std::string(int)> path_for)
    : socket_(io::checked(socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK, 0), "open a socket")),
      path_for_(std::move(path_for)),
      received_(2 * kFullBatch) {
  io::checked(
      setsockopt(socket_.get(), SOL_SOCKET, SO_SNDBUFFORCE, &kBufferBytes, sizeof kBufferBytes),
      "size a buffer");
  if (!path.empty()) {
    const sockaddr_un address = unix_address(path);
    unlink(path.c_str());
    io::checked(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
                "listen on " + path);
  }
}

void BatchSocket::add(int port, ByteView frame, Instant time) {
  const auto [found, is_new] = batches_.try_emplace(port);
  Batch& batch = found->second;
  if (is_new) {
    batch.to = unix_address(path_for_(port));
  }
  append(batch.bytes,
         Writer().u32(port).u64(time.time_since_epoch().count()).u16(frame.size()).view());
  append(batch.bytes, frame);
  ++batch.frames;
  if (batch.bytes.size() > kFullBatch) {
    send(batch);
  }
}

void BatchSocket::flush() {
  for (auto& [port, batch] : batches_) {
    if (batch.frames > 0) {
      send(batch);
    }
  }
}

void BatchSocket::send(Batch& batch) {
  const bool failed = sendto(socket_.get(), batch.bytes.data(), batch.bytes.size(), 0,
                             reinterpret_cast<const sockaddr*>(&batch.to), sizeof batch.to) < 0;
  refused_ += failed && errno != ENOENT && errno != ECONNREFUSED ? batch.frames : 0;
  batch.bytes.clear();
  batch.frames = 0;
}

bool BatchSocket::receive(const Receiver& receiver) {
  const ssize_t size = recv(socket_.get(), received_.data(), received_.size(), 0);
  for (Reader in(ByteView(received_).first(std::max<ssize_t>(size, 0))); !in.empty();) {
    const int port = static_cast<int>(in.u32());
    const Instant time{Duration(in.u64())};
    receiver(port, in.prefixed(2), time);
  }
  return size > 0;
}

}  // namespace refract::linksim
