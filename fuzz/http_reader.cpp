#include "cover/http_reader.hpp"

#include "cover/websocket.hpp"

// The input is a list of records, which every kind of reader gets.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace refract;
  for (const auto protocol : {cover::Protocol::kHttp1, cover::Protocol::kHttp2}) {
    for (const cover::Side side : cover::kSides) {
      const auto reader = cover::HttpReader::make(protocol, side);
      for (Reader in({data, size}); !in.empty() && reader->read(in.prefixed(1));) {
      }
    }
  }
  for (const cover::Side side : cover::kSides) {
    cover::FrameReader frames(side);
    std::vector<cover::Piece> pieces;
    for (Reader in({data, size}); !in.empty() && frames.read(in.prefixed(1), 1, pieces);) {
    }
  }
  return 0;
}
