#include "io/client/source_watch.hpp"

#include <asio/ip/udp.hpp>

#include "io/client/loop.hpp"

namespace refract::io {
namespace {

// Connecting a UDP socket only looks its route up.
bool is_source_for(asio::io_context& io, const IpAddress& source, const Endpoint& decoy) {
  const auto far = to_asio(decoy);
  asio::ip::udp::socket probe(io);
  std::error_code error;
  probe.connect({far.address(), far.port()}, error);
  return !error && probe.local_endpoint(error).address() == to_asio({source, 0}).address();
}

}  // namespace

bool SourceWatch::shows_change(const IpAddress& source, const Endpoint& decoy) {
  last_reached_[source] = decoy;
  return std::erase_if(last_reached_, [&](const auto& entry) {
           const auto& [other, reached] = entry;
           return other != source && other.is_v4() == source.is_v4() &&
                  !is_source_for(io_, other, reached);
         }) > 0;
}

}  // namespace refract::io
