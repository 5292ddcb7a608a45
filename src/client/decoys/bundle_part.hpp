#pragma once

#include <optional>

#include "tunnel/control.hpp"

namespace refract::client {

// The start of a newer bundle. On a slow link one takes longer to come than a tunnel lasts, or a
// run of the client, so each tunnel asks only for the rest. Nothing here has been checked.
class BundlePart {
 public:
  [[nodiscard]] tunnel::BundleMark mark() const {
    return {digest_, static_cast<uint32_t>(text_.size())};
  }
  // Takes all or the start of a kBundleRest's body.
  void add(ByteView rest);
  // The same, once its mark is read. False if it does not join what is here.
  bool add(const tunnel::BundleMark& from, ByteView bytes);
  // Leaves nothing.
  Bytes take();

  // Its stored form, if that has changed.
  std::optional<Bytes> poll_stored();
  void restore(ByteView stored);

 private:
  uint64_t digest_ = 0;
  Bytes text_;
  bool has_changed_ = false;
};

}  // namespace refract::client
