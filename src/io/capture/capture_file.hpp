#pragma once

#include <zlib.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "wire/bytes.hpp"
#include "wire/time.hpp"

namespace refract::io {

// A pcap or pcapng file, gzipped or not. libpcap cannot read one whose interfaces differ, as those
// of a merged file do. Everything throws Error, naming the file and the cause.
class CaptureFile {
 public:
  struct Frame {
    // The innermost IP packet. Empty if the frame holds something else.
    ByteView packet;
    // On the capture's own clock.
    Instant at;
    uint32_t interface = 0;
  };

  explicit CaptureFile(std::filesystem::path path);

  // It is valid until the next call. A packet that was not captured whole is an error.
  std::optional<Frame> next();

  [[nodiscard]] size_t interfaces() const { return interfaces_.size(); }
  // The file ends in mid-packet, as when its writer was killed.
  [[nodiscard]] bool is_cut_off() const { return cut_off_; }

 private:
  struct Interface {
    uint16_t link = 0;
    uint64_t ticks_per_second = 1'000'000;
    int64_t offset_seconds = 0;
  };

  bool read(size_t size, bool may_end = false);
  uint64_t number(Reader& in, size_t width) const;
  std::optional<Frame> next_record();
  std::optional<Frame> next_block();
  bool read_section_header();
  void add_interface(Reader in);
  Frame frame(uint32_t interface, uint64_t ticks, ByteView bytes, size_t length) const;

  std::filesystem::path path_;
  std::unique_ptr<gzFile_s, decltype(&gzclose)> file_;
  Bytes buffer_;
  std::vector<Interface> interfaces_;
  bool has_blocks_ = false;
  bool little_endian_ = false;
  bool cut_off_ = false;
};

// Hands over each IP packet of a file.
void read_capture(const std::filesystem::path& path,
                  const std::function<void(ByteView packet, Instant captured)>& handle);

}  // namespace refract::io
