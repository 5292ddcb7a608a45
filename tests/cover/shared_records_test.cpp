// Records in which the bodies of two answers meet.

#include <gmock/gmock.h>

#include <set>

#include "cover/draw.hpp"
#include "cover/http2.hpp"
#include "cover/staged_capture.hpp"

namespace refract::cover {
namespace {

std::string frame(uint8_t type, uint8_t flags, uint32_t stream, std::string_view payload) {
  Writer out;
  FrameHeader{static_cast<uint32_t>(payload.size()), type, flags, stream}.write(out);
  return std::string(as_text(out.bytes(as_bytes(payload)).view()));
}

// Each of ten visits gets two files in one record, and they grow by `step` from visit to visit.
// Returns the sizes of that record in 200 draws.
std::set<uint16_t> drawn_sizes(size_t step) {
  constexpr uint8_t kWhole = NGHTTP2_FLAG_END_HEADERS | NGHTTP2_FLAG_END_STREAM;
  const std::string get = "\x82\x84\x87";
  // Status 200 and an ETag.
  const std::string head = "\x88\x62\x01x";
  StagedCapture capture;
  for (size_t visit = 0; visit < 10; ++visit) {
    capture.connect("h2");
    capture.send(Side::kClient, NGHTTP2_CLIENT_MAGIC + frame(NGHTTP2_SETTINGS, 0, 0, ""));
    std::string heads;
    std::string bodies;
    for (const uint32_t stream : {1, 3}) {
      capture.send(Side::kClient, frame(NGHTTP2_HEADERS, kWhole, stream, get));
      heads += frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, stream, head);
      bodies += frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream,
                      std::string(2000 + step * visit, 'b'));
    }
    capture.wait(StagedCapture::kOneWay + 1ms).send(Side::kServer, heads + bodies);
    capture.wait(StagedCapture::kOneWay).close();
  }
  const Profile profile = Profile::parse(capture.learn().profile);
  std::set<uint16_t> sizes;
  for (uint64_t i = 0; i < 200; ++i) {
    sizes.insert(draw(profile, {i << 9}).steps.server.front().size);
  }
  return sizes;
}

TEST(SharedRecord, KeepsASizeThatRecurs) { EXPECT_THAT(drawn_sizes(0), testing::SizeIs(1)); }

TEST(SharedRecord, MovesASizeThatWasSeenOnce) { EXPECT_GT(drawn_sizes(300).size(), 100); }

}  // namespace
}  // namespace refract::cover
