#include "relay/speaking/successor.hpp"

#include "cover/draw.hpp"
#include "relay/speaking/will.hpp"
#include "tunnel/filler.hpp"

namespace refract::relay {
namespace {

// Less than a retransmission timeout.
constexpr Duration kMostReplayed = 150ms;

// A successor has no key to the client's records, so it only counts their bytes.
class FillerRecords final : public Records {
 public:
  FillerRecords(const tunnel::FillerKey& key, int64_t received) : key_(key), received_(received) {}

  Heard read(ByteView bytes, cover::Player& player, Instant at) override {
    received_ += std::ssize(bytes);
    player.handle_bytes(std::max<int64_t>(received_, 0), at);
    return {};
  }

  void seal(uint64_t offset, MutableBytes record, std::optional<tls::Alert> alert,
            Instant /*now*/) override {
    tunnel::write_filler(key_, offset, record, alert);
  }

 private:
  tunnel::FillerKey key_;
  // Of the visit. Below zero if the dead relay had not acknowledged all of the handshake.
  int64_t received_;
};

// Its lengths are still those of the whole packet.
std::optional<tcp::Header> header_of(const backplane::Passed& passed) {
  ByteArray<backplane::kMaxPacket> packet{};
  std::ranges::copy(passed.view(), packet.begin());
  return tcp::parse_segment(packet, tcp::Checksums::kIgnore);
}

void reset(Context& context, const Notices& notices, tcp::Header last, Tap& gate, Instant now) {
  last.flags = tcp::kRst | tcp::kAck;
  last.sack = {};
  ++last.ip_id;
  const FlowKey& key = notices.flow().key;
  context.port.send(gate, backplane::Kind::kEmit, notices.emit_number(),
                    tcp::to_packet({last, key.decoy, key.client}), now);
}

// Where both ends stand in the visit. `sent` and `received` count from the start of the TCP stream.
cover::PerSide<uint64_t> position(const Will& will, const cover::Visit& visit, uint64_t sent,
                                  uint64_t received) {
  const uint64_t skipped =
      cover::Player(visit, cover::Side::kServer, {}).take_over(will.decoy_records, {});
  return {.client = received - std::min<uint64_t>(received, will.client_script_at),
          .server = sent - will.handoff_at + skipped};
}

}  // namespace

bool lacks_visit(Context& context, const backplane::Orphan& orphan) {
  const auto will = Will::open(orphan.will, context.wills(), orphan.flow);
  return will && !context.settings->catalogue().profile(will->profile);
}

std::unique_ptr<Voice> succeed(Context& context, const Notices& notices,
                               const backplane::ClaimReply& won, Tap& gate, Instant now) {
  auto header = header_of(won.last);
  if (!header || header->has(tcp::kRst)) {
    return nullptr;
  }
  header->seq = {won.next_seq};
  const auto will = Will::open(won.will, context.wills(), won.flow);
  const bool is_usable = will && fits_backplane(will->legacy.terms, won.flow);
  const auto profile = is_usable ? context.settings->catalogue().profile(will->profile) : nullptr;
  const int64_t sent = will ? header->seq - will->legacy.first_byte - won.fin_sent : 0;
  const int64_t received = header->ack - tcp::Seq{won.flow.client_isn} - 1;
  if (!profile || sent < will->handoff_at || received < 0) {
    reset(context, notices, *header, gate, now);
    return nullptr;
  }

  const cover::Seed seed{will->seed};
  const auto calibration = context.calibrations.of(profile->host);
  cover::Visit visit = calibration->applied_to(cover::draw(*profile, seed));
  // A visit's nominal times count from when the client's Finished left it.
  const Instant began = gate.to_local(will->began) - seed.round_trip() / 2;
  const auto offsets = position(*will, visit, sent, received);
  const int64_t counted = received - will->client_script_at;
  Voice::Part part{
      .profile = profile,
      .habits = calibration->applied_to(context.settings->catalogue().habits_for(*profile)),
      .player = cover::Player::resume(std::move(visit), offsets, now, began),
      .records = std::make_unique<FillerRecords>(will->filler_key, counted),
      .offset = static_cast<uint64_t>(sent),
      .handoff_at = will->handoff_at,
      .silent_since = gate.to_local(won.last.time)};
  tcp::LastHeaders last{.next_seq = header->seq,
                        .ack = header->ack,
                        .timestamps = header->timestamps.value_or(tcp::Timestamps{}),
                        .window = header->window,
                        .ip_id = header->ip_id,
                        .fin_sent = won.fin_sent != 0,
                        .at = gate.to_local(won.last.time),
                        .phase = {{gate.to_local(will->began), clock_seed(will->filler_key)}}};
  // The connection runs on from its last packet. It must not send all that fell due since at once.
  const auto skipped =
      std::max(floor<std::chrono::milliseconds>(now - last.at - kMostReplayed), 0ms);
  last.at += skipped;
  last.timestamps.value += skipped.count();
  const Duration to_gate = context.departures.to_gate(gate);
  const tcp::Distance distance{.delay = std::max(will->round_trip - to_gate, 0ns),
                               .jitter = will->jitter,
                               .to_gate = to_gate};
  tcp::Legacy legacy = will->legacy;
  // Linux draws a new label at a timeout, and never goes back.
  legacy.terms.flow_label = header->flow_label;
  auto voice =
      std::make_unique<Voice>(context, notices, std::move(part), legacy, last, distance, now);
  if (!gate.has_link) {
    voice->handle_lost_link();
  }
  return voice;
}

}  // namespace refract::relay
