// Datagrams at a warden, raw and sealed, and lines from its hook.

#include "warden/warden.hpp"

#include "tap/frames.hpp"

using namespace refract;
using namespace refract::backplane;

namespace {

struct Last : Sink {
  MutableBytes datagram(const Endpoint&, size_t size) override { return sent = Bytes(size); }

  Bytes sent;
};

config::Fleet fleet_with_warden() {
  config::Fleet fleet = tap::test::small_fleet();
  fleet.wardens.push_back({{.name = "warden", .id = 21}, {"tap1", "tap2", "tap3"}});
  return fleet;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const config::NodeKeys keys = tap::test::tap_keys();
  static Last answers;
  static warden::Warden core(fleet_with_warden(), "warden", keys, crypto::Random(1), answers);
  static std::map<uint16_t, Correspondent> ends;
  static Instant now(1h);
  core.handle_datagram({data, size}, now);
  for (Reader in({data, size}); !in.empty(); now += 100ms) {
    core.handle_timer(now);
    const uint64_t boot = raw::load<uint64_t>(&answers.sent.at(kHeaderSize));
    const uint8_t choice = in.u8();
    const uint16_t node = 1 + choice % 3 + (choice & 4 ? 10 : 0);
    const auto kind = static_cast<Kind>(static_cast<int>(Kind::kReport) + (choice >> 5));
    Bytes body = to_bytes(in.prefixed(1));
    if (core.take_order(now)) {
      const auto status = warden::LinkStatus::parse(as_text(body));
      status ? core.handle_status(*status, now) : core.lose_hook(now);
    }
    if (!ends.contains(node)) {
      ends[node] = {.id = {21}, .key = keys.pair_key(node, 21)};
    }
    body.resize(body.size() + (choice & 8 ? sizeof(Report) : 0));
    Last question;
    ends[node].send({1, {node}}, question, {.kind = kind, .to_boot = boot, .time = now}, body);
    core.handle_datagram(question.sent, now);
  }
  return 0;
}
