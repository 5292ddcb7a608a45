refract_library(tls refract_crypto OpenSSL::Crypto nlohmann_json::nlohmann_json ZLIB::ZLIB
                PkgConfig::brotli)

foreach(persona chromium libcurl)
  file(READ personas/${persona}.json ${persona})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS personas/${persona}.json)
endforeach()
configure_file(builtin_personas.hpp.in generated/tls/builtin_personas.hpp @ONLY)
target_include_directories(refract_tls SYSTEM PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/generated)
