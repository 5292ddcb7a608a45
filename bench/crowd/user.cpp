#include "crowd/user.hpp"

#include <poll.h>
#include <sys/socket.h>

#include "io/system/clock.hpp"

namespace refract::crowd {

// It reads when and as much as the core says, as the daemon does, since that shapes the ACKs.
class User::Flow : public Kernel::Watcher {
 public:
  Flow(User& user, client::SocketId id, const Endpoint& decoy)
      : user_(user),
        id_(id),
        socket_(connect_from(user.address_, decoy)),
        pause_(user.kernel_.timeline(), [this] {
          if (const std::shared_ptr<Flow> self = weak.lock()) {
            user_.core().handle_timer(user_.now());
            handle_ready();
          }
        }) {}

  void handle_ready() override {
    if (!connected_) {
      notice_connection();
    }
    if (connected_ && awaits_room_) {
      drain();
    }
    if (connected_) {
      read();
    }
    user_.settle();
  }

  bool send(ByteView bytes) {
    if (queued_.empty()) {
      const ssize_t size = ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
      // A failed connection takes everything, and read() reports it.
      bytes = bytes.subspan(size >= 0 ? size : errno == EAGAIN ? 0 : bytes.size());
    }
    append(queued_, bytes);
    awaits_room_ |= !queued_.empty();
    return queued_.empty();
  }

  bool is_writable() {
    const bool writable = (state() & POLLOUT) != 0;
    awaits_room_ |= !writable;
    return writable;
  }

  void close(bool reset) {
    closing_ = true;
    if (reset) {
      const linger abort{.l_onoff = 1};
      setsockopt(socket_.get(), SOL_SOCKET, SO_LINGER, &abort, sizeof abort);
    }
    if (reset || queued_.empty()) {
      user_.kernel_.forget(socket_);
    }
  }

  [[nodiscard]] const io::Descriptor& socket() const { return socket_; }

  std::weak_ptr<Flow> weak;

 private:
  [[nodiscard]] int state() const {
    pollfd asked{.fd = socket_.get(), .events = POLLOUT};
    poll(&asked, 1, 0);
    return asked.revents;
  }

  void notice_connection() {
    const int events = state();
    if ((events & (POLLERR | POLLHUP)) != 0) {
      user_.core().handle_closed(id_, user_.now());
    } else if (events != 0) {
      connected_ = true;
      user_.core().handle_connected(id_, user_.now());
    }
  }

  void drain() {
    if (!is_writable() || !send(std::exchange(queued_, {}))) {
      return;
    }
    awaits_room_ = false;
    closing_ ? close(false) : user_.core().handle_drained(id_, user_.now());
  }

  void read() {
    client::Client& core = user_.core();
    while (!closing_) {
      if (const auto until = core.busy_until(id_)) {
        return pause_.set(*until);
      }
      const MutableBytes room = user_.kernel_.scratch().first(core.read_size(id_));
      const ssize_t size = ::read(socket_.get(), room.data(), room.size());
      if (size > 0) {
        core.handle_data(id_, room.first(size), user_.now());
      } else if (size < 0 && errno == EAGAIN) {
        return;
      } else {
        return core.handle_closed(id_, user_.now());
      }
    }
  }

  User& user_;
  client::SocketId id_;
  io::Descriptor socket_;
  sim::Alarm pause_;
  Bytes queued_;
  bool connected_ = false;
  bool awaits_room_ = false;
  bool closing_ = false;
};

User::User(const Memory& memory, Kernel& kernel, const IpAddress& address)
    : Proxy(memory, kernel.timeline(), io::system_random()), kernel_(kernel), address_(address) {}

void User::connect(client::SocketId id, const Endpoint& decoy) {
  if (decoy.address.is_v4() != address_.is_v4()) {
    return kernel_.timeline().after(10us, [this, id] {
      core().handle_closed(id, now());
      settle();
    });
  }
  const auto flow = flows_[id] = std::make_shared<Flow>(*this, id, decoy);
  flow->weak = flow;
  kernel_.watch(flow->socket(), flow);
}

bool User::send(client::SocketId id, ByteView bytes) { return flows_.at(id)->send(bytes); }

bool User::is_writable(client::SocketId id) { return flows_.at(id)->is_writable(); }

void User::close(client::SocketId id, bool reset, const client::FlowReport& /*report*/) {
  if (const auto flow = flows_.extract(id)) {
    flow.mapped()->close(reset);
  }
}

WallTime User::wall_time() { return io::wall_now(); }

}  // namespace refract::crowd
