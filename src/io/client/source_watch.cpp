#include "io/client/source_watch.hpp"

#include <asio/ip/udp.hpp>

#include "io/client/embedder.hpp"
#include "io/client/loop.hpp"

namespace refract::io {

// Connecting a UDP socket only looks its route up.
std::optional<IpAddress> source_for(asio::io_context& io, const Endpoint& destination) {
  const auto remote = to_asio(destination);
  asio::ip::udp::socket probe(io);
  const asio::ip::udp::endpoint target(remote.address(), remote.port());
  if (!open_outward(probe, target.protocol())) {
    return std::nullopt;
  }
  std::error_code error;
  probe.connect(target, error);
  if (error) {
    return std::nullopt;
  }
  return from_asio({probe.local_endpoint(error).address(), 0}).address;
}

bool SourceWatch::shows_change(const IpAddress& source, const Endpoint& decoy) {
  last_reached_[source] = decoy;
  return std::erase_if(last_reached_, [&](const auto& entry) {
           const auto& [other, reached] = entry;
           return other != source && other.is_v4() == source.is_v4() &&
                  source_for(io_, reached) != other;
         }) > 0;
}

}  // namespace refract::io
