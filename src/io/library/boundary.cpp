#include "io/library/boundary.hpp"

namespace refract::io {
namespace {

bool fail(refract_error* error, int32_t code, std::string_view message) {
  if (error != nullptr) {
    size_t size = std::min(message.size(), sizeof error->message - 1);
    const auto continues_a_character = [](char byte) { return (byte & 0xc0) == 0x80; };
    while (size > 0 && size < message.size() && continues_a_character(message[size])) {
      --size;
    }
    *error = {.code = code};
    message.copy(error->message, size);
  }
  return false;
}

}  // namespace

bool succeeds(refract_error* error, const std::function<void()>& work) noexcept try {
  work();
  return true;
} catch (const CodedError& cause) {
  return fail(error, cause.code, cause.what());
} catch (const RunningClient::NoBundle& cause) {
  return fail(error, REFRACT_ERROR_NO_BUNDLE, cause.what());
} catch (const RunningClient::Unconfirmed& cause) {
  return fail(error, REFRACT_ERROR_UNCONFIRMED, cause.what());
} catch (const std::exception& cause) {
  return fail(error, REFRACT_ERROR_OTHER, cause.what());
}

}  // namespace refract::io
