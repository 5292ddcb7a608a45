#include "cover/http_reader.hpp"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "cover/http2.hpp"

namespace refract::cover {
namespace {

struct Totals {
  size_t payload = 0;
  unsigned milestones = 0;
  uint32_t last_stream = 0;

  bool operator==(const Totals&) const = default;
};

Totals read_in_random_cuts(Protocol protocol, ByteView bytes) {
  const auto reader = HttpReader::make(protocol, Side::kServer);
  Totals totals;
  for (Reader in(bytes); !in.empty();) {
    const auto pieces = reader->read(in.bytes(*rc::gen::inRange<size_t>(1, in.remaining() + 1)));
    RC_ASSERT(pieces.has_value());
    for (const Piece& piece : *pieces) {
      totals = {totals.payload + piece.payload, totals.milestones + piece.milestones(),
                piece.stream};
    }
  }
  return totals;
}

RC_GTEST_PROP(HttpReader, FollowsHttp1HoweverItIsCut, ()) {
  constexpr std::string_view kResponses =
      "HTTP/1.1 100 Continue\r\n\r\n"
      "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nabc"
      "HTTP/1.1 304 Not Modified\r\nEmpty:\r\n\r\n"
      "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nde\r\n0\r\n\r\n";
  RC_ASSERT((read_in_random_cuts(Protocol::kHttp1, as_bytes(kResponses)) == Totals{5, 7, 3}));
}

RC_GTEST_PROP(HttpReader, FollowsHttp2HoweverItIsCut, ()) {
  constexpr uint8_t kStatus200 = 0x88;
  Writer out;
  FrameHeader{0, NGHTTP2_SETTINGS}.write(out);
  FrameHeader{3, NGHTTP2_HEADERS, NGHTTP2_FLAG_PADDED, 1}.write(out);
  out.u8(2).u16(0);
  FrameHeader{1, NGHTTP2_CONTINUATION, NGHTTP2_FLAG_END_HEADERS, 1}.write(out);
  out.u8(kStatus200);
  FrameHeader{40, NGHTTP2_DATA, 0, 1}.write(out);
  out.reserve(40);
  FrameHeader{0, NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1}.write(out);
  RC_ASSERT((read_in_random_cuts(Protocol::kHttp2, out.view()) == Totals{40, 3, 1}));
}

TEST(HttpReader, TakesChunksThatEndWithBareLineFeeds) {
  const auto pieces =
      HttpReader::make(Protocol::kHttp1, Side::kServer)
          ->read(as_bytes("HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\n"));
  ASSERT_TRUE(pieces);
  EXPECT_TRUE(pieces->back().last);
}

TEST(HttpReader, RefusesWhatItWouldHaveToHoldWithoutEnd) {
  Writer out;
  FrameHeader{1 << 20, NGHTTP2_HEADERS, 0, 1}.write(out);
  EXPECT_FALSE(HttpReader::make(Protocol::kHttp2, Side::kServer)->read(out.view()));
  const std::string endless = "HTTP/1.1 200 OK\r\nA: " + std::string(1 << 20, 'a');
  EXPECT_FALSE(HttpReader::make(Protocol::kHttp1, Side::kServer)->read(as_bytes(endless)));
}

}  // namespace
}  // namespace refract::cover
