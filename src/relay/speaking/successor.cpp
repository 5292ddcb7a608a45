#include "relay/speaking/successor.hpp"

#include "cover/draw.hpp"
#include "relay/speaking/filler_records.hpp"
#include "relay/speaking/will.hpp"

namespace refract::relay {
namespace {

// Less than a retransmission timeout.
constexpr Duration kMostReplayed = 150ms;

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

// A block that reports a duplicate lies below the acknowledgement, or inside another.
std::vector<tcp::SeqRange> sacked_of(const backplane::History& history, const tcp::Header& last) {
  constexpr int64_t kMostHeld = 4 << 20;
  std::vector<tcp::SeqRange> blocks;
  blocks.reserve(history.sacked.size() + last.sack.count);
  for (const auto& [start, end] : history.sacked) {
    blocks.push_back({{start}, {end}});
  }
  std::ranges::sort(blocks, {}, [&](const tcp::SeqRange& block) { return block.start - last.ack; });
  std::ranges::reverse_copy(last.sack.view(), std::back_inserter(blocks));
  std::erase_if(blocks, [&](const tcp::SeqRange& block) {
    return block.start <= last.ack || block.size() <= 0 ||
           block.start - last.ack + block.size() > kMostHeld;
  });
  return blocks;
}

// Of the last packet, if the gate does not know.
Instant time_of(backplane::Stamp stamp, const backplane::ClaimReply& won, const Tap& gate) {
  return gate.to_local(stamp.is_known() ? stamp.near(won.last.time) : won.last.time);
}

std::optional<tcp::Repeats> repeats_of(const backplane::ClaimReply& won, const Tap& gate) {
  const backplane::History& history = won.will.history;
  if (history.repeats == 0 || !history.sent_before.is_known()) {
    return std::nullopt;
  }
  return tcp::Repeats{.last = {{history.seq}, {history.seq + history.length}},
                      .pushes = (history.flags & tcp::kPsh) != 0,
                      .count = history.repeats,
                      .first_at = time_of(history.first_repeat, won, gate),
                      .last_at = time_of(history.sent, won, gate),
                      .pause = history.sent.since(history.sent_before)};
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
  Voice::Part part{
      .profile = profile,
      .habits = calibration->applied_to(context.settings->catalogue().habits_for(*profile)),
      .player = cover::Player::resume(std::move(visit), offsets, now, began),
      .records = std::make_unique<FillerRecords>(profile, will->filler_key, received,
                                                 will->client_script_at),
      .offset = static_cast<uint64_t>(sent),
      .handoff_at = will->handoff_at,
      .silent_since = time_of(won.will.history.advanced, won, gate)};
  tcp::LastHeaders last{.next_seq = header->seq,
                        .ack = header->ack,
                        .timestamps = header->timestamps.value_or(tcp::Timestamps{}),
                        .window = header->window,
                        .ip_id = header->ip_id,
                        .fin_sent = won.fin_sent != 0,
                        .at = gate.to_local(won.last.time),
                        .phase = {{gate.to_local(will->began), clock_seed(will->filler_key)}},
                        .sacked = sacked_of(won.will.history, *header),
                        .repeats = repeats_of(won, gate),
                        .informed_at = now + will->jitter + 1ms};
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
  // An ICMP error or a black hole may have changed these since the will was made.
  legacy.terms.dont_fragment = header->dont_fragment;
  if (won.will.history.mss != 0) {
    legacy.terms.client_mss = std::min(legacy.terms.client_mss, won.will.history.mss);
  }
  auto voice =
      std::make_unique<Voice>(context, notices, std::move(part), legacy, last, distance, now);
  if (!gate.has_link() || gate.unlinked_until() > began) {
    voice->handle_lost_link();
  }
  return voice;
}

}  // namespace refract::relay
