#pragma once

// A program that links this gets all its memory from mimalloc.

#include <cstddef>

namespace refract::io {

// A shard reads a few lines from each of thousands of flows, and with small pages nearly every one
// would miss the TLB too. Call it before any thread starts.
void use_huge_pages();

// The first touch of a huge page can take milliseconds in a virtual machine, and would make packets
// late. This touches 128 MB for each shard now, and keeps them, but no more than an eighth of the
// relay's limit. Call it once, before any shard starts.
void reserve_huge_pages(unsigned shards, size_t max_megabytes);

// A shard's thread calls this before it allocates, so that its first flows too lie in the reserve.
void start_in_huge_pages();

// The bytes that the calling thread has allocated, and that are not yet freed.
size_t held_by_this_thread();

// Returns the calling thread's free memory to the system. It takes milliseconds.
void trim_heap();

}  // namespace refract::io
