// The formats are those of draft-ietf-opsawg-pcap and draft-ietf-opsawg-pcapng.

#include "io/capture/capture_file.hpp"

#include <cstring>

#include "io/capture/layers.hpp"
#include "wire/error.hpp"

namespace refract::io {
namespace {

constexpr uint32_t kMicrosecondMagic = 0xa1b2c3d4;
constexpr uint32_t kNanosecondMagic = 0xa1b23c4d;
constexpr uint32_t kByteOrderMagic = 0x1a2b3c4d;
constexpr uint32_t kSectionBlock = 0x0a0d0d0a;
constexpr uint32_t kInterfaceBlock = 1;
constexpr uint32_t kOldPacketBlock = 2;
constexpr uint32_t kUntimedPacketBlock = 3;
constexpr uint32_t kPacketBlock = 6;
// A block's type, and its length at both ends.
constexpr size_t kBlockFrame = 12;
constexpr size_t kLongestBlock = 16 << 20;
constexpr uint64_t kBillion = 1'000'000'000;

}  // namespace

CaptureFile::CaptureFile(std::filesystem::path path)
    : path_(std::move(path)), file_(gzopen(path_.c_str(), "rbe"), gzclose) {
  if (!file_) {
    throw Error("cannot read {} as a capture: {}", path_.string(), std::strerror(errno));
  }
  // Rotation leaves an empty file behind if no packet came.
  if (!read(4, true) && !cut_off_) {
    return;
  }
  little_endian_ = buffer_[0] != kMicrosecondMagic >> 24;
  Reader in(buffer_);
  const uint64_t magic = number(in, 4);
  has_blocks_ = magic == kSectionBlock;
  const bool has_records = magic == kMicrosecondMagic || magic == kNanosecondMagic;
  if (has_blocks_ ? !read_section_header() : !has_records || !read(20)) {
    throw Error(
        "cannot read {} as a capture: it is neither pcap nor pcapng. Only gzip is unpacked, and "
        "editcap converts other formats",
        path_.string());
  }
  if (has_records) {
    Reader link(ByteView(buffer_).last(4));
    interfaces_.push_back({.link = static_cast<uint16_t>(number(link, 4))});
    interfaces_[0].ticks_per_second *= magic == kNanosecondMagic ? 1000 : 1;
  }
}

// Fills buffer_. False at the end of the file.
bool CaptureFile::read(size_t size, bool may_end) {
  if (size > kLongestBlock) {
    throw Error("cannot read all of {}: it is damaged", path_.string());
  }
  buffer_.resize(size);
  const int count = gzread(file_.get(), buffer_.data(), size);
  int error = Z_OK;
  const char* cause = gzerror(file_.get(), &error);
  if (error != Z_OK && error != Z_BUF_ERROR) {
    throw Error("cannot read all of {}", cause);
  }
  const bool whole = std::cmp_equal(count, size);
  cut_off_ |= !whole && (count > 0 || !may_end || error != Z_OK);
  return whole;
}

uint64_t CaptureFile::number(Reader& in, size_t width) const {
  const uint64_t value = in.number(width);
  return little_endian_ ? __builtin_bswap64(value) >> (64 - 8 * width) : value;
}

std::optional<CaptureFile::Frame> CaptureFile::next() {
  return has_blocks_ ? next_block() : next_record();
}

std::optional<CaptureFile::Frame> CaptureFile::next_record() {
  if (!read(16, true)) {
    return std::nullopt;
  }
  Reader in(buffer_);
  const uint64_t seconds = number(in, 4);
  const uint64_t ticks = seconds * interfaces_[0].ticks_per_second + number(in, 4);
  const size_t kept = number(in, 4);
  const size_t length = number(in, 4);
  return read(kept) ? std::optional(frame(0, ticks, buffer_, length)) : std::nullopt;
}

// Its type has been read.
bool CaptureFile::read_section_header() {
  if (!read(8)) {
    return false;
  }
  little_endian_ = Reader(ByteView(buffer_).last(4)).u32() != kByteOrderMagic;
  interfaces_.clear();
  Reader in(buffer_);
  return read(number(in, 4) - kBlockFrame);
}

std::optional<CaptureFile::Frame> CaptureFile::next_block() {
  const auto word = [this] {
    Reader in(buffer_);
    return number(in, 4);
  };
  while (read(4, true)) {
    const uint64_t type = word();
    if (type == kSectionBlock ? !read_section_header() : !read(4) || !read(word() - 8)) {
      break;
    }
    Reader in(buffer_);
    if (type == kInterfaceBlock) {
      add_interface(in);
    } else if (type == kUntimedPacketBlock) {
      throw Error("{} has packets without times", path_.string());
    } else if (type == kPacketBlock || type == kOldPacketBlock) {
      Reader first(in.bytes(4));
      const uint64_t interface = number(first, type == kPacketBlock ? 4 : 2);
      const uint64_t high = number(in, 4);
      const uint64_t ticks = high << 32 | number(in, 4);
      const size_t kept = number(in, 4);
      const size_t length = number(in, 4);
      const ByteView bytes = in.bytes(kept);
      if (!in.ok() || interface >= interfaces_.size()) {
        throw Error("cannot read all of {}: it is damaged", path_.string());
      }
      return frame(interface, ticks, bytes, length);
    }
  }
  return std::nullopt;
}

void CaptureFile::add_interface(Reader in) {
  constexpr uint16_t kResolution = 9, kOffset = 14;
  constexpr uint8_t kBinary = 0x80;
  Interface& interface = interfaces_.emplace_back(static_cast<uint16_t>(number(in, 2)));
  in.bytes(6);
  while (in.remaining() > 4) {
    const uint64_t code = number(in, 2);
    Reader value(in.bytes((number(in, 2) + 3) / 4 * 4));
    if (code == kOffset) {
      interface.offset_seconds = static_cast<int32_t>(number(value, 8));
    } else if (code == kResolution) {
      const uint8_t power = value.u8();
      interface.ticks_per_second = 1;
      for (int i = 0; i < (power & ~kBinary) && interface.ticks_per_second < kBillion * kBillion;
           ++i) {
        interface.ticks_per_second *= (power & kBinary) != 0 ? 2 : 10;
      }
    }
  }
}

CaptureFile::Frame CaptureFile::frame(uint32_t interface, uint64_t ticks, ByteView bytes,
                                      size_t length) const {
  const auto& [link, ticks_per_second, offset_seconds] = interfaces_[interface];
  const std::optional<ByteView> packet = innermost_packet(link, bytes);
  if (!packet && interfaces_.size() == 1) {
    throw Error("{} has link type {}; capture on Ethernet, or on all interfaces", path_.string(),
                link);
  }
  if (packet && !packet->empty() && bytes.size() < length) {
    throw Error("{} keeps only {} bytes of a packet; capture whole packets", path_.string(),
                bytes.size());
  }
  const auto since =
      static_cast<int64_t>(__uint128_t{ticks} * kBillion / ticks_per_second % (uint64_t{1} << 62));
  return {packet.value_or(ByteView()), Instant(since * 1ns + offset_seconds * 1s), interface};
}

void read_capture(const std::filesystem::path& path,
                  const std::function<void(ByteView, Instant)>& handle) {
  CaptureFile file(path);
  while (const auto frame = file.next()) {
    if (!frame->packet.empty()) {
      handle(frame->packet, frame->at);
    }
  }
}

}  // namespace refract::io
