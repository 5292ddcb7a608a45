#include "relay/taps/leaving_out.hpp"

namespace refract::relay {
namespace {

// A shard that lacks half of the taps is itself at fault, and names none.
backplane::TapIds lacked(const Taps& taps, size_t region, Instant now) {
  backplane::TapIds ids{};
  size_t count = 0;
  for (const auto& [id, tap] : taps) {
    if (tap.region == region && tap.standing(now) >= Standing::kLate && count++ < ids.size()) {
      ids[count - 1] = id;
    }
  }
  return count == 0 || 2 * count < size_of_region(taps, region) ? ids : backplane::TapIds{};
}

// 0 after the last.
uint16_t next_in_series(const Taps& taps, size_t region, uint16_t after) {
  const auto found = std::find_if(taps.upper_bound(after), taps.end(), [&](const auto& each) {
    return each.second.region == region && each.second.is_in_series;
  });
  return found == taps.end() ? 0 : found->first;
}

}  // namespace

size_t size_of_region(const Taps& taps, size_t region) {
  return std::ranges::count(taps, region, [](const auto& each) { return each.second.region; });
}

void report_on_taps(const Taps& taps, Tap& to, backplane::Ping& ping, Instant now) {
  to.lapsed = to.lapse.spans(now, now) ? backplane::lapse_mark(to.mark()) : to.lapsed;
  ping.lapsed = to.lapsed;
  ping.lacks = lacked(taps, to.region, now);
  ping.in_series = to.told_in_series = next_in_series(taps, to.region, to.told_in_series);
  // A flow that went without a tap may have ended here, and its decoy still be trying at the fence.
  const auto was_left_out = [&](const Tap& tap) {
    return tap.region == to.region && now < tap.left_out_at + backplane::kLongLinger;
  };
  ping.is_intact =
      static_cast<uint8_t>((ping.memory & backplane::Ping::kWhole) != 0 && !was_left_out(to));
  if (std::ranges::any_of(taps, was_left_out, &Taps::value_type::second)) {
    ping.memory &= ~backplane::Ping::kWhole;
  }
}

void hear_stamp(Taps& taps, const Tap& from, Instant stamp, Instant now) {
  if (const Duration missed = stamp - now - from.most_ahead; missed > 0s) {
    for (auto& [id, tap] : taps) {
      tap.most_ahead += missed;
      tap.lapse.shorten(missed);
    }
  }
}

void hear_words(Taps& taps, const Tap& from, const backplane::Pong& pong, Instant now) {
  for (const uint16_t id : pong.lapsed) {
    const auto found = id != 0 && pong.roster == from.roster ? taps.find(id) : taps.end();
    if (found != taps.end() && id != from.id && found->second.region == from.region) {
      found->second.lapse.note_word(from.id, pong.echo + backplane::kLapseWord,
                                    size_of_region(taps, from.region), now);
    }
  }
}

}  // namespace refract::relay
