#include "io/tap/ring_reader.hpp"

#include <bpf/libbpf.h>

#include <atomic>
#include <thread>

#include "io/station/boot_clock.hpp"

namespace refract::io {
namespace {

// The link's own processor pays for waking the checker. So where hellos are many, the checker looks
// for itself until the link has been quiet for a millisecond, which bounds the wake-ups at about
// 1,000 a second. Where they are few, those naps would cost ten times what the hellos do.
constexpr Duration kPeriod = 50ms;
constexpr uint64_t kManyInAPeriod = kPeriod / 1ms;
constexpr Duration kNap = 50us;
constexpr int kNaps = 1ms / kNap;

}  // namespace

RingReader::RingReader(std::vector<Descriptor> rings, bool& sleeps, Take take)
    : rings_(std::move(rings)),
      sleeps_(sleeps),
      take_(std::move(take)),
      reader_(ring_buffer__new(rings_.at(0).get(), handle_record, this, nullptr),
              ring_buffer__free) {
  checked(reader_ ? 0 : -1, "read a ring buffer");
  for (const Descriptor& ring : std::span(rings_).subspan(1)) {
    checked(ring_buffer__add(reader_.get(), ring.get(), handle_record, this), "read a ring buffer");
  }
}

int RingReader::read() { return ring_buffer__consume(reader_.get()); }

int RingReader::read_after_nap() {
  std::this_thread::sleep_for(kNap);
  return read();
}

bool RingReader::is_busy() {
  if (const Instant time = boot_now(); time >= period_end_) {
    taken_before_ = time < period_end_ + kPeriod ? taken_ : 0;
    taken_ = 0;
    period_end_ = time + kPeriod;
  }
  return std::max(taken_, taken_before_) > kManyInAPeriod;
}

int RingReader::await(std::chrono::milliseconds patience) {
  for (int naps = 0; is_busy() && naps < kNaps; ++naps) {
    if (const int count = naps == 0 ? read() : read_after_nap(); count > 0) {
      return count;
    }
  }
  std::atomic_ref(sleeps_).store(true);
  int count = read();
  if (count == 0) {
    count = ring_buffer__poll(reader_.get(), static_cast<int>(patience.count()));
  }
  std::atomic_ref(sleeps_).store(false);
  return count;
}

int RingReader::handle_record(void* self, void* data, size_t size) {
  auto& reader = *static_cast<RingReader*>(self);
  std::memcpy(&reader.copy_, data, std::min(size, sizeof reader.copy_));
  reader.taken_ += reader.copy_.is_sample() ? 0 : 1;
  reader.take_(reader.copy_);
  return 0;
}

}  // namespace refract::io
