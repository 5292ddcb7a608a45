#pragma once

#include <pcap/pcap.h>

#include <atomic>
#include <memory>
#include <thread>

#include "io/system/files.hpp"
#include "wire/address.hpp"
#include "wire/time.hpp"

namespace refract::io {

using Capture = std::unique_ptr<pcap_t, decltype(&pcap_close)>;

// Batches hold many packets of any size; one at a time they must be few and small.
enum class Delivery : uint8_t { kInBatches, kAtOnce };

// Of this machine's packets that pass a pcap filter, with times in nanoseconds. It does not block.
// Throws Error if this user may not capture.
Capture open_capture(const std::string& only, Delivery delivery);

// Writes this machine's packets to and from one server into a capture file, for as long as it
// lives.
class Recorder {
 public:
  // Throws Error if this user may not capture.
  Recorder(const Endpoint& server, const Path& file);

  [[nodiscard]] Instant last_packet() const { return last_packet_; }

 private:
  std::atomic<Instant> last_packet_{};
  Capture capture_;
  std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)> file_;
  std::jthread thread_;
};

}  // namespace refract::io
