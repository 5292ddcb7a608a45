// A census of a mirror port: the filter of a socket, which lets nothing through to it.

#include "io/tap/xdp/census_copy.hpp"

using namespace refract;

extern "C" {

// The process makes the maps, so only their names count here.
struct MapName {
  int (*type)[BPF_MAP_TYPE_ARRAY];
};
[[gnu::section(".maps"), gnu::used]] MapName scratch, ring;

[[gnu::section("socket")]] int census_mirror(__sk_buff* context) {
  const uint32_t first = 0;
  auto* own = io::help<io::CensusScratch*>(BPF_FUNC_map_lookup_elem, &scratch, &first);
  const io::CountedFrame<BPF_FUNC_skb_load_bytes> frame{context, context->len};
  if (own != nullptr && frame.step(own->head, own->layout) != census::Step::kNone) {
    frame.copy_to(&ring);
  }
  return 0;
}
}
