// What the world's relays say in their tunnels.

#include "rehearsal/far_end.hpp"

namespace refract::client {

void World::tell_client(tunnel::MessageType type, ByteView body) {
  for (const auto& [id, tunnel] : tunnels_) {
    tunnel->send_message(type, body);
  }
}

void World::serve(const std::shared_ptr<tunnel::Tunnel>& tunnel, uint16_t relay) {
  using tunnel::MessageType;
  while (const auto event = tunnel->poll_event()) {
    const tunnel::StreamId id = event->stream;
    if (surplus_.contains(tunnel)) {
      tunnel->close(id, tunnel::Ending::kTunnelLost);
      continue;
    }
    const bool failing = tunnel->failing(id);
    if (event->kind == tunnel::Event::Kind::kOpened && connects_at_once && !failing) {
      tunnel->confirm(id);
    }
    destination(tunnel, *event);
    while (failing && !tunnel->peek(id).empty()) {
      tunnel->consume(id, tunnel->peek(id).size());
    }
    if (failing && tunnel->ending(id)) {
      tunnel->close(id, tunnel::Ending::kReset);
    }
  }
  while (const auto message = tunnel->poll_message()) {
    answer(*tunnel, *message);
    if (message->type == MessageType::kWantTokens) {
      Writer tokens;
      for (int count = 0; count < 32; ++count) {
        const crypto::Token token = mint_.issue({relay}, kToday, random_);
        tokens.bytes(token.block).bytes(token.secret);
      }
      tunnel->send_message(MessageType::kTokens, tokens.view());
    }
  }
}

void World::answer(tunnel::Tunnel& tunnel, const tunnel::Message& message) {
  using tunnel::MessageType;
  const auto send = [&](MessageType type, ByteView body) {
    fetched_bytes += body.size();
    tunnel.send_message(type, body);
  };
  if (message.type == MessageType::kPlaces && relays_places) {
    tunnel.send_message(MessageType::kPlaces, Writer().u32(*relays_places).view());
  }
  if (const ByteView text = as_bytes(newest_bundle);
      message.type == MessageType::kWantBundle && !text.empty()) {
    Reader mark(ByteView(message.body).subspan(sizeof bundle.serial));
    const auto from =
        tunnel::BundleMark::read(mark).within(config::listings_digest(text), text.size());
    send(MessageType::kBundleRest,
         Writer().bytes(from.encode()).bytes(text.subspan(from.offset)).view());
  }
  if (message.type == MessageType::kWantCatalogue && !listings_.empty()) {
    send(MessageType::kCatalogue, config::write_listings(listings_));
  }
  Reader in(message.body);
  std::vector<uint32_t> held(message.type == MessageType::kCheckShares ? in.u8() : 0);
  std::ranges::generate(held, [&] { return in.u32(); });
  const std::string_view name = as_text(in.rest());
  for (size_t site = 0; site < sites.size(); ++site) {
    const Hosted& hosted = *hosted_[site];
    if (hosted.full.host != name) {
      continue;
    }
    Pool& pool = *pools_.at(hosted.full.host);
    const auto is_current = [&](uint32_t id) { return pool.current.contains(id); };
    if (message.type == MessageType::kWantStarter) {
      send(MessageType::kProfile, hosted.stored_starter);
    } else if (message.type == MessageType::kWantShare ||
               (held == std::vector{hosted.starter->id} && pool.dealer.prefers_pool())) {
      if (const auto deal = pool.dealer.next(shares_)) {
        send(MessageType::kShare,
             Writer().u8(static_cast<uint8_t>(deal->kind)).bytes(deal->share->stored).view());
      }
    } else if (!std::ranges::all_of(held, is_current) && relay_has_profiles) {
      const auto deal = pool.dealer.lasting();
      send(MessageType::kProfile, deal ? deal->share->stored : sites[site].profile);
    }
  }
}

}  // namespace refract::client
