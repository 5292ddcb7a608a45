// Fills one shard's core with tunnels and flows, in virtual time and behind scripted taps. Prints
// the memory that they take, and what a flow costs when the shard is empty and when it is full.

#include <fmt/format.h>
#include <sys/resource.h>

#include <ctime>

#include "io/system/program.hpp"
#include "relay/conversation.hpp"
#include "tunnel/lane.hpp"

namespace refract::relay {
namespace {

constexpr uint32_t kTunnels = 20'000;
constexpr uint32_t kFlowsPerTunnel = 4;
constexpr uint32_t kSteps = 10;
constexpr uint32_t kFlowsPerStep = kTunnels * kFlowsPerTunnel / kSteps;
// Short enough that the first flow is still open when the last has started.
constexpr Duration kTrip = 10us;

// Old flows renew their leases too, and would repeat that for as long as no tap answered.
void acknowledge_owns(Rig& rig) {
  for (const Rig::Sent& sent : rig.take(backplane::Kind::kOwn)) {
    const auto own = backplane::Message{sent.header, sent.body}.as<backplane::Own>().value();
    rig.send(sent.header.to.node, backplane::OwnReply{{.flow = own.flow, .epoch = own.epoch}});
  }
}

// Takes a flow over and plays its first response. Returns the id of its tunnel.
uint64_t add_flow(Rig& rig, uint32_t number, uint64_t tunnel) {
  Conversation talk(rig, number, kTrip);
  talk.offer.tunnel = tunnel;
  talk.offer_in_time();
  const size_t handoff_at = talk.heard().size();
  talk.answer_claim(backplane::Status::kOk);
  acknowledge_owns(rig);
  // The whole response is written within this.
  rig.wait(600us);
  talk.hear(rig);
  talk.from_client({});
  rig.take(backplane::Kind::kWatch);
  rig.take(backplane::Kind::kClaim);
  if (tunnel != 0) {
    return tunnel;
  }
  tunnel::Lane lane(tunnel::Role::kClient, talk.tag.secret);
  ByteView records = talk.heard().subspan(handoff_at);
  lane.open(handoff_at, tls::RecordSplitter().next(records).value(), rig.now);
  return lane.greeting().value().tunnel;
}

config::Fleet roomy_fleet() {
  config::Fleet fleet = small_fleet();
  fleet.relays[0].max_flows = fleet.decoys[0].max_flows = 2 * kTunnels * kFlowsPerTunnel;
  return fleet;
}

void add_step(Rig& rig, uint32_t step) {
  uint64_t tunnel = 0;
  for (uint32_t number = step * kFlowsPerStep; number < (step + 1) * kFlowsPerStep; ++number) {
    tunnel = add_flow(rig, number, number % kFlowsPerTunnel == 0 ? 0 : tunnel);
  }
}

void fill() {
  Rig rig(roomy_fleet());
  std::vector<double> microseconds;
  for (uint32_t step = 0; step < kSteps; ++step) {
    const std::clock_t start = std::clock();
    add_step(rig, step);
    microseconds.push_back(1e6 * (std::clock() - start) / CLOCKS_PER_SEC / kFlowsPerStep);
  }
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{{\"tunnels\":{},\"flows\":{},\"bytes\":{},\"first_us\":{},\"last_us\":{}}}\n",
             rig.stats().tunnels, rig.stats().flows, usage.ru_maxrss * 1024, microseconds.front(),
             microseconds.back());
}

}  // namespace
}  // namespace refract::relay

int main(int argc, char** argv) {
  using namespace refract;
  CLI::App app("Fills a relay's core with flows, and prints what that takes as JSON.");
  return io::run_program(app, argc, argv, relay::fill);
}
