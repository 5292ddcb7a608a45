add_library(refract_bundle STATIC bundle.cpp bundle_body.cpp bundle_message.cpp bundle_text.cpp
            catalogue.cpp invitation.cpp)
target_link_libraries(refract_bundle PUBLIC refract_crypto ZLIB::ZLIB PkgConfig::brotli)

if(REFRACT_STATION)
  add_library(refract_config STATIC fleet.cpp fleet_releases.cpp fleet_text.cpp keys.cpp
              route_groups.cpp section.cpp)
  target_link_libraries(refract_config PUBLIC refract_bundle PkgConfig::toml)
  pkg_check_modules(brotli_packer REQUIRED IMPORTED_TARGET GLOBAL libbrotlienc)
  add_library(refract_invitation_packer STATIC invitation_packer.cpp)
  target_link_libraries(refract_invitation_packer PUBLIC refract_bundle PkgConfig::brotli_packer)
  set_property(GLOBAL APPEND PROPERTY REFRACT_LIBRARIES refract_config refract_invitation_packer)
endif()
