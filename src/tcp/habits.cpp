#include "tcp/habits.hpp"

#include <cmath>

namespace refract::tcp {
namespace {

constexpr uint8_t kFirstVersion = 1;
constexpr uint8_t kNewestVersion = 2;

bool is_playable(const Habits& habits) {
  return habits.initial_window >= 1 && habits.initial_window <= 1000 &&
         habits.ticks_per_second >= 100 && habits.ticks_per_second <= 1000 &&
         habits.receive_buffer >= 4096 && habits.receive_buffer <= habits.max_receive_buffer &&
         habits.max_receive_buffer <= 1 << 30 && habits.packet_headroom <= 1024 &&
         habits.header_room <= 1024 && std::ranges::is_sorted(habits.read_delays);
}

}  // namespace

std::string_view name_of(Control control) {
  return std::array{"CUBIC", "BBR", "BBR behind fq"}.at(static_cast<size_t>(control));
}

Duration Habits::read_delay(double share) const {
  const size_t above = std::ranges::upper_bound(kReadShares, share) - kReadShares.begin();
  const double part =
      (share - kReadShares.at(above - 1)) / (kReadShares.at(above) - kReadShares.at(above - 1));
  // Delays spread over orders of magnitude, so the line is drawn between their logarithms.
  const double low = read_delays.at(above - 1) + 1.0;
  const double micros = low * std::pow((read_delays.at(above) + 1.0) / low, part) - 1;
  return std::chrono::round<Duration>(micros * 1us);
}

void Habits::write(Writer& writer) const {
  const uint8_t version = rescales_window && polls ? kFirstVersion : kNewestVersion;
  writer.u8(version).u16(initial_window).u16(ticks_per_second).u8(slow_start_after_idle);
  writer.u32(receive_buffer).u32(max_receive_buffer).u16(packet_buffer).u16(packet_headroom);
  writer.u16(header_room).u8(late_timers).u16(keepalive.count());
  for (const uint16_t delay : read_delays) {
    writer.u16(delay);
  }
  if (version > kFirstVersion) {
    writer.u8(rescales_window).u8(polls);
  }
}

std::optional<Habits> Habits::read(Reader& reader) {
  const uint8_t version = reader.u8();
  Habits habits{.initial_window = reader.u16(),
                .ticks_per_second = reader.u16(),
                .slow_start_after_idle = reader.u8() != 0,
                .receive_buffer = reader.u32(),
                .max_receive_buffer = reader.u32(),
                .packet_buffer = reader.u16(),
                .packet_headroom = reader.u16(),
                .header_room = reader.u16(),
                .late_timers = reader.u8(),
                .keepalive = std::chrono::seconds(reader.u16())};
  std::ranges::generate(habits.read_delays, [&] { return reader.u16(); });
  if (version > kFirstVersion) {
    habits.rescales_window = reader.u8() != 0;
    habits.polls = reader.u8() != 0;
  }
  if (!reader.ok() || version < kFirstVersion || version > kNewestVersion || !is_playable(habits)) {
    return std::nullopt;
  }
  return habits;
}

Bytes Habits::supplement() const {
  Writer writer;
  const bool paces = control != Control::kCubic;
  if (kernel != Habits().kernel || card != Card() || probes_mtu || paces) {
    writer.u8(static_cast<uint8_t>(kernel));
    writer.u16(card.block).u16(card.longest_copy).u8(card.fills);
    writer.u16(card.merge_time).u8(card.chains);
  }
  if (probes_mtu || paces) {
    writer.u8(probes_mtu);
  }
  if (paces) {
    writer.u8(static_cast<uint8_t>(control));
  }
  return writer.take();
}

bool Habits::read_supplement(ByteView stored) {
  Reader reader(stored);
  kernel = Kernel{reader.u8()};
  card = {reader.u16(), reader.u16(), reader.u8() != 0, reader.u16(), reader.u8() != 0};
  probes_mtu = !reader.empty() && reader.u8() != 0;
  control = reader.empty() ? Control::kCubic : Control{reader.u8()};
  return reader.done() && kernel <= Kernel::kLinux6_1 && control <= Control::kBbrBehindFq &&
         (card.block > 0 || (card.longest_copy == 0 && !card.fills));
}

}  // namespace refract::tcp
