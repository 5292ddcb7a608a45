#include "apps/refractctl/qr_code.hpp"

#include <absl/strings/ascii.h>
#include <png.h>
#include <qrencode.h>

#include <memory>

#include "wire/bytes.hpp"
#include "wire/error.hpp"

namespace refract::ctl {
namespace {

// In modules, as the standard asks.
constexpr size_t kMargin = 4;
// The largest code then has 1,110 pixels a side, which messengers pass on unscaled.
constexpr size_t kPixelsPerModule = 6;

std::string png_of(const Bytes& grey, uint32_t side) {
  png_image image{
      .version = PNG_IMAGE_VERSION, .width = side, .height = side, .format = PNG_FORMAT_GRAY};
  png_alloc_size_t size = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::string file(size, '\0');
  if (png_image_write_to_memory(&image, file.data(), &size, 0, grey.data(), 0, nullptr) == 0) {
    throw Error("cannot make the QR code's picture: {}", image.message);
  }
  file.resize(size);
  return file;
}

}  // namespace

std::optional<std::string> qr_code_of(std::string_view link) {
  // A capital or a digit takes 5.5 bits, and any other letter 8.
  const std::string capitals = absl::AsciiStrToUpper(std::string(link));
  const std::unique_ptr<QRcode, decltype(&QRcode_free)> code(
      QRcode_encodeString(capitals.c_str(), 0, QR_ECLEVEL_L, QR_MODE_8, 1), QRcode_free);
  if (!code) {
    return std::nullopt;
  }
  const size_t modules = code->width;
  const size_t side = (modules + 2 * kMargin) * kPixelsPerModule;
  Bytes grey(side * side, 0xff);
  for (size_t y = 0; y < modules * kPixelsPerModule; ++y) {
    uint8_t* row = &grey[(y + kMargin * kPixelsPerModule) * side + kMargin * kPixelsPerModule];
    for (size_t x = 0; x < modules * kPixelsPerModule; ++x) {
      const bool is_dark =
          (code->data[y / kPixelsPerModule * modules + x / kPixelsPerModule] & 1) != 0;
      row[x] = is_dark ? 0 : 0xff;
    }
  }
  return png_of(grey, side);
}

}  // namespace refract::ctl
