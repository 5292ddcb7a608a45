#include "replay/small_programs.hpp"

#include <bpf/bpf.h>

#include "io/tap/attachment.hpp"

namespace refract::replay {
namespace {

constexpr uint32_t kMostQueues = 64;

io::Descriptor make_map(bpf_map_type type) {
  return io::Descriptor(
      io::checked(bpf_map_create(type, "replay", 4, 4, kMostQueues, nullptr), "make a BPF map"));
}

// The key is the frame's queue. A lab's hosts all have one Ethernet address, so a frame whose two
// addresses end alike is theirs, and is passed to the kernel.
constexpr std::array<bpf_insn, 11> kQueueUnlessLabs{{
    {BPF_LDX | BPF_MEM, BPF_REG_2, BPF_REG_1, offsetof(xdp_md, data)},
    {BPF_LDX | BPF_MEM, BPF_REG_3, BPF_REG_1, offsetof(xdp_md, data_end)},
    {BPF_ALU64 | BPF_MOV | BPF_X, BPF_REG_4, BPF_REG_2},
    {BPF_ALU64 | BPF_ADD, BPF_REG_4, 0, 0, 12},
    {BPF_JMP | BPF_JGT | BPF_X, BPF_REG_4, BPF_REG_3, 5},
    {BPF_LDX | BPF_MEM | BPF_B, BPF_REG_3, BPF_REG_2, 5},
    {BPF_LDX | BPF_MEM | BPF_B, BPF_REG_4, BPF_REG_2, 11},
    {BPF_JMP | BPF_JNE | BPF_X, BPF_REG_3, BPF_REG_4, 2},
    {BPF_ALU64 | BPF_MOV, BPF_REG_0, 0, 0, XDP_PASS},
    {BPF_JMP | BPF_EXIT},
    {BPF_LDX | BPF_MEM, BPF_REG_2, BPF_REG_1, offsetof(xdp_md, rx_queue_index)},
}};
constexpr std::array<bpf_insn, 1> kZero{{{BPF_ALU64 | BPF_MOV, BPF_REG_2}}};

// return bpf_redirect_map(map, key, XDP_DROP), where `load_key` sets the second argument.
io::Descriptor attach_redirect(const io::Device& device, const io::Descriptor& map,
                               std::span<const bpf_insn> load_key) {
  std::vector<bpf_insn> code{
      {BPF_DW, BPF_REG_1, BPF_PSEUDO_MAP_FD, 0, map.get()},
      {},
      {BPF_ALU64 | BPF_MOV, BPF_REG_3, 0, 0, XDP_DROP},
      {BPF_JMP | BPF_CALL, 0, 0, 0, BPF_FUNC_redirect_map},
      {BPF_JMP | BPF_EXIT},
  };
  code.insert(code.begin(), load_key.begin(), load_key.end());
  const io::Descriptor program(
      io::checked(bpf_prog_load(BPF_PROG_TYPE_XDP, "replay", "", code.data(), code.size(), nullptr),
                  "load an XDP program"));
  return io::make_link(device, program.get());
}

}  // namespace

SocketRedirect::SocketRedirect(const io::Device& device)
    : map_(make_map(BPF_MAP_TYPE_XSKMAP)), link_(attach_redirect(device, map_, kQueueUnlessLabs)) {}

void SocketRedirect::add(uint32_t queue, int socket) const {
  io::checked(bpf_map_update_elem(map_.get(), &queue, &socket, BPF_ANY), "register a socket");
}

BareRedirect::BareRedirect(const io::Device& from, const io::Device& to)
    : map_(make_map(BPF_MAP_TYPE_DEVMAP)), link_(attach_redirect(from, map_, kZero)) {
  const uint32_t key = 0;
  const uint32_t index = to.index();
  io::checked(bpf_map_update_elem(map_.get(), &key, &index, BPF_ANY), "redirect to " + to.name());
}

}  // namespace refract::replay
