#include "relay/speaking/owner.hpp"

#include "cover/draw.hpp"
#include "crypto/elligator.hpp"
#include "relay/tunnels/session.hpp"
#include "tunnel/cookie_frames.hpp"
#include "tunnel/exit_key.hpp"

namespace refract::relay {
namespace {

// Collects the records that the gate silenced, for the sake of the tickets among them: only the
// decoy's own can be resumed.
class Tickets {
 public:
  explicit Tickets(const Takeover& takeover)
      : first_(takeover.follower.trace().from_decoy.front().end() +
               std::ssize(takeover.follower.decoy_bytes())),
        offer_(takeover.found.offer),
        number_(takeover.preamble) {}

  // The records not yet returned, up to the last ticket so far.
  Bytes add(const tcp::Segment& segment) {
    size_t wanted = 0;
    const int64_t offset = segment.seq - first_;
    if (offset < 0 || offset > std::ssize(held_) + returned_ + kMaxAhead) {
      return {};
    }
    reassembler_.add(offset, segment.payload, [&](ByteView bytes) {
      while (const auto record = splitter_.next(bytes)) {
        append(held_, *record);
        wanted = is_ticket(*record, number_++, offer_) ? held_.size() : wanted;
      }
    });
    Bytes records(held_.begin(), held_.begin() + wanted);
    held_.erase(held_.begin(), held_.begin() + wanted);
    returned_ += std::ssize(records);
    return records;
  }

 private:
  static constexpr int64_t kMaxAhead = 4096;

  tcp::Seq first_;
  crypto::Offer offer_;
  // Of the decoy's next record after its handshake.
  size_t number_;
  tcp::Reassembler reassembler_;
  tls::RecordSplitter splitter_;
  Bytes held_;
  int64_t returned_ = 0;
};

class TunnelRecords final : public Records {
 public:
  TunnelRecords(Context& context, Takeover& takeover, Instant now)
      : profile_(takeover.profile),
        lane_(tunnel::Role::kRelay, takeover.tag_secret),
        session_(takeover.session ? takeover.session : greet(context, takeover, now)),
        offset_(takeover.found.script_at - takeover.found.inserted),
        plain_(std::move(takeover.found.client_cipher)),
        tickets_(std::make_unique<Tickets>(takeover)) {
    // A tunnel that has ended during the claim still gives the key of the client's records.
    if (session_ && (!lane_.attach(session_->tunnel()) || session_->ended())) {
      leave();
    }
    // The records before the offer's hold no request, and so no frames.
    if (const FoundOffer& found = takeover.found; session_ && takeover.session) {
      session_->account();
      open_cookie(lane_, found.record_end - found.inserted, found.cookie_frames,
                  arrival(takeover.follower.trace(), found.record_end));
    }
  }

  Heard read(ByteView bytes, cover::Player& player, Instant at) override {
    using enum Heard::Kind;
    Heard heard;
    while (const auto record = splitter_.next(bytes)) {
      const Heard::Kind kind = open(*record, at);
      // The client did not send it, so it takes no room in the client's stream.
      if (kind == kOddity && profile_->limits.ignores(*record, ignored_++)) {
        continue;
      }
      if (kind == kOddity || kind == kFatalAlert) {
        return {kind, cover::oddity_of(*record)};
      }
      heard.kind = kind;
      ignored_ = 0;
      offset_ += record->size();
      player.handle_clients_record(record->size(), at);
      poke(at);
    }
    return heard;
  }

  void seal(uint64_t offset, MutableBytes record, std::optional<tls::Alert> alert,
            Instant now) override {
    poke(now);
    if (alert) {
      lane_.seal_alert(offset, record, *alert);
    } else {
      lane_.seal(offset, record, now);
    }
  }

  void handle_silenced(const tcp::Segment& segment) override {
    const Bytes records = tickets_ ? tickets_->add(segment) : Bytes();
    if (session_ && !records.empty()) {
      // A ticket is not worth waiting for room.
      session_->tunnel()->send_message(tunnel::MessageType::kSilenced,
                                       Writer().u32(lane_.id()).bytes(records).view());
    }
  }

  void handle_delivered(uint64_t offset, Instant at) override { lane_.delivered(offset, at); }
  void handle_stall() override { leave(); }

  bool prefetch(unsigned part, Expected expected) const override {
    const tunnel::Tunnel* tunnel = lane_.tunnel();
    if (tunnel == nullptr) {
      return false;
    }
    if (part == 0) {
      prefetch_object(&lane_.flow());
      expected.record ? tunnel->prefetch() : refract::prefetch(tunnel);
      return true;
    }
    if (part == 1 && expected.acks) {
      lane_.flow().sent.prefetch(lane_.flow().delivered);
    }
    if (!expected.record) {
      return false;
    }
    if (part == 1) {
      prefetch_object(session_.get());
      expected.clients_record ? tunnel->prefetch_for_acks() : tunnel->prefetch_queues(lane_.flow());
      return true;
    }
    lane_.prefetch_key();
    if (!expected.clients_record) {
      tunnel->prefetch_stream();
    }
    return false;
  }

 private:
  std::shared_ptr<Session> greet(Context& context, const Takeover& takeover, Instant now) {
    const tunnel::Greeting greeting{
        .tunnel = tunnel::new_tunnel_id(takeover.found.offer.tunnel, context.random.u64()),
        .relay = context.home.relay,
        .shard = context.home.shard};
    const auto tag = takeover.found.client_random;
    const auto welcome = tunnel::welcome(greeting, takeover.tag_secret, crypto::reveal(tag),
                                         takeover.station_key, context.random);
    if (!welcome) {
      return nullptr;
    }
    auto session =
        std::make_shared<Session>(context, greeting.tunnel, welcome->secret, now, takeover.place);
    context.sessions.add(session);
    lane_.greet(welcome->greeting, session->has_small_seat());
    return session;
  }

  // The client speaks to the decoy, under the real keys, until it has seen a record of ours.
  Heard::Kind open(ByteView record, Instant at) {
    if (session_ && !session_->ended()) {
      // The record may draw credit, and the tunnel may have been idle since memory was plentiful.
      session_->account();
    }
    std::optional<tls::Alert> alert;
    Bytes buffer;
    if (const auto plain = plain_ ? plain_->open(record, buffer) : std::nullopt) {
      if (plain->type == tls::ContentType::kAlert && plain->content.size() == 2) {
        alert = static_cast<tls::Alert>(plain->content[1]);
      } else {
        lane_.open_early(offset_ + record.size(), plain->content, at);
      }
    } else if (const auto opened = lane_.open(offset_, record, at)) {
      alert = opened->alert;
      // It has answered us, so the decoy's tickets came long ago.
      plain_.reset();
      tickets_.reset();
    } else {
      return Heard::Kind::kOddity;
    }
    if (!alert) {
      return Heard::Kind::kNothing;
    }
    return alert == tls::Alert::kCloseNotify ? Heard::Kind::kClose : Heard::Kind::kFatalAlert;
  }

  void poke(Instant now) {
    if (session_ && session_->ended()) {
      leave();
    } else if (session_) {
      session_->poke(now);
    }
  }

  void leave() {
    if (std::exchange(session_, nullptr)) {
      lane_.detach();
    }
  }

  std::shared_ptr<const cover::Profile> profile_;
  // Since the last record that opened.
  uint8_t ignored_ = 0;
  tunnel::Lane lane_;
  std::shared_ptr<Session> session_;
  tls::RecordSplitter splitter_;
  uint64_t offset_;
  std::optional<tls::RecordCipher> plain_;
  std::unique_ptr<Tickets> tickets_;
};

// The client's bytes since the start of the visit, as they passed the tap.
std::vector<std::pair<Bytes, Instant>> early_bytes(const Takeover& takeover) {
  std::vector<std::pair<Bytes, Instant>> pieces;
  const ByteView all = takeover.follower.client_bytes();
  for (size_t start = takeover.found.script_at; start < all.size();) {
    const auto header = tls::RecordHeader::parse(all.subspan(start));
    const size_t end =
        std::min(all.size(), start + tls::kHeaderSize + (header ? header->length : 0));
    pieces.emplace_back(to_bytes(all.subspan(start, end - start)),
                        arrival(takeover.follower.trace(), end));
    start = end;
  }
  return pieces;
}

}  // namespace

std::unique_ptr<Voice> take_over(Context& context, const Notices& notices, Takeover takeover,
                                 Instant now) {
  Calibration& calibration = *takeover.calibration;
  std::unique_ptr<OwnTimer> timer;
  if (context.calibrations.may_time_flow(now)) {
    timer = std::make_unique<OwnTimer>(takeover.calibration, takeover.follower.trace(),
                                       takeover.distance);
  }
  std::unique_ptr<ShortestTrip> shortest_trip;
  if (takeover.distance.least_queue > 0ns && takeover.dated_late == 0ns) {
    shortest_trip = std::make_unique<ShortestTrip>(takeover.follower.trace());
    takeover.distance.allow(shortest_trip->value());
  }
  takeover.follower.add_jitter(takeover.distance, takeover.jitter_seed);
  const Instant finished = arrival(takeover.follower.trace(), takeover.found.script_at);
  const cover::Seed seed{takeover.found.offer.seed};
  const auto load = calibration.load_in(takeover.follower.trace(), seed.resumed(),
                                        static_cast<uint16_t>(takeover.jitter_seed));
  Voice::Part part{
      .profile = takeover.profile,
      .habits = calibration.applied_to(context.settings->catalogue().habits_for(*takeover.profile)),
      .player = {calibration.applied_to(cover::draw(*takeover.profile, seed, load),
                                        takeover.distance.is_queued()),
                 cover::Side::kServer, finished},
      .records = std::make_unique<TunnelRecords>(context, takeover, now),
      .offset = takeover.follower.decoy_bytes().size(),
      .timer = std::move(timer),
      .shortest_trip = std::move(shortest_trip)};
  part.player.take_over(takeover.preamble, now);
  const auto early = early_bytes(takeover);
  auto voice = std::make_unique<Voice>(context, notices, std::move(part),
                                       std::move(takeover.follower), takeover.distance);
  for (const auto& [bytes, at] : early) {
    voice->receive(bytes, at);
  }
  return voice;
}

}  // namespace refract::relay
