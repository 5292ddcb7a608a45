#include "crowd/wire.hpp"

#include "io/system/clock.hpp"

namespace refract::crowd {
namespace {

// Every interface on the lab's internet has the same address.
constexpr ByteArray<12> kMacs{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 1};
constexpr size_t kEthernet = 14;
constexpr Duration kTimeWait = 10s;

}  // namespace

class Wire::User : public PacketUser {
 public:
  User(const Memory& memory, Wire& wire, const IpAddress& address)
      : PacketUser(memory, wire.kernel_.timeline(), io::system_random(), address,
                   static_cast<uint16_t>(io::system_random().u64())),
        wire_(wire) {}

 private:
  void transmit(const tcp::Segment& segment) override {
    Bytes& frame = wire_.frame_;
    frame.resize(kEthernet + tcp::packet_size(segment));
    std::ranges::copy(kMacs, frame.begin());
    store_number(MutableBytes(frame).subspan(kMacs.size(), 2),
                 segment.source.address.is_v4() ? 0x0800 : 0x86dd);
    std::ranges::copy_backward(segment.payload, frame.end());
    tcp::write_headers(segment, MutableBytes(frame).subspan(kEthernet));
    wire_.socket_.add(wire_.port_, frame, wire_.kernel_.on_clock(now()));
  }

  WallTime wall_time() override { return io::wall_now(); }

  Wire& wire_;
};

Wire::Wire(Kernel& kernel, const std::string& control, const std::string& worker, int port)
    : kernel_(kernel),
      port_(linksim::kFirstProgramPort + port),
      socket_(linksim::program_path(control, port_), [worker](int) { return worker; }) {
  sweep();
}

std::unique_ptr<Proxy> Wire::join(const Memory& memory, const IpAddress& address) {
  auto user = std::make_unique<User>(memory, *this, address);
  users_[address] = user.get();
  return user;
}

void Wire::exchange() {
  socket_.flush();
  while (socket_.receive([this](int, ByteView frame, Instant due) { expect(frame, due); })) {
  }
  if (socket_.refused() > 0) {
    throw Error("the link simulator has no room for the users' frames");
  }
}

void Wire::expect(ByteView frame, Instant due) {
  kernel_.timeline().at(
      kernel_.on_timeline(due), [this, packet = to_bytes(frame.subspan(kEthernet))] {
        const auto segment = tcp::parse_segment(packet);
        const auto user = segment ? users_.find(segment->destination.address) : users_.end();
        if (user != users_.end()) {
          user->second->handle(*segment);
        }
      });
}

void Wire::sweep() {
  for (const auto& [address, user] : users_) {
    user->forget_flows_ended_by(kernel_.timeline().now() - kTimeWait);
  }
  kernel_.timeline().after(1s, [this] { sweep(); });
}

}  // namespace refract::crowd
