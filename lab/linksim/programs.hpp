#pragma once

// Ports whose far end is a program with a TCP of its own, and no interface. Such a port is named
// NAME#NUMBER. Frames pass in batches, over Unix datagram sockets beside the control socket.
// Each frame has a time: a program gets it early and is told when it is due, and says when it sent
// one. So a link's delay hides the batching, and a program that waits a little for a core.

#include <sys/un.h>

#include <functional>
#include <map>
#include <string>

#include "io/station/descriptor.hpp"
#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::linksim {

inline constexpr int kFirstProgramPort = 1 << 24;

sockaddr_un unix_address(const std::string& path);
// The number of an interface or of a program's port, or 0 if there is none.
int local_port(const std::string& name);
// Where the program behind that port listens.
std::string program_path(const std::string& control, int port);

class BatchSocket {
 public:
  using Receiver = std::function<void(int port, ByteView frame, Instant time)>;

  // It listens at `path`, if there is one, and sends each port's frames to `path_for` that port.
  BatchSocket(const std::string& path, std::function<std::string(int port)> path_for);

  void add(int port, ByteView frame, Instant time);
  void flush();
  // Hands over one batch. False if none has come.
  bool receive(const Receiver& receiver);

  // Frames for which their receiver had no room. Those for an absent one do not count.
  [[nodiscard]] uint64_t refused() const { return refused_; }

 private:
  struct Batch {
    sockaddr_un to{};
    Bytes bytes;
    unsigned frames = 0;
  };

  void send(Batch& batch);

  io::Descriptor socket_;
  std::function<std::string(int)> path_for_;
  std::map<int, Batch> batches_;
  Bytes received_;
  uint64_t refused_ = 0;
};

}  // namespace refract::linksim
