#include "client/proxy/proxy_handshake.hpp"

#include <cstdlib>

#include "client/proxy/datagram_check.hpp"
#include "client/proxy/socks_datagram.hpp"

// The first byte says where the input is cut in two. All of it is also read as a datagram.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  if (const auto datagram = client::SocksDatagram::parse({data, size})) {
    client::check_datagram(datagram->payload);
    const Bytes bytes = datagram->encode();
    const auto again = client::SocksDatagram::parse(bytes);
    if (!again || !std::ranges::equal(again->payload, datagram->payload)) {
      std::abort();
    }
  }
  Reader in({data, size});
  const size_t cut = in.u8();
  client::ProxyHandshake handshake;
  handshake.handle_input(in.bytes(std::min(cut, in.remaining())));
  handshake.handle_input(in.rest());
  using State = client::ProxyHandshake::State;
  // Only a request as to a web server goes unanswered.
  const bool is_silent =
      handshake.poll_output().empty() && handshake.error() != "this is a proxy, not a web server";
  if ((handshake.state() == State::kDone && !handshake.destination().valid()) ||
      (handshake.state() == State::kFailed && (handshake.error().empty() || is_silent))) {
    std::abort();
  }
  return 0;
}
