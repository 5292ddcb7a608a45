#include "io/client/tun.hpp"

namespace refract::io {
namespace {

[[noreturn]] void refuse() { throw Error("the whole device can be served only on Linux"); }

}  // namespace

int Tun::receive_descriptor(const Path&) { refuse(); }

uint32_t Tun::link_of(const IpAddress&) { refuse(); }

std::vector<std::pair<Endpoint, Endpoint>> Tun::readers_through(const IpAddress&) { refuse(); }

void Tun::prepare(int) { refuse(); }

std::unique_ptr<Tun> Tun::open(asio::io_context&, int, const std::function<void(ByteView)>&,
                               const std::function<void()>&) {
  refuse();
}

}  // namespace refract::io
