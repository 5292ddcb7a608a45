#include "io/warden/hook.hpp"

#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/un.h>

namespace refract::io {
namespace {

constexpr Duration kRetry = 100ms;
// A router may take long to save its configuration.
constexpr auto kLongestOrder = 120s;
constexpr size_t kLongestLine = 1024;

}  // namespace

Hook::Hook(Path socket) : path_(std::move(socket)) {
  if (path_.native().size() >= sizeof sockaddr_un::sun_path) {
    throw Error("{} is too long a path for a socket", path_.string());
  }
}

void Hook::connect() {
  socket_ = Descriptor(
      checked(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), "open a socket"));
  sockaddr_un address{.sun_family = AF_UNIX};
  path_.native().copy(address.sun_path, sizeof address.sun_path);
  checked(::connect(fd(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
          "connect to " + path_.string());
}

// It reads on until nothing is left, so that no answer hides the hanging up that follows it.
std::optional<warden::LinkStatus> Hook::receive() {
  std::array<char, kLongestLine> room{};
  for (ssize_t size = 0; (size = read(fd(), room.data(), room.size())) >= 0 || errno != EAGAIN;) {
    if (size <= 0) {
      throw Error("it has hung up");
    }
    received_.append(room.data(), size);
    if (deadline_ == kNever || received_.size() > kLongestLine) {
      throw Error("it says more than it was asked");
    }
  }
  if (!received_.ends_with('\n')) {
    return std::nullopt;
  }
  received_.pop_back();
  const std::string line = std::exchange(received_, {});
  auto status = warden::LinkStatus::parse(line);
  if (!status || line.find('\n') != std::string::npos) {
    throw Error("its answer is not one line such as \"closed down\"");
  }
  return status;
}

void Hook::exchange(warden::Warden& warden, Instant now) try {
  if (fd() < 0) {
    if (now < connect_at_) {
      return;
    }
    connect();
  }
  if (auto status = receive()) {
    deadline_ = kNever;
    failure_.clear();
    warden.handle_status(std::move(*status), now);
  } else if (deadline_ <= now) {
    throw Error("it has not answered in {} s", kLongestOrder.count());
  }
  if (const auto order = warden.take_order(now)) {
    const std::string line = order->line() + "\n";
    deadline_ = now + kLongestOrder;
    if (send(fd(), line.data(), line.size(), MSG_NOSIGNAL) != std::ssize(line)) {
      throw Error("it has hung up");
    }
  }
} catch (const Error& error) {
  warden.lose_hook(now);
  socket_ = Descriptor();
  received_.clear();
  deadline_ = kNever;
  // A hook that has hung up to take a link back waits for our next order.
  connect_at_ = failure_.empty() ? now : now + kRetry;
  if (std::exchange(failure_, error.what()) != error.what()) {
    spdlog::warn("the hook: {}", failure_);
  }
}

}  // namespace refract::io
