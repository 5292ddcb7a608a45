#pragma once

#include "crowd/kernel.hpp"
#include "crowd/packet_user.hpp"
#include "linksim/programs.hpp"

namespace refract::crowd {

// Users on the simulator's TCP, behind one port of the lab's link simulator. Their packets cost no
// system call and no work of the kernel's, which is most of what a user with its TCP costs.
class Wire {
 public:
  // `control` is the link simulator's control socket, and `worker` that of one of its threads.
  Wire(Kernel& kernel, const std::string& control, const std::string& worker, int port);

  // It takes the packets for its address from now on.
  std::unique_ptr<Proxy> join(const Memory& memory, const IpAddress& address);
  // Sends what its users have made, and plans the arrival of what has come.
  void exchange();

 private:
  class User;

  void expect(ByteView frame, Instant due);
  void sweep();

  Kernel& kernel_;
  int port_;
  linksim::BatchSocket socket_;
  std::map<IpAddress, PacketUser*> users_;
  Bytes frame_;
};

}  // namespace refract::crowd
