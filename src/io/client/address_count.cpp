#include "io/client/address_count.hpp"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <unistd.h>

#include "device/names.hpp"
#include "io/client/embedder.hpp"
#include "io/system/os.hpp"

namespace refract::io {
namespace {

uint32_t first_address(const Path& file, crypto::Random& random) {
  using device::kEndOfNames, device::kFirstForNames;
  // Anywhere in the first half, in case a program outlived an earlier file.
  uint32_t first = kFirstForNames + random() % ((kEndOfNames - kFirstForNames) / 2);
  if (exists(file) && (!absl::SimpleAtoi(read_file(file), &first) || first < kFirstForNames ||
                       first > kEndOfNames - device::Names::kReservedAtOnce)) {
    throw Error(
        "{} is damaged, or the addresses that it counts are used up. Delete it and restart the "
        "machine, so that no program keeps an old address",
        file.string());
  }
  return first;
}

void store(const Path& file, uint32_t end) {
  const std::string text = std::to_string(end);
  // Every count has ten digits, so it can be written over the last one, even on a full disk.
  if (const int old = os::open_to_overwrite(file); old >= 0) {
    const absl::Cleanup closer = [&] { close(old); };
    if (write(old, text.data(), text.size()) == std::ssize(text) && os::seal(old, true)) {
      return;
    }
  }
  write_file(file, text, Access::kPrivate);
}

}  // namespace

AddressCount::AddressCount(Path file, crypto::Random& random)
    : file_(std::move(file)), first_(first_address(file_, random)) {
  store_ahead(first_);
  stored_.wait();
}

void AddressCount::store_ahead(uint32_t end) {
  const uint32_t next = std::min(end + device::Names::kReservedAtOnce, device::kEndOfNames);
  stored_ = std::async(std::launch::async, [file = file_, next] {
    try {
      store(file, next);
      return true;
    } catch (const Error&) {
      return false;
    }
  });
}

bool AddressCount::reserve(uint32_t end) {
  try {
    // After a failure it is tried here, since the disk may have been mended.
    if (!stored_.valid() || !stored_.get()) {
      store(file_, end);
    }
  } catch (const Error& error) {
    log_warning("new names cannot be looked up: {}", error.what());
    return false;
  }
  store_ahead(end);
  return true;
}

}  // namespace refract::io
