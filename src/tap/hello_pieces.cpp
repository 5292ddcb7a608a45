#include "tap/hello_pieces.hpp"

#include <bitset>

#include "tap/path/hello_start.hpp"
#include "tcp/segment.hpp"

namespace refract::tap {
namespace {

constexpr size_t kRecordHeader = 5;
// Enough if every byte up to the tag's end has a record of its own.
constexpr size_t kSpan = kHelloTagEnd * (kRecordHeader + 1);

// The first bytes of a flow, as far as they have all come.
Bytes first_bytes(const HelloQueue& pieces, const FlowId& flow) {
  Bytes stream(kSpan);
  std::bitset<kSpan> known;
  for (size_t i = 0; i < pieces.size(); ++i) {
    const auto piece = pieces[i].flow == flow ? tcp::parse_segment(pieces[i].view()) : std::nullopt;
    size_t at = piece ? piece->seq.value - flow.client_isn - 1 : kSpan;
    // A fake that the decoy would take in has to come before the real piece, which replaces it.
    for (size_t from = 0; at < kSpan && from < piece->payload.size(); ++at, ++from) {
      stream[at] = piece->payload[from];
      known.set(at);
    }
  }
  size_t size = 0;
  while (size < kSpan && known[size]) {
    ++size;
  }
  stream.resize(size);
  return stream;
}

}  // namespace

std::optional<HelloCopy> join_hello(const HelloQueue& pieces) {
  const HelloCopy& newest = pieces[pieces.size() - 1];
  const auto segment = tcp::parse_segment(newest.view(), tcp::Checksums::kIgnore);
  const size_t offset = segment ? segment->seq.value - newest.flow.client_isn - 1 : kSpan;
  if (offset >= kSpan) {
    return std::nullopt;
  }
  const Bytes stream = first_bytes(pieces, newest.flow);
  Reader in(stream);
  Bytes hello = to_bytes(Reader(stream).bytes(kRecordHeader));
  while (hello.size() < kHelloTagEnd && in.remaining() > kRecordHeader) {
    in.u24();
    const size_t length = in.u16();
    append(hello, in.bytes(std::min({length, in.remaining(), kHelloTagEnd - hello.size()})));
  }
  if (hello.size() < kHelloTagEnd || offset >= stream.size() - in.remaining() ||
      !could_bear_tag(hello.data())) {
    return std::nullopt;
  }
  HelloCopy joined{.flow = newest.flow,
                   .time = newest.time,
                   .syn = newest.syn,
                   .size = kHelloTagEnd,
                   .part = HelloCopy::Part::kEarly,
                   .hello_wait_us = newest.hello_wait_us};
  std::ranges::copy(hello, joined.packet.begin());
  return joined;
}

}  // namespace refract::tap
