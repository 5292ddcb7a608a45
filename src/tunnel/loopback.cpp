#include "tunnel/loopback.hpp"

namespace refract::tunnel {

void Loopback::exchange(Instant now) {
  constexpr size_t kRoomForFrames = 256;
  Bytes record;
  // Returns whether more than acknowledgements and extents were due.
  const auto pass = [&](Tunnel& from, Tunnel::Flow& out, Tunnel& to, Tunnel::Flow& in) {
    const bool has_news = from.unsent() > 0 || from.owes_frames();
    record.resize(from.unsent() + kRoomForFrames);
    offset_ += record.size();
    from.pack(out, offset_, record, now);
    from.reached(out, offset_, now);
    to.unpack(in, offset_, record, now);
    return has_news;
  };
  for (bool has_news = true; has_news;) {
    has_news = pass(near_, *near_flow_, far_, *far_flow_);
    has_news |=
        pass(far_, *far_flow_, near_, *near_flow_) || near_.owes_frames() || near_.unsent() > 0;
  }
}

}  // namespace refract::tunnel
