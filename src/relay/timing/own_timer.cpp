#include "relay/timing/own_timer.hpp"

#include <functional>

namespace refract::relay {
namespace {

std::optional<tcp::Sighting> sighting_of(ByteView packet, Instant at) {
  const auto segment = tcp::parse_segment(packet, tcp::Checksums::kIgnore);
  if (!segment) {
    return std::nullopt;
  }
  return tcp::Sighting{*segment, static_cast<uint32_t>(segment->payload.size()), at};
}

}  // namespace

OwnTimer::OwnTimer(std::shared_ptr<Calibration> calibration, const tcp::Trace& trace,
                   const tcp::Distance& distance)
    : calibration_(std::move(calibration)),
      round_trip_(distance.round_trip() + distance.jitter - calibration_->offset()),
      is_queued_(distance.is_queued()) {
  auto decoy = trace.from_decoy.begin();
  for (const tcp::Sighting& client : trace.from_client) {
    for (; decoy != trace.from_decoy.end() && decoy->at < client.at; ++decoy) {
      add(*decoy);
    }
    timer_.handle_client(client);
  }
  std::for_each(decoy, trace.from_decoy.end(), std::bind_front(&OwnTimer::add, this));
}

void OwnTimer::handle_client(ByteView packet, Instant at) {
  if (const auto seen = sighting_of(packet, at)) {
    timer_.handle_client(*seen);
  }
}

void OwnTimer::handle_own(ByteView packet, Instant at) {
  if (const auto seen = sighting_of(packet, at)) {
    add(*seen);
  }
}

void OwnTimer::add(const tcp::Sighting& own) {
  // A queue would drown any reaction that holds a round trip.
  if (const auto reaction = timer_.handle_server(own);
      reaction && (!is_queued_ || reaction->kind == tcp::Reaction::Kind::kSequel)) {
    calibration_->add_own(*reaction, round_trip_);
  }
}

}  // namespace refract::relay
