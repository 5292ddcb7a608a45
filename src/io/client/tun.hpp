#pragma once

#include <asio/io_context.hpp>
#include <functional>

#include "io/system/files.hpp"
#include "wire/address.hpp"
#include "wire/bytes.hpp"

namespace refract::io {

// A TUN device that a parent has set up. linux/ and windows/ implement it. Failures throw Error.
class Tun {
 public:
  // Connects to a Unix socket, and waits to be sent a descriptor.
  static int receive_descriptor(const Path& socket);
  // A descriptor of /dev/net/tun that has no device yet is attached to refract0.
  static void prepare(int descriptor);
  // Takes a copy of the descriptor.
  static std::unique_ptr<Tun> open(asio::io_context& io, int descriptor,
                                   const std::function<void(ByteView)>& arrived,
                                   const std::function<void()>& removed);
  // The number of the link that has this IPv6 source of a packet. 0 unless exactly one is found.
  static uint32_t link_of(const IpAddress& source);
  // The ends, local and remote, of the TCP sockets that may yet read from the device which has this
  // address. None if the system does not say.
  static std::vector<std::pair<Endpoint, Endpoint>> readers_through(const IpAddress& own);

  virtual ~Tun() = default;
  // A packet that the kernel does not take is lost.
  virtual void write(ByteView packet) = 0;
  // Takes a few packets out of the kernel's queue now, which may hold only 500. They arrive later.
  virtual void make_room() = 0;
};

}  // namespace refract::io
