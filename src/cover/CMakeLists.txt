refract_library(cover refract_tcp refract_tls refract_crypto PkgConfig::nghttp2 ZLIB::ZLIB absl::strings)
add_subdirectory(learn)
