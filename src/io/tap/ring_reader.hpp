#pragma once

#include <functional>
#include <memory>

#include "io/station/descriptor.hpp"
#include "tap/path/entry.hpp"

struct ring_buffer;

namespace refract::io {

// A checker's end of its rings of hellos.
class RingReader {
 public:
  using Take = std::function<void(const tap::HelloCopy&)>;

  // `sleeps` is the checker's flag in tap::Shared.
  RingReader(std::vector<Descriptor> rings, bool& sleeps, Take take);
  RingReader(const RingReader&) = delete;

  // Whether hellos have lately come so fast that it looks for them itself.
  bool is_busy();

  // These take all there is, and return how many.
  int read();
  int read_after_nap();
  // Waits up to `patience` for the first.
  int await(std::chrono::milliseconds patience);

 private:
  static int handle_record(void* self, void* data, size_t size);

  std::vector<Descriptor> rings_;
  bool& sleeps_;
  Take take_;
  tap::HelloCopy copy_;
  // Copies in this period and in the last.
  uint64_t taken_ = 0;
  uint64_t taken_before_ = 0;
  Instant period_end_;
  std::unique_ptr<ring_buffer, void (*)(ring_buffer*)> reader_;
};

}  // namespace refract::io
