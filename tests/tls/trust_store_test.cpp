#include "tls/trust_store.hpp"

#include <thread>

#include "io/survey/authority.hpp"
#include "rehearsal/tls_server/tls_server.hpp"
#include "tls/support.hpp"

namespace refract::tls {
namespace {

ChainVerdict verdict(const TrustStore& roots, const sim::Credentials& server) {
  const std::array<ByteView, 1> chain{server.certificate};
  return roots.verify(chain, kHost, kToday).verdict;
}

// A survey's probes all begin at once, with one store that has seen no chain yet.
TEST(TrustStore, ThreadsMayShareIt) {
  constexpr size_t kThreads = 8;
  constexpr size_t kChecks = 50;
  const auto server = sim::Credentials::make(kHost, kToday);
  for (int round = 0; round < 50; ++round) {
    const TrustStore roots(server.root);
    std::vector<std::jthread> threads(kThreads);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (size_t check = 0; check < kChecks; ++check) {
          EXPECT_EQ(verdict(roots, server), ChainVerdict::kValid);
        }
      });
    }
    threads.clear();
    ASSERT_EQ(roots.unlogged_in_a_row(), kThreads * kChecks);
  }
}

TEST(TrustStore, ADamagedCertificateIsNamedAndHidesNoLaterOne) {
  const std::string other = io::Authority("Other", kToday).pem();
  const auto server = sim::Credentials::make(kHost, kToday);
  for (const size_t lost : {size_t{130}, std::string::npos}) {
    const TrustStore roots(other + std::string(other).erase(40, lost) + "\n" + server.root);
    EXPECT_EQ(verdict(roots, server), ChainVerdict::kValid);
    EXPECT_EQ(roots.first_damaged(), 2);
  }
}

TEST(TrustStore, TextAroundTheCertificatesIsPassedOver) {
  const auto server = sim::Credentials::make(kHost, kToday);
  EXPECT_EQ(verdict(TrustStore("# Ours\r\n" + server.root + "\r\n# The end\r\n"), server),
            ChainVerdict::kValid);
}

}  // namespace
}  // namespace refract::tls
