#pragma once

#include <optional>

#include "wire/address.hpp"
#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::tcp {

// What Linux keeps about each packet, beside its buffer and at the end of that buffer.
inline constexpr int kPacketDescriptor = 256;
inline constexpr int kPacketTrailer = 320;

inline constexpr std::array kReadShares{0.0, 0.1, 0.3, 0.5, 0.7, 0.9, 0.97, 0.99, 1.0};

// The version whose TCP the decoy's is most like. docs/design/tcp.md lists what differs.
enum class Kernel : uint8_t { kLinux6_18, kLinux6_12, kLinux6_1 };

// Its congestion control. BBR keeps its own pace, or leaves that to the queue `fq`.
enum class Control : uint8_t { kCubic, kBbr, kBbrBehindFq };

// In words for an operator.
std::string_view name_of(Control control);

// What only some network cards do to received packets.
struct Card {
  // The memory of the small block into which the driver copies a short frame, or the headers of one
  // that `fills` its buffer and leaves no room for the trailer. Zero: it copies none.
  uint16_t block = 0;
  uint16_t longest_copy = 0;
  bool fills = false;
  // A segment joins the one before it if it comes within so many microseconds of the first of
  // them. Zero: none does.
  uint16_t merge_time = 0;
  // A segment that joins another keeps its descriptor.
  bool chains = false;

  bool operator==(const Card&) const = default;
};

// The MSS, with options, to which the decoy keeps though both SYNs offer more. Zero: there is none.
struct Clamps {
  uint16_t ipv4 = 0;
  uint16_t ipv6 = 0;

  [[nodiscard]] uint16_t of(const IpAddress& decoy) const { return decoy.is_v4() ? ipv4 : ipv6; }
  bool operator==(const Clamps&) const = default;
};

// How a decoy's Linux is set up, as far as that shows on the wire but not in its handshake. The
// defaults are those of Linux 6.18.
struct Habits {
  uint16_t initial_window = 10;  // segments
  uint16_t ticks_per_second = 250;
  bool slow_start_after_idle = true;
  uint32_t receive_buffer = 131072;
  uint32_t max_receive_buffer = 32 << 20;
  // The memory that the decoy's driver takes for each received packet, which decides how its
  // window grows. Zero: a heap block that fits the packet behind `packet_headroom` bytes.
  uint16_t packet_buffer = 0;
  uint16_t packet_headroom = 64;
  // The room that the kernel was built to leave for headers, which sizes its smallest buffers.
  uint16_t header_room = 256;
  // Microseconds from the arrival of bytes to the server's read of them, at kReadShares.
  std::array<uint16_t, kReadShares.size()> read_delays{10, 20, 30, 45, 70, 150, 400, 1000, 4000};
  // Of 256 timers, how many fire a tick late because another processor had yet to count the tick.
  uint8_t late_timers = 0;
  // Silence before the first keep-alive probe, and between probes. Zero: no probes.
  std::chrono::seconds keepalive{0};
  // A segment of a new length moves the window's limit. Linux 6.18 then also moves the window that
  // the client has earned, down to the limit or up to the last offer. Linux 7.3 leaves that alone.
  bool rescales_window = true;
  // The server learns of new bytes from poll or epoll, which lets a crowded send buffer grow.
  bool polls = true;
  Kernel kernel = Kernel::kLinux6_18;
  Card card;
  // It shrinks its segments when long ones are lost for seconds: see MtuSearch.
  bool probes_mtu = false;
  Control control = Control::kCubic;
  Clamps clamps;

  // `share` is even in [0, 1).
  [[nodiscard]] Duration read_delay(double share) const;

  // In the oldest version that holds them, so that a stored profile keeps its bytes and its id.
  void write(Writer& writer) const;
  // Fails on a version or a value that this stack cannot play.
  static std::optional<Habits> read(Reader& reader);
  // The fields from `kernel` to `control` are stored apart, as are the clamps. Empty if they are
  // the defaults.
  [[nodiscard]] Bytes supplement() const;
  // False for what this stack cannot play.
  [[nodiscard]] bool read_supplement(ByteView stored);

  bool operator==(const Habits&) const = default;
};

}  // namespace refract::tcp
