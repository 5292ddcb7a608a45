#include "tap/soft_path.hpp"

#include "tap/path/answer.hpp"
#include "tap/path/encapsulate.hpp"

namespace refract::tap {
namespace {

MutableBytes copy_with_headroom(ByteView frame, Bytes& buffer) {
  buffer.resize(Host::kHeadroom);
  append(buffer, frame);
  return MutableBytes(buffer).subspan(Host::kHeadroom);
}

}  // namespace

void send_datagram_in(ByteView frame, backplane::Sink& sink) {
  const Endpoint peer{IpAddress::from_bytes(frame.subspan(kIpOffset + 16, 4)),
                      raw::load_be16(&frame[kUdpOffset + 2])};
  const ByteView datagram = frame.subspan(kOuterSize);
  std::ranges::copy(datagram, sink.datagram(peer, datagram.size()).begin());
}

void SoftPath::handle_frame(Interface from, ByteView frame, Instant now) {
  using enum Verdict;
  Host host(tables_, scratch_, ring_, copy_with_headroom(frame, buffer_), now);
  const Verdict verdict = from == Interface::kClient  ? forward_from_client(host)
                          : from == Interface::kDecoy ? forward_from_decoy(host)
                                                      : answer(host);
  if (from == Interface::kClient && verdict == kToBackplane && hold(host)) {
    return;
  }
  if (verdict == kSplit) {
    split(host.frame(), now);
  } else if (verdict == kToClient || verdict == kToClientAndBackplane) {
    output_(Interface::kClient, host.frame());
  } else if (verdict == kToDecoy || verdict == kToDecoyAndBackplane) {
    output_(Interface::kDecoy, host.frame());
  } else if (verdict == kReply) {
    output_(Interface::kBackplane, host.frame());
  }
  if (verdict == kToBackplane || verdict == kToClientAndBackplane ||
      verdict == kToDecoyAndBackplane) {
    send_to_backplane(host.frame(), now);
  }
}

void SoftPath::split(ByteView frame, Instant now) {
  for (size_t left = scratch_.emits.cuts.count; left > 0; --left) {
    Host host(tables_, scratch_, ring_, copy_with_headroom(frame, fork_), now);
    if (take_own_part(host)) {
      output_(Interface::kClient, host.frame());
    }
  }
}

void SoftPath::send_to_backplane(ByteView frame, Instant now) {
  Host host(tables_, scratch_, ring_, copy_with_headroom(frame, fork_), now);
  if (encapsulate(host)) {
    output_(Interface::kBackplane, host.frame());
  }
}

}  // namespace refract::tap
