// The kernel refuses a program after a million instructions, and one kernel has counted 2.5 times
// as many as another. What passes here has room on the others.

#include <bpf/bpf.h>
#include <gtest/gtest.h>

#include "io/tap/programs.hpp"
#include "tap/data_path.hpp"

namespace refract::tap::test {
namespace {

TEST(Verifier, WalksEachProgramWellWithinItsLimit) {
  constexpr uint32_t kMost = 300'000;
  using enum Interface;
  const io::Maps maps(DataPath::kGeometry);
  const io::Programs programs(maps);
  for (const int program : {programs.ingress(kClient), programs.ingress(kDecoy),
                            programs.ingress(kBackplane), programs.split(), programs.egress()}) {
    bpf_prog_info info{};
    uint32_t size = sizeof info;
    ASSERT_EQ(bpf_obj_get_info_by_fd(program, &info, &size), 0);
    fmt::print("{}: {} instructions verified\n", info.name, info.verified_insns);
    EXPECT_GT(info.verified_insns, 0U);
    EXPECT_LT(info.verified_insns, kMost) << info.name << ": see REFRACT_VERIFIED_ONCE";
  }
}

}  // namespace
}  // namespace refract::tap::test
