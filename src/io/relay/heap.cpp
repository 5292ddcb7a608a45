#include "io/relay/heap.hpp"

#include <mimalloc.h>

#include "wire/block.hpp"

namespace refract::io {

void use_huge_pages() {
  mi_option_enable(mi_option_large_os_pages);
  // The first touch of a huge page can take milliseconds in a virtual machine, and makes packets
  // late. So a thread's first 128 MB, which serve about 2,000 flows, stay in small ones.
  mi_option_set(mi_option_eager_commit_delay, 4);
  // Memory that is given back between two pages breaks its huge page up, and is soon asked for
  // again.
  constexpr long kKeepMilliseconds = 60'000;
  mi_option_set(mi_option_decommit_delay, kKeepMilliseconds);
}

void trim_heap() {
  // They lie scattered, and each would keep half a megabyte of the allocator's.
  free_spare_blocks();
  // Collecting returns the free parts only of segments that no thread owns. The thread takes its
  // own back as it allocates again.
  mi_thread_done();
  mi_thread_init();
  mi_collect(true);
}

}  // namespace refract::io
