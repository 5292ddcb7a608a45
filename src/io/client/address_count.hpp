#pragma once

#include <future>

#include "crypto/random.hpp"
#include "io/system/files.hpp"

namespace refract::io {

// The file that counts the device's made-up addresses, so that no later run gives one out again. It
// is kept one block ahead by another thread, since a wait for the disk would stop every flow.
class AddressCount {
 public:
  // Waits until the first block is stored. Throws Error if the file is damaged or used up.
  AddressCount(Path file, crypto::Random& random);

  [[nodiscard]] uint32_t first() const { return first_; }
  // As device::Names::Reserve, for one block after another.
  bool reserve(uint32_t end);

 private:
  void store_ahead(uint32_t end);

  Path file_;
  uint32_t first_;
  // Whether the block that reserve() is asked for next has been stored.
  std::future<bool> stored_;
};

}  // namespace refract::io
