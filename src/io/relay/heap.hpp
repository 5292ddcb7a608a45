#pragma once

// A program that links this gets all its memory from mimalloc.

namespace refract::io {

// A shard reads a few lines from each of thousands of flows, and with small pages nearly every one
// would miss the TLB too. Call it before any thread starts.
void use_huge_pages();

// Returns the calling thread's free memory to the system. It takes milliseconds.
void trim_heap();

}  // namespace refract::io
