#include "io/relay/preflight.hpp"

#include <gmock/gmock.h>

namespace refract::io {
namespace {

std::vector<std::string> faults_of(const Card& card, std::string_view kernel) {
  HostCheck host;
  check_card(card, kernel, host);
  return host.faults();
}

TEST(RelayCheck, NamesACardOnWhichTheKernelCannotSegmentUdp) {
  Card card{.name = "back"};
  for (const char* old : {"6.1.0-47-amd64", "6.9.2", "5.18.0"}) {
    EXPECT_THAT(faults_of(card, old), testing::ElementsAre(testing::HasSubstr("-K back tx on")));
  }
  EXPECT_TRUE(faults_of(card, "6.11.0").empty());
  EXPECT_TRUE(faults_of(card, "7.3.0").empty());
  card.offloads["tx-checksum-ipv4"].on = true;
  EXPECT_TRUE(faults_of(card, "6.1.0-47-amd64").empty());
}

}  // namespace
}  // namespace refract::io
