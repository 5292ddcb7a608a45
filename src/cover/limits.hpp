#pragma once

#include <array>
#include <vector>

#include "cover/visit.hpp"

namespace refract::cover {

// How a server ends a connection that it has given up on.
struct Parting {
  // Their sizes on the wire. One of kAlertSize is an alert.
  std::vector<uint16_t> records{kAlertSize};
  // From the last of them to the close.
  uint16_t linger_ms = 0;
  bool resets = false;
  // Between the records. Zeros at the end are left out.
  std::vector<uint16_t> pauses_ms;
  // It only half-closes, and reads on for so long if the client is silent.
  uint16_t reads_on_ms = 0;

  bool operator==(const Parting&) const = default;
};

struct Timeout {
  // Of silence.
  uint32_t ms = 0;
  Parting parting;

  bool operator==(const Timeout&) const = default;
};

// Records that anybody on the path can make, and that do not open.
enum class Oddity : uint8_t {
  kForged,
  kEmpty,
  kOverlong,
  kChangeCipherSpec,
  kPlainAlert,
  kPlainHandshake,
};
inline constexpr size_t kOddities = 6;

// `record` has at least its header.
Oddity oddity_of(ByteView record);
Bytes example_of(Oddity oddity);

struct Tolerance {
  // So many in a row are ignored.
  uint8_t ignored = 0;
  Parting parting;

  bool operator==(const Tolerance&) const = default;
};

// What no ordinary visit shows of a server, and `refractctl profile probe` finds out. The defaults
// are nginx's.
struct Limits {
  static constexpr uint32_t kLongestMs = 3'600'000;
  static constexpr size_t kMostRecords = 8;

  // Between requests, and in the middle of a request's body.
  Timeout idle{75'000};
  Timeout unfinished{60'000};
  // By Oddity.
  std::array<Tolerance, kOddities> odd;
  // As in a Parting, after a visit's own close.
  uint16_t reads_on_ms = 0;

  [[nodiscard]] const Tolerance& of(Oddity oddity) const {
    return odd[static_cast<size_t>(oddity)];
  }
  // Whether the server ignores this record after so many odd ones in a row.
  [[nodiscard]] bool ignores(ByteView record, uint8_t before) const {
    return before < of(oddity_of(record)).ignored;
  }

  // No probe gives exactly the defaults.
  [[nodiscard]] bool is_probed() const { return *this != Limits{}; }

  bool operator==(const Limits&) const = default;
};

}  // namespace refract::cover
