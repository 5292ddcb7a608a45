#include "relay/egress/uplink.hpp"

#include "relay/session_fixture.hpp"

namespace refract::relay {
namespace {

TEST_F(SessionTest, DialsToADeadSiteLeaveOthersTheirDescriptors) {
  constexpr size_t kDescriptors = 100;
  egress.spare_sockets().set_limit(kDescriptors, 30);
  for (int count = 0; count < 30; ++count) {
    client->open({"dead.example", 443});
    exchange();
    egress.queries.back().answer({"198.18.1.1", "198.18.1.2", "198.18.1.3", "198.18.1.4"}, now);
  }
  for (int second = 0; second < 10; ++second, go_on(1s)) {
    for (FakeEgress::Peer* probe : probes()) {
      probe->become(Socket::State::kOpen, now);
    }
  }
  const size_t closed = std::ranges::count(egress.peers, nullptr, &FakeEgress::Peer::listener);
  EXPECT_GE(egress.peers.size(), 120);
  EXPECT_LT(egress.peers.size() - closed, kDescriptors * 3 / 4);
  EXPECT_TRUE(SpareSockets::Claim(egress.spare_sockets(), 2).may_grow());
}

}  // namespace
}  // namespace refract::relay
