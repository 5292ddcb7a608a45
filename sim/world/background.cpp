#include "sim/world/background.hpp"

#include "sim/world/network.hpp"
#include "sim/world/tap_node.hpp"

namespace refract::sim {
namespace {

constexpr Duration kTick = 1ms;
constexpr uint64_t kAlive = 10'000'000;

Bytes hello(crypto::Random& random) {
  Bytes bytes(517);
  SpanWriter out(bytes);
  out.u8(22).u16(0x0301).u16(512).u8(1).u24(508).u16(0x0303);
  out.bytes(random.key()).prefixed(1, random.key());
  return bytes;
}

}  // namespace

Background::Background(World& world) : world_(world) {
  if (world.scenario.handshakes > 0) {
    world.timeline.after(kFleetStart, [this] { tick(); });
  }
  if (world.scenario.queue_ms > 0) {
    world.timeline.after(kFleetStart, [this] { download(); });
  }
}

// One endless download from each decoy through each tap, whose timestamps show the queue.
void Background::download() {
  for (unsigned decoy = 0; decoy < world_.decoys.size(); ++decoy) {
    const Instant sent = world_.now() - world_.network->queue_back(decoy);
    const tcp::Header header{
        .flags = tcp::kAck, .timestamps = {{static_cast<uint32_t>(sent.time_since_epoch() / 1ms)}}};
    const Bytes packet = to_packet(
        tcp::Segment{header, {decoy_address(decoy, true), 443}, {user_address(0, kMostGroups), 1}});
    for (const auto& tap : world_.taps) {
      tap->lets_through(Side::kDecoy, packet);
    }
  }
  if (world_.busy()) {
    world_.timeline.after(20ms, [this] { download(); });
  }
}

void Background::tick() {
  const uint64_t count = world_.scenario.handshakes * kTick / 1s;
  for (uint64_t i = 0; i < count; ++i) {
    play(kAlive + flows_++, true);
    play(flows_ + world_.dice.below(kAlive), false);
  }
  world_.judge.count("background handshakes", count);
  if (world_.busy()) {
    world_.timeline.after(kTick, [this] { tick(); });
  }
}

// The first links and decoys are far busier than the last.
void Background::play(uint64_t flow, bool is_new) {
  const uint64_t hash = flow * 0x9e3779b97f4a7c15;
  const auto skewed = [&](size_t count) { return (hash >> 48) % (1 + (hash >> 32) % count); };
  TapNode& tap = *world_.taps[skewed(world_.taps.size())];
  const Endpoint client{user_address(4 * (flow >> 14), kMostGroups),
                        static_cast<uint16_t>(flow | 0xc000)};
  const Endpoint decoy{decoy_address(skewed(world_.decoys.size()), true), 443};
  const tcp::Seq isn(static_cast<uint32_t>(hash));
  const auto pass = [&](Side from, const tcp::Header& header, ByteView payload = {}) {
    const bool up = from == Side::kClient;
    const tcp::Segment segment{header, up ? client : decoy, up ? decoy : client, payload};
    if (!tap.lets_through(from, to_packet(segment))) {
      world_.judge.violation("P3 a tap dropped or changed an untagged packet", "background");
    }
  };
  const tcp::Header data{.seq = isn + 1, .ack = isn + 1, .flags = tcp::kAck};
  if (is_new) {
    pass(Side::kClient, {.seq = isn, .flags = tcp::kSyn});
    pass(Side::kDecoy, {.seq = isn, .ack = isn + 1, .flags = tcp::kSyn | tcp::kAck});
    pass(Side::kClient, data, hello(random_));
  } else {
    const Bytes record(100, 23);
    pass(Side::kClient, data, record);
    pass(Side::kDecoy, data, record);
  }
}

}  // namespace refract::sim
