// The data path's entry points in XDP.

#include "io/tap/xdp/census_in_line.hpp"
#include "tap/path/answer.hpp"
#include "tap/path/encapsulate.hpp"

namespace refract::tap {
namespace {

int redirect(MapName& map, Interface port, uint64_t flags = 0) {
  return call<int>(BPF_FUNC_redirect_map, &map, static_cast<uint64_t>(port), flags);
}

int carry_out(Verdict verdict) {
  using enum Interface;
  switch (verdict) {
    case Verdict::kToClient:
      return redirect(ports, kClient);
    case Verdict::kToDecoy:
      return redirect(ports, kDecoy);
    case Verdict::kToBackplane:
      return redirect(ports, kBackplane);
    case Verdict::kToClientAndBackplane:
      return redirect(client_fork, {}, BPF_F_BROADCAST);
    case Verdict::kToDecoyAndBackplane:
      return redirect(decoy_fork, {}, BPF_F_BROADCAST);
    case Verdict::kReply:
      return XDP_TX;
    case Verdict::kToKernel:
      return XDP_PASS;
    default:
      return XDP_DROP;
  }
}

// Frames for one port leave in batches that share the first one's egress program. So whatever goes
// from the backplane to the client takes a map that has the program which splits.
int carry_out_answer(Verdict verdict, uint32_t parts) {
  const auto broadcast = [](MapName& map) { return redirect(map, {}, BPF_F_BROADCAST); };
  static_assert(backplane::kMostJoined == 4);
  switch (verdict) {
    case Verdict::kToClient:
      return redirect(split1, {});
    case Verdict::kToClientAndBackplane:
      return broadcast(stray_fork);
    case Verdict::kSplit:
      return parts == 2 ? broadcast(split2) : parts == 3 ? broadcast(split3) : broadcast(split4);
    default:
      return carry_out(verdict);
  }
}

}  // namespace
}  // namespace refract::tap

using namespace refract::tap;

extern "C" {

[[gnu::section("xdp")]] int tap_client(xdp_md* context) {
  return with_host(context, [](Host& host) {
    show_to_census(host, refract::Side::kClient);
    const Verdict verdict = forward_from_client(host);
    const bool is_held = verdict == Verdict::kToBackplane && hold_packet(host) != 0;
    return carry_out(is_held ? Verdict::kDrop : verdict);
  });
}

[[gnu::section("xdp")]] int tap_decoy(xdp_md* context) {
  return with_host(context, [](Host& host) {
    show_to_census(host, refract::Side::kDecoy);
    return carry_out(forward_from_decoy(host));
  });
}

[[gnu::section("xdp")]] int tap_backplane(xdp_md* context) {
  return with_host(context, [](Host& host) {
    const Verdict verdict = answer(host);
    return carry_out_answer(verdict, host.scratch.emits.cuts.count);
  });
}

[[gnu::section("xdp/devmap")]] int tap_split(xdp_md* context) {
  return with_host(context, [](Host& host) { return take_own_part(host) ? XDP_PASS : XDP_DROP; });
}

[[gnu::section("xdp/devmap")]] int tap_egress(xdp_md* context) {
  return with_host(context, [](Host& host) { return encapsulate(host) ? XDP_PASS : XDP_DROP; });
}
}
