#include "tap/pass_everything.hpp"

#include <bpf/bpf.h>

#include "io/tap/attachment.hpp"

namespace refract::tap::test {

io::Descriptor pass_everything(const std::string& port) {
  constexpr std::array<bpf_insn, 2> kCode{
      {{.code = BPF_ALU64 | BPF_MOV | BPF_K, .imm = XDP_PASS}, {.code = BPF_JMP | BPF_EXIT}}};
  const io::Descriptor program(io::checked(
      bpf_prog_load(BPF_PROG_TYPE_XDP, "pass", "MIT", kCode.data(), kCode.size(), nullptr),
      "load a program"));
  return io::make_link(io::Device(port), program.get());
}

}  // namespace refract::tap::test
