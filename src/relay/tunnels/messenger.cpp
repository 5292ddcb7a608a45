#include "relay/tunnels/messenger.hpp"

namespace refract::relay {
namespace {

using tunnel::MessageType;

constexpr size_t kTokensPerRequest = 32;
constexpr size_t kMaxOwed = 64;

}  // namespace

void Messenger::tell_seat() {
  if (told_seat_ != holder_.seat_size() &&
      tunnel_.send_message(MessageType::kSeat, context_.seats.seat_of(holder_).store())) {
    told_seat_ = holder_.seat_size();
  }
}

void Messenger::tell_places() {
  const uint32_t places = context_.settings->fleet().limits.streams_per_tunnel;
  if (clients_places_ && told_places_ != places &&
      tunnel_.send_message(MessageType::kPlaces, Writer().u32(places).view())) {
    told_places_ = places;
  }
}

void Messenger::answer(const tunnel::Message& message, Instant now) {
  const std::shared_ptr<const Settings>& settings = context_.settings;
  Reader request(message.body);
  if (message.type == MessageType::kWantTokens) {
    const auto tokens = std::make_shared<Bytes>(issue_tokens());
    owe({MessageType::kTokens, *tokens, tokens});
  } else if (message.type == MessageType::kCheckShares) {
    check_shares(request);
  } else if (message.type == MessageType::kWantShare) {
    deal_share(settings->catalogue().named(as_text(message.body)));
  } else if (message.type == MessageType::kWantStarter) {
    if (const Catalogue::Decoy* decoy = settings->catalogue().named(as_text(request.rest()))) {
      owe({MessageType::kProfile, decoy->script->stored_starter, decoy->script});
    }
  } else if (message.type == MessageType::kWantCatalogue) {
    part_ = {.place = request.u64(), .digest = request.u64()};
    offer_catalogue(*part_);
  } else if (message.type == MessageType::kWantBundle) {
    bundle_serial_ = request.u64();
    bundle_mark_ = tunnel::BundleMark::read(request);
    offer_bundle();
    // A user who only chats would never have a turn. Such requests are spread over the hour.
    if (std::ranges::count(owed_, MessageType::kBundleRest, &Owed::type) > 0) {
      context_.seats.ask(holder_, now);
    }
  } else if (message.type == MessageType::kPlaces) {
    clients_places_ = request.u32();
    tell_places();
  } else if (message.type == MessageType::kWantPlaces) {
    places_wanted_ += request.u32();
    places_wanted_ = std::min<size_t>(places_wanted_, request.u32());
  } else if (message.type == MessageType::kWantTurn) {
    context_.seats.ask(holder_, now);
    told_seat_.reset();
    tell_seat();
  }
}

void Messenger::check_shares(Reader& request) {
  std::vector<uint32_t> held(request.u8());
  std::ranges::generate(held, [&] { return request.u32(); });
  const Catalogue::Decoy* decoy = context_.settings->catalogue().named(as_text(request.rest()));
  if (decoy == nullptr || std::ranges::all_of(held, [&](uint32_t id) {
        return std::ranges::count(decoy->current, id) > 0;
      })) {
    return;
  }
  // New clients come in crowds, and would all repeat the few recordings of a listed profile.
  const bool is_new = held.size() == 1 && (held[0] == decoy->script->starter.id ||
                                           context_.settings->catalogue().is_sample(held[0]));
  if (is_new && decoy->dealer->prefers_pool()) {
    deal_share(decoy);
  } else if (const auto deal = decoy->dealer->lasting()) {
    owe({MessageType::kProfile, deal->share->stored, deal->share});
  } else {
    owe({MessageType::kProfile, decoy->script->stored, decoy->script});
  }
}

void Messenger::deal_share(const Catalogue::Decoy* decoy) {
  if (decoy == nullptr || owed_.size() >= kMaxOwed) {
    return;
  }
  if (const auto deal = decoy->dealer->next(shares_)) {
    const auto body = std::make_shared<Bytes>(
        Writer().u8(static_cast<uint8_t>(deal->kind)).bytes(deal->share->stored).take());
    owed_.push_back({MessageType::kShare, *body, body});
    send_owed();
  }
}

void Messenger::offer_catalogue(Part& held) {
  held.checked = context_.settings;
  const auto part = std::make_shared<Bytes>(context_.settings->catalogue().part(held.place));
  const uint64_t before = std::exchange(held.digest, config::listings_digest(*part));
  if (before != held.digest && (before != 0 || !part->empty())) {
    owe({MessageType::kCatalogue, *part, part});
  }
}

// A client asks only hourly, and by then its last decoy may have been replaced.
void Messenger::follow_catalogue() {
  if (part_ && holder_.seat_size() < tunnel::Seat::Size::kSmall &&
      part_->checked.lock() != context_.settings) {
    offer_catalogue(*part_);
  }
}

void Messenger::offer_bundle() {
  const std::shared_ptr<const Settings>& settings = context_.settings;
  if (bundle_serial_ >= settings->bundle_serial()) {
    return;
  }
  bundle_serial_ = settings->bundle_serial();
  const ByteView text = as_bytes(*settings->bundle());
  const tunnel::BundleMark from = bundle_mark_.within(settings->bundle_digest(), text.size());
  owe({MessageType::kBundleRest, text.subspan(from.offset), settings->bundle(), from.encode()});
}

void Messenger::owe(Owed message) {
  // It could never leave, and would hold up all that follows.
  if (message.body.size() > tunnel::max_message(tunnel::Role::kClient)) {
    return;
  }
  const auto older = std::ranges::find_if(owed_, [&](const Owed& other) {
    return other.type == message.type &&
           (message.type != MessageType::kProfile || other.body.data() == message.body.data());
  });
  if (older != owed_.end()) {
    *older = std::move(message);
  } else if (message.type != MessageType::kProfile || owed_.size() < kMaxOwed) {
    owed_.push_back(std::move(message));
  }
  send_owed();
}

// Profiles together are more than the tunnel buffers, so each message waits for room.
void Messenger::send_owed() {
  tell_seat();
  tell_places();
  const bool takes_bulk =
      told_seat_ == holder_.seat_size() && told_seat_ < tunnel::Seat::Size::kSmall;
  for (auto next = owed_.begin(); next != owed_.end();) {
    // Every tunnel gets the same bundle and profiles, so memory must not grow with their number.
    const bool is_shared =
        next->type == MessageType::kBundleRest || next->type == MessageType::kProfile;
    if (!takes_bulk && next->body.size() >= tunnel::Seat::kBulk) {
      ++next;
    } else if (tunnel_.send_message(next->type, next->body, next->preface,
                                    is_shared ? next->keeps_body : nullptr)) {
      next = owed_.erase(next);
    } else {
      return;
    }
  }
}

Bytes Messenger::issue_tokens() {
  Writer tokens;
  for (size_t i = 0; i < kTokensPerRequest; ++i) {
    const auto token = context_.mint.issue(context_.home, context_.wall_time, context_.random);
    tokens.bytes(token.block).bytes(token.secret);
  }
  return tokens.take();
}

}  // namespace refract::relay
