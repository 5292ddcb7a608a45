#include "client/planning/forecast.hpp"

#include "cover/request_writer.hpp"
#include "tunnel/cookie_frames.hpp"

namespace refract::client {
namespace {

using cover::Side;

constexpr float kHandshakeBytes = 5000;
constexpr float kPacketOverhead = 1.07F;
constexpr int kFrameHeader = 8;

constexpr auto kBinOfTick = [] {
  std::array<uint8_t, kBinTicks.back()> bins{};
  for (size_t bin = 0; bin < kBins; ++bin) {
    std::fill(bins.begin() + kBinTicks[bin], bins.begin() + kBinTicks[bin + 1], bin);
  }
  return bins;
}();

int room_in_cookie(const cover::Visit& visit) {
  const size_t spare = std::max<size_t>(visit.cookie, cover::kOfferRoom) - cover::kOfferRoom;
  return std::max(static_cast<int>(tunnel::cookie_room(spare)) - kFrameHeader, 0);
}

// What the client sends before the relay's first record can have come is HTTP, with room only in a
// body and in the first cookie.
int room_in(const cover::Visit& visit, Side side, size_t index, Duration round_trip) {
  const cover::Step& step = visit.steps[side][index];
  int room = step.size - static_cast<int>(cover::kRecordFrame) - kFrameHeader;
  if (side == Side::kClient && step.nominal < round_trip) {
    const auto parts = std::ranges::equal_range(visit.parts, index, {}, &cover::Part::step);
    const bool body = !parts.empty() && parts.back().kind == cover::Part::Kind::kBody;
    room = body ? std::min<int>(room, parts.back().size) - int{tunnel::Lane::kEarlyOverhead} : 0;
    room += index == visit.first_request() ? room_in_cookie(visit) : 0;
  }
  return step.action == cover::Action::kRecord ? std::max(room, 0) : 0;
}

// When a sender's congestion window lets bytes go.
class Window {
 public:
  explicit Window(Duration round_trip) : round_trip_(round_trip) {}

  Duration send(Duration at, size_t bytes) {
    if (at > round_ + round_trip_) {
      const auto timeouts = (at - round_ - round_trip_) / (round_trip_ + kLeastTimeout);
      size_ = std::max(kInitial, std::max(size_, 2 * used_) >> std::min<int64_t>(timeouts, 8));
      round_ = at;
      used_ = 0;
    }
    for (used_ += bytes; used_ > size_; round_ += round_trip_) {
      used_ -= size_;
      size_ = std::min(2 * size_, kLargest);
    }
    return std::max(at, round_ + round_trip_ * static_cast<int64_t>(used_) / kSpread);
  }

 private:
  static constexpr size_t kInitial = 14'400;
  static constexpr size_t kLargest = 120'000;
  static constexpr int64_t kSpread = kLargest;
  static constexpr Duration kLeastTimeout = 200ms;

  Duration round_trip_;
  Duration round_{};
  size_t size_ = kInitial;
  size_t used_ = 0;
};

}  // namespace

float total(const Series& series, Duration until) {
  float sum = 0;
  for (size_t bin = 0; bin < kBins && kBinTicks[bin + 1] * kTick <= until; ++bin) {
    sum += series[bin];
  }
  return sum;
}

void Forecast::add(const Forecast& other, float times) {
  for (size_t bin = 0; bin < kBins; ++bin) {
    up[bin] += times * other.up[bin];
    down[bin] += times * other.down[bin];
  }
}

void Forecast::slow_to(float rate) {
  float late = 0;
  for (size_t bin = 0; bin < kBins; ++bin) {
    late += down[bin];
    down[bin] = std::min(late, rate * width_of(bin));
    late -= down[bin];
  }
}

Timeline::Timeline(const cover::Visit& visit, Duration round_trip, uint64_t horizon) {
  const Duration finished = 2 * round_trip;
  cover::PerSide<Window> windows{Window(round_trip), Window(round_trip)};
  const auto after = [&](Side side, size_t count) {
    return count == 0 ? finished : slots_[side][count - 1].at;
  };
  const auto ready = [&](Side side) {
    const size_t next = slots_[side].size();
    return next < visit.steps[side].size() &&
           visit.steps[side][next].after_peer <= slots_[other(side)].size();
  };
  wire_bytes_ = kHandshakeBytes;
  cookie_room_ = static_cast<float>(room_in_cookie(visit));
  cover::PerSide<uint32_t> written{};
  // The first of the server's steps that does not arrive, nor does anything that it causes.
  size_t broken = SIZE_MAX;
  // The client writes in order, so a step waits for all that those before it wait for.
  size_t awaited = 0;
  while (ready(Side::kClient) || ready(Side::kServer)) {
    const Side side = ready(Side::kClient) ? Side::kClient : Side::kServer;
    const cover::Step& step = visit.steps[side][slots_[side].size()];
    const Duration cause =
        after(other(side), step.after_peer) + (side == Side::kServer ? round_trip : 0ms);
    const Duration due = std::max(std::max(cause, after(side, step.after_own)) + step.gap,
                                  after(side, slots_[side].size()));
    const Duration at = windows[side].send(due, step.size);
    written[side] += step.size;
    if (written.server >= horizon) {
      broken = std::min(broken, slots_.server.size());
    }
    awaited = std::max<size_t>(awaited, side == Side::kClient ? step.after_peer : 0);
    const bool arrives = (side == Side::kServer ? slots_.server.size() + 1 : awaited) <= broken;
    const int room = arrives ? room_in(visit, side, slots_[side].size(), round_trip) : 0;
    slots_[side].push_back({at, static_cast<float>(room), written[side]});
    wire_bytes_ += arrives ? kPacketOverhead * step.size : 0;
  }
}

void Timeline::project(cover::PerSide<size_t> position, Duration elapsed, Forecast& into) const {
  for (const Side side : {Side::kClient, Side::kServer}) {
    Series& series = side == Side::kClient ? into.up : into.down;
    for (size_t step = position[side]; step < slots_[side].size(); ++step) {
      const size_t tick = std::max(slots_[side][step].at - elapsed, Duration{}) / kTick;
      if (tick >= kBinOfTick.size()) {
        break;
      }
      series[kBinOfTick[tick]] += slots_[side][step].room;
    }
  }
}

Duration Timeline::time_of(Side side, size_t step) const {
  return step < slots_[side].size() ? slots_[side][step].at : Duration::max();
}

float Timeline::room(Side sender, Duration until) const {
  float sum = 0;
  for (const Slot& slot : slots_[sender]) {
    sum += slot.at <= until ? slot.room : 0;
  }
  return sum;
}

float Timeline::sent_bytes() const {
  return kHandshakeBytes / 2 + (slots_.client.empty() ? 0 : slots_.client.back().end);
}

Duration Timeline::steady_until(size_t position, Duration gap) const {
  const std::vector<Slot>& slots = slots_.server;
  Duration last =
      position == 0 || slots.empty() ? 0ms : slots[std::min(position, slots.size()) - 1].at;
  for (; position < slots.size() && slots[position].at - last <= gap; ++position) {
    last = slots[position].room > 0 ? slots[position].at : last;
  }
  return last;
}

}  // namespace refract::client
