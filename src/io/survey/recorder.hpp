#pragma once

#include <pcap/pcap.h>

#include <memory>
#include <thread>

#include "io/system/files.hpp"
#include "wire/address.hpp"

namespace refract::io {

// Writes this machine's packets to and from one server into a capture file, for as long as it
// lives.
class Recorder {
 public:
  // Throws Error if this user may not capture.
  Recorder(const Endpoint& server, const Path& file);

 private:
  std::unique_ptr<pcap_t, decltype(&pcap_close)> capture_{nullptr, pcap_close};
  std::unique_ptr<pcap_dumper_t, decltype(&pcap_dump_close)> file_{nullptr, pcap_dump_close};
  std::jthread thread_;
};

}  // namespace refract::io
