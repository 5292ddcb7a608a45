#include "io/capture/capture_file.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "wire/error.hpp"

namespace refract::io {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;
using testing::ThrowsMessage;

constexpr uint16_t kEthernet = 1;
constexpr uint16_t kRaw = 101;
constexpr uint16_t kCooked = 113;

Bytes hex(const std::string& digits) { return from_hex(digits).value(); }

// Both formats may be big-endian. The frame was seen 2.000005 s after the epoch.
Bytes pcap(uint16_t link, const Bytes& frame, size_t lost = 0) {
  Writer out;
  out.u32(0xa1b2c3d4).u16(2).u16(4).u64(0).u32(65535).u32(link);
  return out.u32(2).u32(5).u32(frame.size()).u32(frame.size() + lost).bytes(frame).take();
}

Bytes pcapng(uint16_t link, const Bytes& frame) {
  Writer out;
  out.u32(0x0a0d0d0a).u32(28).u32(0x1a2b3c4d).u16(1).u16(0).u64(UINT64_MAX).u32(28);
  out.u32(1).u32(20).u16(link).u16(0).u32(65535).u32(20);
  out.u32(6).u32(32 + frame.size()).u32(0).u64(2'000'005).u32(frame.size()).u32(frame.size());
  return out.bytes(frame).u32(32 + frame.size()).take();
}

class Captures : public testing::Test {
 protected:
  ~Captures() override { std::filesystem::remove(path_); }

  std::vector<std::pair<Bytes, Instant>> read(const Bytes& content) {
    std::ofstream(path_, std::ios::binary) << as_text(content);
    std::vector<std::pair<Bytes, Instant>> packets;
    read_capture(path_,
                 [&](ByteView packet, Instant at) { packets.emplace_back(to_bytes(packet), at); });
    return packets;
  }

  std::string path_ = fmt::format("{}capture-{}", testing::TempDir(), getpid());
};

TEST_F(Captures, FindsThePacketBehindEachLinkLayer) {
  const std::string addresses(24, '0');
  const auto outer = [](const std::string& protocol) {
    return "4500000000000000 40" + protocol + std::string(20, '0');
  };
  const std::vector<Bytes> files{
      pcap(kRaw, hex("45000014")),
      pcapng(kRaw, hex("45000014")),
      pcap(kEthernet, hex(addresses + "0800 45000014")),
      pcap(kEthernet, hex(addresses + "8100 0001 0800 45000014")),
      pcap(kEthernet, hex(addresses + "8847 00001040 00002140 45000014")),
      pcap(kEthernet, hex(addresses + "8847 00002140 00000000" + addresses + "0800 45000014")),
      pcap(kEthernet, hex(addresses + "8100 0001 8864 1100 0001 0006 0021 45000014")),
      pcap(kRaw,
           hex(outer("2f") + "1000 88be 00000001 0000000000000000" + addresses + "0800 45000014")),
      pcap(kRaw,
           hex(outer("11") + "0001 12b5 00000000 0800000000000100" + addresses + "0800 45000014")),
      pcap(kCooked, hex(addresses + "0000 0800 45000014"))};
  for (const Bytes& file : files) {
    EXPECT_THAT(read(file), ElementsAre(Pair(hex("45000014"), Instant(2s + 5us))));
  }
  EXPECT_THAT(read(pcap(kEthernet, hex(addresses + "0806 0001"))), ElementsAre());
}

TEST_F(Captures, ReadsAMergedFileUpToWhereItIsCutOff) {
  Writer out;
  out.bytes(pcapng(kRaw, hex("45000014")));
  // A second interface, with another link type, snap length and clock.
  out.u32(1).u32(28).u16(kCooked).u16(0).u32(9000).u16(9).u16(1).u32(9 << 24).u32(28);
  for (int i = 0; i < 2; ++i) {
    out.u32(6).u32(52).u32(1).u64(7).u32(20).u32(20).u64(0).u64(0x0800).u32(0x45000015).u32(52);
  }
  Bytes file = out.take();
  file.pop_back();
  EXPECT_THAT(read(file), ElementsAre(Pair(hex("45000014"), Instant(2s + 5us)),
                                      Pair(hex("45000015"), Instant(7ns))));
  CaptureFile again(path_);
  while (again.next()) {
  }
  EXPECT_TRUE(again.is_cut_off());
}

TEST_F(Captures, SaysWhatIsWrong) {
  Bytes damaged = pcapng(kRaw, hex("45000014"));
  damaged[52] = 0xff;
  const std::pair<Bytes, std::string> cases[] = {{hex("00112233"), "as a capture"},
                                                 {damaged, "damaged"},
                                                 {pcap(105, {}), "link type 105"},
                                                 {pcap(kRaw, hex("45"), 9), "whole packets"}};
  for (const auto& [file, words] : cases) {
    EXPECT_THAT([&] { read(file); }, ThrowsMessage<Error>(HasSubstr(words)));
  }
}

}  // namespace
}  // namespace refract::io
