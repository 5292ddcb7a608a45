#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

namespace refract {

// Takes a block back into the pool of whichever thread frees it.
struct BlockReturn {
  uint8_t size_class = 0;
  void operator()(uint8_t* bytes) const;
};

// Room for bytes in transit. A block is cold by the time that it is freed, and an allocator would
// write its links into it. The pool keeps a stack of pointers and touches nothing else.
using Block = std::unique_ptr<uint8_t[], BlockReturn>;

// Not zeroed.
Block make_block(size_t size);

// Empties the calling thread's pool.
void free_spare_blocks();

}  // namespace refract
