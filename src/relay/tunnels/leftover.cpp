#include "relay/tunnels/leftover.hpp"

#include "tunnel/stream_end.hpp"

namespace refract::relay {
namespace {

constexpr Duration kLookInterval = 1s;
// A destination that is blocked in writing would never read. Nobody is charged for these bytes.
constexpr size_t kMostDiscarded = 32 << 20;

}  // namespace

Leftover::Leftover(Stats& stats, tunnel::Tunnel& tunnel, tunnel::StreamId id, Instant now)
    : has_receipt_(tunnel.has_receipt(id)),
      give_up_at_(now + tunnel::StreamEnd::kLongPatience),
      stream_(stats.streams),
      buffered_(stats.buffered, 0) {
  for (ByteView more; !(more = tunnel.peek(id)).empty(); tunnel.consume(id, more.size())) {
    append(bytes_, more);
  }
  is_whole_ = tunnel.ending(id) == tunnel::Ending::kFinished;
  buffered_.set(bytes_.size());
}

std::optional<Instant> Leftover::deliver(Socket& socket, Instant now) {
  if (size() > 0) {
    written_ += socket.write(ByteView(bytes_).subspan(written_));
  }
  // To one who has finished, a FIN would say that its own bytes had all arrived.
  if (size() == 0 && is_whole_ && (has_receipt_ || !socket.has_finished())) {
    socket.finish();
    if (has_receipt_) {
      socket.close();
    }
  }
  if (const size_t left = size() + socket.undelivered(); std::exchange(left_, left) > left) {
    give_up_at_ = now + tunnel::StreamEnd::kLongPatience;
  }
  if (socket.broken() || (left_ == 0 && !socket.lacks_only_the_fin()) || now >= give_up_at_) {
    return std::nullopt;
  }
  if (!socket.readable() || discarded_ >= kMostDiscarded) {
    return now + kLookInterval;
  }
  ByteArray<32 << 10> room;
  discarded_ += socket.read(room);
  return now + 1ms;
}

}  // namespace refract::relay
