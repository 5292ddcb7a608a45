#include "client/decoys/bundle_part.hpp"

#include <utility>

namespace refract::client {

void BundlePart::add(ByteView rest) {
  Reader in(rest);
  if (const auto from = tunnel::BundleMark::read(in); in.ok()) {
    add(from, in.rest());
  }
}

bool BundlePart::add(const tunnel::BundleMark& from, ByteView bytes) {
  if (from.offset > (from.digest == digest_ ? text_.size() : 0)) {
    return false;
  }
  if (std::exchange(digest_, from.digest) != from.digest) {
    text_.clear();
  }
  if (const size_t known = text_.size() - from.offset; known < bytes.size()) {
    append(text_, bytes.subspan(known));
    has_changed_ = true;
  }
  return true;
}

Bytes BundlePart::take() {
  digest_ = 0;
  has_changed_ = true;
  return std::exchange(text_, {});
}

std::optional<Bytes> BundlePart::poll_stored() {
  if (!std::exchange(has_changed_, false)) {
    return std::nullopt;
  }
  return Writer().bytes(tunnel::BundleMark{digest_}.encode()).bytes(text_).take();
}

void BundlePart::restore(ByteView stored) {
  add(stored);
  has_changed_ = false;
}

}  // namespace refract::client
