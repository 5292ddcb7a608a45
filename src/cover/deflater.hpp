#pragma once

#include <nghttp2/nghttp2.h>

#include <memory>

#include "wire/bytes.hpp"

namespace refract::cover {

// Codes HTTP/2's header fields, one at a time.
class Deflater {
 public:
  explicit Deflater(size_t table_size) {
    nghttp2_hd_deflater* deflater = nullptr;
    if (nghttp2_hd_deflate_new(&deflater, table_size) != 0) {
      throw std::bad_alloc();
    }
    deflater_.reset(deflater);
  }

  Bytes encode(const std::pair<std::string_view, std::string_view>& field) {
    Bytes name = to_bytes(as_bytes(field.first));
    Bytes value = to_bytes(as_bytes(field.second));
    const nghttp2_nv pair{name.data(), value.data(), name.size(), value.size()};
    Bytes coded(nghttp2_hd_deflate_bound(deflater_.get(), &pair, 1));
    const ssize_t size =
        nghttp2_hd_deflate_hd(deflater_.get(), coded.data(), coded.size(), &pair, 1);
    coded.resize(std::max<ssize_t>(size, 0));
    return coded;
  }

  void limit_table(size_t size) { nghttp2_hd_deflate_change_table_size(deflater_.get(), size); }

 private:
  std::unique_ptr<nghttp2_hd_deflater, decltype(&nghttp2_hd_deflate_del)> deflater_{
      nullptr, nghttp2_hd_deflate_del};
};

}  // namespace refract::cover
