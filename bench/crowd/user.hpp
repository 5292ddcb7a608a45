#pragma once

#include "crowd/kernel.hpp"
#include "crowd/proxy.hpp"

namespace refract::crowd {

// A client on the kernel's TCP, at an address of its own.
class User : public Proxy {
 public:
  User(const Memory& memory, Kernel& kernel, const IpAddress& address);

 private:
  class Flow;

  void connect(client::SocketId id, const Endpoint& decoy) override;
  bool send(client::SocketId id, ByteView bytes) override;
  bool is_writable(client::SocketId id) override;
  void close(client::SocketId id, bool reset, const client::FlowReport& report) override;
  WallTime wall_time() override;

  Kernel& kernel_;
  IpAddress address_;
  std::map<client::SocketId, std::shared_ptr<Flow>> flows_;
};

}  // namespace refract::crowd
