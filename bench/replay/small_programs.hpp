#pragma once

// XDP programs of a few instructions. Each stays attached for as long as its object lives.

#include "io/tap/device.hpp"

namespace refract::replay {

// Hands each frame to the AF_XDP socket of its queue, and drops it if there is none. A lab's own
// frames pass, so a trace can share a link with them.
class SocketRedirect {
 public:
  explicit SocketRedirect(const io::Device& device);

  void add(uint32_t queue, int socket) const;

 private:
  io::Descriptor map_;
  io::Descriptor link_;
};

// The least that an inline machine can do: it sends each frame on without reading it.
class BareRedirect {
 public:
  BareRedirect(const io::Device& from, const io::Device& to);

 private:
  io::Descriptor map_;
  io::Descriptor link_;
};

}  // namespace refract::replay
